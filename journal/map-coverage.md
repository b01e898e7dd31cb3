# When the tiles know all of a cell

## Problem

A map's cell has 0.05 to 1,000 m and any rotation, and a tile's has 0.7 to 10 m. A cell [with any unsurveyed ground](map-cell-beyond-tile-edge.md) must be unknown, but one on the seam of two tiles must be open, or every sheet is fenced in.

## Known ground

| Option | Verdict |
| --- | --- |
| One tile must have all of the cell | Closes every seam |
| Summing each tile's area in the cell | Two tiles that cover the same half add up to a whole |
| A bitmap of samples in each cell | By calculation, 64 samples miss a gap of 1 m in a cell of 10 m, and a fixed pitch needs memory for the whole area |
| A union of polygons | Not built. Buffering the outline of one tile with scattered gaps took up to 12 s in 0.5.0's derivation. |
| **Exposed points** | Chosen. A gap borders on some tile's known ground. So points 0.1 m outside each such border, every 0.25 m, are tested against the other tiles, and one that none knows closes its cell. The work follows the perimeter, at any resolution. |

Two things failed on the way. One affine map for a tile of 2.5 km in degrees is, by calculation, 0.7 m off at its corners, which would open gaps between neighbours; tiles are drawn in patches of 300 m.
And a cell first needed a known centre, so those whose centre fell into the millimetres between two patches were unknown. Now it need only touch known ground.

## The highest cost

| A tile's cell counts in a map's cell if | Impassable over steep cells, at 1 m |
| --- | --- |
| One has the other's centre, as in 0.5.0 | 1.01 on the real raster at 5°. Up to half of a steep cell is passable. |
| They overlap at all | 1.54 on the tests' synthetic troughs, above their limit of 1.5. Two aligned grids would widen every slope by a cell on each side. |
| **They overlap by a quarter of the smaller** | Under 1.5 on those, and 1.44 on the real raster, of whose other cells 0.977 stay open, apart from [ponds](filled-lake-is-passable.md). It also [finds more in clouds](cloud-slopes-miss-steep-cells.md). |

## Check

`tests/test_terrain_surveys.py` draws two to four overlapping rasters and clouds of ground in which pits appear over time, in 13 coordinate systems and 3 units, with gaps and a lake. It ingests them into a real node, and reads three maps back with GDAL at 60,000 positions.
The expected values come from the formula of the ground and the outlines of the surveys. Positions within about a source's cell of a border count as neither steep nor gentle, and those within a map cell's diagonal of one not as gentle.
Over seeds 0 to 479, and 1,440 maps, none of 1.7 million steep positions and no unsurveyed one was passable. Of 18 million gentle ones 0.9998 were open, and 0.983 in the worst map. Seeds 0 to 299 preceded one last rule, for strips under 2 m between fine tiles.
CI runs six seeds, all of which fail on 0.5.0. The first runs failed in two ways that are limits, and that the expected values now leave out: a piece of a lake too narrow to recognize at a sheet's edge, and a narrow gap in a fine survey that a coarse one may not open.

## Cost

`tests/measure_ingest_to_map.py` on real processes, with the node of 0.5.0 and either client, on a busy host. One run each, of 24 maps; a run before the last changes took 0.30 to 0.56 s.

| | 0.5.0 | Now |
| --- | --- | --- |
| The mapped ground on board after 30 s, least of six robots | 0.999 | 0.991 |
| `build_map`: least, median and most | 0.20, 0.27, 0.36 s | 0.31, 0.38, 0.49 s |
| Tiles over clouds, in bytes | 3.0% | 3.1% |
| Mapped cells of the three routes | 763,690 | 760,152 |
