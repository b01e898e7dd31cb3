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

## The week and the backlog

After the changes above, `backlog` still did not finish. Its recovery advanced 0.06 scenario hours a minute, and was stopped at hour
171. Each of these costs would have delayed a real pass too. They appeared one behind the other, and each look at the recovery
cost a week of simulated outage first. A proxy of 25 robots, with links and satellites scaled to match, showed the first four.

| Cost | Change | Workload | Before | After |
| --- | --- | --- | --- | --- |
| Stations receive a week of each stream in order of score, so all twelve receipts differ and have thousands of runs. A satellite decoded all on each arrival. | Evidence keeps the decoded receipts that contribute. | Proxy, decoding on satellites | 37 to 51% | 15 to 19% |
| Decoding mispredicted a branch per run. | Bounds are toggled in words, and filled by a prefix parity. | Proxy, all decoding after Protocol Buffers | 17 to 22% | 13% |
| A satellite full of custody scored its 190,000 items for nearly every offer, to evict a few spare copies. | Only tiles with cache are scored, and none if one batch takes all the cache. | Proxy at hour 165; `backlog` late in the outage | 73% | 11% |
| A station encoded its holdings 22 times per round of comparisons. | One summary serves until the holdings change. | Proxy; `backlog` | 8 to 27% | 6% |
| A round of receipts is about 1 MB, every 2 minutes. | Rounds keep to 1 KB/s, but come at least 8 times a cycle. | `backlog`, evidence | not measured alone | |
| A satellite scanned its queue of 190,000 for each of about 30 answers to its inventory. | One scan per inventory. | `backlog`, wall time | 30 to 33% | under 1.2% |
| Robots in `week` rank their whole cache for each eviction, and a third of that was one cache miss per item. | A loop that only gathers lets the misses overlap; tiles are scored in parallel jobs. | `week`, serial wall time | 25% | 11 to 15% |
| A station chose stock after staging. | The two run side by side. | `week`, serial wall time | 7% | under 3% |
| An idle link was replanned for each arrival. | Arrivals wait up to 8 s, except in a pass's last 40 s. | `week`, serial wall time | 1.7 to 3.3% | 2.4%: no clear gain |

The proxy missed the queue scan, which grows with the square of the store. The first version of that fix assumed that a station's
answers are disjoint; an existing test, which repeats one, caught it.

The first run that finished **broke promise 4** on 55 of 312,624 link directions, by up to 9 minutes. All were from a satellite to a
station after the outage. A station whose terrestrial links are congested refused every offer, so that it would not save what it
could not replicate in two cycles. It now grants a pass's first offer, which holds
the satellite's best items. The rest of such a pass may still idle. Dropping the limit was not tried: the slowest replication already took
170 of the 200 minutes allowed. The next run, on the same seed, kept every promise.

What remains in the recovery is evidence, 27%, and a satellite that defers and retries its whole queue every 8 s while a
congested station refuses it, 16%.

## Not built

A run-length set of 64-bit words would suit these streams better than Roaring, for perhaps 15%, and more after an outage; a maintained
library is worth more. Ranking the stock at one station and sending it to the others was left because its cost is parallel.

## What a hundredfold fleet would break

With 40,000 robots, the 16-bit node index (65,000) is nearly used up, and these grow with the fleet at every station: the planner's
index, whose limit of 5 million candidates would be 45 minutes of captures; the ranking of stock, one robot a second, which would
take 11 hours; each staging plan, which reads every robot under the satellite's track; and receipts, demands and bookings, which
all stations exchange. A station would also have to store 4,400 observations a second. Stations would have to divide the ground
among them. A robot's own work depends only on its neighbours.
