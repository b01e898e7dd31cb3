# Measuring release 0.3.0, and its open failures

[docs/benchmarks.md](../docs/benchmarks.md) has the figures. Its simulated ones, on seeds 51 to 53, are of 4cf3cfc. Queries, restarts, corruption and 400 robots under one satellite
are of 15365ee and 93b5950 ([all runs](release-comparison.md)), and `cluster-1000` of 35f848f. The search's rate and `no-backbone` seed 43 are from [relay](relay.md).
Two later real runs of 12 hours were lost with their machines before we had copied their logs.

These figures are later:

| Figures | Commit |
| --- | --- |
| Queries; `stranded`; the real run of `small` | 573807c and b69f4fe; a896d32; fd10cce |
| Progress of intents; the real `field` on one host | c55766c |
| `reference`, seed 61: entry recall 0.9631, and 0.9633 without headers; header recall 0.9791 of a ceiling of 0.9817; header delay 2,731 s at p99 | c55766c |
| Chosen `field`, seeds 61 to 63: 0.941, 0.945 and 0.944, tails of 0.869, 0.887 and 0.872, and its cost | c904742 with the [unmerged ancestry](record-order.md) |
| Search seeds 700000 to 709999; `slow-backbone`, seeds 71 to 73, which saves 0.96 and refuses nothing; chosen `field`, seed 61, again 0.941 | 66fc376 |

These search seeds had no fix when they were last run:

| Seeds | Failure |
| --- | --- |
| 141123, at 18 of 20 other run seeds | No copy is left: see [record-order](record-order.md). |
| 329626, at its own run seed and none of 20 others | No copy is left after all four stations are wiped in turn. It passes at c55766c. Not diagnosed. |
| 105934, 106046, 109483, 119490, 202467, 405079, 424633, 428511, 705774, and three more of 300000 to 450000 | Rule B |
| 415337 | Promise 4, by a `ready_s` that [the audit](audit.md) found wrong |

The rest of this entry is about the earlier measurements. Of its open failures, 1728 and 7401 have since been closed.
Later runs of `week` and `backlog` were stopped unfinished, at 11 GB after 156 CPU minutes and at 16 GB after 103. Earlier, on 8 cores, `tenfold` took 41 minutes, 119 CPU minutes and 32 GB, and `week` was stopped after 65 minutes at 22 GB.

| Figures | Commit |
| --- | --- |
| Entry and header recall; the cost of `reference` and `field`; single links | 396f087, with the checker of a7f3c05 |
| `tenfold`, `week`, `backlog`; the real run of 12 hours | 29e8753 |
| Queries, puts, 400 robots under one satellite | 072bc88. 1b01f9c later removed most of the satellite's regression at 160 robots. |
| Replication over slow links; `stranded` | 8de2432; d6c91ae |
| Restarts and corruption; the large archive | 0c842fa; cd34fc9 |
| The fault search; the shared radio; the real run of 3 hours | The source of 3ae80c1 |

## Against 0.2.0

Simulated at full size on granted schedules, one run each. Each cell has 051559b, then 396f087.

| Workload, seed | Entry recall | Header recall | Peak GB |
| --- | --- | --- | --- |
| `reference`, 41 | 0.9677, 0.9687 | 0.9825, 0.9817 | 14.9, 10.6 |
| `field`, 41 | 0.8163, 0.8180 | 0.9766, 0.9745 | 15.5, 11.5 |
| `field`, 43 | 0.7852, 0.7860 | 0.9769, 0.9737 | 15.6, 11.9 |
| `half-duplex`, 41 | 0.8758, 0.8818 | 0.9825, 0.9815 | 14.6, 10.4 |
| `field-half-duplex`, 41 | 0.5117, 0.5217 | 0.9764, 0.9736 | 13.9, 10.6 |
| `budget`, 41 | 0.8889, 0.8861 | 0.9825, 0.9815 | 13.3, 9.4 |
| `large-hazards`, 41 | 0.8132, 0.8194 | 0.9811, 0.9804 | 14.6, 10.6 |
| `encounters`, 41 | 0.8895, 0.8905 | 0.9844, 0.9824 | 16.0, 12.0 |
| `trickle`, 41 | 0.9166, 0.9204 | 0.9820, 0.9815 | 13.5, 10.0 |
| `outage`, 41 | 0.8887, 0.8933 | 0.9693, 0.9693 | 7.3, 5.9 |
| `small-robots`, 41 | 0.9556, 0.9561 | 0.9825, 0.9816 | 14.1, 9.5 |

051559b broke promise 4 on both `field` seeds, once and 15 times. Seed 43 is harder for both releases. Header recall fell by up to 0.0032, probably because
undeclared ground now gets headers only within 10 km. So nearly all of the gain in recall comes from [the plan](plan-choice.md), which helps `prefetch` as much. With its best
setting of 48 areas, that baseline is stronger than the one that we reported for 0.2.0, and we now miss slightly over half as much as it does.

Real processes, alternately on an idle machine: puts of 50 KB from one client ran at 963 to 1,137 a second before, and 950 to 1,053 after. Under 400 robots, the satellite
grew from 400 to 455 MB to 553 to 562 MB, the median first upload from 0.3 to 0.7 s, and the uplink's goodput fell from 92 to 93% to 87 to 90%. One of the three old runs timed out.

## Small satellites on a chosen plan

Twelve hours of `small-satellites`, seed 41:

| Plan | Entry recall | Saved share |
| --- | --- | --- |
| Granted | 0.835 | 0.885 |
| Chosen, `--robot-channels 180` | 0.938 | 0.838 |
| 70 | 0.938 | 0.971 |
| 45 | 0.927 | 0.895 |

The chooser should take the satellites' storage and find that limit by itself. It does not yet.

## Real processes on a chosen plan

We gave each of twelve hosts two cores, from the fleet's mean load. That was a mistake: on a chosen plan 100 robots meet one satellite at once, and at speed 12 its host was saturated.
Nearly all of the 643 late first payloads were from satellites to robots. One host lost its disk at hour 7, and another was killed at hour 8.4; each was back after 30 scenario minutes. The independent scorer
also found three payloads sent before they were received, which we have not traced.

Three hours on eight hosts of eight cores, with 1b01f9c, then matched the simulator's recall and saved share within 0.005. But 50 first payloads were still late, by up to 19 s, while the emulator
lagged by at most 41 ms. So small hosts were not the whole cause. At speed 12 the limit is 1.7 real seconds; a run at speed 1 would show whether the real fleet is affected.

## Open failures

| Where | Failure |
| --- | --- |
| Search seeds 2010572 and 2010730 | No copy is left. Faults destroyed both stations' copies, and later the origin's. In between, the origin's passes were full of other unsaved observations; in the second, the wipe came 91% into the new upload. Ranking a formerly saved observation first would not help in the first, whose origin never learned of the save. |
| 5007196 | No copy is left. One station had lost its copy at 4,176 s. Satellites evicted theirs until 6,367 s, and the other station's was lost at 6,469 s. Not diagnosed further. |
| 5002108, 5003798, 5003997, 5009507 | Promise 4, three of them between stations. Not diagnosed. |
| 5000369, 5000484, 5001253, 5003247, 5004205, 5005869, 5007010, and the former 1728 | Rule B of promise 5: see [relay](relay.md). |
| 5007809, and the former 7401 | A satellite never releases some custody. |
| 2002634 | An intent is starved. |
| Audit seed 913 | Six uploads stay unsaved at their origins: see [the audit](audit.md). |
| The test `full_stores_archive_the_most_valuable_observation_first_and_the_least_valuable_too` | Failed once in a full run: the satellite did not send the most valuable observation first. 746 further runs, many under load, did not reproduce it. |
| The test `sender_backs_off_on_a_link_at_a_tenth_of_its_published_rate` | Failed once in a full run, with 1,023 overflowed packets against a limit of 1,000. In 80 runs under load, the median was 448 and the worst 1,304; 051559b has 429 and 1,245. So the rate estimator sometimes backs off late in both. |

The two stored scenarios are not among the tests, because they fail.
