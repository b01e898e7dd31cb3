# The critical path of a query

It continues [the threads of a query of runs](query-links-and-wide-entries.md). All figures are of real processes, through HTTP.

## The problem

A station's `limit: 20` at 2 million observations had a p99 of 51 to 58 ms against a target of 50, and more with `include` or after late imports. The smallest queries were 10 to 30% slower than
with 0.4.0. A robot's query of 154,000 payloads took 283 ms, and 155 MB against 90.

The flat profile had hidden the order of the stages. So we recorded each thread's CPU time per stage, which a load average of 150 to 390 on 32 cores still allowed. Wall times were useless there. The data was that of `benchmark valley --seed 1`.

| Stage of the station's query | CPU ms in all | On the critical path, before | After |
| --- | --- | --- | --- |
| Rows that are in no run | 1 | 1 | 1 |
| Survey | 19 | 5.6 | 4.8 |
| Essential entries | 43 | 22.5, of which 3.5 filter the front and 3.7 read the selected entries | 12.3 |
| Exact test of visibility, beside the first round | 6 | 6 | 4.4 |
| Second round | 6 | 3 | 3.5 |

The whole query takes about 95 ms of CPU time, so four threads cannot finish it in under 24.

## The station

| Option for the scans' selection | Result |
| --- | --- |
| Shards by tile | Not built. Each would see its neighbours' ground as never scanned, and most of the time already goes to scans beside such ground. |
| Bands of the ground | Not built. The bands overlap by 600 m, and would count the overflow of thin lines twice. |
| Eight threads | Not built. It gains nothing on four cores, and the memory is near its target. |
| **The newest runs on one thread, then shards of the older runs from copies of its state** | Chosen. Depth maps, slots and points merge by their maximum, so the same 2,603 scans remain. It costs about 5% more CPU time, and 2 to 8 MB. |

- The exact test is divided by the footprints that it decides. A footprint's budget does not depend on which others are undecided, so the result is identical: 5.6 ms on one thread became 2.8.
- `include` had its own survey and selection. A limited query now finds `missing` and `cells` in the ranking's read, from the same snapshot. Its extra CPU time fell from 20 ms to less than the noise.
- Each late row costs a search and a page, and all were read under the snapshot's lock. Keys are now read in parallel, and a thread fetches the listed rows from its own later snapshot. Rows never change, so it returns to the shared one only for a row that has been deleted.
- The test of an entry against a route mispredicted two branches. Without them, a route takes 59 ms of CPU time instead of 64.
- The estimate that chooses between the two rankings spread a key's first run from the beginning of time. So with a `since` inside that run, a query read 40,000 rows before it turned to pruning.

## Small queries

We expected a regression in the code, and found none: with 250 to 9,000 matches, 0.4.0 and the previous build took equal CPU time within 5%, in turns. The count of sealed rows adds about 0.1 ms.
But a station's query of one day spent 11 of its 18 ms decoding the summaries of payloads that it holds. It now skips their blocks, as the pruned ranking does: 28 ms of CPU time became 19.

## The robot

The first query took 75 MB in both releases. The rest was freed memory that the allocator kept: most likely the 21 MB of header copies, whose 8 KB blocks are too small to be returned at once, and which each query
allocates on another thread. A limited query now copies 16 headers per unit of its limit, and reads the listed ones later. Fifteen queries then took 55 MB, against 93 for 0.4.0. A query without a limit still copies all.

| Option for its time | Result |
| --- | --- |
| Transient runs and the pruner | Not built. By estimate twice as fast, but slower for a robot with many pending headers, which it cannot know in advance. |
| **A depth map in front of the exact test, for dense discs** | 76,000 scans became 1,885. Finding the maxima fell from 82 ms of CPU time to 30, and the coverage from 29 to 21. |
| **Repeats on four threads, with the sort keys copied** | From 49 ms to 14 on the longest thread |
| **Figures and the set of ids for `known` only when needed** | Not timed by itself |

The scan itself remains linear: SQLite, the matching and the candidates each take about as long on their threads.

## Results

`benchmark valley --seed 9157 --sample-count 150` and `benchmark queries --filter dense --sample-count 150`, of c334ad15 and 0.4.0 in turn on 32 idle cores, three runs each. Both are release builds with 16 codegen units.
The seed was not used before. A row ends after 6 s, so a slow row of 0.4.0 has 2 to 31 requests. The imports had a store of their own, which grew by each run's 30,000. Both releases gave the same counts, shares and first ids.

| ms | p50 | p99 | p50 of 0.4.0 | Its p99 |
| --- | --- | --- | --- | --- |
| The valley | 38, 35, 31 | 44, 45, 37 | 2,735, 2,969, 3,347 | 3,049, 3,285, 3,635 |
| With `include` | 36, 30, 32 | 42, 39, 38 | | |
| Since 3 days | 23, 23, 15 | 28, 27, 21 | 36, 40, 39 | 54, 50, 54 |
| Since 1 day | 9.7, 9.6, 8.2 | 13, 13, 11 | 24, 25, 25 | 31, 33, 33 |
| A quiet valley, without a limit | 3.3, 2.4, 3.0 | 4.9, 4.5, 4.4 | 3.1, 3.3, 4.1 | 5.5, 5.0, 5.9 |
| Random polygons | 20, 18, 18 | 38, 34, 34 | 875, 1,085, 1,005 | 1,038, 1,396, 1,143 |
| Random routes | 29, 29, 27 | 38, 39, 36 | 1,127, 1,320, 1,363 | 1,370, 1,615, 1,437 |
| The valley at 200,000 | 22, 22, 22 | 28, 26, 28 | 197, 215, 217 | 289, 278, 285 |
| The same since 3 days | 5.7, 5.9, 6.0 | 8.8, 9.7, 9.3 | 7.9, 8.8, 8.0 | 11, 12, 11 |
| The same since 1 day | 2.2, 2.1, 2.2 | 2.6, 2.6, 3.1 | 3.5, 4.1, 3.5 | 4.6, 5.3, 4.5 |
| 1 million with the mix | 53, 53, 45 | **70, 69, 60** | 2,315, 2,517, 2,572 | 2,614, 2,559, 2,580 |
| Just after the imports | 55, 82, 80 | **88, 128, 117** | 3,153, refused, refused | 3,704 |
| A robot with 154,000 payloads | 201, 209, 213 | **240, 228, 248** | 278, 226, 282 | 304, 287, 314 |
| A robot's dense valley, during a pass | 7.7, 7.7, 8.4 | **12, 15, 12** | 8.2, 8.3, 7.6 | 11, 11, 10 |
| Its dense watershed | 49, 49, 49 | 62, 65, 63 | 54, 55, 48 | 65, 65, 63 |

| | New | 0.4.0 |
| --- | --- | --- |
| Added MB, the valley | 42, 50, **87** | 918, 876, 873 |
| The same with the mix | **53, 52, 59** | 523, 509, 492 |
| The same just after the imports, with the sealer's builds | **111, 128, 120** | 855 |
| The same for the robot with 154,000 | 93, 91, 93 | 93, 90, 90 |
| Peak MB of the robot's dense valley | 68, 66, 68 | 63, 64, 63 |
| Its CPU ms per query | 15.0, 14.7, 16.6 | 14.1, 14.1, 12.5 |
| Backdated imports per second | 7,408, 5,767, 6,602 | 7,630, 6,543, 7,280 |

The previous build was not in this comparison. Its figures are of another seed and machine, on which 0.4.0 was about an eighth faster.

## What remains

- We expected 29 ms for the valley from the CPU times, and got 31 to 38. The first query after a start takes 52 to 64.
- We expected 55 MB for the robot, as on the loaded machine. Queries that follow each other faster take 92, as with 0.4.0. One query takes 47 MB against 76.
- The station's 87 MB in one run is unexplained. With the allocator's purging at once, its queries take 24 MB, and with a robot's threshold 32, so most of it is freed memory. That threshold was not tried against a station's transfers.
- A robot's dense valley has the median of 0.4.0, but a p99 that is 1 to 4 ms higher, and more CPU time. Dividing its exact test between threads is a likely cost; it was not timed by itself.
- Imports were 3 to 12% slower than with 0.4.0 in each pair. This work did not change their path.
- After the imports, each query still reads and packs 48,000 rows by our estimate, with a flat profile. A small stored run of late rows would avoid that, but changes the format.
- The robot gained a fifth, where we expected half. Its scan is the longest stage.

## Checks

The seeded histories now also compare the members that the ranking finds, and the station's shorter read of summaries. Every other seed divides even short histories into shards. New tests count the rows that each choice of
the dispatcher reads, bound a robot's header copies, and delete late rows in the middle of a query. They found all of ten planted defects. On 24 further seeds of each kind of history, no comparison failed.
