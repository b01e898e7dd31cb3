# Robots wasted the route of an observation that was then lost

Found by the fault search (seeds 109483, 5000369 and 826274), and traced by a model. All figures are simulated.

**How it showed.** An observation missed a deadline of rule B, the stations that held it were wiped, and its other copies were evicted or destroyed. The checker named a route that had had room.

**Cause and fix.** No node knew of those wipes, but each of these decisions was wrong by what it did know: that some station needed the copy.

| Seed | Decision | Change |
| --- | --- | --- |
| 109483 | Two robots split a half-duplex link evenly. One had 29 MB to relay, and the other next to nothing. | The only direction with relays gets 85%. |
| 109483 | A capture of 1.1 MB evicted 2.9 MB of needed copies, as a batch. | A put evicts needed copies after the rest of the unpinned cache. Below 1,024 cached payloads, no batch takes any. |
| 5000369 | A capture of 16 KB evicted megabytes of needed copies for headroom. | There, headroom takes none either. |
| 329626 | A robot took relays only after prefetch, because its last uplinks had been busy. Its next was idle for 45 s. | Relays for a running station always precede prefetch. |
| 329626 | A full robot refused an old relay, and kept young ones and ones that every station had. | Robots displace by rank, as satellites do. Receipts end a relay's protection. |

[One more decision](eviction-precedes-announced-loss.md) in 5000369 was a race.

**Attempts.** Keeping every needed copy against downloads lost fewer observations in 109483 and 329626 (780 against 870 at 12 run seeds). But a robot would then get no hazards while one station is down.
Evicting unneeded copies first for downloads too made no difference.
Sparing half of a full satellite's needed copies from uploads left 28 of 52 runs of `late-relays` late in place of 37, and three quarters left 23. It was not kept:
after a long outage it broke promise 4, and the saved share fell from 0.82 to 0.79, below the floor of `tests/backlog.rs`.

**Tests.** `tests/eviction/relays.rs` in cairn-core. `observation_reaches_a_third_station_before_the_first_two_are_wiped` runs 109483 at six run seeds, and both scenarios are regressions.

**What is still lost.** These scenarios wipe every station, and still lose saved observations: about 60 in 109483, 30 in 5000369 and 2 in 826274, at their own seeds. The checker finds none that a node deleted after it could have heard of all its holders' losses.

- In 109483 no policy could save them all. At 4,125 s every station and satellite is empty (`faults.csv`), and over 26 MB have been saved. Each robot is wiped by 6,149 s.
  Data outlasts that only by four contacts: robot-2 to satellite-1 for 29 s, robot-1 to satellite-1 for 90 s, robot-3 to satellite-1 for 109 s, and robot-3 to the wiped robot-0 for 106 s.
  At 500 kbit/s these carry 20.9 MB. The bound excuses only the difference; the actual loss is larger, because robots send new captures until the news arrives.
- In 5000369 and 826274 there is no such bound, since the surviving stores would have held everything. Each last copy is destroyed by a fault, or evicted while its node has had no news of some holder's loss.
  That node's state is the same as in a run without that loss, in which a full store must evict some copy that stations hold. A policy can only choose which.
  Without its allowance for overload, the checker also reports some of the losses in 109483 and 5000369 under rule A, which ignores capacity.

**These losses stay open.** A tester, a model, checked both arguments against the scenarios' files and traces.

- The bound is right, and excuses 5.9 MB of the 21.5 MB that 109483 loses. Robots hold 9.8 MB of saved observations at 4,125 s, and only 5.3 MB survive:
  25 observations, 2.8 MB, are destroyed on robot-3 after contacts that could carry 13 MB.
- The argument from missing news shows that no node broke the checker's rule. It does not show that no policy keeps more, since the choice of what to evict and send decides that.

**Who could have known.** `tools/losses/classify_losses.py` [classifies](../docs/testing.md#lost-observations) every loss from the scenario's files and the run's record of copies. A model wrote it.
These are both runs at their own seeds, after [one more fix](upload-evicts-copy-of-two-stations.md). Any change of the core moves the counts by a few.

| Lost observations | 109483 | 5000369 |
| --- | --- | --- |
| Not warned; the last copy was destroyed at a station | 4 | 13 |
| Not warned; it was destroyed on a robot or satellite | 40 | 0 |
| Not warned; it was evicted | 5 | 7 |
| Restored to a station after a warning, and then lost without another | 1 | 7 |
| Warned without a route | 10 | 0 |
| Warned with a route | 0 | **1** |
| Total | 60, 22.1 MB | 28, 29.3 MB |

At 7807978, an earlier count by another model found no warning for 77 of 96. Here it is 69 of 88, and 8 more had none after their last write at a station.

- Only the 10 without a route are shown to be beyond any node's reach once it knew.
- For the 77 others without a final warning, each holder saw what it would see if the stations whose wipes it had not heard of were merely down, and two stations still held the observation.
  It broke no rule by evicting or withholding that copy. Another order of eviction or relaying could have kept some, at the expense of others; 14 of them were evicted last.
- The class of the 8 restored ones does not show that no second station could have been reached too.
- The one that is left, of 1.5 MB, stayed on robot-3 while its passes offered 13.7 MB before overheads. They carried 11.8 MB of custody and 0.07 MB of spare copies; 0.4 MB went [twice](overlapping-passes-repeat-last-copies.md).
  The script does not divide the other 1.9 MB into overheads, lost packets and idle time.

The rest of this section describes the runs at 7807978.

Robot-3 of 109483 is wiped at 6,149 s, and the news of the last two holders' wipes cannot reach it before 7,291 s. It spent its contacts on captures that no station had, and on the oldest relays.
Robot-0 heard at 4,623 s, and sent its copies at risk to a satellite and a robot that were both wiped before they met a station.

Two observations of 5000369 were held back by robot-3, which heard at 6,622 s. Its two remaining passes could carry 13.7 MB, and after the first it had 14.3 MB at risk and 6.4 MB of other custody.
Both copies had a valid receipt of a station whose wipe was not yet known, and exceeded the half of the store that such copies may take in custody. So they waited behind its first uploads.
Three changes to that decision, and one for the copies destroyed at a station, saved nothing in total. None was kept. The rows are sums over run seeds 1 to 8, each with the [attempt](eviction-precedes-announced-loss.md) that delayed first offers:

| Variant | 5000369: lost, never saved | 109483: lost, never saved |
| --- | --- | --- |
| None of these | 260, 164 | 534, 409 |
| Copies at risk outside custody also precede first uploads, while their station is silent | 274, 185 | 533, 407 |
| The smallest of all streams enter custody first | 263, 164 | 534, 409 |
| That, and the rest go first in spare air time, in the pass of the news | 259, 163 | 534, 409 |
| The second row, and after a loss satellites keep copies with at most two receipts ahead of other relays | 262, 227 | 512, 417 |

Most copies at risk are not the last, and the robot cannot tell which are. Its passes are full, so each further one displaces another, or a capture that dies with its disk.

The regressions assert neither the capacity bound nor rule A without its allowance. Two expected failures did, until 1c2ebb9e made the loss of every station a stated limit and deleted them.

**Rule B stays open.** At run seeds 1 to 4, the 13 scenarios of `late-relays` are late in 37 of 52 runs, and 329626 in about one run of 15.
`no-backbone` with generator seed 90417 has none late, both before these changes and after. That was a different scenario from the reported one, which came from the independent generator and [still has late observations](measurements-0.4.0.md).
The causes that remain are in those scenarios' traces:

| Scenario | Cause |
| --- | --- |
| 18108, 18728, 27324, 202467 | A grant for an upload evicts a needed copy from a full satellite before the checker counts that space. |
| 26073 | A station loads a freshly wiped satellite with 5 MB that every station has. Neither has those receipts, although they could have arrived. |
| 821706 | A robot's pass is the only route for copies over four cycles old, and it sends younger ones. |
| 105934 | Last copies leave smallest first, so large ones are late. |
| 20590, 705774 and the others | Not traced to a decision. In 705774, a fault that destroys a full holder's copy seems to extend no deadline, which would be an error of the checker. |

**Cost.** Where stations need relaying, relays take more of robots' links and stores from prefetch. Recall on `no-backbone`, seed 90417, stays at 0.9581.

The total of losses has not fallen. These rows include the other fixes that landed meanwhile:

| Runs | Lost, before and after | Refused captures | Recall |
| --- | --- | --- | --- |
| 991 scenarios of seeds 9400000 to 9402999, with all but one of that range's losses | 187, **206** (paired standard error 15) | 2,677, 2,688 | 0.4010, 0.4007 |
| All 3,000 scenarios of that range | 188, **205** (15); 240 in 0.3.0 | 9,380, 9,399 | 0.4249, 0.4251 |
| The 26 of the 991 with losses, first 20 cycles, six run seeds; with the sparing on satellites | 1,125, 1,132 | 770, 843 | 0.2778, 0.2817 |
| 141123, run seeds 1 to 40 | 491, 419 | | |

**A satellite idled on the last route.** Later, run seed 6 of 109483 lost 14 observations on a route with room. A model traced it.
Satellite-1 sent 4.9 MB of a possible 13 MB to station-1 at 3,228 s, with idle periods of 13 to 17 s.
The station's list of missing payloads raised every copy at risk to the first rank, including those that another running station had receipted.
Each of those was lowered only at its grant, which cancelled the grant, so each offer window cost a round trip without a payload.
The satellite now queues them as second copies, and that pass carries 13.0 MB. The sums are over run seeds 1 to 24:

| Commit | Runs with a loss on a route with room | Runs with a loss under rule A | Saved | Lost |
| --- | --- | --- | --- | --- |
| 29f02f50 | 0 | | | 996 |
| 99147aef | 0 | 3 of the first 8 | | 995 |
| 4c96ac1f | 3 | | | 1,041 |
| b81bc03a | 5 | 2 | 2,566 | 1,042 |
| With the change | 0 | **15** | 2,781 | **1,259** |

More observations are saved, and about as many more are lost in the wipes that follow, so the number that survives is unchanged.
The losses under rule A stayed until [satellites sent exposed copies to robots](backup-copies.md). At run seed 6 it is one payload of 1.7 MB that this pass, now full, does not reach; the other runs were not traced.
Second copies leave in the order of their aliases. Sending the smallest first was not tried.
