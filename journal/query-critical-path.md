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

## Checks

The seeded histories now also compare the members that the ranking finds, and the station's shorter read of summaries. Every other seed divides even short histories into shards. New tests count the rows that each choice of
the dispatcher reads, bound a robot's header copies, and delete late rows in the middle of a query.
