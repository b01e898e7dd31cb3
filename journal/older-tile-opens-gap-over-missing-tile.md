# An older tile opened a gap over a newer one that was not on board

Found by a tester (a model), on real processes, before the release of 0.6.0.

**How it showed.** A robot had its own flat survey. Another had since surveyed a trough, and then the same trough with water in it. The newest footprint spans that gap, so only its tile was delivered. The trough was passable on 26 of 26 lines of a verified map. With 0.5.0, none was.

**Cause.** [Redundant tiles fill the gaps of better ones](tile-hides-unknown-ground.md), but only coarse tiles were kept off the ground of a missing tile.

**Fix.** Missing fine tiles take their rank among those on board. At each, the map blocks the ground that lies in its footprint and in those of better tiles, and that no better tile knows.
Blocking only redundant tiles was not enough: an older survey that is wider than the newest is listed, and opened the gap too. Blocking the whole footprint would close a robot's own survey whenever a newer one is on its way, so the rim of the better footprints is blocked only if they cover the missing tile.

**Test.** `test_older_tile_opens_no_gap_of_a_footprint_that_hides_an_undelivered_tile` and the next in `tests/test_terrain_unknown.py`.

**Cost.** Such a gap is unknown until an intent names the missing tile.
