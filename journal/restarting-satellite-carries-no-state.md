# A satellite that restarts between its passes carries no state (open)

**Found** by the fault search, once it demanded that claims resume: 4 of the first 1,000 seeds. The core of 0.5.0 has it too. Simulated.

**How it showed.** The stations had no terrestrial links, and the satellite between them restarted after each pass. Observations were saved, but no station ever claimed.

**Cause.** A satellite stores receipts and claims, but keeps the stations' states only in memory.

**Test.** `stations_claim_through_a_satellite_that_restarts_between_its_passes` is expected to fail.
