# A raster of 10 m gave no tile

Found by a tester (a model), on real processes; 0.5.0 has it too.


**Cause.** In UTM its cells have 10.002 m on the ground, and the limit of 10 m had no tolerance.

**Fix.** The limit allows 4% for the projection's scale.

**Test.** `test_raster_of_10_m_gives_a_tile` in `tests/test_terrain_unknown.py`.
