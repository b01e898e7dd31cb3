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

## Results

`benchmark valley --seed 4242 --sample-count 150` and `benchmark puts`, release builds of a89e2df6 and 0.4.0 in turn on 32 cores. During the third pair the host had other load: the CPUs waited 19 s for 0.4.0 and 109 s for the new build, against 0.1.
The tenth, the mix and the robot ran at the same time, on eight cores each. A row of 0.4.0 has 2 to 7 requests if it takes over 800 ms. Each run added 30,000 observations, so 0.4.0 refused its third valley.

| 2 million over 240 days; ms | p50 | p99 | p50 of 0.4.0 |
| --- | --- | --- | --- |
| The valley | 42, 38, 55 | **58, 51, 85** | 2,466, 2,885, refused |
| The same at 200,000 | 26, 28, 47 | 33, 34, 81 | 188, 209, 285 |
| Since 120 days | 33, 30, 35 | 44, 36, 47 | 1,073, 1,150, 1,951 |
| Since 3 days | 21, 18, 32 | 24, 25, 60 | 29, 29, 43 |
| Since 1 day | **25, 21,** 29 | 30, 27, 48 | 19, 19, 34 |
| Since 3 days at 200,000 | **4.4, 4.6, 9.2** | 6.1, 6.0, 20 | 4.0, 3.8, 5.8 |
| A quiet valley, without a limit | 4.4, 3.1, 3.9 | 6.5, 5.2, 5.5 | 3.3, 3.4, 4.6 |
| With `include` | 60, 54, 58 | 81, 61, 71 | |
| Random polygons | 19, 18, 18 | 43, 42, 42 | 969, 814, 674 |
| Random routes | 34, 32, 35 | 44, 42, 49 | 1,217, 1,148, 1,729 |
| Just after the imports | 69, 55, 165 | 151, 111, 267 | 2,798, refused, refused |
| 1 million with 2% each of corrections, wide footprints and strips | 53, 49, 103 | 73, 64, 192 | 2,440, 2,490, 3,568 |
| A robot with 154,000 payloads | 228, 246, 523 | 283, 287, 587 | 244, 236, 317 |
| A page of a listing | 28, 27, 37 | 39, 41, 44 | 28, 19, 30 |
| A page of a STAC search | 28, 28, 39 | 42, 43, 45 | 27, 18, 18 |

| Per second | New | 0.4.0 |
| --- | --- | --- |
| Backdated imports | 7,276, 8,531, 2,877 | 7,843, 7,788, 5,452 |
| Puts of 50 KB, 1 client | 695, 639, 307 | 584, 690, 645 |
| The same with 16 | 4,303, 4,331, 1,306 | 4,256, 4,453, 4,040 |
| Puts of 1 MB, 1 client | 346, 367, 204 | 324, 399, 356 |
| The same with 16 | 1,087, 1,295, 620 | 1,033, 1,239, 1,165 |

On the mix, both releases gave the same counts, shares and first ids. In the two undisturbed pairs, imports and puts are equal within their spread. The smallest queries are 10 to 30% slower; we did not find out why.
The robot's query raised its memory by 151 to 158 MB, against 88 to 95. With development builds it was 93 MB before this work and 83 at d7001c8e, so the cause may be a later change.

## What remains

- The valley misses its p99 by a few milliseconds, and the first query after a start takes 59 to 78. The longest stage is the scans' selection, on one thread; the depth buffer and the exact test are 30% of a query of scans.
- After a burst of late rows, queries read them directly until the sealer has rebuilt each run. A small run of late rows per key would avoid that.
- A robot has no runs, so its limited query is linear. The last change to its pending items was not timed.
- Listings, searches and exports are unchanged. A page scans windows of 100,000 arrivals, so a filter that matches little inside a busy valley reads the valley's whole history.
- A station still refuses beyond 2 million matches that are pending, dated in the future or within 5° of a pole. No test reaches that limit; the tests bound the rows that a query holds instead.

## Checks

The seeded histories now also come with up to 80% each of corrections in chains, wide footprints and thin lines, and compare `missing` and `cells`. On 94 further seeds of each kind, 9,024 answers, four differed, each only in scans that a test of points shows to be redundant.
Of 20 planted defects, the quick tests found 18. The other two, an occluder that misses a route and a chain through a pending correction, got tests of their own.
