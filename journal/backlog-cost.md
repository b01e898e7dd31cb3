# The memory of long runs, and the cost of a backlog

## Problem

`backlog`, `week` and `tenfold` needed over 32 GB, so no run had shown whether the promises hold after a week without stations.

## Method

A wrapper around the allocator kept a backtrace for about one allocation per 512 KB, and listed the live ones by source line every few simulated hours. It samples by a hash of the
address, so a `free` needs no lookup, and full-size runs could be profiled. An owner of 100 MB has an error of about 7%. All figures are simulated, one run each, on seed 1.

| Name | Scenario |
| --- | --- |
| B40, B10 | `backlog` with 40 or 10 robots, and satellites' storage and station links scaled alike |
| B48 | 400 robots, 48 hours without stations and 8 with them |
| R24 | `reference` for 24 hours |

## Memory

Each change has its own owner in the heap, so each row is that change's gain by itself.

| Owner | Change | Where | MB before | MB after |
| --- | --- | --- | --- | --- |
| Items of held payloads | A set that hashes the item's own alias: 9 bytes per slot, not 25 | B40, hour 156 | 172 | 62 |
| Planner's candidates | An insertion leaves a collapsed list collapsed, lists grow by a quarter, and they collapse sooner | R24 | 1,068 | 576 |
| Recorded header arrivals | Delta-coded. Of a robot's, only those in the areas that it visits are unpacked. | B40, hour 156 | 212 | 55 |
| Recorded deliveries | Delta-coded | `backlog`, hour 36 | 103 | 51 |
| Index of headers | Blocks are immutable, and simulated nodes with the same members share one. A real node pays 24 bytes more per block. | `backlog`, hour 12 | 88 | 33 |
| Catalog of headers | Rows of 32 bytes, not 40, and growth by an eighth | `backlog`, hour 36 | 132 | 85 |
| Receipts | Simulated nodes share equal record messages | B10, after the outage | 65 | about 20 |
| Decoded receipts | A node without links drops them | The same | 63 | 26 |
| Plans | Indexed by the nodes that they name | `tenfold` | 409 | 36 |
| Stations' candidates | Building a tile's layers, and pruning, leave its list collapsed | `tenfold`, hour 4 | 729 | 574 |

The first four together took R24 from 5.5 to 4.1 GB with an identical report. Neither the recorder's chunks of 4 KB nor the shrinking of a robot's planned events was measured by itself.

## Work that grew with the backlog

After an outage a stream's receipt has thousands of runs, a station has hundreds of replication groups, and a satellite has 150,000 items in custody.

| Work | Share of the processor time | Change |
| --- | --- | --- |
| Merging the runs of twelve receipts at each new one | 42 to 67% of B40's recovery | Word-wise sets ([transfer-cost](transfer-cost.md)): 5% of B48's |
| Reading a link's whole queue for each replication group | 21% of B40's | Once per comparison of holdings: under 1% |
| Intersecting every stream of every group for each of a comparison's 64 buckets | 6% of B48's | Only the streams of the smaller set |
| Writing a satellite's whole custody after every 128 deliveries | 2% of B48's, and quadratic | At most about 64 writes per pass. A crash then repeats the offers of a 64th of the backlog. |
| Ranking an idle link's redundant payloads every 5 s, for each coming robot | 51% of `tenfold` at hour 5, on one thread | The period is 50 ms per request: 3% at hour 3 |

## What failed, or was left

| Idea | Result |
| --- | --- |
| Collapse every list after 5 to 10 minutes | A robot reads the same lists at each pass, and expanding them again took 30% of B40's time. Robots wait 40 to 80 minutes, and other nodes 10 to 20. |
| The allocator's options, since resident memory is 1.2 to 1.4 times the heap | Earlier purges, reclaiming across threads and no huge pages each changed it by under 6%. |
| A shorter life for the demands on a satellite, 0.9 GB in `backlog` | Not tried. Its eviction values ground by them, and it meets a robot again only after half a day. |
| Smaller candidates | 40 bytes in place of 56 would leave room for six cells, not nine, and save about 0.5 GB. Not built. |

We expected the checker to set the peak. It does not: the nodes are freed first, and B48 then took 17 s. We also expected broken promises after the outage, and B10, B40 and B48 kept all five.
B10 overstates the cost of receipts, because with few streams a round of them takes 100 s, not 750.

`tests/backlog.rs` in the testbed fails if the heap per observation grows by a fifth.

## `tenfold` in 14 GB

The whole of `tenfold`, seed 1, took 29.2 minutes on six threads that shared their cores, 85 CPU minutes and 14.3 GB, with a temporary file of 2.7 GB. It kept every promise. That is one run, with
the changes in [fleet-cost](fleet-cost.md#by-call-tree-and-by-serial-time). They did not cause the fall from 32 GB: at hour 6, resident memory was 7.4 GB without them and 7.3 with them.
Links between stations had kept the buffers of their largest burst, 0.3 GB in all, and now free them.

The heap ends at 9.7 GB. Its largest owners are the lists of candidates (1.4 GB), the run's items (0.75), the sets of held items (0.67), demands (0.47), and the headers' indexes and simulated tables (0.4 each).
