# One source took 98% of `max_bytes` that another needed

**Found** by the answers tester, a model, with three holes of 490 KB from one robot, two of 240 KB from another, and a limit of 1
MB.

**Cause.** A source had room while it was below half of the limit, however large its next observation was.

**Fix.** The test includes that observation. So that large observations do not leave the limit unused, another source keeps room
only for those of its observations that fit in half. The suggested second round would have broken the descending order.

**Test.** `a_source_passes_half_of_max_bytes_only_with_what_others_leave_unused` in `ranking/tests.rs`, which failed before the
fix.

**Cost.** A truncated query with `max_bytes` sorts its candidates once more.
