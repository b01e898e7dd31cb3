# Day plans, and whether to wait

## Problem

With a day plan, 0.2.0 gained almost nothing where downloads are scarce: `budget` went from 0.892 to 0.893, and `half-duplex` from
0.849 to 0.854. Any intent cut the other areas to as little as a tenth, also an intent for the evening. A wrong plan therefore
hid the true area (recall 0.68, against 0.80 without any plan). And a time that was stated 12 hours ago was trusted to within minutes.

## Method

Simulator, 60 robots with the station uplink scaled, seed 1, one run per figure. Differences under 0.002 are noise. A day plan
declares each entry 12 hours ahead with the probability 0.8, and with an error of up to 20% in time. One in five names one of the
five nearest other areas, and the real entry then has no notice. Plans are those of `cairn plan choose`, and no satellite is lost.

## The change

Each intent for a nearby area is the next entry, a later one, or wrong, and Bayes' rule weighs the three
(`planner/prediction/intents.rs`). For the next entry, the time comes mostly from the distance.

| With day plans | `half-duplex` | `budget` | `field-half-duplex`; its tail |
| --- | --- | --- | --- |
| Intents as in 0.2.0 | not run | 0.894 | 0.625; 0.26 |
| Weighed against the path, later intents at `1 / (1 + n)^2` | 0.904 | 0.907 | 0.612; 0.35 |
| That, with the area's value to the power 0.7 in place of 0.85 | 0.909 | 0.912 | 0.622; 0.36 |
| **That, with later intents at `1 / (1 + n / 2)^2`** | 0.909 | 0.913 | 0.629; 0.35 |

`n` is the number of entries expected earlier. On a cruder plan, the second row raised `half-duplex` from 0.854 to 0.873. Without day
plans it gains 0.002 on `field`, 0.003 on `budget`, 0.004 on `half-duplex` and `large-hazards`, and 0.007 on `field-half-duplex`,
probably because the course exposes abandoned plans. demand-prediction.md had found no gain in a posterior.

The mean on `field-half-duplex` does not gain, only its tail. Such a robot can download 8 MB a pass, so it must start on later areas early.
With no discount of later intents, the second row gives 0.630 there. The discount stays because a test showed starvation: 100 later intents
with observations of a twentieth of the size took the next intent's pass. A discount by rank alone still failed that test, so all later
intents together now count as at most one entry.

## What did not help

| Idea | Change of recall |
| --- | --- |
| Waiting for the last passes before an entry: weights fall by `1 / (1 + (delay / T)^2)`, with T of 2 h; 1 h | `half-duplex` +0.001; -0.004. `field-half-duplex` with day plans, 1 h: -0.060. |
| Dropping from a pass's plan the items that later ones in it supersede | 0 on `field` and `budget`, +0.001 on `large-hazards` |
| That, and offering nothing below the usual price of half-duplex air time | -0.03 to -0.04 |
| Asking the eight neighbours that hold most of what a robot lacks, not the first eight | 0 on `field`, also with 400 robots. The best three do as well as eight. |
| A price of air time 2.5 times as high; one a third as steep | -0.003 to -0.013; 0 to -0.006 |
| Keeping 0.7% of a half-duplex link for downloads in place of 2%, with a larger allowance | 0 |
| The area's value to the power 1 | -0.002 to -0.014 |
| Three times, or a third of, the trust in an intent | -0.001 to -0.003 |
| Placement's resupply time, delivery probability, forecast lifetime, lowest price; 64 areas | 0 to +0.001 on `field` |
| No priority for hazards, in `field-half-duplex` | 0, and hazard recall falls from 0.99 to 0.95 |

Two things gained. Counting later entries 2.5 times adds 0.002 on `field`, and nothing where downloads are scarce; they now count twice on
ample links. Not asking for the occupied area adds 0.007 to 0.011 in half duplex. It stays: a robot needs the holes of the valley
that it is in, although entry recall cannot see that.

On `small-robots`, recall is 0.975 against 0.988 with ample storage, and the analysis charges 0.006 to eviction. Eviction was not changed.

## Scans as tiles

Each scan was split into one observation per cell, with the same total bytes. On 0.2.0 that *lost* 0.028 on `half-duplex` and 0.020 on `budget`
(on the cruder plan). The likely cause: a robot's position is that of its last capture, so the tiles of one scan made its path a fast zigzag. Positions
within 2 s of each other are now averaged. With that and the changes above, tiles gain 0.023 on `field`, 0.036 on `half-duplex` and 0.029 on `budget`,
for about 1.4 times the simulator's CPU time. Day plans gain 0.018, 0.022 and 0.013 there, and 0.068 on `field-half-duplex`.

## Whether to wait

Superseded by [intent-progress.md](intent-progress.md).

A station could tell each robot what each coming satellite holds for its intents, but that report would be up to two hours old. It was not built.
The robot instead multiplies what it knows to be missing by a fixed share: 0.42 for the first pass after a declaration, and 0.27 later.
To measure it, every entry was repeated just after the robot's next pass, on 80 robots with granted schedules. The shares are fitted to
seed 1 and to entries that lack over a quarter of the value; smaller shortfalls gain less than predicted.

| Seed 11, passes that worked | Told at least 0.1 | Of those, gained half of it | Gained at least 0.1 | Of those, told so |
| --- | --- | --- | --- | --- |
| `field` | 30 | 22 | 32 | 16 |
| `half-duplex` | 15 | 9 | 16 | 6 |
| `budget` | 10 | 7 | 20 | 5 |

That is 69% and 40%, where the goals were 80% and 50%.
The gain depends on what that one satellite happens to hold, so no rule on the robot alone is likely to do much better.

## The rival's best setting

| Areas that `prefetch` asks for | 8 | 16 | 48 | 96 | Cairn |
| --- | --- | --- | --- | --- | --- |
| `field` | 0.761 | 0.845 | **0.881** | 0.878 | 0.937 |
| `half-duplex` | 0.769 | 0.783 | **0.786** | not run | 0.887 |

It had 16, and now has 48.

## Day plans beside tiled scans

Entry recall, simulated on 60 robots with chosen passes, where a day plan has 12 hours of notice and one wrong area in five.
With tiles, each scan is put as pieces of about one cell.

| Workload | Neither | Day plans | Tiles |
| --- | --- | --- | --- |
| `field` | 0.937 | 0.955 | 0.960 |
| `half-duplex` | 0.887 | 0.909 | 0.923 |
| `budget` | 0.900 | 0.913 | 0.929 |
