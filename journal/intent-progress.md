# What the next pass adds

## The problem

An intent's progress multiplied the missing recall by a fixed share ([day-plans.md](day-plans.md#whether-to-wait)). The goals: of the entries that are told
0.1 or more, 80% gain half of it (*confirmed*), and of those that gain 0.1, half are told so (*detected*).

`cairn simulate --wait-at-entries` now measures both. A robot keeps its intent until its next pass has ended, and one without notice declares it at the entry.
The gain is that of the entry's true recall, so it includes captures that the robot did not know of. A slow pass counts as one that worked.
At full size the fixed share was worse than the 69% and 40% of 80 robots:

| Fixed share; seeds 1, 2 | Confirmed | Detected |
| --- | --- | --- |
| `field` | 0.63, 0.57 | 0.54, 0.48 |
| `budget` | 0.33, 0.36 | 0.27, 0.33 |
| `half-duplex` | 0.48, 0.43 | 0.31, 0.32 |

## What decides the gain

We recorded each entry's missing payloads and the robot's state, on seeds 1 to 3, and fitted gradient-boosted trees to see what any rule could reach.

1. **The robot's own price and the capacity of the pass.** On `budget`, the payloads that beat the price arrive with a chance of 0.7 to 0.85. Our first trial used the
   weight that today's forecast gives the later pass, and missed half of the gains: the robot forecasts again at that pass, so the present weight is the right one.
2. **The score itself, where the stations' uplink is thin.** On `field`, the chance is 0.04 at a score of 0.1, 0.2 at 0.35 and 0.45 from 0.7, whether or not the robot has asked before.
3. **Captures that the robot does not know of.** On `budget` and `half-duplex` they are behind most of the gains that the first two miss.

A robot must tell a thin uplink from an ample one.

| Evidence | Result |
| --- | --- |
| What it asked for at its last pass, and still lacks | Detected 0.27 on `budget`, against 0.57 when the trees were told the regime. A full pass looks like a thin uplink. |
| Its own price for neighbours' copies | Not built: half-duplex fleets have none. |
| **The station's price**, averaged over 16 contacts, in the activity record | 5 bytes per robot and 30 minutes. It is 0.001 to 0.016 on `half-duplex`, and 0.09 to 0.22 on `field`. |
| When the satellite last met a station; whether a station has confirmed the intent | No gain |
| What the next satellite holds | Not built. It is often loaded after the last pass that could bring that report, and neighbours upload during the pass. |

The model has three logistic curves, fitted to hours 20 to 48. The number of passes since the declaration added nothing to them.

On `field`, the trees reached about 0.69 confirmed at 0.49 detected, also when they knew the regime. What remains depends on which neighbours share the pass,
and a robot's slice of the plan does not say that.

## Captures that are not known yet

Nearly all of the error of `estimated_recall` was from captures that wait for their origin's next pass. We had rejected a constant for them. But they are not spread evenly: they are
likely where the newest known capture is under 45 minutes old. The robot now extends that ground's recent rate over the time since then. The time scale is
its own longest gap between passes, so an always linked fleet gets no such term.

| Mean error, seed 1, hours 16 to 32, fitted to the same runs | Known captures only | With the term |
| --- | --- | --- |
| `reference` | 0.029 | 0.020 |
| `budget`, `half-duplex` | 0.027 | 0.019 |
| `trickle` | 0.026 | 0.019 |

A pass brings about 0.35 of that value. By itself, the term raises detection on `budget` from 0.35 to 0.46 and on `half-duplex` from 0.43 to 0.51, and lowers confirmation by 0.04.

## The refit

The stations' price on `field` has since fallen to about 0.05, so the model is too optimistic there: a mean of 0.06 against a real 0.034, and 0.46 to 0.55 confirmed.
Offline, on seeds 1 and 2, a midpoint of 900 times the squared price, with refitted chances for neighbours and unknown captures, gave 0.74 to 0.77 confirmed and 0.52 to 0.56 detected.
We dropped it because the real-process test of progress failed, and blamed the default price. That was probably wrong: the test had asked with 4 s of a pass left, and later failed
without the refit too, 13 s into a pass. The test now asks between passes.

We then recorded every missing payload again at 4a4c472 (about 1,600 entries per run), with two oracles. Trees were trained on one `field` seed and judged on the other.

| Features, besides score, rank, uplink price, capacity and time asked | Confirmed | Detected |
| --- | --- | --- |
| None | 0.82 | 0.50 |
| Age, size, kind, passes since the declaration, and the entry's totals | 0.82 | 0.50 |
| Age, and an oracle: the payload's origin shares the pass | 0.82 | 0.50 |
| Age, and an oracle: when the satellite last met a station | 0.80 | 0.52 |
| All | 0.82 | 0.51 |

So our guess about neighbours was wrong, and a larger slice of the plan would buy at most 0.03 (in the curves, with both oracles). Knowing exactly which known payloads
arrive detects only 0.60 to 0.65. We kept the three curves, and fitted them to the entries' gains with a smoothed absolute error, not to the two goals.
Unknown captures now count with the remaining share of the pass. On the runs that it was fitted to:

| | Before: confirmed, detected | After |
| --- | --- | --- |
| `field`, seed 1 | 0.53, 0.78 | 0.84, 0.55 |
| `field`, seed 2 | 0.46, 0.75 | 0.73, 0.50 |
| `half-duplex`, seed 1 | 0.81, 0.62 | 0.87, 0.61 |
| `budget`, seed 1 | 0.84, 0.57 | 0.88, 0.54 |

A run has 60 to 120 such entries, so each share has a standard error of about 0.04.

## Unused seeds

Simulated at full size on granted schedules, at c55766c. Each cell has confirmed, then detected.

| | Seed 61 | 62 | 63 | Together |
| --- | --- | --- | --- | --- |
| `field` | 0.73, 0.42 | 0.75, 0.51 | 0.75, 0.46 | 234 of 314, 204 of 438 |
| `budget` | 0.88, 0.50 | 0.81, 0.49 | 0.87, 0.49 | 164 of 191, 148 of 298 |
| `half-duplex` | 0.89, 0.53 | 0.77, 0.55 | 0.84, 0.56 | 175 of 209, 168 of 308 |

All nine runs together give 0.803 and 0.498, against goals of 0.8 and 0.5. `field` misses both. We did not fit again: a shift of the curves only trades one share for the other.
The error of `estimated_recall` was 0.020 on `field` and 0.014 to 0.016 on the others, about a quarter of the best constant's, and at most 1.5% of the estimates were too high.
