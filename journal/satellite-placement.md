# What a station loads onto a satellite

## Problem

On `field`, recall was 0.665 under a ceiling of 0.977, and 0.29 of the missed value was "not staged". The stations'
uplink carries 190 GB a day for 2,000 entries. Two thirds of their contacts are with satellites that pass no robot for
hours. Those got *stock*: what the fleet lacked, spread by a hash, with no knowledge of where copies already were.
Yet every observation is on at least one satellite from its upload on, and a robot meets about 35 of the 60 in a day.

## Method

Simulator, one run per figure. Ideas were measured on 100 robots with a quarter of the station uplink and the 12 sites
merged into two stations, seed 1 of the independent generator unless stated. 75d6e7e scores 0.652 on that `field` and
0.955 on that `reference`, against 0.665 and 0.954 at full size. Runs that differ in an irrelevant parameter differ by
about 0.003, so smaller differences mean nothing. The same method applies to neighbor-copies.md,
demand-prediction.md and download-prices.md.

## Options

- **Extend the old selection to a longer horizon.** Not built. By arithmetic it compares 70,000 pairs of robot and tile
  per plan, ten times the simulator's whole budget, and it still would not know the other satellites' caches.
- **Additive scores with known holders (chosen).** Each tile's observations are ordered once, for a robot that holds
  nothing, and each is charged only for what it adds to those before it. Stations share each satellite's inventory. A
  copy's weight for a robot is the chance of an entry between this satellite's pass and that of the next holder.

| On `field`, with the wide forecast of demand-prediction.md | Recall |
| --- | --- |
| Staging with bookings, and stock | 0.722 |
| Placement, ignoring the holders | 0.674 |
| **Placement** | **0.746** |
| With neighbours' copies: staging and stock; placement | 0.778; 0.793 |

On `reference` it gains 0.004 without neighbours' copies, and on `trickle` 0.014. With them `trickle` gains nothing,
because the robots then spread whatever arrives. The holders are the whole gain: without them every satellite gets the
same best observations.

## What does not matter

Each row changes one thing in a run of 0.746, or of 0.793 to 0.800 where marked with an asterisk.

| Change | Difference |
| --- | --- |
| Robots of the satellite's next 1, 6 or 12 hours | +0.001, 0, -0.001. One sweep is used. |
| Time until an unplanned copy arrives: 5,000 or 40,000 s in place of 14,400 | -0.003, -0.002 |
| Chance that a holder delivers: 0.6, 0.9 in place of 0.75 * | -0.004, +0.003. 0.85 is used. |
| Lowering that chance when the robot's downlink is full of better items | -0.004, and +0.003 in half duplex. Dropped. |
| Counting earlier layers at 0.6 of their value | -0.001 |
| Ignoring demands below 3% or 8% of a tile's weight * | 0, -0.001 |
| A plan every 900 s, or every 120 s *, in place of 240 | -0.012, +0.004 |
| A second plan 20 s into the contact, when the satellite's fresh demands have arrived * | +0.001. Dropped. |
| Weighting uploads by the robots that head for their area * | 0. Removed, as it had never gained anything. |

The guess that a longer horizon would be the main gain was wrong: it is the satellite's *next* sweep that matters,
however far ahead that is.

The two rows on replanning hid a gain. A northern station sees a satellite while that satellite passes robots, so a demand can be
answered within the robot's own pass. The satellite now forwards a demand to its station at once, and the station then replans every
45 s. On `field`, seeds 1 and 2, that gained 0.007 and 0.005; every 20 s gained no more, and every 90 s 0.002 less.

## Its cost

The first version tripled the simulator's CPU time, nearly all of it at stations. A rich uplink has a price near zero, so nothing
was pruned. These limits were measured together, with a plan for a distant sweep made once per contact:

| Lowest price; lowest weight of a predicted target | `reference` | `field` | CPU s, `reference` |
| --- | --- | --- | --- |
| None | 0.9675 | 0.797 | 261 |
| 0.003; 0.002 | 0.9671 | 0.798 | 161 |
| 0.01; 0.01 | 0.9645 | 0.795 | 129 |
| 0.03; 0.002 | 0.9599 | | 146 |
| The old staging and stock, with the same forecast | 0.9662 | 0.783 | 138 |

The limits are 0.002 and 0.001. Of a tile's predicted demands only the twelve weightiest are scored, which bounds the work in a
crowded valley.

The fault search then found starved intents in 20 of 600 seeds. The price floor and the twelve demands had both applied to
declared areas too, and now do not. The third cause was older: a robot was taken to hold all that it had ever captured, also after a wipe.

## Large hazards

A hazard of 5 MB has the value per byte of a poor scan, so `large-hazards` had a hazard recall of 0.50. Recall is the
wrong objective there: a robot that misses one hole has not lost 1% of something. An observation of a distinct kind now
has a priority of `1 + k * min(1, severity / 0.6)^8`, where severity is its weight times importance over the largest weight.

| k | 0 | 5 | 15 |
| --- | --- | --- | --- |
| `large-hazards`: recall, hazard recall | 0.814, 0.65 | 0.815, 0.97 | 0.811, 0.98 |

k is 4, which costs `field` 0.002. Recall on `large-hazards` stayed between 0.81 and 0.82 under eleven other changes. There
value is about proportional to size, so no order helps much, and 0.11 is lost on the station uplink and 0.05 on the downlink.
