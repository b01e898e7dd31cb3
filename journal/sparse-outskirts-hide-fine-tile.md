# The sparse outskirts of a scan hid a finer survey

Found by a tester (a model), on real processes of 0.5.0.

**How it showed.** A scan whose points were 2 m apart beyond 55 m gave one `terrain_tile`, which hid an older survey of 0.5 m. Of 542 impassable cells, 180 turned passable.

**Cause.** The kind came from one mean spacing for a block of 256 m. The limit on gaps was also chosen per block, so a block of stray points in a dense cloud counted as a sparse cloud, and became a surface.

**Fix.** Each cell has the spacing of its triangle, averaged over 7 by 7 cells, and a block gives tiles of both kinds. The limit on gaps comes from the whole cloud.

Some density must be the border between the kinds, and a random cloud near it becomes a mosaic. These are the tiles of a disc of 100 m with uniformly random points, for which 0.5.0 made one.

| A triangle's spacing | 4.5 points per m² | 2 | 1.4 | 1 | 0.7 |
| --- | --- | --- | --- | --- | --- |
| Its middle edge, over 5 by 5 cells | 1 to 4 | 67 | 33, nearly all ground coarse | 6, coarse | 9, coarse |
| The greater of the step of a grid of its density and 0.79 of that edge, over 7 by 7 | 1 | 1 | 22 | 60 | 12, nearly all ground coarse |
| **The same, but a region under 150 cells counts only from 1.85 m** | 1 | 1 | 4 | 45 | 12 |

By calculation, the density alone would take scan lines that are 2 m apart for fine.

**Test.** `test_sparse_outskirts_of_a_dense_cloud_are_coarse` and `test_stray_points_of_a_dense_cloud_are_no_surface` in `tests/test_terrain_unknown.py`.

**Cost.** At 1 random point per m², the tiles have 81 KB in place of 29, and half of the ground is coarse. From 2 points per m² nothing changes.

That cost [opened steep ground](random-cloud-counts-as-coarse.md), and the last rule is replaced.
