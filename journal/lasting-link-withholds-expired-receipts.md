# A lasting link never announced a receipt again that its peer had dropped

**Found** by the links tester, a model, on real processes.

**Symptom.** A robot returned after 40 cycles, under a satellite whose link to a station had lasted. Thirty cycles later its ten observations were unsaved, although two stations held them.

**Cause.** A link announces each version of a record once. The satellite dropped the receipts after 24 cycles, and the finished stream had no new version.

**Fix.** A link forgets once per cycle, and at most every 10 minutes, what its ends have announced. That also bounds this memory on a link that never closes.

**Cost.** A lasting link sends the announcement of a new pass once per cycle.

**Test.** `records_are_announced_again_after_a_cycle`, in `cairn-core/src/link/lasting_tests.rs`.
