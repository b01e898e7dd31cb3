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

**Still open.** Beyond that limit, the operator can later retract every correction that the node has kept, and spare one that it has forgotten.
The observation then counts as current until the node fetches that header again. No bounded choice avoids it, because any correction
can turn out to be the only one that is not retracted. Without a bound, a robot that puts corrections in a loop would fill every disk.
`each_of_a_run_of_three_thousand_deleted_corrections_keeps_its_mark` is expected to fail.
A node forgets only a correction whose header it lacks, and that [limits its claims of every kind](correction-of-other-kind-escapes-claim.md).
So the answer says `lacks_history` until the header returns. A scan has no claim, and only its `known.since` rises.

| Rejected | Why |
| --- | --- |
| Keeping a mark whenever some corrections are forgotten | The forgotten ones are usually retracted too. A faulty robot would then have withdrawn a hazard for good. |
| Evicting the observation with its corrections | A faulty robot could delete any hazard from the others' answers, and a robot cannot evict its unsaved ones. |

**Tests.** `a_deleted_correction_between_sixteen_retracted_ones_keeps_its_mark`, `runs_of_corrections_displace_no_mark_from_before_between_or_after_them`
and `retracted_corrections_displace_no_mark_from_among_them` in `crates/cairn-store/tests/store/area_scans.rs`.

**Cost.** An estimated 250 KB of the index at the limit, and a longer `superseded_by`.
