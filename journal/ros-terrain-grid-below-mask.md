# The ROS terrain grid was below a fine mask

Found by a tester (a model), on real processes.

**How it showed.** With `resolution_m` 0.1 and no margin, six of six new hazards were closed in the mask, and cost 0 in `terrain_map` until its next redrawing.

**Cause.** Each cell read the mask at four points.

**Fix.** It takes the highest cost of all mask cells that overlap it.

**Test.** `test_a_terrain_cell_has_the_highest_cost_of_the_mask_cells_that_overlap_it` in tests/test_ros_mask.py compares that with shapely.

**Cost.** None at the default resolution, where the result is the same.
