# Terrain tiles and the map

Partly superseded by [map-coverage](map-coverage.md), [filled lakes](filled-lake-is-passable.md) and [the slopes of clouds](cloud-slopes-miss-steep-cells.md).

## Problem

Nothing turned observations into a map. A test as a robot's engineer needed 54 lines and five libraries, and its mosaic of scans with vertical errors of 0.5 m had 5,913
impassable cells where the terrain has 114. Clouds of 1 MB also arrive too slowly: they covered 0.05 of a route after 30 s of a pass.

All figures below use airborne lidar of ice-wedge polygons in Alaska at 1 m (trettelbach/IWD_graph_analysis, MIT licence), of which 3.9% is steeper than 5° by central differences.
"Found" is the share of those cells that the map marks at their exact centre, and "marked" the map's impassable cells over their count. The targets are 0.9 and at most 1.5.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where slopes are computed | In each tile, from its source alone | On a mosaic: every vertical offset is a cliff |
| A tile's grid | That of its source, in any coordinate system | UTM, by reasoning: a second resampling moves features of 1 to 3 m by a cell |
| Resampling | The highest of the tile's cell at the centre, and of those whose centres fall in the cell | Nearest neighbour drops single steep cells under a rotation, and most under a coarser resolution |
| Unknown ground in a coarse cell | The cell is passable only if all of those cells of one tile are known | The centre alone: at 10 m, cells with part of a gap of 20 by 30 m were passable |
| Overlaps | The highest cost among the tiles that the node lists | The newest tile: the client would repeat the node's rules for future dates and revoked robots, and one flat tile could hide a cliff |
| Edges | A one-sided difference | Unknown edge cells leave a seam of 2 m between adjacent scans |
| Encoding | Two bands of `int16` with DEFLATE, 31 KB for a disc of 100 m, which is 2.9% of a cloud of 1.06 MB | LERC: not in every GDAL build |
| The frame | The ROS bridge's, so the two share `MapFrame`, `Extent` and the rule for hazards | UTM coordinates exceed what a `float32` in Nav2 resolves |

## Rasters

Through a real node, with 30 overlapping scans of 200 m, read back by GDAL: found 0.996, marked 1.01. Against Horn's slopes, which are smoother, 0.94 and 1.24.

## Clouds

The first version took each cell's centroid, interpolated a triangle mesh at the cell centres, and found only **0.62**. My guess was the averaging. Most of it is the measure: the raster's
centres lie on the corners of a cloud's cells, and its steep cells are often single. I compared estimators on 260 m of the raster, sampled by cubic interpolation at 5 points per m² with 1 cm of noise.

| Found; marked | Cells aligned with the raster | Half a cell apart | The same with 8 points and 3 cm of noise | Points at the raster's centres, half a cell apart |
| --- | --- | --- | --- | --- |
| Mesh, at the centre | 0.81; 0.83 | 0.58; 0.83 | 0.59; 0.88 | 0.55; 0.78 |
| Mesh, highest of four positions | 0.88; 1.07 | 0.68; 1.06 | 0.68; 1.10 | 0.74; 1.22 |
| The same with centroids per 0.5 m | | 0.78; 1.38 | 0.82; 1.88 | 0.74; 1.22 |
| Planes fitted over 2.5 m, highest of four | 0.90; 1.23 | 0.74; 1.24 | 0.74; 1.29 | 0.88; 1.48 |
| Planes over 2 m, highest of nine | 0.99; 2.12 | 0.94; 2.10 | 0.94; 2.38 | 1.00; 2.36 |

No estimator meets both targets half a cell apart. Planes are slightly better here, but by calculation they read a boulder of 1 m by 0.5 m as 7° where the mesh reads 14°, and they need a second method for sparse clouds.
So a cell has the highest mesh slope of its centre and four other positions. A cloud whose points lie on a grid gets cells centred on them, and then equals its raster.
Through a real node, half a cell apart, that gives **0.73** and 1.14; 0.84 and 1.40 against Horn's. It takes 0.8 CPU seconds for 200,000 points.

The real raster also found a bug that the synthetic tests had not: rounding a footprint to seven decimals made a thin neck cross itself, and the node refused it.

## Coarse sources

A tester found that a newer raster of 8 m hid a lidar tile, and with it every trough. A sparse cloud did the same.

| Option | Verdict |
| --- | --- |
| A lower importance for coarse tiles | It only delays the fault: a tenth of the importance is ten days of age |
| No tile from a coarse source | The ground points of a real airborne cloud can be that sparse, and a coarse slope is better than none |
| The map draws every tile on board | The coarse tile would still stop the delivery of the fine one |
| **A kind of their own, from a spacing of 1.5 m** | As for the other products. The map draws both kinds, and the highest cost counts. |

The limit separates lidar from stereo products of 2 m. Coarse tiles still hide each other, since each promises only slopes over 20 m. A fleet may lack the second kind, so the map asks for the fleet's kinds first.

A lake that a raster has filled in stays passable. Its only sign is a constant height, which integer rasters and levelled ground have too, and a bog has no sign at all. The README states that as a limit.
A raster of slopes without a description passed as elevation under `--is-elevation true`. Its file name now counts too, by its last word that names a quantity: Alaska's North Slope is in many names.

## Time

A diagonal route of 3.4 km through a valley with 160 tiles and 300 holes, on one real node, at a load average of 75. The target is 0.5 s.

| Buffer | Tiles and cells | `build_map` | Writing the files | The command, with its imports |
| --- | --- | --- | --- | --- |
| 50 m | 60; 5.7 million | 0.41 to 0.54 s | 0.23 to 0.26 s | 1.6 s |
| 250 m | 7.8 million | 1.1 to 1.2 s | 0.31 to 0.33 s | |

Of `build_map`, GDAL's opening and decoding take 3 ms a tile, drawing 2.4 ms, and the query 24 ms in all. Decoding on the four fetching threads was **slower**, 0.49 to 0.54 s, so I undid it.
The command cannot reach the target while it imports numpy, GDAL, PROJ and pydantic.

## One pass

The target is 0.9 of the mapped part of a route on board 30 s into a pass of 2 Mbit/s. **A default intent misses it: it has none.** I had expected the earlier trial's 0.89.

`tests/measure_ingest_to_map.py` runs `cairn cluster up` at speed 1, with the default weights. `cairn-ingest` stores 160 clouds of radius 100 m at random positions in 4 km by 1 km, sampled from the mirrored raster
with a vertical error of 0.5 m. The same robot puts 300 holes of 50 to 500 KB, 83 MB in all. Everything is saved over fast links through the one satellite before the passes. Each empty robot declares a route of 3.4 km
with a buffer of 50 m (two diagonals and the centre line), and then gets a pass with a delay of 20 ms and no loss. The mapped part is what `build_map` knows on the first robot, 23 to 27 ha a route.
The node was a development build from late in the work on 0.5.0, on three cores at a load average of 90 to 150.

| The intent's `kinds` | Runs | 30 s | 60 s | 90 s | 120 s | MB on board at 30 s |
| --- | --- | --- | --- | --- | --- | --- |
| All | 2, with equal shares | 0, 0, 0 | 0.246, 0.402, 0.193 | 0.873, 0.871, 0.875 | 0.876, 0.871, 0.944 | 7.2 |
| `thaw_hole`, `terrain_tile` | 1 | 0, 0, 0 | 0.246, 0.402, 0.193 | 0.873, 0.871, 0.875 | 0.888, 0.934, 0.956 | 7.2 |
| `terrain_tile` | 1 | 0.888, 0.934, 0.956 | The same | The same | The same | 1.5 to 1.8 |

The link is full, and the second row shows that it carries holes, not clouds. That follows from the planner's rules: a hole weighs 8 and counts five times as a hazard, and an intent reaches about 200 m beyond its ground.
Yet the map uses only a hole's header, and every map above passed its check. By their bytes, the tiles alone need 7 s. No other order was tried, because it would change the hazard recall of every workload.

With tiles alone, the link then idles, and 4 to 11% of the mapped ground never arrives. That fits the delivery by cells below, although I did not list the missing tiles.

The 160 tiles have 4.19 MB, which is **3.0%** of the clouds' 139.7 MB. `build_map` took 0.21 to 0.35 s with the tiles on board.

## Open

A robot that declares the valley got 12 of another robot's 15 overlapping tiles, although each has ground of its own, because delivery compared cells. [Footprints](scans-by-footprint.md) now decide, and [the pass](map-before-hazard-payloads.md) meets its target.
No planner has loaded the files; the mode `raw` follows the source of Nav2's map server.
