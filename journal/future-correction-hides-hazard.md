# A correction that is dated in the future hid a hazard

**Found** by the clients tester and the answers tester, both models. A thaw hole was in `features`, and missing from
`current_observations` and so from the ROS mask, when its correction was dated a day ahead and lay outside the queried ground or
had an excluded kind.

**Cause.** The node put every unretracted correction into `superseded_by`, and left it to the clients to discount the future ones.
They could do that only for a correction that the same answer listed.

**Fix.** The store returns each correction with its capture time, and the node drops those in the future before it ranks or marks
anything: in answers, watches, single observations, listings and STAC. A watch looks for corrections whose time has come anywhere
in the store, because they need not lie in its area. The clients are unchanged: their own check has no effect with this node, and
still helps with a node of 0.3.0.

A new member such as `is_replaced` was considered. It would have left every program that reads `superseded_by` wrong.

**Test.** `a_future_correction_marks_nothing_in_any_response` and
`a_watch_reports_the_mark_of_a_distant_correction_whose_time_has_come` in `crates/cairn/tests/api/consistency.rs`. Both failed
before the fix.

**Cost.** A waiting watch reads the table of corrections up to twice a second, which has no index by time. That was not measured.
