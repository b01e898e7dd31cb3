# Relaying through a robot stopped after 1,024 observations

**Found** by the tester of links, a model, on real processes.

**Symptom.** With a robot on a lasting link to the source, the remote station got 1,104 of 1,200 observations and no more. With passes only, it got 10 of 1,500 once over 1,024 waited.

**Cause.** There were two. A hub counted the needed copies that a robot had listed, and never subtracted those that had arrived since. And a station presumed another alive only if a satellite or station brought its health, so one that only robots reach counted as down, and was dropped as a target once the backlog was large.

**Fix.** The hub counts from the present receipts. Robots carry stations' health, also without an invitation, and that counts like a satellite's. Carriers store it, so that it survives their restarts. Fresh receipts would not do as the sign of life, because a station that gets nothing signs nothing.

**Cost.** A robot downloads one health record per station and pass, or only that of the linked station if it has a download budget.

**Tests.** `hub_refills_the_stock_of_a_linked_robot_as_receipts_arrive`, in `cairn-core/src/link/lasting_tests.rs`, and `station_that_only_a_robot_reaches_stays_a_running_target`, in `cairn-core/src/tests/combined_faults/restored_stations.rs`.
