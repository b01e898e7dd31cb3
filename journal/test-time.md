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

## Not done

- Running test binaries or linters beside the wall-clock tests: the fault search fills every core, and at speed 25 the
  limit of promise 4 is 0.8 real seconds.
- Merging test binaries. We expected their number to matter, but unoptimized, the small ones build in under 2 s each.
