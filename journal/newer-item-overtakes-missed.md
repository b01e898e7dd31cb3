# Newer observations overtook those that a station had missed

**Found** by the links tester, a model, on real processes.

**Symptom.** After an outage of half a cycle, a station still lacked 18 of the 20 observations that it had missed when the first newer one arrived.

**Cause.** A link counted as repairing only if it had queued something over a cycle old. Otherwise the missed copies went in the replication class, and new ones in the archive class.

**Fix.** A link also repairs if its first comparison finds any saved observation that the peer lacks.

**Cost.** After a short outage, a new observation waits on that link for the missed ones. If no other link can save it, one first copy still goes ahead.

**Test.** `new_item_queues_behind_a_saved_one_that_a_station_missed_in_a_short_outage`, in `cairn-core/src/link/tests.rs`.
