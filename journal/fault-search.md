# The fault search

## Design

The orbital scenario generator needs dozens of satellites before anything connects, and a run of it takes seconds. The search
draws periodic contacts directly instead: 5 to 13 nodes, a cycle of 1,000 to 2,000 s, at most 320 observations. A seed cost 0.12 CPU
seconds at first measurement (300 seeds, 36.7 s, the test profile). Each seed uses a random subset of the fault kinds, and two thirds of
the faults start inside a contact of their node.

Convergence is read from the simulated disks, and found far more than the promise checker: on the first run 61 of the 97 reports
were custody that was never released, which breaks no promise until the store is full.

| State | Seeds | Failed |
| --- | --- | --- |
| First core | 300 | 64 |
| After the review and the first fixes | 1,000 | 27 |
| Second round | 2,500 | 16 |
| Third round | 5,000 | 7 |
| Fourth round | 5,000 | 0 |
| The same, on new seeds | 5,000 | 7 |
| Fifth round, with a planner that fills idle links | 10,000 | 6 |
| Sixth round (0.21 CPU seconds a seed on a loaded machine) | 10,000 | 0 |

The fixes were made against seeds 0 to 9,999, so new seeds, or a change that shifts timing, will probably find a few more.

No seed ever showed a release before two stations had synced, or a receipt for unsynced data.

## Bugs that the search found

Seeds are those at the time of the finding.

| Seed | Bug | Fix |
| --- | --- | --- |
| 8 | A granted item of low rank left while higher ones waited for a place in the offer window, for up to 68 s. | It waits for them. |
| 51 | A station whose clock stayed in 1970 found no route in its plan, and relayed nothing. | Spare copies need no plan: [relay.md](relay.md). |
| 108, 159 | The last copy of a saved observation was in another robot's cache, and nobody fetched it. | [custody.md](custody.md) |
| 581 | A rolled-back station never saw the one receipt that it could not back. | The same. |
| 31, 428 | On a small satellite, later relayed items evicted earlier ones, so the same items were dropped at every pass. | Cache cannot displace them. |
| 107, 4940 | A range circled among satellites, entering custody at each. | Only custody goes on as custody, and a satellite does not take it back. |
| 143 | One large item, busy on another link, took a whole delivery plan. | An item counts for at most an eighth. |
| 8, 173 | Offering the 170 declined ranges of one item took longer than their retry period, so nothing below them was offered. | Each reply without a grant doubles the window. |
| 1022, 1112 | A fast link idled while a slow one held the grant. | An idle link races. |
| 1274, 1853 | A station that completed an item with a range from another station assumed that the sender would spread it. | It pushes the item itself. |
| 2980 | A satellite that had sent the last range counted the whole item as delivered. | Only if it held all of it. |
| 1962 | An overdue upload never fitted the spare share of a half-duplex pass, and was never saved. | It goes in ranges. |
| 311 | Fresh partial cache kept custody out of a satellite for 33 s. | Custody displaces it at once. |
| 741 | Caused by that fix: a cancelled grant exposed a partial payload to eviction while a range was in flight. The store refused the deletion. | The reservation stays. |
| 2764, 3515 | A clock a year ahead for 3 s emptied a station's planner index until its next restart. | It reloads, and never trims a small index. |
| 5978, 7662 | A clock step during a pass made the robot's demand seem years old, and delivery stopped. | Its age is capped. |
| 8573 | A wrong clock put a pass near its planned end, so nothing fitted. | A link that opens late has no planned end. |
| 9087 | A satellite evicted a cached copy while the same item was arriving for custody. | A custody grant protects it. |
| 5583 | Caused by that fix: the protection outlived its link, and kept custody out for 41 s. | It ends 2 s after the link. |
| 1134, 4928 | Ranges of an overdue upload, sent as spare, were evicted before every contact with a station. | They are protected like relayed items. |
| 5629 | A relay item reached the satellite as a delivery first, and so without protection. | The relay offer protects it, whatever the verdict. |
| 9122 | An item that reached a station during a pass missed that satellite. | It is offered at once. |
| 8071 | A spare copy was booked, evicted, and sent as spare again because it was booked, for ever. | Spare copies are not booked. |

## Bugs that review found

- Stale receipts, equal versions, endless leases and pinned ranges: [custody.md](custody.md).
- A demand record from a clock that ran ahead hid all later ones at the stations. It now travels back to its robot.
- With a wrong clock or an expired plan, a station chose no robots, and so no receipts, for a satellite.
- A satellite stopped announcing a receipt three cycles after it first heard it, so a wiped station never learned old ones.
- Decoding takes up to 24 times a message's length, which was 400 MB at the 16 MiB limit. The limit is now 2 MiB, and the measured
  peak 50 MB. The guess that short runs expand into 8 KB bitmaps was wrong: Roaring keeps them as runs.
- Offers, requests, announcements, inventories, repeated `Hello` and repeated `Missing` could each grow a queue without bound.
- On backlogged links between stations, a grant outlived its exclusion and two stations sent the item. Duplicate bytes fell from
  1.10% to 0.00% (60 robots, 8 hours, 22 Mbit/s feeders, 15 Mbit/s backbone, `archive-only`).

## Checks that were wrong, or limited

| Seed | Problem | Change |
| --- | --- | --- |
| 217, 344 | Silent corruption of a carrier never extended a deadline. | Its detection counts as a fault. Removing the copy at the `corrupt` fault was tried first, and demanded a repair before anybody could know (seed 9520). |
| 2297, 6557 | A copy that a rollback had restored counted as lost, although the final disk held it. | The final disk decides, and the simulator records what a station regains. |
| 9087 | Every refused deletion counted against the node, also when the write that caused it was still unreported. | The transaction is judged when it is issued. |
| 108, 2262 | With every station's copy destroyed, recovery was due from a cache that evicted, or a robot that was wiped, before it could know. | Those set no deadline when no copy survives. One that survives must still arrive. |
| 9228 | A write that landed during a rollback was rounded to after it, and counted as surviving. | The comparison allows for the rounding. |
| 3505 | Five overlapping `link_slow` faults left 300 bit/s. | The generator keeps their product at 0.04 or more. |
| 177 | The earliest route ran through a robot. | A rule of its own, which the search leaves out: [relay.md](relay.md). |
| 2944 | Deadlines ignore volume, and a quarter of the seeds give satellites 15 to 40 MB. | Those seeds must converge, without the two deadlines. |

## Losing part of the fleet

The two stations with most contact time and 6 of 60 satellites die for good at the end of the warm-up; the capture rate is flat, so any time is
the peak. Simulator, seed 1. Every promise held in each run.

| Workload | Planner | Recall without faults | With |
| --- | --- | --- | --- |
| `reference` | first | 0.9309 (an earlier build) | 0.8841 |
| A quarter of its robots and station rates, 24 hours | first | 0.8944 | 0.8693 |
| The same | with heading and activity | 0.9214 | 0.9016 |
| `reference`, seed 11, one build | with heading and activity | 0.9579 | 0.9265 |

## Deliberate defects

A test switches on each of five defects and requires the expected rule to fail within 20 seeds. The promise checker sees an early
release, a corrupt answer and a reversed order. Signing before the sync and evicting custody leave no trace in a run's files
unless a fault follows, so the simulator compares receipts and releases with its disks as they happen. Skipped verification
is a defect of the simulated driver; the real store's verification has its own tests.

## Restoring the checks

The audit found four of the changes above too loose: those for seeds 108, 3505, 177 and 2944. All are reverted, which failed 58 of
seeds 0 to 1,499. With [the new relay](relay.md), satellites that first evict what their stations have receipted, and robots that
relay, 305 of seeds 0 to 29,999 miss a time limit as `cairn check` applies it. The search excuses those only where the scenario overloads the route or the link:
see [checker.md](../crates/cairn-testbed/src/check/capacity.rs). That test is sufficient for contention, and is no proof that the deadline
was infeasible; a proof would need a multi-commodity flow under faults that the system cannot foresee.
All 30,000 then pass, on one build. The fixes below were made against most of the first 27,000.

| Seed | Bug | Fix |
| --- | --- | --- |
| 12756 | Ranges of an item whose origin was wiped took 11 MB of the only carrier, and every pass protected them again. Two saved items never reached the third station. | A whole relayed item displaces idle ranges. |
| 888, 12856 | Refusing an 11 MB item, a satellite stated its free space without its evictable cache, so the robot withheld smaller items. The guess had been reservations for spare copies. | It states what eviction would admit. |
| 10891, 6124 | A transfer whose read found corruption still counted as sent. The repaired item was not offered, and the link was replanned as a busy one. | Corruption resets both. |
| 15035 | A station that restarted with its clock a year ahead indexed nothing. | A small archive is indexed whole. |
| 868, 6944, 8951, 10436 | On a slowed half-duplex link, a share of 2 to 5% carried only control traffic. | A direction gets half until its first payload is under way. |
| 1648 | Caused by making a robot decline what it had evicted: declined items took the whole plan while ranges held the space. | Only a robot that is full of whole payloads declines. |
| 1789 | At the end of each pass only short last ranges fitted, and each took the space of its item. | A robot starts a spare copy only at its first range. |

Two records of the testbed were wrong. `ready_s` came from a connection that a crash ended before any payload reached the wire (5575).
And a copy that a wipe erased and a later rollback restored counted as held throughout (17626).

Seeds 0 to 9,999 passed again at e306bf0 and, after the last change to the state machine, at 367a187.

At 9011d9d, seed 430 failed, alone among those 10,000: a robot ended with a saved observation in custody. It had evicted all of that
stream, forgotten the stream's receipts after 24 cycles, and then downloaded its own observation again. Without receipts that counts as
unsaved until a new round trip, which the run's end cut off. Faster code had only changed the timing. A robot now keeps the receipts of
its own streams.


## The wider search

Directed tests found faults that 30,000 seeds had not, because no seed changed a manifest or a plan, filled a disk, or failed a read. Each seed
now adds up to three *stressors* after its ordinary faults, so a seed without them is the same scenario as before. The events are rows
of `faults.csv`, so a failure can be written out, shrunk and kept. The 37 former regression seeds are kept as the scenarios that 75d6e7e wrote;
whether each still reaches its bug was not checked.

Custody checks cannot see a planner that has stopped delivering. So after the faults each robot declares an area, and must have what
the archive has of it by the end, unless its downlink was still busy.

On the state machine of 75d6e7e, 22 of the first 400 seeds failed, about 8 of them by the mistake in the answer check that
[promise-checker.md](promise-checker.md#routes-with-the-capacity-that-they-had) describes.

| Seed | Bug | Fix |
| --- | --- | --- |
| 11, 96, 106 | A transfer whose read failed counted as sent until the link closed. A station also dropped a failed read of its index. | The driver reports it, and it is offered again. |
| 44, 226, 284 | Observations stored before their kind was added were never delivered. | The index is rebuilt as after a restart. |
| 56, 146 | The same after a retraction was undone. | The same. |
| 205, 220, 222 | A wiped robot never got its own archived observations back. | Only captures newer than its demand count as held. |
| 699 | A node whose clock was decades behind listed a retracted observation. | Fixed for that node; seed 200 is a remaining case. |
| 868 | With relays, a slowed half-duplex link fell to a share of 5% as soon as the first upload was polled, and control traffic took all of it. | The even split lasts a second longer. |
| 1112 | Without its exemption, the first download waited for a reserve for puts of up to a quarter of the store. | The reserve against downloads is at most a sixteenth. |

Shrinking removes rows for as long as the same rule breaks. Most failures reduced to one fault and one observation, at about half a CPU minute each.

## Combined faults

Independent draws seldom put a station's loss inside a second fault, or give all satellites one clock error. Two stressors now do.
They changed the scenario of most seeds, so the seeds below are those of 051559b, and are kept as scenarios.

| Seed | Bug | Fix |
| --- | --- | --- |
| 2121, 20475, 20486, 706776 | A correction made from a wrong clock outlasted it. | No corrections ([clocks.md](clocks.md)) |
| 708698 | Both stations were rolled back. One told a full satellite what it lacked, and its own offers then evicted that copy from the satellite's send queue. | What a station reports missing is protected until it is sent. |
| 708295 | After a wipe, the only holder of a once saved observation loaded newer, unsaved ones for three passes, and was then wiped too. | The relay's order ([relay.md](relay.md)) |
| 703248 | Abandoned ranges filled a satellite. | [derived-state.md](derived-state.md) |

With 708698 fixed, its scenario lost another observation, which two caches evicted before any node could have told them of the rollbacks.
The rule "not recovered at a station" took those caches for sources. It now leaves observations without any copy to the rule
"no copy left", which allows for the travel time of news. A unit test guards the eviction itself.

A later seed left two unsaved observations on an idle robot for 60 cycles. Their carrier was wiped, and no later upload proved that the
ground segment worked, so they went only as spare copies, which a half-duplex link with a full satellite hardly carried. Letting
leases lapse after a fixed time would fill the satellites with duplicates during an outage. One observation per 12 cycles now goes as a probe.

Another seed kept one 11 MB observation unsaved for 30 cycles. A backlog that small makes downloads cheap, so on a half-duplex link it got
5% of every pass. Uploads now get half once none has finished for two cycles.

Seed 7401 leaves a range of a destroyed origin in the custody of a satellite whose only station is revoked. Releasing it once another
satellite holds it fixed that seed, and broke invariant I4 on 2 of 13,000 others, where a satellite's plan showed no coming station. That
was reverted: the range only takes space.

| Seed | Bug | Fix |
| --- | --- | --- |
| 2002634 | A saved probe counted as the end of an outage, which extends the other leases. Each probe so freed only itself. | They lapse when the probe is saved. |
| 2005089 | Both stations were wiped. The holders took custody again, but postponed their uploads for "the remaining station", and were wiped in turn. | What no valid receipt lists is not postponed. |

At a38246a, 22 of seeds 2010000 to 2019999 fail: 15 by promise 5, 5 by promise 4, and 2 by "no copy left". In those two (2010572 and 2010730),
both stations lose a saved observation, and its origin's own copy is destroyed three to four cycles later, before a new upload has finished. The
likely cause is that an origin ranks such a last copy like any unsaved observation, behind its backlog or an overdue lease. No fix was tried.

## Towards 10,000 seeds

Ranking was indeed the cause of those two: see [custody.md](custody.md#when-a-lease-is-void). Failures of promise 5 are in [relay.md](relay.md).

| Seed | Bug | Fix |
| --- | --- | --- |
| 5007196 | A station found a payload corrupt, and a rollback two seconds later restored the corrupt copy. It then told every satellite that it held it. We had suspected the satellites' evictions. | It verifies what a record of its undone future names as lost. |
| 6005210 | A station lost the only payload of a stream twice. Its record still named the first loss, so its old receipt counted correctly and it signed no other. The other stations had retired the stream. | It signs whenever its receipt lists more than it holds. |
| 6007164, 6007055 | After a loss, a small satellite evicted by score what only one station still had. One that restarted often also forgot that it relayed. | Those copies go last, the oldest last of all. That alone was fragile: after an unrelated change of timing, uploads evicted 30 of them in the same scenario. They now keep half of the store against all but a link's first upload. Satellites persist relay requests. |
| 2002634 | A wiped satellite was loaded from retired streams, whose receipts nobody announces. It protected all of its cache for stations that had it, for good. | An old copy of a stream without any receipt is unprotected. Asking for the receipts would revive a stream for each old payload that is loaded. |
| 5002108, 5003798, 5009507 | A replica waited half a cycle beside an idle link, while the first station's own link to that peer had minutes of backlog. | That station marks a link that lags 6 s behind its quickest, and its neighbours forward. An absolute limit would be passed in every pass of `reference`. Omitting the peer from `Neighbors`, our first version, also made stations behind it remote. |
| 6038035 | One station was wiped while the other was down. Robots relayed only what the silent one had not receipted, so a robot's copy was never requested. | A recovering station names itself as a target too. |
| 6054133 | Both stations were wiped. The origin handed its copy to one satellite, which was wiped too, and then spent a pass on spare copies of others. | What has lost its last receipt goes to a second carrier, after the first uploads. Our first guess was a lease that outlasted a voided receipt, whose holder may have dropped the upload. That was not the cause, but is now handled too. |
| 6043533 | On a half-duplex link at 8% of its rate, the satellite's share fell back to 5% as its first grant arrived, and the payload waited 20 s behind messages. | It keeps half for 5 s after an overdue reply, if it has sent no payload. |
| 6014744, 6013653 | A nearly full robot granted its last 3 MB to a half-duplex link that did not use them, and refused a second satellite for 57 s. | A link's first delivery cancels a grant that is 6 s old. |

| Seed | Check | Change |
| --- | --- | --- |
| | `ready_s` of a load subtracted a satellite's custody twice. | Stricter: each copy counts once. |
| 6012612, 6019874 | That uncovered that relayed *ranges* had never been subtracted. One satellite had 12 MB of them. | They count like relayed copies. |
| 5003997 | A payload after a wipe of 0.4 s was dated from the period before it, which was within the tolerance. | A later working period ends that tolerance. |
| 6002214 | Every node that heard of one station's wipe was wiped before it met the other. | The deadline is waived if no flood of the news, through any node, reaches the holder 20 s before its copy is destroyed. Starting the deadline at the news would have added up to a cycle for every seed. |
| 6057384 | A robot evicted a copy, and the only route for news of one loss was the last 0.4 s of a pass, after the station's restart. | The rule for deletions uses the same flood, over contacts that worked for at least the tolerance of 1 s. |

## Last copies, and a first upload

| Seed | Bug | Fix |
| --- | --- | --- |
| 9100987 | All stations were wiped. A robot ranked its last copies by marginal gain, which is near zero for most, and was wiped three passes later. | They precede other repeats, the smallest first. Promise 2 counts observations, and that order saves the most per byte. |
| 9100987, after [a change of eviction](relay-eviction.md) | A satellite evicted a copy for the first offer of a wiped station that lacked it. The fix for 708698 relied on `Missing` arriving first, but a link sends its offers ahead of its other messages. Its test passed the two in the intended order. | `Missing` precedes the offers. |
| 123626 | A nearly full satellite had granted 2 MB to one robot's spare copies on a slow link, and refused another's first upload for 41 s. | A first upload that is offered again cancels grants for cache. Our first version relied on the last failed ranking, as robots do, and did not fix the seed. |
| 202176 | A robot's clock stepped 65 s forward during a pass, below the 180 s that count as a step. It skipped an upload until the planned end had passed. | A gap of 10 s between a link's ticks makes it read the plan again. A clock that is already ahead by less than a quarter of the pass still has that effect. |

**Seed 9100987 itself still fails.** From the news of the last wipe to its own, the robot can upload 10 MB of its 17 MB of last copies. It cannot know which of them
other caches have. By value it loses one observation of 0.5 MB, and by size one of 1.3 MB, of which 84% had left. The rule "no copy left" makes no allowance for
capacity, so no order can meet it on every such seed. We left the rule as it is. Two shrunk forms of the seed, which failed before these fixes, are kept as scenarios.

Before the fix for 202176, 6 of seeds 200000 to 205999 failed: that one, and 200341, 201099, 202467, 203271 and 205067 under rule B.

## One failure in ten thousand

Seeds 300000 to 310499 had one failure, which was the checker's. Most earlier ones had small satellites or several lost stations, so from 400000 we ran only such seeds:
those with small satellites and either a station's loss or small robots, and those in which every station loses data among over 20 faults. That covers seeds about three times as fast.

| Seed | Bug | Fix |
| --- | --- | --- |
| 141123 | Both stations were wiped, and one stayed down, so its receipts still counted. The origin waited for that station's repair through two passes with an idle uplink, and was then wiped. | Such copies are uploaded after all first uploads. In order of capture the seed lost another observation; a pass now takes the smallest. |
| 406524 | The same, for a satellite's copy. It took custody, but a `Missing` that arrived 44 ms before the news had queued the copy behind all uploads. It then dropped it for an upload, as if the origin still held it. | What a loss returns to custody leaves first, and stays until it is sent. Our first guess, that a copy which arrives after its receipts never returns to custody, was a real bug too, but not this seed's. |
| 406524, after that fix | A full robot evicted the last copy of another observation. | Only captures displace a copy that a voided receipt lists. |
| 141891 | A summary that a station had signed under a fast clock hid those that it signed after a wipe, so its peer never finished catching up. | Satellites return a station's own claims to it at any age. |
| 142209 | At every pass, an 11 MB item with a score of 1e-11 evicted the rest of the same station's load, with scores of 1e-7, from a 15 MB satellite. | A delivery does not displace what the same contact has staged. A station whose *only* offer is such an item still displaces another's load, since promise 4 counts that cache as free. |
| 435724 | Caused by that fix: the failed ranking was remembered, and refused a second station's first offer. | That offer ranks anew. |
| 407974, 415946 | A full satellite refused one or two relayed copies per round trip, and each retry restarted from the top. An acceptable copy waited up to 35 s. | Until the first payload, refusals widen the window up to eight times. |
| 449512 | Refused offers filled a robot's 5% of a slowed half-duplex link, and its granted first payload waited 30 s behind them. | It takes half until the next refresh. Pausing the offers would also cover full duplex, but was not tried. |
| 421070 | On a link of 35 kbit/s, each offer named payloads that a satellite was bringing, and they had arrived before the 3 s after which a link may race. | For a first payload, those 3 s count from the link's opening. |

Two seeds broke promise 4 only by the checker's derivation of `ready_s`. In 307862, a satellite was full of copies for a wiped station, which counted as free space because they had
been replicated before the wipe. In 415337, a wipe interrupted one station's transfer, so that in hindsight nobody delivered the observation within a cycle, and a third station's link counted as ready.

Seed 9100987 passes now, but only by a change of timing. No design meets "no copy left" on every scenario of its kind. Suppose that a holder learns that every station has lost
a set of observations, that it can send only part of them before its disk is destroyed, and that it cannot know which of them another cache has. Whatever it sends, there is an execution, identical at the holder,
in which one of the others has no second copy. The rule's deadline ignores volume, so it reports that one. With the fix for 141123, too, one saved observation was still lost, within the rule: a station recovered it twice, and lost it twice more.

Neither the satellite's order nor the robot's protection of such copies survives a restart. Their custody does.
