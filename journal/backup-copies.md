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
- Satellites send exposed copies to robots first too, up to 1,024 each with one and with two holders, and neither the robot's stock nor its uplink limits them.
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
| **That, and the air time (kept)** | **20,177** | 841 | 73 to 83 |

Recall in the set rose from 0.2825 to 0.2847, and refused captures went from 8,866 to 8,831; 0.4.0 refuses 8,763.
The fault search draws at most four stations, so we have no evidence for larger fleets, where backup copies would replace the satellites' unreserved cache for a very unlikely event.

**Wrong guesses.** We expected the limit on relays to be the whole cause, and it explains 2% of the set's losses. A first version counted holders as a station does, so that a satellite took a copy with two receipts for safe, and 38200633 lost 416.
Sparing small copies on satellites also brings that seed to 50 on average. It gains 4% in the set, favours exactly the generator's bursts, and takes space from relays and intents, so we left it out.

**38200633 still loses more than with 0.4.0,** 77 against 55 on average. Before any loss, 0.4.0 fills the downlink of robot-0 with relays that it cannot pass on, in place of prefetch, and those copies happen to survive.

## Regression 109483

[Queueing second copies](robots-waste-last-route.md) had raised its runs with a loss under rule A from 2 to 15 of 24. All 15 lose observation 35, a payload of 1.7 MB, which at run seed 6 waits behind smaller copies in a pass that is now full.
That order is intended. What was avoidable is that these observations had no other holder. The sums are over run seeds 1 to 24:

| | Saved | Lost | Runs with a loss under rule A | Runs with a loss on a route with room |
| --- | --- | --- | --- | --- |
| 0.4.0 | 2,810 | 1,562 | 21 | 0 |
| Starting build, also with backup copies alone | 2,781 | 1,259 | 15 | 0 |
| Exposed copies from satellites | 2,868 | 466 | 0 | 22 |
| That, and the air time | 2,965 | 467 | 0 | 0 |

## What remains

Most remaining losses of the set had no warning: two stations lose their disks within one pass of each other, or a station without terrestrial links dies, which the others cannot see for cycles.
In others, small satellites evict the backup copies for uploads and relays.

**Tests.** `simulator/losses.rs` bounds the losses of three scenarios. `tests/relay/` and `tests/eviction/` in cairn-core have each rule.
