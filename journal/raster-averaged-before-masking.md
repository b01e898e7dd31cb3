# Fine rasters were averaged before they were masked

Found by a tester (a model), on real processes of 0.5.0.

**How it showed.** In a raster of 0.1 m, a trough of 1.8 m without data was passable, and undeclared zeros were averaged into heights that were up to 270 m wrong. With an old `dem.tif.ovr` beside a new `dem.tif`, the tiles had the old heights, and a pit's walls cost 0.

**Cause.** `iter_raster_tiles` let GDAL reduce to 1 m with `out_shape`. GDAL's average skips missing pixels, and it prefers an overview to the pixels.

**Fix.** `terrain/resample.py` reads strips of at most 2 million pixels at full resolution, masks them, and reduces them itself. One missing pixel makes its cell unknown.
A threshold, such as half of the pixels, was rejected: a crevice of 0.4 m would pass it. A cell may have a fraction of a pixel, so that no remainder leaves a gap between adjacent sheets.

**Test.** `test_one_missing_pixel_makes_its_cell_unknown` and `test_tiles_ignore_overviews` in `tests/test_terrain_unknown.py`.

**Cost.** 25 million pixels of 0.05 m take 0.46 CPU seconds, against 0.18. A fine raster with scattered missing pixels loses each cell that has one.

Discarding the whole cell [lost steep ground](partly-measured-cells-lose-their-slopes.md), so its slope is now kept.
