# One scheduler per link

## Problem

At 051559b, promise 4 broke on `field`, on `slow-feeders` and on real processes. Three causes were in the send path.

- **Control traffic followed the published rate.** Records took 50% of it and headers 35%. On a pass at 0.3 of that rate they
  took all of the link. The simulator sent every control byte before any payload, and the daemon alternated whole messages,
  so one scenario started after 29 s simulated and 1.5 s real.
- **A satellite offered nothing until the whole forecast had arrived.** The forecast was urgent, so it also delayed the robot's upload.
- **Nobody owned the queue.** Fourteen sites edited it, and deleted each other's entries. Six formulas shared one `f32`, with
  gains of 1e9 and 1e6 standing for "first".

## Decision

| Part | Choice | Alternatives |
| --- | --- | --- |
| Split | One stateless function of the bytes that wait: urgent first, then half each. The daemon calls it for each burst, and the simulator for each interval. | Pacing by a measured rate: the first measurement takes 20 s, which is the whole promise. Not built. |
| Long messages | Fragments in the control stream, negotiated by ALPN | A third QUIC stream has the same effect, and needs a second code path for 0.2.0. Whole messages let a record of 1 MiB block offers for minutes on a thin link. |
| Headers | One message at a time; the driver reports when it has left | An acknowledgement window costs round trips, and still needs a rate to size it. |
| Priority | Class, deadline, score | More classes would have changed the frames, the store and the checker. |
| Duplicates | Any producer may submit a payload. The scheduler drops copies that the peer has when they reach the top. | An index of the queue by alias costs a hash insertion for each of 50 million transfers. |
| First download | An opening demand of 1 KB, exact for the weightiest targets | All targets without holdings also fit in 1 KB, but the robot would then grant 3 s of redundant payloads in each pass. Not built. |

## Results

Simulated, one run each. 60 robots for two days, seed 2, station uplinks scaled by 0.15. The last column also has the
planner's smaller forecasts.

| Entry recall | 051559b | Scheduler and lanes | And opening demand, no exemptions |
| --- | --- | --- | --- |
| `field` | 0.811 | 0.811 | 0.812 |
| `half-duplex` | 0.891 | 0.891 | 0.890 |
| `field-half-duplex` | 0.498 | 0.499 | 0.497 |
| `budget` | 0.895 | 0.896 | 0.895 |

The lanes alone fixed the simulated workloads: the latest first payload on full-size `field` and `slow-feeders` was 5.95 s.
A pass at 0.3 of its rate with 12,000 headers waiting starts after 0.18 s simulated and 1.19 s real, on a busy machine.

The opening demand matters on thin links. With a forecast of a narrow strip 1,100 km long on 10 kbit/s, the first download
starts after 2.7 s. At 051559b it did not start in the 100 s of the pass.

## Exemptions for the first payload

| Rule until the first payload | Replacement |
| --- | --- |
| Headers at a quarter of their rate | The lanes |
| A new plan every 5 s, and every 240 s afterwards, even if idle | Every 5 s whenever the link is idle. Stations load 1.4% more payloads on `reference`. |
| Half of a half-duplex link, in three places | A least share that follows the ACKs, and half while a reply is overdue |

The first attempt had only the overdue rule, and broke promise 4 in 6 of 1,000 search seeds. All six were half-duplex links of
0.5 Mbit/s. There an ACK covers two packets, so ACKs took 1.9% of the air time, of the 2% that the satellite had. The
exemption had hidden that such a downlink carried nothing after its first seconds. With 5% at that rate, none of 2,000 seeds fails.

## Idle links that the checker found

| Case | Cause |
| --- | --- |
| Seed 2002 | The best scans were corrupt, and no new plan brought in those that they had made redundant. |
| Seed 1003238 | A station started while reads failed, and retried only the payloads of live streams. |
| Seed 1005628 | A satellite sent the last range of a payload, and the station took it to hold the whole. |
| Seed 2175 | A full satellite refused a copy for a neighbour. That class leaves first, so the refusal also held back uploads, which could have evicted. |
| Seed 2117 | On a half-duplex link, endless downloads left 5% of the air time for an overdue upload. Such copies now get half. |
| `small-satellites`, 19.5 s | Probably offers of payloads that had been evicted since the plan, one window for each round trip. They are no longer offered. The cause is unconfirmed: another seed had 11.5 s before the fix. |
| Seeds 704024 and 707893 | The checker: the ready observation was corrupt. |

Seeds 704421, 708176, 708277 and 709955 also have mass corruption at the sender, and pass since the fix of 2002. Seed 705298 has
a wrong clock, and passes since the clock vote was removed or the scheduler added; they were not run apart.

Seeds 3867, 5953 and 1114542 still fail. In each, the receiver has under 10 KB free and refuses the offer, where the checker
counts protected relay copies or partial payloads as room.

## Real processes

**`cluster-1000` still misses.** Four hosts of 8 cores ran it at speed 5 and scale 0.01, with load averages of 8 to 28. 27 of 8,310 first
payloads were late (p99 14.0 s, worst 38 s); the earlier count, on other machines, was 246. All were downloads at the start of a pass, and 26
came from three satellites in the last ten minutes. The cause was not found. The saved share was 0.702, against 0.780 simulated. At
that scale control messages keep their size, and uploads carried 10% less payload. The run preceded the two changes below.

**A crowded pass became slower, and recovered only in part.** 160 robots pass under one satellite with 185,000 observations for 15 s, all on
one machine of 8 cores. With 6 or 30 robots, goodput equalled that of 051559b.

| | Uplink used | First upload, median of the first run | Satellite |
| --- | --- | --- | --- |
| 051559b, four runs | 95.9 to 97.3% | 0.22 s | 217 to 232 MB |
| With lanes and compact headers, two runs | 86 to 89% | | 279 to 281 MB |
| Opening demands wait for the limit on queued plans, three runs | 89 to 90% | 0.52 s | 279 to 284 MB |
| Headers use at most two blocking threads, three runs | 93.6 to 95.1% | 0.53 s | 234 to 245 MB |

The first guess was the driver's queue, but the driver had only 6% of the samples. Reading and writing headers had 31%, on the six
blocking threads that payloads also need. The old pacing had spread that work over the pass. The remaining 0.3 s at the start is unexplained.

## Speed

Eight hours of `reference`, one thread, one run each.

- **Batched offers between stations gained nothing, and were not kept.** The guess was one offer for each item. Holding offers for
  4 s cut the messages between stations only from 4.25 to 4.02 million, and 10 s to 3.90 million, because items already arrive in
  batches. CPU time was 166, 171 and 186 s.
- **Ranking redundant payloads** took 7.4% of the samples, because each of the 12 plans of a station pass read every coming robot's
  request. A busy link now keeps that ranking for 240 s: about 2.3%, with recall within 0.001. The difference in total time was below the noise.
- Building offers, deciding them and polling transfers take 11% of the samples.
