# A cell was passable although half of it lay beyond the tile

Found by a tester (a model), on real processes of 0.5.0.

**How it showed.** At a resolution of 10 m, an unsurveyed strip of 8 m between two rasters was wholly passable.

**Cause.** A cell was known if one tile knew its centre and all of the tile's own cells in it. Nothing tested the part beyond the tile's edge.

**Fix.** [Exposed points](map-coverage.md) decide whether the tiles together know a cell. Two related reductions are gone: a raster's last pixels, which filled no whole cell, were dropped, and the GeoTIFF's overviews took the nearest cell, and so lost impassable ones.
A negative slope in a tile had the cost 0, and is now unknown.

**Test.** `test_gap_between_rasters_is_unknown_and_a_seam_is_open` and `test_large_tiles_in_degrees_leave_no_seam` in `tests/test_terrain_unknown.py`.
`test_coarse_cell_with_unknown_ground_is_not_passable` had required 0.85 of the scanned area to be passable at 40 m, which only cells beyond the edge could supply. It now requires exactly the cells that lie within the scanned ground.

**Cost.** Up to one cell along each edge of the surveyed ground, and the [time](map-coverage.md#cost).
