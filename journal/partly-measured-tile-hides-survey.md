# A raster with missing pixels keeps an older survey from being delivered

Found by a tester (a model), on real processes, before the release of 0.6.0. **It is open.**

**How it showed.** A robot stored a complete survey, and a newer raster of 0.1 m with 3% of its pixels missing. Another robot got only the newer tile, and its map was unknown. With 0.5.0, which averaged over the gaps, it was passable.

**Cause.** [Partly measured cells](partly-measured-cells-lose-their-slopes.md) are in the footprint, so that their steep ground is delivered. But a footprint also hides older tiles, and those cells open nothing.

| Option | Why not |
| --- | --- |
| Keep only complete cells and those above 3° (tried, on 60 by 60 m) | With 3% missing on flat ground, the footprints cover 0.3 of it, but in 71 tiles with 50 times the bytes. With 1% missing, or on rough ground, they still cover all of it. A limit under 3° would lose steep cells. |
| Store those cells as a coarse tile, or with a low importance | A newer coarse tile, or the older survey, would hide their steep ground and open it. |
| Take a cell with a few missing pixels for known | It opens ground that nothing measured. |
| A kind of its own, which only closes ground | It should work, but every fleet must add it to its manifest. Not tried. |

The map errs towards unknown: [no still older tile opens that ground](older-tile-opens-gap-over-missing-tile.md) if the node knows of the hidden one. An intent can name the hidden tile, and filling the pixels before ingest avoids the fault.

**Test.** `test_node_lists_a_survey_under_a_newer_raster_with_missing_pixels` in `tests/test_terrain_unknown.py` is expected to fail.
