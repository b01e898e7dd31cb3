# Tiles of clouds missed a quarter of the steep cells, and coarse tiles hid finer ones

Found by a model's measurements during the work on 0.5.0, and left open in [the first design](terrain-map.md#clouds).

## Slopes

**Cause.** The mesh interpolates linearly between one centroid per cell, which blurs troughs of 2 to 4 m. The map then took about one of a tile's cells for each of its own.

**Fix.** The four off-centre surfaces are sharpened by 1/12 of their second differences, which undoes a kernel with the variance of linear interpolation. The map takes [every cell that overlaps by a quarter](map-coverage.md).

Through a real node, with 400 m of the real raster sampled at 5 points per m² and 1 cm of noise, half a cell apart. Each entry is the share of the steep cells that is impassable; the impassable cells over the steep ones; and the share of the other cells that is open.

| | At 5° (7,552 steep cells) | At 10° (295) |
| --- | --- | --- |
| 0.5.0 | 0.76; 1.12; 0.982 | 0.56; 0.96; 0.999 |
| Overlaps count | 0.86; 1.47; 0.969 | 0.69; 1.46; 0.999 |
| And sharpened by 0.06 | 0.90; 1.60; 0.964 | 0.80; 1.66; 0.998 |
| **By 1/12** | **0.91**; 1.68; 0.961 | **0.80**; 1.91; 0.998 |
| By 1/8, which also undoes the centroid's average | 0.93; 1.80; 0.955 | 0.86; 2.17; 0.998 |

With aligned cells, the chosen one marks 0.96 and 0.90. With 3 cm of noise, 1/8 left only 0.938 open. The first design's target of at most 1.5 impassable cells for each steep one is given up for the target of 0.9.
Most misses are just above the limit: of the cells a quarter above it, the second, third and last variants marked at least 0.966.

A second reader (a model) proposed a factor on all slopes. These are from the library alone, with the same density and noise (7,771 and 295 steep cells). Each entry is the share of the steep cells that is marked, with aligned cells and half a cell apart, and the least share of the others that is open.

| | At 5° | At 10° |
| --- | --- | --- |
| Sharpened by 1/12 | 0.89, 0.92; 0.957 | 0.68, 0.77; 0.998 |
| And times 1.1 | 0.97, 0.98; 0.927 | 0.93, 0.94; 0.995 |
| Times 1.25 | 1.00, 1.00; 0.885 | 0.99, 0.98; 0.990 |
| Plus 0.15 of a slope's excess over the mean of 15 by 15 cells | 0.95, 0.96; 0.942 | 0.88, 0.90; 0.996 |
| **Plus 0.2 of it** | 0.96, 0.97; 0.936 | 0.92, 0.93; 0.996 |

A factor would close a plane of 9.2°, which the mesh measures exactly, so only the excess is raised. It costs up to 3.2 impassable cells for each steep one, against 1.8. The gain was chosen on this one raster.

## Coarse tiles

**Cause.** All tiles from 1.5 to 10 m have one kind, so a newer one of 8 m made an older one of 2 m redundant.

**Fix.** The map draws the redundant coarse tiles on board too, wherever no fine tile knows the ground.

**Open.** A node still does not deliver the older tile. A header has no resolution, so that needs more kinds or a new field. Importance only delays it.

**Test.** `test_newer_coarse_tile_hides_no_slope_of_an_older_one_on_board`, `test_cloud_marks_narrow_troughs_between_its_cells`, and the expected failure `test_node_lists_an_older_coarse_tile_that_is_finer`, in `tests/test_terrain_unknown.py`.
