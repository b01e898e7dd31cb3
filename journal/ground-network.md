# Relaying on a connected ground network

All figures are simulated, one run each, unless they say otherwise. *Scaled* is 60 robots for 24 hours with 0.15 of the station and terrestrial rates, on seed 1, where `field` has an entry recall of 0.746.

## Problem

Every workload had a full mesh or no terrestrial links. With the same twelve stations in a ring, scaled `field` fell to 0.183 with every promise kept. A station three links away counted as remote,
so stations filled their uplinks with relays, and satellites their downlinks. One dead station cost 0.065, and one that was cut off for half of the run 0.140.

## Changes

Each row includes those above it.

| Change | `ring` | `degraded` | `degraded-mesh` | `cut-station` |
| --- | --- | --- | --- | --- |
| None | 0.183 | 0.560 | 0.681 | 0.607 |
| Distance vectors; a station is silent if its link to any connected one is closed; a robot states what it can pass on | 0.746 | 0.685 | 0.681 | 0.697 |
| No ranges ahead of prefetch for a silent station, and no spare copies once over 1,024 wait | | | 0.708 | |
| In an outage, only short routes precede prefetch | | 0.704 | | 0.727 |

The three parts of the second row were not measured apart. `ring` relays nothing with the first, and `cut-station` can only have gained from the third.

- **Distance vectors, not link states.** They fit in the message that stations already exchange, and need no new record, which satellites would carry too. Counting to infinity ends after as many ticks as there are stations.
  There are two vectors: a station behind a slow link is running although it is not supplied.
- **A link's load is that of all stations behind it.** An ample link paces satellites and is never relayed around, which in a chain would have hidden a link that cannot keep up.
- **A dead station cost 15% of the uplinks,** which carried the ranges of partial payloads for it in the replication class, at every pass. We had suspected the spare copies, which cost less.

### What remains of `degraded`

It stays 0.04 below `field` on this seed, whose dead station is the only one in Antarctica. We expected stations to plan with its passes, and robots' leases to count on them.
But removing those passes from the plan, which is the most that any node could learn, gave 0.707, and the death without the wipe and the restarts 0.709. So the loss is that station's capacity, and we built nothing for it.
Its cleared share of 0.37 has the same cause: only 0.40 of the entries have a route from a running station through one satellite within the hour, against 0.73 if no station fails.
Claims that also travelled from satellite to robot to satellite could reach 0.56.

A station that was catching up decoded every archive summary for each message, which was over a quarter of a profile. They are now decoded once. CPU time of `degraded`: 364 s before, 183 s after all changes, against 158 s for `field`.

## At full size

docs/benchmarks.md has `field`, `ring` and `degraded` of seed 61, at fc9a7578, which precedes the crosslinks and the last fixes of the claims. An independent scorer confirmed the first two.
`ring` equals `field`, where 0.4.0 had 0.28 against 0.84 on another seed. `degraded` is 0.020 lower in recall and 0.015 in cleared share, within the 0.03 that we aim for, although the scaled variant is 0.04 lower.
It takes 1.6 times the CPU time of `field`, against an aim of 1.5. `cut-station` of the same seed, at 29f02f50, has a recall of 0.824 and a cleared share of 0.916, and keeps every promise.
It took 60 CPU minutes on a loaded machine, without [rule B](cut-station-checker.md).

Scaled, on seed 2, `field`, `degraded` and `cut-station` took 211, 260 and 329 CPU seconds. In the last, 12% went to decoding all stations' receipts at each tick, to withdraw relays that had arrived.
`filter_unreplicated` now starts with the station that lagged in the previous stream, and stops once nothing is left; we did not time it again. In `degraded`, the largest additions are the review of last copies after the wipe, at 6%, and the comparisons of restarted stations, at 3%.

## A station that is cut off

Its own passes bring it three quarters of the captures. All uplinks together carry a tenth of them, and a quarter of the satellites take over six cycles to meet it. So relays cannot empty its backlog.
0.4.0 relayed only at the station that a satellite had last told of its health, which was an accident: a second-hand record did not count.

`clean` is scaled `reference` with the uplinks of `field` and the cut, for 16 hours and without any other fault. "Late" is under rule B.

| Relays ahead of prefetch | `cut-station` | `clean` | Late in `clean` |
| --- | --- | --- | --- |
| 0.4.0 | 0.607 | 0.728 | 592 |
| At the station that heard last | 0.697 | 0.811 | 666 |
| At every station, on every satellite | 0.661 | 0.754 | 482 |
| None | 0.729 | | |
| On satellites that meet the target within a cycle | 0.726 | | |
| **That, and only copies that no holder brings in time** | 0.727 | 0.817 | 329 |

The random sample of the third row took 4.8 GB of uplink, 3.4 GB more than the second, and the target got 0.45 GB more: most copies were already on their way. The stations' reports of what each satellite holds show which are not.

**Rule B stays broken in `clean`.** The first late observations have a route on a pass two minutes after the cut, when the station is still silent and may be dead. Keeping the rule would take relaying at full priority for every silent station.
`cut-station` keeps it in every row, probably because each failed pass extends the deadlines. That search is also most of its CPU time: of about 560 s, the same run with full uplinks, and so without routes to examine, takes 270 s.

One run of the last row broke promise 4. Three links to the station had never carried a payload. The link of the station that was to push an observation was 140 s behind its other, equally fast links when the cut came.
We tried comparing holdings every 10 s on links that have sent nothing, always or only while a neighbour has a queue. Both raised the allocations per transfer from 34 to 50, and were dropped.
The branch `ground-wip` has a cheaper form: such a link offers one replica of each sender every 10 s. That costs 4% more allocations and 5% more events in a run's first two hours.
It has only a state-machine test, because the miss has not recurred in two scaled runs and a full one, and so it is not merged.

`cairn-testbed/tests/simulator/cut_station.rs` has a directed scenario of three stations for each failure, which is expected to fail. With 1,500 new observations, a station loads none onto the only satellite that meets the silent one,
and 40 are late; with 30, none is. A link at 0.8 of another's rate does not count as lagging, so the unused link beside it misses the 20 s; at 0.5 it does not.

## A wiped station's refill

Ten stations sent it the same backlog in the same order, so most offers were declined as in progress, and a link idled until its next retry. Slow links had had the same fault.
A link that repairs a long backlog now offers as a slow one does: in an order of its own, further ahead, and with rarer retries. With 400 robots, 6 hours and `archive-only`, the links were 0.85 busy before and 0.95 after.
We did not measure the two parts apart. Such a link also compares holdings when its queue runs low, where it had idled for up to half a cycle.

## Without terrestrial links

Full-size `no-backbone`, seed 90417. The late observations that we read were all due at one station, five minutes before they arrived, by a robot's uplink to one satellite.

| | Late | Entry recall |
| --- | --- | --- |
| 0.4.0 | 13 | 0.959 |
| A robot states what it can pass on | 21 | 0.959 |
| (Not kept: with the later changes, neighbours get a sixteenth of a relaying robot's pass, not an eighth) | 37 | 0.957 |

That uplink was full, but 17 of its 73 MB did not count under rule B. We blamed the copies for neighbours, and then the best age. The cause was [receipts that the satellite applied late](late-receipts-waste-robot-passes.md).

## Level-triggered plans

A plan is outdated once the generation of the index, of the held payloads or of the demands and requests has changed. That replaced six calls that invalidated plans on single events, and adds evictions, which had none.
A plan for a robot leaves out new payloads, which join it one by one. A satellite compares each route to a station with its custody every 2 s, which replaced three events and a timer.
It cured none of the scenarios of the fault search that are expected to fail.

A robot's link that has no upload compares itself with the custody every 5 s. In 120 random fleets, that found an observation that no event had queued three times.
The events stay, because they also rank again what is queued, and spare a capture those 5 s.

## Tests

`connected_stations_supply_robots_as_well_as_a_full_mesh` draws six networks, which lose at most 0.007. `chain_of_six_stations_replicates_without_relays` runs real processes: 0.4.0 relays all 20 observations, and now none is relayed.
The same chain with two stations and a satellite of 0.4.0 saved and replicated everything.

## Full size, on an unused seed

Seed 7301, simulated once each, and scored independently. Every promise was kept, and false clearances were 0.002.

| | Entry recall | Cleared share | Saved share |
| --- | --- | --- | --- |
| `field`, 0.4.0 | 0.852 | 0.893 | 0.855 |
| `field`, 4c96ac1f | 0.850 | 0.893 | 0.855 |
| `ring`, 4c96ac1f | 0.850 | 0.892 | 0.856 |

`archive-only` of 0.4.0 saves 0.879 of `field`, so the guard holds narrowly. The other workloads were stopped unfinished: we had built the executable with `lto = "off"` to save minutes, and it ran about 1.7 times as long.
Baselines of 0.4.0, as recall and cleared share: `field` 7302 0.824, 0.738; chosen `field` 7301 0.955, 0.991 and 7302 0.947, 0.978; `no-backbone` 0.961, 0.940 (4 late) and 0.957, 0.958 (34 late); `bent-pipe` 0.981 and 0.978, both 1.0.
