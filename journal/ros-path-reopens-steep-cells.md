# A path reopened the steep cells of the ROS terrain grid

Found by a tester (a model), on real processes, before the release of 0.6.0.


**How it showed.** While the check failed after the loss of a tile, 20 of 20 steep cells opened once Nav2 published a path.

**Cause.** The layers for the path and for the robot's surroundings each remembered their own steep cells, and forgot them at a change of resolution.

**Fix.** One memory serves both, by layer and resolution. A cell closes those of its size or larger, and a verified map clears all of them within its ground.

**Test.** `test_steep_cells_are_shared_by_the_layers_and_outlast_a_change_of_resolution` in tests/test_ros_mask.py.
