# A tile hid ground that it did not know

Found by a tester (a model), on real processes of 0.5.0.

**How it showed.** A newer raster with 16 gaps of 30 m hid the older survey of those gaps, and a coarse base raster then showed 4,046 of 4,046 steep cells as passable. An invalid tile did the same for all of its footprint.

**Cause.** A node judges redundancy by footprints. To fit 64 vertices, `enclose_ground` filled gaps or took the hull. The map drew only the listed tiles, and let any of them open what another lacked.

**Fix.** There are three parts, because none suffices alone.

| Part | What it alone covers |
| --- | --- |
| `terrain/partition.py` halves a tile until its footprint has no ground over 2 m from a known cell | The older survey is delivered to other robots |
| The map also queries with `select: "all"`, and draws a redundant tile where no better fine tile knows the ground | Tiles of 0.5.0, and the margin of 2 m |
| Coarse tiles do not open a gap that is 3 m inside the footprints of fine ones, nor the footprint of an invalid tile | A robot that lacks the hidden tile |

A footprint inside the known cells would hide nothing wrongly, but a query near the edge would then miss the tile. Closing the whole margin to coarse tiles would fence every fine survey with unknown cells.

**Test.** In `tests/test_terrain_unknown.py`: `test_footprints_have_the_known_cells_and_no_ground_over_2_m_from_them`, `test_coarse_tile_opens_no_gap_inside_a_footprint` and `test_invalid_tile_closes_all_but_the_ground_of_better_tiles`.

**Cost.** Each further tile has about 0.9 KB of GeoTIFF header, and a header of Cairn. These are single runs, with the [division by density](sparse-outskirts-hide-fine-tile.md).

| Source | Tiles; KB in 0.5.0 | Now |
| --- | --- | --- |
| The benchmark's 160 clouds of 4.5 points per m² | 160; 4,186 | 160; 4,351, all of the rise from [sharper slopes](cloud-slopes-miss-steep-cells.md) |
| A real raster of 898 by 757 m | 12; 603 | 12; 606 |
| lidR's `Topography.laz`, whose ground points are sparse | 5; 93 | 88; 181 |
| A raster of 256 m with a pond of 6 m every 12 m | 1; 29 | 64; 95 |
| The same with 60% of its pixels missing at random, the worst that I found | 1; 25 | 526; 503 |

Each redundant tile on board adds about 2 ms to `build_map`: 1,000 repeats of one scan take 1.8 to 2.1 s, against 0.03. Tiles that share an edge all seem to have ground there, so at most 8 are fetched for a cell.
My first version tested every cell of each footprint, and took 5 s.
