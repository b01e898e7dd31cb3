# An interrupted upload was not sent on the pass that was still open

**Found** by the links tester, a model, on real processes.

**Symptom.** Two passes overlapped by 10 s, and the first ended in the middle of the robot's only upload. The second idled for the 70 s that were observed.

**Cause.** A link drops an upload that another link has started, and nothing queued it again when that link closed without an acknowledgement.

**Fix.** When a link to a satellite or station closes, the robot plans the uploads of its other such links again. What was acknowledged has a lease, and is not repeated.

**Cost.** One more ranking of the backlog for each overlap.

**Test.** `upload_that_a_pass_left_unacknowledged_goes_on_the_overlapping_pass`, in `cairn-core/src/link/tests.rs`.
