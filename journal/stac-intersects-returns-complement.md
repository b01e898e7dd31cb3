# STAC returned the complement of a polygon

**Found** by the clients tester, a model. A band from Iceland east to Alaska matched none of the 24 items inside it, and the 12
outside.

**Cause.** A polygon that crossed the antimeridian got longitudes from 0 to 360, which only moved the cut to the prime meridian.

**Fix.** Each path is unwrapped edge by edge, and a position is tested at every whole turn within its bounds. A ring that does not
close after that encircles a pole, and gets status 400 as in a query.

**Test.** `intersects_follows_a_polygon_across_both_meridians` in `crates/cairn/tests/api/stac.rs`, which failed before the fix.

**Cost.** None.
