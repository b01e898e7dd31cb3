# A station whose writes failed was sent the same payloads at the full rate

**Found** by a tester of [a related fix](failed-writes-block-relaying.md), a model, on real processes: 599 transfers of 30 payloads in 400 s.

**Cause.** Between stations, a failed write starts a comparison after 10 s, and each comparison offers all that is missing. Other links back off.

**Fix.** Until a write from that peer succeeds, the station grants one of the failed payloads per minute, and postpones the others. New payloads are granted as before, and so are all of them every 30 minutes,
so that one payload that fails for a reason of its own blocks nothing. Backing off the comparison was rejected on paper, because each would still bring the whole backlog.

**Cost.** After the disk recovers, the missing payloads wait for up to a minute.

**Test.** `station_whose_writes_fail_takes_one_repeat_a_minute_until_one_succeeds`, in `cairn-core/src/link/lasting_tests.rs`.
