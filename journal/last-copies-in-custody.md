# Sets and custody for last copies, in place of dates and shares

A model designed this in a review of 0.4.0, and another built it. Figures are simulated unless they say otherwise.

**Problem.** Twenty bugs concerned last copies, and eleven came from two decisions.

- A node *dated* each loss, and compared the date with capture times. Each wrong clock needed another rule, and two losses still did not pair if every clock stepped between them, or if they were over 16 cycles apart.
- Copies at risk that one station held got *half of the store*. Beyond that they were cache, which a capture, an upload or a start on a full disk freed.
  On real processes of 0.4.0, a start on a full disk freed 6 of 22 such copies, and captures took one more.

**What no design can do.** Robots and satellites hold a bounded amount, and the archive grows, so some saved observation is only at stations. Before the news of a loss, a node's state is the same as without it.
So the loss of every station's disk loses data under any policy, and its count is a figure, not an expected failure. Likewise, a store that is full of possible last copies must refuse a put or evict one of them, and cannot know whether that is the last.
Cairn promises to keep saved data, and not to accept every put, so it refuses.

**Options.** The review ran 30 scenarios that erase or revoke at least two stations, at four run seeds. Brackets have the paired standard error.

| Rule | Saved and lost | Refused captures | Entry recall |
| --- | --- | --- | --- |
| 0.4.0 | 603 | 663 | 0.424 |
| Ignore the news; only what was known to be saved returns to custody | 701 (80) | 567 (70) | 0.428 |
| That, and the origin keeps its newest saved copies in half of its store | 629 (89) | 560 (71) | 0.392 |
| Use the news, but captures always win | 692 (73) | 559 (66) | 0.423 |
| Custody for every copy at risk | 579 (13) | 695 (18) | 0.428 |
| That, and sets in place of dates (kept) | 579 (13) | 695 (18) | 0.428 |

So custody has all of the measured gain. The sets gain nothing here, and end a class of bugs. Without any window for later arrivals, seed 118215 of [last-copies](last-copies.md) loses again.

**Design.** At the news of a loss, a node stores the set of copies that it holds. An arrival joins the set while the station recovers, or for 16 cycles, and a copy leaves it when it is saved or gone.
A copy at risk is in custody. The records, the set and the storage classes change in one transaction. A start adds the held copies to each loss that is still recent, which covers the last arrivals before a crash and migrates 0.4.0's entry.

A store frees cache for a start before the core runs, so it reads that entry itself. It spares what 0.4.0 left at risk in the cache and [new downloads](start-frees-unreviewed-download.md), and frees nothing while the manifest has a revocation that the entry lacks.

A named capture used to precede last copies, and now follows them. [Second copies](overlapping-passes-repeat-last-copies.md) have their own entry.

**A failed attempt.** Captures no longer displace copies with one receipt, so the limit on downloads at first counted those too. In seed 12101558 a robot then took nothing from two passes, for 85 s and 60 s, which breaks promise 4.
The limit again counts only copies without a receipt. So while one station runs, downloads can fill a new robot: on real processes one held 29 copies at risk, and refused every capture.
A second attempt counted all, but allowed each link's first payload. That robot then held 25, and took 4 captures. But the limit also blocks relays: regression 109483 lost 43.3 observations per run in place of 41.0,
three of them on a route with room at run seed 6. It was withdrawn.
A third attempt exempted uploads and required relays. In the 40 of these scenarios whose refusals had grown most, it refused 1,861 captures in place of 1,898, and lost 5 observations in place of 8. Regression 109483 lost 41.4 per run in place of 41.8,
but at 5 of 24 run seeds, against none, the checker then found a route with room for a lost one. The two that were traced are lost without the limit too, so the limit probably only leaves that room. That small gain did not justify changing the check, and it was withdrawn too.

**Result.** 0.4.0 wrote the scenarios of search seeds 12100000 to 12102999, and both builds simulated those files at the same run seeds.
The new build also had other fixes of 0.5.0, and lacked the last two of uploads. With those, the 29 scenarios in which 0.4.0 loses anything lose 236 (paired standard error 9). So this design has not measurably changed the losses.
With the later fixes of satellites and of [the refill](refill-waits-for-second-comparison.md), and the withdrawn limit on downloads, those 29 lose 193; the refill of one scenario accounts for 39 of the difference.

| | 0.4.0 | Sets and custody |
| --- | --- | --- |
| Saved, and without a copy at the end | 241 | 241 |
| Refused captures | 9,967 | 10,127 |
| Saved | 532,803 | 532,641 |

**On unused seeds, more was lost than with 0.4.0.** Another model simulated the scenarios that 0.4.0 writes for seeds 38200000 to 38202999, once each.

| | 0.4.0 | b81bc03a |
| --- | --- | --- |
| Saved observations without a copy | 278 | **558** |
| The same, without seed 38200633 | 261 | 255 |
| Refused captures | 10,250 | 10,303 |

Seed 38200633 wipes stations, satellites and robots repeatedly. It is no chance: at five run seeds it loses 17 to 64 with 0.4.0, 215 to 265 with 29f02f50, and 303 to 311 with b81bc03a. The first rise precedes 4d080aa0, and the second lies between 99147aef and 4c96ac1f. [Backup copies](backup-copies.md) has the cause and the fix; the second rise was not traced by itself.

**Cost.**

- While only one station holds a full robot's cache, the robot [refuses captures](one-receipt-leaves-store-in-custody.md), and a full satellite refuses uploads. Downloads can fill it meanwhile.
- To a new robot, or one from 0.3.0, two old revocations are [news](late-news-refuses-captures.md): its copies are in custody until their receipts arrive.
- A node whose custody or unjudged revocation leaves nothing to free does not start on a disk that has lost its reserved space too.

**On real processes.** A tester, a model, ran each case once. A robot had 22 copies in a store for 29.

| Case | 0.4.0 | Sets and custody |
| --- | --- | --- |
| Two revocations 400 cycles apart, restarts, a clock 30 days fast, then captures: copies left | 0 | 22 |
| A robot of 0.4.0 with 15 of 22 in custody is upgraded on a full disk, and captures: copies that it restores to a wiped station of 0.4.0 | | 22 |
| Two wiped stations with simultaneous links: second copies sent before the last of 20 had a first | 19 | 0, also to stations of 0.4.0 |

In the last case, one or two captures left before the robot heard of the wipes.

**Regression 329626 can fail by chance.** One build lost observation 92 at run seed 24, and the checker called that avoidable, because wiped station-1 had not got it back by its deadline.
Every pass of station-1 was full meanwhile. When the last two holders chose what to send and to evict, a wiped station that was still down had a valid receipt for it.
We found no wrong decision. The scenario loses about 0.6 observations per run with 0.4.0 too, although in 120 runs none that the checker blames.
With the withdrawn limit on downloads, run seeds 1 to 48 passed; without it, seed 6 fails.

**Tests.** `cairn-core/src/tests/eviction/last_copies/`, `cairn-store/tests/store/early_eviction.rs`, and `tests/cases/full_robot_frees_copies_at_risk.py` on real processes.

**A lead for seed 38200633.** With 29f02f50, 207 of the 218 lost payloads have 3 KB, and 208 were restored after a warning. Only robot-0 is never wiped. In its first 7,000 s, 0.4.0 sends it 1,140 observations, 29f02f50 938, and a later build 853, which roughly matches the added losses.
0.4.0 relays 348 of them in contact 29 alone, and the later builds at most 40. The suspect is the limit of what a robot can pass on (ground-network.md); without that limit the seed loses 83.
