# An expired row of next week's plan ended a running link

A lead of a tester of the fix for [next week's plan](plan-start-deletes-passes.md), a model, reproduced in a unit test.

**How it showed.** Without `--start`, a file had a long contact of a pair that had already ended. The pair's running link left the plan at once, not at the file's first pass.

**Cause.** A permanent link that begins before the first pass replaces its pair's contacts from its own start. An expired row counted as one.

**Fix.** Only the part of a row that is still to come counts.

**Test.** `expired_row_of_a_future_plan_does_not_end_a_running_link` in `cairn-operator/tests/operator/bundles.rs`. The fix costs nothing.
