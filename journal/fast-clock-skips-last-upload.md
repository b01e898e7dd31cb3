# A clock that is slightly ahead skips the last upload of a pass

Found by [the fault search](fault-search.md), and confirmed on a state machine. **Open:** no fix has been tried.

**Symptom.** With a clock 20 s ahead, nothing arrived of an upload of 38 s that was captured 48 s before the end of a pass. With a right clock, all of it did.

**Cause.** The planned end is read on the node's clock, and is ignored only 5 s after it has passed.

**Test.** `robot_whose_clock_is_ahead_uploads_until_the_true_end_of_a_pass` is expected to fail.
