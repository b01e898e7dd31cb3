# Scheduling the simulator

## Problem

Planner work needs the mission's fleet (400 robots, two days, 3 million observations) in under 5 minutes, with the same
result for any thread count. A pass starts with several round trips of 16 ms and ends with a margin of 300 ms for the
last acknowledgement, so radio links need exact event times.

**The target was missed:** that run took 22 minutes with 4 threads, 30 minutes of CPU and 6.3 GB, on a machine at a load
average of about 65. The planning estimate, 10 minutes of CPU, was too low by a factor of three.

## Options

Conservative parallel simulation with the true lookahead of 8 ms needs 21 million barriers, and was not built. Running
each connected component on its own thread fails too, because terrestrial links join all stations and, through them,
nearly every busy satellite: that component held 79 to 89% of the work.

So some links must deliver only at the ends of fixed steps. To choose which, a probe timed every node's events in a
single-threaded run, and summed the slowest partition of each step. For hours 2 to 4, with 39.7 s of work in all (one
run, wall clock, busy machine), the critical path in seconds was:

| Step | Stepped between stations | Also between station and satellite | All links stepped |
| --- | --- | --- | --- |
| 0.5 s | **19.6** | 16.8 | 12.9 |
| 1 s | 19.0 | 16.1 | 12.1 |
| 2 s | 18.1 | 15.0 | 11.2 |
| 10 s | 16.8 | 13.4 | 9.8 |

The guess had been that twelve stations, with two thirds of the transfers, would spread well. In fact one group, a
satellite with its robots and a station, is half of the work in a step. Even the coarsest choice gains only a factor of
four, and it would break the timing of passes. The first cell was chosen: it keeps every radio link exact.

## What threads give

400 robots for 4 hours, the five runs side by side on an otherwise idle 32-core machine, three times. Links, outcomes
and answers were identical for all thread counts.

| Threads | Wall s, median (range) | CPU s, median |
| --- | --- | --- |
| 1 | 47.5 (47.3 to 49.2) | 47 |
| 2 | 37.2 (36.9 to 37.3) | 54 |
| 4 | 33.0 (31.9 to 33.4) | 66 |
| 6 | 33.1 (32.4 to 33.1) | 75 |
| 12 | 35.3 (34.3 to 35.4) | 111 |

The default, at first 6, is therefore 4.

## What reduces CPU time

400 robots for 8 hours, one thread, each change alone. These are single runs, made side by side on a busy machine, so a
few percent is noise.

| Change | User s | Decision |
| --- | --- | --- |
| None | 131 | |
| glibc's allocator in place of mimalloc | 186 | mimalloc stays. |
| A step of 1 s between stations | 134 | No gain, although larger batches were expected to give one. |
| 2 s of air time per poll, in place of 1 s | 123 | Not taken: a new, better item would wait twice as long. |
| Fat LTO with one codegen unit | 118 | Not the default: the build took 4 minutes. |
| Run containers in the state machine's set of held aliases | 116 | Same results. It is a change to the state machine, not to the simulator. |

At hour 7, the state machine took 84% of the samples, and link planning alone 30%. An infinitely fast driver would thus
leave over 20 minutes of CPU. Reaching 5 minutes needs cheaper planning, or planning as jobs that run beside the node.
