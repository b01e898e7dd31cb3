# The speed of the state machine

## Problem

`reference` took 22 CPU minutes, and `week`, `overload`, `backlog` and `tenfold` had never finished. Over 80% of the time was in
the nodes, so the same work delayed real passes. Two days of `reference` are 50 million transfers and 70 million messages.

## Method

Each workload was sampled for 15 to 40 s before and after, some hours into its run, on a busy 32-core virtual machine. Builds
were too slow to time each commit, so a change's gain by itself is the share of the samples in the code that it touches. Shares
after are of a smaller total, so they understate the gain.

| Change | Workload | Before | After |
| --- | --- | --- | --- |
| Selections keep only the cells that a candidate improves, in place of 2.4 KB per robot and tile | `reference`, staging | 19% | 11% |
| An arrival is compared with one tile of a forecast, not all 150 | `reference`, delivery | 6.4% | 2.3% |
| Scans of a satellite's links read a compact table; tiles list their subscribers | `tenfold`, event dispatch | 7.1% | 3.3% |
| Running totals of the backlog, in place of a scan per health record | `backlog` | 21% | under 1.5% |
| Areas indexed by latitude | `tenfold` | 9% | under 3% |
| Ragged sets decode to arrays or bitmaps, and evidence is updated from three or four receipts, not twelve | `overload`, evidence | 16% | 7% |
| Three of the linked stations sign a stream in each round, the others in every eighth | `reference`, signing | 1.2% | 0.5% |
| A sorted vector under the send queue's heap | `reference`, heap pops | 4.2% | 1.2% |
| Streams of an alias set in a hash map, in place of a B-tree | `reference`, insertions | 4.5% | 3.9% |

Together, on 400 robots for 3 hours, side by side on one thread: 81 CPU seconds before and 57 after, with the same recall
(0.6257, 0.6256), saved share and save latency.

## Wrong guesses

- The plan was a factor of three. After these changes the profile is flat: no function has 6%, and nearly all of it is cache
  misses, a few for each of the dozen structures that a transfer touches. The hash map, expected to save half of a lookup, saved an eighth.
- The first measurement showed no gain at all, 236 s against 246, because the two runs met different loads. This machine runs
  the same binary 2.3 times slower when its other cores are busy. Only runs side by side compare.
- Records in a hash map with an ordered set of keys made lookups faster and digests five times slower, since each key then cost
  a lookup. Digests now read the table in its own order.
- Run containers had been a gain for the held set. Under overload, where half of a stream is missing at random, their unions and
  differences search once per run, and took 18% of the time.

## What remains

`backlog` still does not finish. Its outage takes about 50 minutes on a busy machine, but the recovery then advanced 0.06 scenario
hours a minute, and was stopped. Stations receive a week of each stream in the order of score, so every receipt has thousands of runs
and all twelve differ. A satellite decodes them all again as each one arrives: 70% of the samples. Reviewing a stream once per tick,
or adding one receipt to the evidence without the others, should remove most of that; neither was tried.

## Not built

A run-length set of 64-bit words would suit these streams better than Roaring, for perhaps 10%; a maintained library is worth
more. Caching a station's digest between its eleven links would save 4%, but a stale digest can hide a new item from a link
that has just opened. Ranking the stock at one station and sending it to the others was left because its cost is parallel.

## What a hundredfold fleet would break

With 40,000 robots, the 16-bit node index (65,000) is nearly used up, and these grow with the fleet at every station: the planner's
index, whose limit of 5 million candidates would be 45 minutes of captures; the ranking of stock, one robot a second, which would
take 11 hours; each staging plan, which reads every robot under the satellite's track; and receipts, demands and bookings, which
all stations exchange. A station would also have to store 4,400 observations a second. Stations would have to divide the ground
among them. A robot's own work depends only on its neighbours.
