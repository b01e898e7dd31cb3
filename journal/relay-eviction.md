# Which needed copies a full store keeps

All figures are simulated.

## Problem

On 4cf3cfc, 21 of the fault search's seeds 100,000 to 119,999 failed: 15 broke rule B of promise 5, 3 broke promise 4, 2 starved an intent, and
1 lost a last copy. We logged each offer and eviction of the late observation.

| Cause | Seeds | Change |
| --- | --- | --- |
| A full satellite refused or evicted a copy of 11 to 730 KB | 102181, 103245, 106046, 106443, 107249, 108079, 109051, 109475 | One rank for stored and offered copies |
| An origin evicted its released copy as ordinary cache, and both stations had lost theirs | 109483, 114331 | Robots keep some needed copies |
| A station whose reads failed regained the grant of a partial payload every 8 s, which excluded a working sender | 109546 | A cancelled grant excludes nobody |
| The spare ranges of an abandoned 11 MB payload evicted staged prefetch at every pass | 101315, probably 117169 | They displace only unreserved cache |

For 109546 we first guessed that the two senders' retries were in phase. Restarting the retry timer at a failed read did not fix it alone; it stays, since
that phase would defeat the real fix.

## Options

Rule B subtracts no grant or partial copy, so a full store always has room for a small observation. The rank therefore prefers small copies, and those that
are delivered soon. Offers state the capture time in place of an age, which depended on the sender's clock.

For more failures per CPU second we took the 516 trials of seeds 0 to 6,999 with small satellites and few terrestrial links, and a limit of 1.1 cycles in place of 2.
Weights are in cycles. The differences are near the noise.

| Size doubling | Delay | No direct route | Margin | Share of a robot | Seeds late |
| --- | --- | --- | --- | --- | --- |
| 0 | 0 | 3 | 1.75 | 0 | 11 |
| 0.5 | 0 | 2 | 0.5 | 1/4 | 8 |
| **0.5** | **2** | **4** | **0.5** | **1/4** | **5** |
| 0.25 | 3 | 5 | 0.5 | 1/2 | 8 |

With a limit of 0.7 cycles and no delay term, size weights of 0, 0.5 and 1 gave 17, 20 and 26 of 222, with other differences between the rows: most late copies were then over 600 KB.
The robot's share then became a third of the space outside custody, so that prefetch always has space. Evicting when bytes arrive, and sparse partial copies, were not built.

## Result

The changes were not measured apart. Of the unused seeds 120,000 to 129,999, **3 fail**: 121824 and 128749 under rule B, and 123626 under promise 4.

| 40 robots, one seed | Recall before, after | Saved share before, after |
| --- | --- | --- |
| Satellites of 0.3 GB | 0.9315, 0.9315 | 0.9676, 0.9675 |
| Robots of 1 GB | 0.9266, 0.9266 | 0.9839, 0.9839 |
| `field` | 0.9031, 0.9031 | 0.8418, 0.8418 |
| No terrestrial links, satellites of 1 GB and robots of 1.5 GB | 0.429, 0.475 | 0.6595, 0.6598 |

The last broke both rules of promise 5 before, and now only rule A.

## What remains

With the bold row, 8 of the 21 seeds still broke rule B: 105934, 106046, 108079, 109051, 109475, 109483, 111789 and 119490. Most of the late copies are now 250 KB to 1.7 MB.
105934 and 111789 have ample stores, so eviction is not their cause. In 109483 an origin still evicts the last copy of an observation after both stations have lost theirs.
Seeds 111534, 114506 and 118676 (promise 4) and 118215 (a last copy) pass, but no change was aimed at them.

## Where the room was

A late copy had room wherever a full store held bytes that rule B does not subtract. We logged the store at each refusal and eviction, and found six sources of them.

| Space that did not count | Change |
| --- | --- |
| At the end of a pass only the short last ranges still fitted, and each reserved its whole payload: 5.4 MB for 37 KB | No range follows one that no longer fits |
| A station had reserved up to 12 MB of 15 for copies that would take half a minute to arrive | After one refusal, relayed payloads count in full against the offer window |
| Many of those every station had: the first plan of a pass precedes the receipts that the satellite brings | New receipts withdraw them |
| Space that became free stayed free, since the station took an evicted copy to be on board, and booked it | The satellite reports it in `Unstored` |
| Partial custody stayed until a second pass over the same station: 12.7 MB of 15 | A station acknowledges ranges |
| A robot's spare ranges of an 11 MB payload, which no pass can finish, evicted 7.5 MB of whole copies | Such ranges state no capture time |

Reporting evictions exposed a cycle. An offer's low ranks took the space that was freed for its high ones, which displaced them 8 s later. Entries are now decided by rank.

The sample is the 845 trials of seeds 0 to 52,999 with two or three satellites, one of them under 22 MB, at least three stations that terrestrial links do not join, and at least two robots,
stopped after 18 cycles. The tighter measure is its first 259 trials, stopped after 13 cycles, with a limit of 0.95 cycles. Rows within a line were not measured apart.

| Change, cumulative | Late seeds, tighter measure | Late seeds of 845 |
| --- | --- | --- |
| None | 34 | 13 |
| The first four | 18 | |
| (Not kept: grants of lower rank count against the window too) | 33 | |
| Robots keep needed copies in three quarters of their cache, not a third | 14 | 8, of the first 782 |
| (Not kept: a size doubling weighs 0.9 cycles) | 13; on 391 further trials 21, against 20 | |
| The last two, and deciding by rank | | **5** |

**Rule B still fails on about 1 seed in 10,000.** In 18108, 18728, 27324 and 106046, a grant of custody evicted the copy, and the checker counts that space only from its first byte, or not at all
once the satellite could know of two receipts. In 26073 the store was full of copies whose receipts could have arrived. Evicting when the bytes arrive would remove the first kind, and needs a store
that overcommits. 20590 and 119490 had room on a robot's link, 105934 recovers from wipes 136 s late, and 109483 is as above. We found no case in which the checker departs from the rule's words.

## Sparing needed copies from custody

Not kept. Uploads, except the first of a link, leave a share of the satellite to its highest ranked needed copies. The sample is the 1,127 trials of seeds 0 to 69,999 of the kind above,
stopped after 13 cycles, with a limit of 1.1 cycles.

| Change | Late seeds |
| --- | --- |
| None | 27 |
| Whole payloads are decided before ranges, and hubs withdraw replicated copies from a robot's queue | 30 |
| That, sparing half of the capacity | 16 |
| That, sparing 0.8 | 11, and 2 broke promise 4 through a cached ranking |
| That, sparing 0.75 and at most 128 copies, with a fresh ranking for a first upload | 16 |

The last row cost 0.0005 of the saved observations and 1% of save latency, and seeds 18728, 27324, 106046 and 202467 passed with it. But regression scenario 141123 then lost a last copy, and so it did with the
second row alone, or a wider offer window. Its robot is wiped while it still holds last copies. In the run that we traced, two satellites refused one of 85 KB: endangered copies took half of each store,
and ranges of an 11 MB upload most of the rest. Sending second copies smallest first lost two others. **That scenario passes by a narrow margin,** which must be widened before uploads may be refused more often.
