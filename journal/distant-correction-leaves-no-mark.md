# A distant correction leaves no mark (open)

**Found** by the second core tester, a model. A note was put 3 degrees off, and corrected at its true position. A robot that had
declared the first position listed the note as current, and `check_limits` passed.

**Cause.** A header's zone follows from its own position, and every node derives it from the header alone. A correction's zone
reaches about 100 km.

**Fix.** None yet. Filing a correction under its predecessors' zones needs a new field on the wire, because a satellite need not
hold the predecessors. The global zone needs none, but every robot declares that zone, so each would hold all of the fleet's
corrections at any age and outside its budget; a robot whose table they filled could pass no check. Both were judged from the
code, and neither was built. A withdrawal at the predecessor's own position is not affected.

**Test.** `a_correction_far_from_its_predecessor_marks_it_on_other_robots` in `crates/cairn/tests/faults/answers.rs`, which is
expected to fail.

**Cost.** None.
