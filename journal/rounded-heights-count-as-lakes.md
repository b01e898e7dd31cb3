# The terraces of a raster in decimetres counted as lakes

Found by a tester (a model), on real processes, before the release of 0.6.0.


**How it showed.** None of a plain of 0.6° was passable once a raster with heights rounded to 0.1 m covered it.

**Cause.** [The rule for lakes](filled-lake-is-passable.md) took every level square of 5 m for one.

**Fix.** A region is a terrace if a quarter of its border is one rounding step lower, the step is at most 0.25 m, and it is at most twice as wide as the widest terrace one step above or below. The last condition keeps a lake that adjoins a terrace of its own height.

| Synthetic ground | Unknown before | Now |
| --- | --- | --- |
| A plain of 0.6°, in steps of 0.1 m | All | 3%, the lowest terrace |
| Rough ground of 1.7°, in steps of 0.1 m | 61% (the tester's ground) | 4% |
| A plain of 0.06°, in steps of 0.01 m | 12% (the tester's ground) | 3% |

**Test.** `test_terraces_of_rounded_heights_are_passable_and_a_lake_among_them_is_not` in `tests/test_terrain_unknown.py`.

**Cost.** A lake that has the height of a terrace and is under twice its width is flat ground. A level hollow still counts as a lake.
