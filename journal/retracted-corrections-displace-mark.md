# Retracted corrections displaced the mark of a valid one

**Found** by the second core tester, a model. A note had one valid correction and 16 later ones of the same robot, which the
operator retracted. After the valid one's eviction, the note had no `superseded_by`.

**Cause.** A node remembers at most 16 evicted corrections of one observation per source, and kept whichever were deleted last.

**Fix.** It keeps the 8 earliest and the 8 latest by capture time. A retracted period or a clock that was ahead voids a run of
capture times, so if any correction survives it, the earliest or the latest does. Leaving retracted corrections out of the count
was rejected, because a retraction can come after the eviction.

A mark can still be lost if the 8 earliest and the 8 latest are all retracted, and one between them is not. The observation then
counts as current. `a_deleted_correction_between_sixteen_retracted_ones_keeps_its_mark` shows that, and is expected to fail. No bounded
choice avoids it, because any correction can turn out to be the only one that is not retracted. Without a bound, a robot that puts
corrections in a loop would fill every disk.

**Test.** `a_run_of_corrections_displaces_no_mark_from_before_or_after_it` in `crates/cairn-store/tests/store/area_scans.rs`,
which failed before the fix.

**Cost.** None.
