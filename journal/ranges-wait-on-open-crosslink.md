# Ranges waited on an open crosslink

**Found** by the tester of links, a model, on real processes.

**Symptom.** Two satellites held the halves of one upload in custody. Each had an open crosslink to the satellite that met the station, and no byte moved in 5 cycles.

**Cause.** Partial payloads were queued on a crosslink only when it opened.

**Fix.** They are queued on a crosslink that leads to a station whenever they are on a link to one: when the sender's link closes, and every half cycle. Ranges that arrive on a crosslink, which may never close, go on after 10 s.

**Cost.** A repeated offer of each range in custody, per half cycle and crosslink. A range that is still in flight then can be sent twice.

**Test.** `satellite_sends_a_range_in_custody_on_a_crosslink_that_was_already_open`, in `cairn-core/src/link/lasting_tests.rs`.
