# A watch kept a mark that a query had lost

**Found** by the answers tester, a model. A hazard was marked by an evicted correction. Between two watches its header was deleted
and arrived again, and the watched entry kept a `superseded_by` that a new query lacked.

**Cause.** The rows that evicted corrections leave behind were deleted without an entry in the removal log, so the watch rebuilt
the earlier state without them and saw no change.

**Fix.** Their deletion is logged like that of a payload or header.

**Test.** `a_watch_sees_the_loss_of_a_mark_that_had_outlived_its_correction` in `crates/cairn-store/tests/store/area_scans.rs`,
which failed before the fix.

**Cost.** None.
