# The time of a CI run

## Problem

`.ci/run` took 1,371 s on a clean clone with 32 cores, and must stay under 15 minutes. Every stage ran after the previous
one, and most used few cores.

## Changes

"Before" is the log of another, faster run. "After" is single runs on 6 cores of a busy machine, so the rows show the
size of each gain and not an exact ratio. The whole script has not been timed on 32 cores since.

| Stage | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| Clippy | It ran before the build, and compiled SQLite, ring and mimalloc with optimization | Unoptimized, in its own directory, beside the build | 146 s of its own | Ends before the build does; both take 361 s |
| Build of `cairn` | Async functions are compiled in their caller, so each test and example optimized the launcher and the HTTP client again | That package is unoptimized; the libraries are not | 68 to 98 s for each of six targets | 6 to 12 s |
| Simulator tests | 37 regression seeds on one thread | They use the search's own workers | 187 s | 25 s; 67 s on 2 cores |
| Cluster tests | One fleet at a time, whatever the machine | One fleet per 4 cores | 169 s | 62 s with all at once; unchanged below 8 cores |

All six fleets at once passed on 6 cores, so 4 cores each leaves a margin.

## The Python tests side by side

By release 0.4.0, one pytest process took 731 s of a run's 1,494, on about half a core. `scripts/test` runs five groups of files in two
stages, one process for each 8 cores and one more. The same 253 tests took 361 s on 32 cores, at a load average of 70 (one run).

| Stage | Groups | Why together |
| --- | --- | --- |
| 1 | The cases; the archive | The archive's tests free their ports at restarts, and the cases have networks of their own. |
| 2 | ROS; the dashboard; the rest | Each has its own fleet, whose launcher reserves its ports. The discovery tests copy the mounts, so they stay apart from the cases. |

## The simulations beside the Python tests

With the recall gate, a run took 1,550 s. The gate and the simulator's tests took 395 s of it one after the other, and the Python tests then left most cores idle for 520 s.
The two now run beside those, at the lowest priority. The Rust tests of real processes, whose limits are the tightest, still run alone.

## Not done

- Running test binaries or linters beside the Rust tests of real processes: the fault search fills every core, and at speed 25 the
  limit of promise 4 is 0.8 real seconds.
- Merging test binaries. We expected their number to matter, but unoptimized, the small ones build in under 2 s each.
