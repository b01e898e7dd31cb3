# Retracted corrections displaced the mark of a valid one

**Found** by the second core tester, a model. A note had one valid correction and 16 later ones of the same robot, which the
operator retracted. After the valid one's eviction, the note had no `superseded_by`.

**Cause.** A node remembers at most 16 evicted corrections of one observation per source, and kept whichever were deleted last.

**Fix.** It keeps the 8 earliest and the 8 latest by capture time. A retracted period or a clock that was ahead voids a run of
capture times, so if any correction survives it, the earliest or the latest does. Leaving retracted corrections out of the count
was rejected, because a retraction can come after the eviction.

**Second fix.** A valid correction between two retracted runs still lost its mark, which a developer, a model, showed on real processes.
A node therefore keeps 2,048 further corrections, shared by all observations. Beyond those it forgets retracted ones first, and then those with
the least time between their neighbours. So a correction between two floods keeps its mark, as do the ends of each flood.

**Third fix.** Beyond that limit, the operator can retract every correction that the node has kept, and spare one that it has forgotten. On real processes, a hole with
2,200 corrections then looked current, and only `lacks_history` hinted at it. No bounded choice of marks avoids that, because any correction can turn out to be the only one that is not retracted.
So the store keeps the range of capture times of the marks that it drops, one row for each observation and source. Until retracted periods cover that range, or the source is revoked without any confirmation,
the entry has `has_unknown_corrections`. It stays among the current ones, so a faulty robot hides no hazard, and it fails the check, so no robot relies on it. A scan with the flag hides and covers nothing.
A change of these rows resets all watches, which is simpler than logging their earlier values, and happens only during such a flood.

| Rejected | Why |
| --- | --- |
| Keeping a mark whenever some corrections are forgotten | The forgotten ones are usually retracted too. A faulty robot would then have withdrawn a hazard for good. |
| Only the latest 16 marks and the range | It is less code, but a valid correction before a retracted flood would give the flag, and stop robots, where it now gives its id. |
| Evicting the observation with its corrections | A faulty robot could delete any hazard from the others' answers, and a robot cannot evict its unsaved ones. |

An index rebuild loses the marks and the ranges, and sets no flag. On real processes, six corrected observations then had no `superseded_by`. The claims were gone too, so the check failed, and the next pass brought the marks before its claim.

**Tests.** `a_deleted_correction_between_sixteen_retracted_ones_keeps_its_mark`, `runs_of_corrections_displace_no_mark_from_before_between_or_after_them`
and `retracted_corrections_displace_no_mark_from_among_them` in `crates/cairn-store/tests/store/area_scans.rs`, and `tests/cases/forgotten_correction_looks_current.py`.

**Cost.** An estimated 250 KB of the index at the limit, and a longer `superseded_by`.
