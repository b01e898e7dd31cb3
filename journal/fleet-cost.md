# The cost of the whole fleet

The target was a quarter of the CPU time and a third of the memory of 051559b. We reached about the same CPU time, and 70% of the memory.
[planner-cost](planner-cost.md), [compact-headers](compact-headers.md) and [link-scheduler](link-scheduler.md) have their own parts. Their gains paid for
the scans' summaries, fair shares and the replication backlog.

## The profile is flat

100 robots for 24 hours on one thread, at 7f4fd23. No function has over 5% of the samples, with its library calls: the driver's event loop 4.5%, a tile's layers 2.8%,
the header index's lookup 2.5%, the candidate index 2.4%. A chosen plan has the same profile. Each observation is stored at twelve stations, and each of them touches about ten tables
that are no longer in the processor's cache.

| Idea | Result |
| --- | --- |
| A small alias set without allocation | Not built. Alias sets take 16%, and we guessed that short-lived sets caused that. The callers are in fact the long-lived ones (the backlog 1.9%, the held set 2.5%), so the time is probably cache misses. |
| One bitmap word per 64 aliases in a hash table | Not built. A stream of a year would take 260 KB in every set, where runs take a few bytes. |
| Keep the items of unknown kinds in a set, in place of a scan every 10 minutes | Removes 1.2% of the samples. Kept. |
| Thin link-time optimization, with one code generation unit | With the row above, 400 robots for 6 hours, alternately on an idle machine: 171, 182 and 199 CPU s against 196, 201 and 209. The build takes 234 s in place of 128. Kept. |
| Delta-coded varints for the recorder's logs of events and arrivals, and rule B's hops in batches | By their layout, about 4 bytes per entry in place of 8 and 12. Not measured by itself. Kept. |

A factor of four needs fewer touches per stored copy: for example, stations that offer, store and receipt runs of one stream, not single observations. [We then tried that](transfer-cost.md), and it was wrong.

## Two days in 5 GB, but not in 12 minutes

At fd10cce, two days of `reference` took 6.9 GB on two threads. They now take 4.8 GB, and about 1 GB of a temporary file. **The CPU time has not changed measurably.**
All figures are simulated, on seed 1, one run each, without link-time optimization. The machine had twice as many busy threads as cores, and no hardware counters.
The runs' files were identical before and after, on 16 hours of `reference` and on an outage of 72 hours with 20 robots.

We sampled the heap [as before](backlog-cost.md#method). Each change has its own owner, so each row is its gain by itself, at hour 15.

| Owner | Change | MB before | MB after | MB before, at hour 47 |
| --- | --- | --- | --- | --- |
| The recorder's logs | Full chunks go to a temporary file. A node has one log of arrivals, because those of single passes never filled a chunk. This saves nothing if `TMPDIR` is in memory. | 273 | 21 | 890 |
| Stations' layers | 24 bytes, not 72: a layer reads its item's alias and size only if it gains something. | 241 | 95 | 550 |
| Lists of candidates | 40 bytes, not 56, with seven cells of 9 bits; 1% of observations have more. Lists grow to the allocator's next size class. | 325 | 252 | 920 |
| Tables of tiles | The list of dominated candidates is boxed. | 48 | 30 | 120 |
| Satellites' subscribers | Freed with the last demand | 28 | 0 | 30 |

The outage with 20 robots went from 603 to 495 MB, in 172 CPU s both times, side by side. We did not run `backlog` itself. The next owners in `reference` are the indexes of headers
(370 MB), old demands on satellites (320), the items (290) and the sets of held items (290). Resident memory is still 1.3 times the heap.

The profile is flat at hours 6, 12 and 27. Only stations' plans for satellites grow, from 8% to 18%. By source line, the largest cost is 2.2%, and the first twenty are nearly all single
cache misses: a set's last span, a tile's slot, a reservation's slot. On a busy machine a station finds none of them again half a second later.

| Idea | Share of the samples, before and after | Kept |
| --- | --- | --- |
| An operation on two sets skips their equal start | Holder reports: 1.0%, 0.7% | Yes |
| It combines aligned words without the general merge | Merging receipts in the outage: 6.1%, 4.9%. Twice as fast in a microbenchmark. | Yes |
| Trimming a station's index takes one pass | 0.45%, 0.28% | Yes |
| Smaller layers and candidates | Placement: 9.3%, 9.2%. We had expected a gain, but reading the item costs what the shorter scan saves. | For their memory |
| Temporary candidates borrow their items, without atomic counts | Building layers: 3.3%, 3.9%. The miss moves to the layer's own clone. | No |
| Hash tables in place of B-trees in the header index and the fair queue | 2.1%, 2.0% | No |
| Decoding runs straight into words, in three forms | No gain in a microbenchmark, at about 7 ns per run | No |

In the first hours after a week's outage, with 40 robots, decoding receipts took 24% and merging them 18%. Keeping a receipt's runs as bytes would spare Protocol Buffers' 10% of that profile. It is not built.

## By call tree, and by serial time

We looked for whole computations to remove. `reference` has none: in 16 hours, placement takes 9% with all that it calls, storing a payload 13%, and no other subtree of one
purpose over 5%. **The targets of 12 CPU minutes and 3 minutes of wall time are still missed.** All figures are simulated, on seed 1, without link-time optimization, on a busy virtual
machine without hardware counters. No change altered `answers.jsonl`, `links.csv` or `outcomes.csv` on 2 hours of `reference`, or on B8: an outage of 96 hours and 12 hours of recovery,
with 8 robots. Those of the first table were also compared on 16 hours.

**Method.** Two processes of one binary differed by over 10%, even side by side and rotated over the same cores. A chain of loads took 6 ns each on 8,192 adjacent cache lines, 115 ns on as
many lines in separate pages, and 360 ns over 1 GB. So address translation dominates here, and probably varies with the memory that a process gets. We therefore switched a change
on and off within one process, by the parity of the epoch number's bits, and took the geometric mean of two runs with opposite assignments ("switched" below, on 1 hour).

| Kept | Gain by itself |
| --- | --- |
| Prefetching a host, its node and up to 16 links before its first event of a step. [An earlier attempt](transfer-cost.md#what-we-did-not-keep) could not resolve it. Real nodes gain nothing. | 7.9%, switched |
| Placement scores a tile in three loops, and reads no holders for a layer below the price | 3.2% of the samples to 2.4% |
| Prefetching items while layers are built, and blocks for a holder report | 3.4% to 3.0%; 0.8% to 0.5% |
| A robot searches for areas to prepare every 3 km, not every 200 m | 1.0% to 0.5% |
| A set's runs stay varints until they are read | A station's handling of receipts: 0.6% to 0.3%. It had 5.7% after an outage, and decoding 21%. |
| No geometry for a zone that is already listed; a header request from the set of known aliases | 0.5% to 0.3%. They had 7.3% during an outage. |
| One pass over a tile's cells for a forecast | 1.2% to 1.1% |

| Not kept | Time, switched |
| --- | --- |
| A thread's last freed blocks in front of mimalloc, up to 1 KB or 8 KB. One pair of processes had suggested 17%. | 0.976, 0.963: too little for an unsafe allocator |
| Prefetching the tables' entries for a batch of stored payloads; for an offer | 0.995; 0.996 |
| Prefetching the simulator's queues; all hosts of a group | 0.996; 1.008 |

Counting only the samples in which one thread worked showed what the profile hides. Ranking redundant payloads had 2 to 4% of the CPU time of `week`, and 28% of that serial time. It now runs as
jobs. Neither that was timed by itself, nor the guessed positions in sets and header tables, the skipped lookups for arrivals and neighbours, or the freeing of a link's buffers.

| Together, CPU s on one thread | c55766c | After |
| --- | --- | --- |
| 2 hours of `reference`, three pairs side by side | 39.8, 43.8, 40.1 | 42.0, 42.7, 33.9 |
| 16 hours, with the first table only, half an hour apart | 537 | 453 |
| B8, one pair side by side | 131 | 99 |

Left: a station sums the plan's upload capacity every minute (1%), and a robot builds its whole forecast at each pass (4% of `week`, 10% during an outage).
