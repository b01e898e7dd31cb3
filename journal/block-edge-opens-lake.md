# The edge of a block opened a part of a lake

Found by a tester (a model), on real processes, before the release of 0.6.0.

**How it showed.** Ingest split a raster in decimetres 22 m inside a lake of 100 m, and 1,248 of its 7,860 m² were passable.

**Cause.** Each block was judged alone, and its edge counted as a shore, so the piece was as narrow as a terrace.

**Fix.** A region's width is measured as if it continued beyond the block's margin, which finds a lake that the edge halves. Regions that share a cell on a seam are merged, and all are a lake if one is too wide for a terrace, which finds the narrow pieces. A block with a terrace on a seam is read again after the merge.
The lack of a lower border does not spread, because the lowest terrace of any block may lack one.

**Test.** `test_lake_across_the_edge_of_a_block_is_unknown` in `tests/test_terrain_unknown.py`. Without the merge, 4 of its 8 cases fail.

**Cost.** Rasters with terraces take about twice the CPU time: 1.0 to 3.3 s for 700 by 700 cells, against 0.6 to 1.5 s. Others are read once. A terrace that is too wide anywhere is unknown for its whole length: [9% of rolling ground in place of 6%](lakes-count-as-terraces.md).
