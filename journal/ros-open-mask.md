# The keepout mask was open over a hazard

Found by the clients and edges testers, all models, on real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A polygon with a tiny interior ring crashed the bridge, and the mask stayed open. | Closing the mask drew the same hazards again. | Closing raises the costs of the last mask, and every exception or overdue update closes it. |
| Thin polygons, and lines that return to their start, were missing in part or whole. | GEOS repairs polygons in `segmentize`, and buffers a closed line as a ring. | Edges are split and measured with NumPy. A footprint that cannot be projected closes its disc. |
| A step back of the clock froze the mask. | The timer used the system clock. | Every interval is monotonic. |
| The margin of a hazard outside the mask was open. | The query had no margin. | It has. |
| A repeated old fix kept the mask open. | Its arrival counted as its age. | A fix with the last one's stamp is ignored. |
| A restart without a fix moved the closed mask to the datum. | The origin stood in for the position. | Without a fix, the mask closes all ground. |
| A goal 200,000 km away froze the mask for 30 s. | A vertex per 200 m, without a limit. | Such a path is refused. |
| A killed bridge left its mask open. | Nothing else published. | A second process closes it when heartbeats end. |

Comparing a fix's stamp with the system clock would also catch a delayed fix, but closes the mask for good on a robot whose receiver has its own clock.
The node's stored position could have placed the mask after a restart, but the robot may have been moved since.

A long diagonal path kept the whole mask closed, because the node fetches headers for the route and not for its bounding box. If the box is not verified, the bridge
checks the route and the robot's surroundings, and opens only those.

A watchdog that had not yet discovered the subscriber is in [ros-watchdog-gives-up.md](ros-watchdog-gives-up.md).

**Tests.** In `tests/test_ros.py`: the tests of degenerate polygons, lines that cross themselves, the margin, repeated fixes, a far path, and a killed or hanging bridge.

**Cost.** A second Python process. Up to three queries per update while the whole mask is unverified.
