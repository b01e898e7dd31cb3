# A restored station did not compare state with a readmitted one

**Found by** a tester of the fixes for catching up, a model, by reading. A test of the state machine reproduced it.

**How it showed.** A station was restored from a backup while the only other holder was revoked. After the readmission, it went on listing its backup as the whole archive.

**Cause.** The comparison ended once for each start, and left out revoked stations.

**Fix.** A readmission starts it again, unless the station has compared with that one since its start.

**Test.** `archive_outages::station_that_started_during_a_revocation_compares_with_the_readmitted_station` in cairn-core.

**Cost.** Such a station refuses listings from the readmission until it hears from the readmitted station.
