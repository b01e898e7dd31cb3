# A cloud of 1 point per m² counted as coarse

Found by a tester (a model), on real processes, before the release of 0.6.0.


**How it showed.** A newer raster of 5 m kept most of its tiles from another robot, whose verified map opened 3,429 of 7,068 points on steep walls. 0.5.0 opened 270.

**Cause.** [The spacing of a cell](sparse-outskirts-hide-fine-tile.md) is that of its triangle. In a random cloud the large triangles have most of the ground, so the average exceeded the mean spacing by half.

**Fix.** Ground is sparse only near a square of 13 cells that has under 12% in triangles of at most 1.5 m, or where the average exceeds 2.5 m. A sparse grid or sparse scan lines have no such triangle, and a random cloud has many.
Points per area alone would take scan lines for fine. A third kind would need a change of every fleet's manifest.

| Random points per m², over 150 by 150 m | 2 | 1 | 0.7 | 0.5 | 0.35 |
| --- | --- | --- | --- | --- | --- |
| Share that is fine | 1 | 1 | 1 | 0.83 | 0 |
| Tiles | 1 | 1 | 2 | 11 | 11 |

The tester's script now opens none of those points.

**Test.** `test_kind_of_a_random_cloud_follows_its_mean_spacing` in `tests/test_terrain_unknown.py`, and the random surveys.

**Cost.** A patch under about 13 m wide with points up to 2.5 m apart, amid dense ones, is fine.
