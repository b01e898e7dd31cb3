# The core as roles and services

## Problem

At 75d6e7e, `Node` had 34 fields and 199 methods in 24 files, 23 of them in one call cycle. `Session` had 52 fields, 44
public. Any method could change anything, and some fields changed meaning with the role: `handed_chunks` was a robot's
acknowledged ranges and a satellite's confirmed ones, and `reconciliation_timer` was also a robot's ten-minute replan.
`with_session` took a link out of its table so that a method could hold `&mut Node` beside it, and every loop over links
silently skipped that one.

The next changes (receipts, headers, relaying, the planner) all went through this code, so it was restructured first.

## Options

| Option | For | Against | |
| --- | --- | --- | --- |
| One queue of changes, drained by one loop after each event | No call ever nests | Three steps need a result in mid-operation: eviction must see a revocation that has just arrived, a relay plan must see the booking that it has just published, and a put that cannot evict cancels downloads and tries again. With a queue each becomes a state machine, and the order of actions changes, so equal runs could no longer show that nothing else did | Rejected |
| `Link<RoleState>`, generic over the role | No lookup for a role's state per link | Every service and the dispatcher become generic, and compile three times | Rejected |
| Eviction that calls back into the role through a trait | `make_space` written once | A service would call upwards, and the three roles differ in nearly every step | Rejected |
| Services with private fields, a stateless dispatcher that reports each change to the role at once, and per-link role state in maps keyed by peer | Keeps the order of actions; a role's file shows all that the role does | `Services` is a bundle that roles receive whole; one map lookup per link and event | **Chosen** |

`Services` is the compromise. Roles may reach every service, but can change none except through its methods, and it has only
the operations that must touch several at once, such as a class change and its write to disk. The stateful parts of a role
(leases, custody, carrier, loader) mostly take the two or three services that they read. The planning parts that read five or
more take `&Services`.

## Method

Before any change, 88 runs were recorded: a fleet with failing passes, full stores and eight node faults; the same under the four
baselines; a half-duplex fleet with and without named areas; a fleet without terrestrial links; and 80 scenarios of the fault search.
`answers.jsonl`, `outcomes.csv` and `links.csv` of f340329 are byte-identical to those of a1253e2 in all 88, and on a generated
fleet of 400 robots. The 88 take 11 s on eight cores.

What had to be preserved on purpose, found by reading and not by a failing run:

- The order of random draws. Stream ids, lease ids, incarnations and claim versions share one generator, and ids decide ties.
- Which events mark a link for a flush. A flush builds offers from the time of the call, so an extra one changes the run.
- A station checks whether its comparison of state has ended after every message, not only after announcements and records,
  because the wait for a terrestrial link can expire between two ticks. That is why `LinkEvent::MessageHandled` exists.

I expected two deliberate differences to show in some run, and neither did: a satellite that returns payloads to custody while
it answers an offer now also marks that link for reconciliation (it was the detached one), and a station replans an
oversized relay backlog before, not after, the delivery of arrivals on the same link.

## Speed

`cairn simulate` on a generated fleet of 400 robots for 4 hours, 8 threads, on an otherwise idle machine, alternating:

| Runs of each | a1253e2, median (range) | f340329 | Ratio of medians |
| --- | --- | --- | --- |
| 3 | 14.9 s (14.2-17.0) | 15.9 s (14.8-16.8) | 1.07 |
| 8 | 15.1 s (13.5-16.9) | 14.8 s (13.9-16.8) | 0.98 |

The first set looked like a loss, but both commits vary by 20% between runs, and the larger set shows no difference. CPU time
was 63.1 against 62.5 s.

`benchmark puts` showed no difference either, in three runs each. Medians for a1253e2 and f340329: 1,017 and 1,026 puts a second
of 50 KB from one client, 5,192 and 5,078 from 16; 465 and 481 of 1 MB from one, 1,183 and 1,093 from 16. The last is 8% lower,
and the ranges overlap (1,158-1,293 and 1,070-1,372).

With the header exchange and the new planner (075f65e), 400 robots for 4 hours took 23.4 s (21.7-24.0) against 22.8 s
(22.5-24.8) for edd3ff6, and 99 s of CPU against 78 s: 1.27 times, where 75d6e7e took 1.9 times. Three runs each, alternating.

## Logic that was written twice

| Logic | Now |
| --- | --- |
| Range validation in offers and frames | `frame::validate_range`. The offer's copy also allowed an empty payload, which no header can describe. |
| Pins in eviction and in the daemon | `pins::PinSet`, with the two durations as parameters |
| The lazy greedy step in query ranking, delivery and placement | `PriorityQueue::pop_evaluated`. The planner's callers compare scores without the index that breaks ties, so the comparison is an argument. |
| Rate estimation | Still two. The transport estimates the path from acknowledgements, and the core measures how fast its driver takes transfers. The simulator has no transport estimator, so removing the core's would give it a true rate that no real node knows. |

## A floor for recall

`recall_floor.rs` simulates two generated fleets of 30 robots. It failed within twenty minutes of being added: the header
exchange lowered the half-duplex fleet on a 100 kbit/s uplink from 0.611 to 0.567, which no other test noticed. The cause was two
demand weights on the wrong scale ([payload-requests.md](payload-requests.md)); they were fixed, and the floor stayed.

## What left the production paths

| Was | Now |
| --- | --- |
| Four `Defect` branches in custody, receipts, eviction and the send queue | The simulated driver plants all five around an unmodified core. Each is still caught within 20 seeds, by the same rule. |
| `payload_scale` in the archive term and the download threshold | `typical_size_bytes`, a parameter with a meaning of its own. An emulated cluster scales it. |
| Branches on `Policy` in ten files | One `Strategy` per policy |
| `use_second_copies` (gain 0.0006), `transition_weight` (-0.0002) | Deleted. Their last commit is a1253e2. |
| `use_visits`, `use_bookings`, `use_replanning`, `use_scored_eviction` | Always on. Each had a measured gain (planner.md) and no use when off; `use_replanning = false` broke promise 4. Last commit a1253e2. |

`Transfer::eligible_at` stays, although only the checker reads it. `ready_s` in `links.csv` is part of the run format, and only
the planner knows when an item became worth sending. Computing it outside would need a second planner.
