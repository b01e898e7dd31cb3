# Corrections, wide footprints and threads in a query of runs

It continues [the runs](query-runs.md).

## The problem

Runs held only small observations without corrections. A station still ranked every correction, every footprint of over 300 m and every thin line, and read all
rows for `include`. So a sensor with a range of 350 m, or one that corrects its last report each minute, ended in status 400. The p99 was 106 to 147 ms against a target of 50.

## Corrections

| Option | Why not |
| --- | --- |
| Reduce the rows as they stream, in bounded memory | No refusal, but every row is still read, with a join for each correction |
| Mark an entry as superseded when its run is built | It is superseded only if a successor matches the query, and a retraction of the successor would have to reach another run |
| Store each entry's successors | Every later correction, deletion and forgotten mark changes them |
| **Store each successor's predecessors, and flag the named entries** | Chosen. An envelope never changes, and a first correction already made the predecessor's run stale. |

A query joins the links of the matching successors in memory, and asks the index only about flagged entries that none of them names. That is linear in the corrections on the ground, at about 100 bytes each.
Superseded hazards count in `known` and not in the coverage, so they get a selection of their own.

The comparison found an older fault of the exhaustive ranking on paper: a corrected scan that is itself a correction took part in repeats with its old value, unless some other hazard happened to be superseded.

## Wide footprints

A wide entry's bucket has a cell of the first coarser resolution at which it is small. Every geometric bound, and the depth buffer, then scales unchanged. Its cells are computed only if a test against
the open cells near it passes. It is stored under one key, which a query need not search. Searching all keys within 10 km would read the unsealed rows of about 120, so the runs under its other keys name its owner key instead.

## Thin lines

The depth buffer's squares of 19 m cannot hold a strip of 20. Such scans now get the ranking's own test whenever 32,768 have gathered, which bounds the memory by the visible ones. Beyond 200,000 of those, the least valuable count as
visible without proof, as the ranking already does with any scan whose proof is too long. **Each thin line is still read.** A finer buffer would take 14 MB per valley and still fail on lines without width.
Running the exact test at the build was not tried: its margin of 0.5 m lets an occluder miss a ground that the occluded line touches.

## `include`

`missing` needs only the visible held scans, which are the essentials. `cells` needs the newest entry of each cell, which is the same selection with the time in place of the value.

## Speed

The earlier entry guessed at the shared connection, and a profile agreed: of 226 ms of CPU time on a loaded host, 30% was the lock and the scheduler, and 22% page reads. Development builds, one run each:

| Step | CPU ms of the valley's query |
| --- | --- |
| Before | 226 |
| A connection per thread, a parallel survey of the runs, shared cells, and occlusions for all kinds and cells; measured together | 112 |
| A first round beside the search for maxima, contenders only in recent runs, and no hash of unique discs; measured together | 93 |

Two connections cannot share a snapshot. But a run's pages never change, so a thread reads them from its own snapshot if that has the run's random `build_id`.
A cache of pages in the process was rejected, because it helps no first query and counts against the 50 MB. The scans' selection is still one thread. Dividing it by time would select each part's own fringe, and by our estimate gain 3 ms.

Imports were slower because 256 late rows under a key rebuilt a run of 65,536, of which often only 30 were in that run. The sealer now takes one step per 10 s while over 500 observations a second arrive, unless a query asks.

A robot with 154,000 pending headers spent a quarter of a limited query on their repeats and their order. It now finds repeats only around the most valuable. Our first version took whole buckets of repeats, and gained nothing (470 and 464 ms of CPU time):
one robot's quota excluded the first items, and the next attempt already touched most buckets.

