# A superseded scan kept a robot from getting the valid one

**Found** by the links tester, a model. Notes superseded five bad scans. The station then listed the five older scans of that ground,
and the robot got none of them.

**Cause.** The planner's items do not say what supersedes them. The robot reported the bad scans as its holdings, and the senders ranked
them above the valid ones.

**Fix.** Once a second, a node reads from its store which held scans have an effective correction. The planner leaves those out of its
index, as it does retracted ones, and inserts the other scans of their cells again, because it may have dropped them as redundant.
Giving the state machine the corrections themselves was rejected: a faulty robot could fill its memory with them. So was loading a
station's whole index again for each correction, which takes longer than corrections may be apart.

**Test.** `a_robot_gets_the_scan_that_a_superseded_one_had_made_redundant` in `crates/cairn/tests/faults/answers.rs`, and
`tests/cases/superseded_scan_blocks_replacement.py`. The simulator makes no corrections.

**Cost.** Each poll reads every correction, so with many of them polls are up to 50 s apart. It was not measured. A robot does not
download a superseded scan unless an intent names it.
