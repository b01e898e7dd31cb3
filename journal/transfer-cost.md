# The cost of a transfer

## Problem

`reference` should take 12 CPU minutes and 3 minutes on 8 cores. At 6772d39 it took 44 to 49 and 18 to 20 on idle machines, and 72 and 23 on the
shared ones used here. [The last attempt](fleet-cost.md) had found a flat profile by function, and guessed that stations should handle runs of one
stream in place of single observations. **That guess was wrong, and the target is still missed.**

## Method

Every figure is simulated, with 400 robots and seed 1, in builds without link-time optimization. The machines had no hardware counters, and one binary
took 66 to 144 CPU seconds for the same three hours, depending on the host's other load. So we compared only runs that ran at the same time, which still
differ by up to 7%, and shares of the samples (`perf record -g`, with frame pointers). A change that should alter no decision had to give the same
`links.csv`, `outcomes.csv` and `answers.jsonl`.

## The profile by subsystem

Two days at 6772d39 on eight threads, as inclusive shares. In the first three hours, stations take 43% of the CPU time, robots 36% and satellites 21%.

| Part | Share |
| --- | --- |
| Stations' plans for satellites, with their parallel jobs | 22% |
| The simulator's own disks, links, recorder and event loop | 16% |
| Waking, yielding and stealing between threads | 12% |
| Offers, replies and send queues | 8% |
| Storing a payload: the inventory, the candidate index, the backlog and the receipts' state | 9% |
| Headers in the core | 8% |
| Robots' demands, and satellites' plans for robots | 6% |
| The report and the checker | 3% |

So the path of a transfer through the core was a sixth of the run, and no design of it could give a factor of four. Stations' transfers are 70% of all
transfers, but a robot's are much dearer: each has several events of its own.

## What we kept

| Change | Gain by itself | Measured on |
| --- | --- | --- |
| `SequenceSet` in place of Roaring bitmaps in alias sets and receipts | 133 to 123 CPU s. In later hours, differences of holder reports had taken another 2.6%. | 3 hours, one pair |
| A station appends to its replication backlog, and inserts in batches | 1.5% of the samples to 0.3% | The same |
| A host without links runs ahead to its next one; queues cache their next time; fewer reallocations | With the row above, 75 to 69 CPU s | The same |
| The longest groups of a step start first | 3 to 6% of the wall time, and no CPU time | Seven pairs on eight threads, with small variants |
| Only a slower link between stations can lag | Over 28 CPU minutes, when we stopped it, to 13.5 | 16 hours of `encounters`, one pair |

**`SequenceSet`.** A lookup in a Roaring bitmap follows three pointers after the stream's hash table, and a difference of run containers searches once
per run. We had twice preferred the maintained library, and had written over 100 lines around its slow cases. The new set is a sorted list of runs of equal
64-bit words. A whole stream takes two runs and no allocation, where plain words would take 170 KB a year; a ragged one takes two bits per number, where
plain runs would take 16. Its worst case is an isolated member, at 16 bytes against Roaring's 2. The wire and disk formats are unchanged. Decoding can
no longer amplify a message by more than 12 times, so the limit on a decoded set is gone. Our first version reserved a table for every stream that a message
listed, empty or not, which broke the limit on decoding; an existing test caught it.

**Lagging links.** This was a regression of 83d144b, which a profile of three hours did not show. A comparison of holdings queues what is still on its
way from other stations. That made one of eleven equal links look 6 s behind, each change of that state asked for comparisons on all links, and so on. Late in
`encounters`, digests and inventories took two thirds of the CPU time. In one run of `reference` the duplicate share rose from 0.00002 to 0.006, and in another it did not.

That fix was not enough, and 16 hours did not show it. Two days of `encounters` again spent 60% of their later CPU time on digests, and we stopped them after 93 CPU minutes.
The links there are equal too, so probably large inventories lowered their measured rates. A change of the lag now causes no comparison, except on a neighbour's link that has
sent nothing yet.

## Together

Two days of `reference`, seed 1, on four threads each, side by side on one machine. The later build also has the changes to [placement](planner-cost.md), headers and memory, and ran under `perf`.

| | Wall min | CPU min | Peak GB | Entry recall | Header recall |
| --- | --- | --- | --- | --- | --- |
| 6772d39 | 25.7 | 63.9 | 10.8 | 0.9668 | 0.9817 |
| aad84b7 | 20.1 | 52.4 | 7.0 | 0.9675 | 0.9818 |

`small-satellites` took 27.5 and 64.0 minutes at aad84b7, on another machine. Ranking victims was 8% of its first 16 hours, so we left eviction alone.

## What we did not keep

| Idea | Result |
| --- | --- |
| Stations hold offers for 10 or 30 s, to send larger batches | 148 and 173 CPU s against 144, with 0.3% and 1.5% of duplicates: a comparison finds the held items missing, and every other station sends them. Batches cannot grow anyway. A satellite delivers 150 Mbit/s, and a link between stations carries 100, which is 9 observations per step. |
| Runs of one stream | Not built. A satellite delivers by score, across about 100 streams, so a batch has no runs. |
| One event for a batch of stored payloads, handled table by table so that the cache misses overlap | Tried as a pass that reads each table ahead. Storing took 14.9% of the samples with and without it. |
| Transfers between stations without offers | Not built. It would save at most 6%, and needs a second way to reserve space and to avoid duplicates. |
| jemalloc, or glibc with a large thread cache, both with huge pages | 136 and 181 CPU s against mimalloc's 125. mimalloc already uses huge pages. |
| mimalloc without purging, and with rarer collections | Under 1% of the samples |
| Prefetching a host's structures before its first event of a step | 69, 70, 66 and 75 CPU s against 72, 79, 69 and 77. That is within the noise, and needs unsafe code in the core. |
| Profile-guided optimization, trained on another seed | It does gain: 55 and 56 CPU s against 61 and 62, both with link-time optimization. Not taken, because it needs two builds and `llvm-profdata` of the compiler's version. |
| Threads that own their groups, without a barrier | See [simulator-scheduling](simulator-scheduling.md#no-barrier-and-fixed-threads). |

## The check in CI

Control messages per transfer were the only count, and miss all work that sends nothing. A test now also counts events and allocations per transfer, on 60 robots
and twelve stations: 3.85 and 23.1. Offers of one entry raise them to 5.11 and 28.4, and six temporary alias sets per stored payload raise the second to 29.5. Both fail it.
Neither count sees a slower algorithm that allocates nothing, nor the lagging links above, which need the whole fleet.
