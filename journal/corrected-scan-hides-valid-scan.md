# A corrected scan hid a valid one, and counted as coverage

**Found** by a tester of the fixes of answers, a model. A scan was put 1 km off, and corrected at its true position. A query of the
first position listed only the wrong scan, so `current_observations` had none, although an older, valid scan was on board.
Without any valid scan, `covered_share` was 1.

**Cause.** A scan stopped hiding others only when its correction was in `features`. The correction can also lie outside the ground,
be pending, or be of a kind that the query excludes.

**Fix.** A scan with any effective correction is no maximum, has no value, and counts in `coverage` only as a listed entry. It stays
listed with its mark until the correction is in `features`.

**Test.** `a_corrected_scan_hides_and_covers_nothing_while_its_correction_is_not_listed` in
`crates/cairn-model/src/ranking/tests.rs`.

**Cost.** `covered_share` falls while the correction of a scan is pending.
