# A station with 10 million observations

## Prefill

At 6,300 rows a second, 10 million would take 26 minutes. Groups of up to 262,144 jobs and a 2 GB cache for the load write
each page of the index by id once per group. The fill then took 17 minutes with real signatures, at a load average that
was above 200 for part of it. It has not been timed on an idle machine.

## The scrub never paused

The first run never saw the station go idle. A profile showed a whole core in the scrub: its rate covered the *quota* in a
week, and a petabyte quota made the first step larger than the archive. The rate now follows the stored bytes, and a step
exceeds that need only up to 256 MiB, so small stores still find corruption early.

## Filtered listings

A filter that matched nothing scanned every row: 1.2 s per 4 million. Indexes on time, position and source would each
cost a write per row, and would not give arrival order. One bounding box per window of arrivals would exclude nothing,
because 400 robots interleave. So a window's summary has a row per stream and kind, written by one statement when the
window is complete. With 10 million rows, that listing takes 30 ms.

A source matches in every window, so exporting one robot's 25,011 observations still scanned everything: 4.2 and 4.6 s,
the slowest of all commands. Summaries now also bound the sequence numbers, and such a listing uses the index by alias.
A box around a valley still scans each window in which a robot was near it.

## Reconciliation

Finding 30,000 differences takes 101 KB. Repairing them takes about 720 KB more, in receipts and in an offer and a verdict per
payload: 24 bytes for each payload, which in the field has at least 50 KB. We left that as it is.

## Early writeback did not help enough

One client gets 27% of the disk's raw rate with 1 MB puts; receiving, hashing, writing and syncing happen in turn.
We started writeback with `sync_file_range` after each 256 KiB. Alternating runs at a load average near 100, puts per second:

| Clients | Without | With |
| --- | --- | --- |
| 1 | 170, 163, 183 | 174, 192, 224 |
| 16 | 717, 725, 547 | 684, 562, 622 |

The raw rate varied by more than that between the same runs, so the unsafe call was not kept.

## Limits

One limit on all requests would let stalled uploads refuse a robot's query. Queries, scans and puts are counted apart,
and a query takes its slot only after its body has arrived.
