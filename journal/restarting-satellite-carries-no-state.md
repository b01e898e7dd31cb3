# A satellite that restarts between its passes carries no state

**Found** by the fault search, once it demanded that claims resume: 4 of the first 1,000 seeds. The core of 0.5.0 has it too. Simulated.

**How it showed.** The stations had no terrestrial links, and the satellite between them restarted after each pass. Observations were saved, but no station ever claimed.

**Cause.** A satellite stored receipts and claims, but kept the stations' states only in memory.

**Fix.** Satellites and robots write a state with their next transaction, as they do a receipt. Five failing seeds then pass.

**Test.** `stations_claim_through_a_satellite_that_restarts_between_its_passes`.
