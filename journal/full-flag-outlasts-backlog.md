# A robot said that it was full after its backlog was saved

**Found** by the core tester, a model, on real processes, after a lead of the history tester.

**Symptom.** A robot refused a put, and then got receipts for its whole backlog. Two cycles later its status still said "storage is full, and new data is refused". The next put succeeded.

**Cause.** Only the next put, offer or change of capacity updated the flag.

**Fix.** A robot or satellite also updates it whenever payloads leave custody.

**Cost.** None.

**Test.** `robot_is_not_full_once_receipts_have_released_its_backlog`, in `cairn-core/src/tests/status.rs`.
