# Partly measured cells lost their slopes

Found by a tester (a model), on real processes, before the release of 0.6.0.


**How it showed.** A trough with 0.2 m of water at its bottom, in a raster of 0.1 m over an older flat survey, was passable on 26 of 26 lines. With 10% of the pixels missing at random, 444 of 460 points on walls of 17° were passable through a coarse tile. 0.5.0 closed them all.

**Cause.** [Masking before averaging](raster-averaged-before-masking.md) discarded a cell for one missing pixel, with its measured walls. Its neighbours got flat, one-sided slopes, and other tiles filled the gap.

**Fix.** A tile stores such a cell with a slope and no elevation. The map closes it if that slope is steep, and otherwise takes it for a gap. A complete cell has the higher of its slopes with and without the partial ones, whose means are off-centre.
The same mistake was in two more places: a cell with neighbours along one axis only had no slope, and a step whose face had no data was in no slope. Both now give a lower bound, in clouds too.

| Option | Why not, by reasoning |
| --- | --- |
| Store the cell as a lake | The ragged edge of every fine raster would be a ring that no other tile opens. |
| Take a cell with small gaps for known | It opens ground that nothing measured. |

**Test.** `test_partly_measured_cells_close_steep_ground_and_open_none` and the two after it in `tests/test_terrain_unknown.py`. The random surveys now have wet troughs, missing pixels and random clouds, and also draw the map of a robot that has only the listed tiles. Before the fixes, 4 of those 6 failed, at least one of each type.

**Cost.** 16 million pixels take 0.24 CPU seconds, against 0.21; the real raster's tiles have the same size. A map of 0.5.0 reads a lower bound as a slope, so it opens such a cell if that is gentle.
