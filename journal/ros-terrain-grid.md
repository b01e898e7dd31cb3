# The ROS terrain grid takes its validity from the keepout mask

The bridge had to publish the grid of `build_map`, and a latched grid must never stay open after its check has ended.

| Option | Problem |
| --- | --- |
| Call `build_map` at each update of the mask | Fetching and drawing every tile each second would use much of a core, and make the mask overdue |
| A thread with its own check and lease | A new hazard waits for the next drawing. A failed check closes the robot's track, which the mask leaves open, and the mask's other limits would need a second copy. |
| **Slopes from a slow thread, combined with each mask** | Chosen. The grid needs no check of its own, and each cell has at least the mask's cost. |

The grid has a second mask server, which costs one more process, and left the lease protocol as it was. A retracted hazard stays in the grid until the next drawing, which errs towards closed.
The test compares the grid with `build_map` in a rotated frame, and then adds a hazard, pauses the node, pauses the bridge and kills it, all without a redrawing. Nav2 has not loaded the grid.
