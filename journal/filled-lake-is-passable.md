# A lake that a raster had filled in was passable

Found by a tester (a model) during the work on 0.5.0, which stated it as a limit.

**How it showed.** Elevation products give water one constant height. Its slope is 0, so it was the cheapest ground of the map.

**Cause.** [The first design](terrain-map.md#coarse-sources) would not tell it from levelled ground or a raster in whole metres. But a false alarm costs only ground, and a miss can cost a robot.

**Fix.** A square of 5 m and at least 3 cells whose pixels have exactly one height starts a lake, which spreads to the adjoining cells of that height. The tile keeps its elevation and has no slope there.
So 0.5.0 reads it as unknown, and the map now also keeps older and coarse tiles from opening it. Cutting lakes out of the tile would have let those open them, and would have split the tiles.

In the real raster of ice-wedge polygons, the rule marks 3.7% of the cells. I expected false alarms, but a picture of the slopes shows them in troughs and in the centres of low polygons, at about 240 different heights: they look like filled ponds.
The random surveys found that missing pixels in a lake broke up its squares, so those no longer count against it.

I rejected an exception for terraces that have lower ground beside them: a lake at the height of an adjoining terrace would pass it.

**Test.** `test_filled_in_lake_is_unknown_whatever_older_tiles_show` in `tests/test_terrain_unknown.py`. Tests whose rasters were exactly flat now have noise or a small slope.

**Cost.** Exactly level ground is unknown, also the terraces of a raster with coarse height steps. That raster takes 1.1 to 1.4 CPU seconds, against 0.8.

**Limit.** Heights cannot show a bog, or water whose surface has noise. A narrower pond cannot be told from the equal heights that rounding makes.

The exception for terraces [was made later](rounded-heights-count-as-lakes.md), with a condition on their width.
