# A coarse tile opened ground that a hidden fine tile shows as steep

Both cases were leads of a tester (a model), and were then shown with a real node.

**Beyond 8 redundant tiles.** The map [fetched no more](tile-hides-unknown-ground.md) for a cell, so an older tile that alone knew a pit was ignored. Now every redundant tile with undecided ground is drawn.
Those beyond 8 only close ground, because the time of the coverage grows with the square of the tiles that it holds. Making such cells unknown instead would enclose every scan that a standing robot repeats.

**The rim of a footprint.** Coarse tiles could open its outer 3 m, although it can hide an older tile from delivery. Closing every rim would enclose every survey.
The map now asks for the node's summaries, and closes the rim where a fine tile that is not on board has its footprint, less the least margin of 0.5 m.

**Test.** `test_redundant_tile_closes_ground_under_any_number_of_newer_ones` and `test_coarse_tile_opens_no_rim_of_a_footprint_that_hides_an_undelivered_tile` in `tests/test_terrain_unknown.py`.

**Cost.** With 300 repeats of one scan on board, `build_map` takes 2.1 to 2.7 s, against 0.3 to 0.4 (three runs each, on a busy host). An undelivered tile with nearly the same ragged outline leaves an unknown rim until an intent names it.

**Limit.** A node that has no summary of the hidden tile cannot know of it.
