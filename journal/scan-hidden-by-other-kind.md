# A scan of another kind hid a terrain scan

**Found** by the answers tester, a model. Of two terrain scans in one cell, one left the answer when a thermal scan covered both.
`covered_share` fell to 0.5, and a watch reported nothing.

**Cause.** Slots are per kind, but the test for visible ground stacked the footprints of all kinds that are not distinct.

**Fix.** Each kind has its own stack.

**Test.** `a_scan_of_one_kind_hides_none_of_another` in `crates/cairn/tests/api/consistency.rs`, which failed before the fix.

**Cost.** None.
