# A long path closed the robot's cell of the ROS terrain grid

Found by a tester (a model), on real processes.

**How it showed.** A robot 3 m from a bank got a path of 6 km. Its cell grew to 4 m and cost 100, so a planner could not have started.

**Cause.** Only the mask's cell was tested before the fallback to the robot's surroundings.

**Fix.** The slopes of the surroundings are always drawn, on a thread of their own, beside those of the path. Each update publishes the path's grid unless the robot's cell is better in the local one.
The mask also falls back if it closes the robot's terrain cell through a neighbour, and now does so with an `unverified_cost` below 100 and while the node is silent.

Drawing the local slopes only on demand would publish a closed cell until they are ready. Capping the cells' size would drop the far part of every long path, also where no cell is at stake.

**Tests.** Those of a long path in tests/test_ros_mask.py.

**Cost.** With a path, one more drawing of about 450 by 450 cells per `terrain_interval_s`.
