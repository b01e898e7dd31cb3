# Two lakes counted as each other's terraces

Found by a tester (a model), on real processes, before the release of 0.6.0.

**How it showed.** In a raster in decimetres with terraces of 10 m, two lakes of 60 m differed by 0.1 m. All 646 points inside them were passable.

**Cause.** [The rule for terraces](rounded-heights-count-as-lakes.md) compared a region with the widest one of the block that is one step higher or lower, which was the other lake.

**Fix.** A terrace is also at most three times as wide as the median of the levels of up to three steps above and below. Using only regions that touch would not help: such a lake joins the terrace of its own height, which touches the next.

The unknown shares of synthetic rasters of 700 by 700 m in decimetres, all but the first row with [the fix for the edges of blocks](block-edge-opens-lake.md):

| Rule | Rolling, 1% | Tilted by 1% and rough | Rough, 3% | Lakes of the test |
| --- | --- | --- | --- | --- |
| Before both fixes | 6.4% | 0.4% | 4.3% | Open |
| Twice the wider neighbour | 9.0% | 1.7% | 4.3% | Open |
| Twice the narrower neighbour | 31% | 8.7% | 4.6% | Open if there are three |
| Also twice the median | 24% | 4.1% | 4.6% | Unknown |
| Also three times the median (chosen) | 9.0% | 1.7% | 4.4% | Unknown |

**Test.** `test_lakes_one_rounding_step_apart_are_no_terraces` in `tests/test_terrain_unknown.py`.

**Cost.** Lakes one step apart that are under three times as wide as the terraces are still flat ground, and so are lakes at most of seven consecutive heights in one block.
