# Backup copies: the last running stations kept their archive to themselves

A model traced and built this. All figures are simulated.

**Problem.** On [3,000 unused scenarios](last-copies-in-custody.md), 558 saved observations ended without a copy, against 278 with 0.4.0, and seed 38200633 had all of the difference.
That count is heavy-tailed: in 3% of the scenarios a robot captures 1,500 payloads of 3 KB, and such a burst mostly survives or is lost as a whole. One range of seeds has few such events, so it cannot guide a design.

**The tuning set.** From seed 39000000 on, we took the scenarios that wipe at least two stations and all but at most one: 800 with a burst and 700 without, cut to 14 cycles and without history.
The set is the 154 in which the starting build, or 0.4.0 on the 900 that it ran, lost anything, and 38200633. The selection favours any change slightly. There, 0.4.0 loses 36,926 and the starting build 38,446.

## Causes

1. **A station that ran alone sent nothing.** It trusted the receipts of its silent peers, which had been wiped and could not say so. Since [the limit of 1,024](ground-network.md) it did not even send what they lacked.
   In 39102149 it idled on uplinks of 200 Mbit/s to nearly empty satellites for a cycle, and was then wiped: 480 lost, against 1 with 0.4.0.
2. **Only stations sent exposed copies to robots first.** In 38200633, satellite-0 knew of a loss at 2,692 s and held about 290 small copies that two stations had receipted. It sent prefetch to robot-0, the only node that keeps its disk.
   That robot's uplink is full, so it stated that it could pass on nothing, and its relays were spare. That limit is right for replication, but a copy protects an observation without being passed on.
3. **A robot took air time for an upload that did not exist.** It awaited an acknowledgement for every transfer, and a robot acknowledges only what it carries.
   So a stranded robot, or one with copies at risk, claimed 95% of a half-duplex link to another robot once it had sent any prefetch or relay. Its peer claimed 85% back for its relays, and the two alternated each second.
   In 109483 that halved the last route of several observations.

## Design

- While a station is the only one that runs, or for 16 cycles after a loss while at most four run, it loads each satellite with up to 4,096 held copies per plan, whatever the receipts.
  They are spare, and displace only unreserved cache. Each satellite gets its own sample.
- In a fleet of at most four stations, satellites send exposed copies to robots first too: the smallest, in half of a pass, of up to 1,024 each with one and with two holders. Neither the robot's stock nor its uplink limits them.
- Only a transfer that the peer acknowledges counts as an upload. A robot that uses a carrier takes the air time for its relays like any other.

| Variant | Lost in the set | Sum of square roots | 38200633, run seeds 38200633 to 38200638 |
| --- | --- | --- | --- |
| 0.4.0 | 36,926 | 1,525 | 17, 67, 61, 68, 45, 73 |
| Starting build | 38,446 | 1,600 | 303 at the first |
| No limit on what a robot can pass on (not kept: recall falls from 0.2825 to 0.2792) | 37,669 | 1,573 | 83 at the first |
| Backup copies only from a station that runs alone | 27,153 | 1,118 | 303 at the first |
| Also after a loss, while at most two run | 23,613 | 949 | 303 at the first |
| At most three | 22,313 | 907 | 286 to 312 |
| That, and exposed copies from satellites, 256 of each kind | 22,219 | 906 | 317 at the first |
| The same with 1,024, beyond the robot's stock | 21,688 | 892 | 73 to 86 |
| The same with 4,096 | 21,645 | 891 | 72 to 86 |
| At most three, and satellites spare their smallest copies in a quarter of the store (not kept) | 21,383 | 890 | 306 at the first |
| At most four, without the exposed copies | 20,979 | 871 | 307 at the first |
| At most four, with 1,024 exposed copies | 20,353 | 854 | 73 to 86 |
| That, and the air time | 20,177 | 841 | 73 to 83 |
| **That, with exposed copies in only half of a pass (kept)** | **20,506** | 854 | 79, 20, 73, 87, 18, 20 |

The last two rows also include other changes of the core. Recall in the set rose from 0.2825 to 0.2860, and refused captures went from 8,866 to 8,862; 0.4.0 refuses 8,763.
The fault search draws at most four stations, so we have no evidence for larger fleets, where backup copies would replace the satellites' unreserved cache for a very unlikely event.

**Wrong guesses.** We expected the limit on relays to be the whole cause, and it explains 2% of the set's losses. A first version counted holders as a station does, so that a satellite took a copy with two receipts for safe, and 38200633 lost 416.
Sparing small copies on satellites also brings that seed to 50 on average. It gains 4% in the set, favours exactly the generator's bursts, and takes space from relays and intents, so we left it out.

**38200633 now loses 50 on average, and 55 with 0.4.0;** at its own run seed it loses 79 against 17. Before any loss, 0.4.0 fills the downlink of robot-0 with relays that it cannot pass on, and those copies happen to survive.

**Unbounded exposed copies broke two tests,** which the tuning set could not show.

- In the gate's `degraded`, recall fell from 0.716 to 0.654, because satellites relayed 18 GB to robots in place of 1.8. With twelve stations, a satellite mostly lacks only the receipts. Leaving out copies without any receipt gave 0.685.
  Large fleets are now exempt, and it is 0.716 again. A small fleet still gives up to half of a robot's downlink to exposed copies while a station recovers; we have not measured that at the mission's rates.
- Regression 329626 lost an old payload of 1.7 MB that the checker calls avoidable, at 3 of 48 run seeds. Exposed copies had probably taken the passes that used to bring it to a robot.

| Share of a pass for exposed copies | 329626: lost, runs blamed | 109483: lost, runs under rule A | 38200633 |
| --- | --- | --- | --- |
| None | 19, 0 | 1,259, 15 | 286 to 312 |
| A quarter | 31, 0 | 753, 2 | 158 to 166 |
| **Half** | 20, 0 | 595, 0 | 18 to 81 |
| All | about 30, 3 | 467, 0 | 73 to 83 |

We chose the half on these three scenarios, so they are no evidence for it, and 329626 can still [fail by chance](last-copies-in-custody.md).

## On unused seeds

0.4.0 wrote the scenarios of seeds 38300000 to 38302999, and `tools/losses/count_losses.py` simulated each once with both builds. The new one is the kept design on 461e3af9. This is the only measurement of that range.

| | 0.4.0 | Backup copies | Paired standard error |
| --- | --- | --- | --- |
| Saved, and without a copy at the end | 269 | **146** | 51 |
| Refused captures | 9,436 | 9,480 | 32 |
| Saved | 517,535 | 517,519 | 46 |
| Entry recall | 0.4262 | 0.4289 | 0.0005 |

Losses fell in 19 scenarios, and rose in 4, by at most 2. Three scenarios have 84 of the difference. We did not repeat the range from 38200000.

## Regression 109483

[Queueing second copies](robots-waste-last-route.md) had raised its runs with a loss under rule A from 2 to 15 of 24. All 15 lose observation 35, a payload of 1.7 MB, which at run seed 6 waits behind smaller copies in a pass that is now full.
That order is intended. What was avoidable is that these observations had no other holder. The sums are over run seeds 1 to 24:

| | Saved | Lost | Runs with a loss under rule A | Runs with a loss on a route with room |
| --- | --- | --- | --- | --- |
| 0.4.0 | 2,810 | 1,562 | 21 | 0 |
| Starting build, also with backup copies alone | 2,781 | 1,259 | 15 | 0 |
| Exposed copies from satellites | 2,868 | 466 | 0 | 22 |
| That, and the air time | 2,965 | 467 | 0 | 0 |
| That, in half of a pass (kept) | 2,873 | 595 | 0 | 0 |

## What remains

Most remaining losses of the set had no warning: two stations lose their disks within one pass of each other, or a station without terrestrial links dies, which the others cannot see for cycles.
In others, small satellites evict the backup copies for uploads and relays.

**Tests.** `simulator/losses.rs` bounds the losses of three scenarios. `tests/relay/` and `tests/eviction/` in cairn-core have each rule.
