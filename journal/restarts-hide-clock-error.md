# A robot that restarted between passes never reported its wrong clock

Found by the operator tester, a model, on real processes. The robot was an hour slow, and its own status warned, but none of five reports had the error.

**Cause.** The report is signed as a link opens, before the peer has stated its clock, and the next is due after the pass. Even then, a difference from one peer does not say whose clock is wrong, and a restart forgets earlier peers.

**Fix.** A node reports again when it first finds a difference. With one peer, the report names that peer and the difference, and a station adds the peer's own error from its report. Keeping readings across restarts was rejected: a start is when a clock is most likely to be set, and the node cannot tell that from time spent off.

**Cost and limits.** At most one more report per ten minutes, only from a node whose clock differs. If the peer was the wrong one and is corrected, the robot is blamed until its next report.

**Test.** `a_short_first_pass_carries_one_more_report_with_the_clock_difference` in cairn-core, `a_disagreement_is_blamed_on_the_clock_that_the_peer_does_not_account_for` in cairn-node, and tests/cases/restarted_robot_hides_clock_error.py
