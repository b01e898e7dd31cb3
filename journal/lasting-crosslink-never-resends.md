# An upload that the second satellite lost never crossed a lasting crosslink again

**Found** by the tester of links, a model, on real processes.

**Symptom.** A robot's only satellite met no station, and handed custody over a lasting crosslink. The copy went corrupt on the second satellite. After 27 cycles the observation was still `in_transit`.

**Cause.** Satellites sent each other their inventories once per link, so the first took the copy for held.

**Fix.** They repeat them every half cycle, as they do towards stations. What an inventory omits is [forgotten](lasting-link-never-reloads-satellite.md), and queued again if it is undelivered.

**Cost.** One inventory per half cycle and direction.

**Test.** `satellite_sends_a_range_in_custody_on_a_crosslink_that_was_already_open`, in `cairn-core/src/link/lasting_tests.rs`, checks the repeated inventory.
