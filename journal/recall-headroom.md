# Where recall still had headroom

## Problem

On chosen plans, `field`, `budget`, `large-hazards` and `field-half-duplex` met their targets on some seeds, and missed by up to 0.02 on seed 43.

## Method

Simulator, one run per figure. A small generated fleet has neither the groups nor the crowded valleys of a large one. So each experiment is **one group cut out of
a full-size chosen scenario**: its 54 to 109 robots, the stations merged into two, and each station contact scaled to the group's share of that satellite's next sweep. The groups'
weighted mean is within 0.001 of the whole fleet's recall. Parameters were varied together in two-level designs of 16 runs, whose residuals were about 0.0007.
Seeds 1, 2 and 43 were used, so 43 is no longer unseen.

**Why seed 43 is hard.** Its six groups score 0.871, 0.941, 0.929, 0.941, 0.969 and 0.975. The first has 109 robots within 142 km. It probably has the most data per valley,
and it gets no more of any link than the others: it misses 0.069 as "not staged" and 0.053 on the downlink.

| Oracle or trade, against 6772d39 | `field`, two groups | `large-hazards` | `budget` | `field-half-duplex` |
| --- | --- | --- | --- | --- |
| The next entry is known 75 minutes after the previous one | +0.024, +0.024 | +0.053 | +0.028 | +0.102 |
| Every entry is known 12 hours ahead | +0.041, +0.038 | +0.075 | | +0.166 |
| Twenty times the station uplink | +0.023, +0.017 | | | |
| Neighbours' allowance of 6%, which costs 0.036 of saved share | +0.007, +0.005 | | | |
| Nothing for the occupied area or redundant payloads | +0.001, +0.001 | +0.004 | +0.003 | +0.006 |
| No priority for hazards | 0, 0 | 0 | 0 | +0.001 |

## The prediction

Features were compared offline, by the mean negative log-likelihood of the next area, with weights fitted to each fleet.

| | `field` | `reference` | This project's generator |
| --- | --- | --- | --- |
| The features of demand-prediction.md | 2.29 | 1.61 | 1.94 |
| A valley that is entered from the side or followed only in part is no visit | 2.20 | 1.56 | 1.86 |
| That, and headings and detours to the valley's nearer *end* | 2.12 | 1.37 | 1.77 |
| That, one weight for each of the last visits, and smaller features | 2.05 | 1.31 | 1.67 |
| The same with the true visits and their ends | 1.89 | 1.16 | 1.59 |

Correcting popularity for how often an area was a candidate added only 0.01 to 0.03, and was not built. The new features gain 0.004 to 0.006 on `field`, 0.013 on `budget`, 0.018 on `large-hazards`
and 0.024 on `field-half-duplex`.

**Learning made it worse.** The robots' fitted models scored 2.57 where their initial weights scored 2.45. Each visit had the same total weight, so a short path's few
examples counted for more, and the model came to prefer near areas. In an offline copy of the learning, equal weights per example and smaller variances for the geometric
features took `field` from 2.13 to 2.06, and `reference` from 1.39 to 1.36. In the simulator that added about 0.002 on `field`.

**Ends are a habit of two generators.** The first version assumed them, and lost where they are false. Robots now learn the share of entries at an end, and areas over 15 to 20 km have none.
These runs have 70 robots on granted schedules, and no demand for the occupied area.

| Fleet | 6772d39 | Ends assumed | Ends learned |
| --- | --- | --- | --- |
| This project's generator, with a budget | 0.902 | 0.911 | 0.911 |
| The same with patrols and bases | 0.927 | 0.939 | 0.940 |
| `field`, changed so that robots enter from the side | 0.845 | 0.847 | 0.848 |
| `budget`, changed likewise | 0.920 | 0.913 | 0.919 |
| `reference` without named areas | 0.963 | 0.962 | 0.963 |
| Arctic Alaska's watersheds, with a budget | 0.610 | 0.584 | 0.595 |

Among watersheds of about 50 km, nearly half of the visits that a path shows are crossings. The model learns from those, and scores 3.3 where a fit to the true entries scores 2.85.
Scaling its logits by 0.6 gained 0.009 without a budget and lost 0.006 with one, and was dropped. Postponing downloads (below) lost 0.02 there, because the estimated time of entry is
often wrong by a factor of four; it now applies only to valleys. Learning from withdrawn intents would probably be the real remedy, and was not tried.

| Watersheds, all defaults | 6772d39 | d8fff64 |
| --- | --- | --- |
| With a budget | 0.582 | 0.609 |
| Captures and links at 0.3 times that size, with a budget; without | 0.445; 0.644 | 0.448; 0.650 |

## Weights and prices

A model of one robot's downloads, with each valley's real curve of value over bytes, reproduced `budget` (0.878) and `field-half-duplex` (0.553), and was optimized over 22 parameters.
Waiting and the prices gave 0.012 to 0.014 there. Knowing the last pass before an entry, the work phase, the path after it and whether an area is declared added under 0.001 each, and were not built.

| Change in the simulator, on top of the prediction | Gain |
| --- | --- |
| The occupied area at 0.006 in place of 0.02 | `budget` 0.010, `field-half-duplex` 0.008, `large-hazards` 0.007 |
| Half-duplex price at an empty allowance: 0.25 in place of 0.12 (it was 0.18) | 0.020. At 0.5, or with a flatter price, the allowance goes unused: -0.011 to -0.018. |
| Budget's base price: 0.05 in place of 0.025 (it was 0.035, and is 0.045) | 0.006 |
| Scarce downloads for a later entry count less | 0.002 to 0.007 |
| Placement expects a resupply after 6,000 s in place of 14,400 (now 8,000) | `field` 0.001, `field-half-duplex` 0 to 0.008 |
| Later entries count once in place of twice (now 1.5 times) | `field` 0.001 |
| Halving later entries where downloads are scarce | Up to 0.002 on chosen plans, but -0.006 to -0.013 on granted `field` in half duplex or with a budget. Not taken. |
| A larger reserve before declared areas have no price | 0.003. Not taken, because it withholds an unused budget. |

**Where the measure and the need disagree.** Entry recall gives nothing for what arrives after the entry. The occupied area had a fixed weight of 0.02, while an entry into a busy valley is
discounted to 0.05 or 0.12. It now has 0.04 and the same discount. On a scarce link, fewer minor payloads therefore reach a robot that is already inside. Every header still does, and
hazards keep their fivefold priority. That loss was not measured.

## Together

The final weights, but a value exponent of 0.75 where downloads are ample, with the first version of the predictor. A star marks a neighbouring setting of the scarce weights.

| | Before | After |
| --- | --- | --- |
| `field`, two groups of seed 43 | 0.929, 0.941 | 0.937, 0.950 |
| `large-hazards`; `reference`, one group each | 0.870; 0.985 | 0.895; 0.986 |
| `budget`; with day plans * | 0.878; 0.904 | 0.905; 0.921 |
| `field-half-duplex`; with day plans | 0.576; 0.674 | 0.627; 0.691 |
| `half-duplex` * | 0.892 | 0.916 |
| 70 robots, granted: `field`; `field-half-duplex`; `budget` | 0.822; 0.512; 0.890 | 0.835; 0.530; 0.905 |
| The same: `trickle`; `outage`; `small-robots` | 0.929; 0.913; 0.958 | 0.933; 0.919; 0.961 |

## What did not help on `field`

| Idea | Change |
| --- | --- |
| Placement counts a slightly worse observation on this or a coming satellite as a substitute | 0 to +0.0006; +0.001 to +0.003 in half duplex. Dropped for its cost. |
| Near areas are less likely while no intent is declared | -0.001; +0.003 to +0.007 in half duplex only. Dropped: it needs a model of each robot's notice. |
| 10 targets for neighbours, or 24 neighbours | 0 |
| Scoring all demands of a tile | 0 to +0.002 |
| Fifteen weights, times and prices, varied together | Each under 0.001 |

The chooser's antennas are busy 83% of the time, against 85% on the granted schedule. A quarter of the station uplink carries nothing, about what weather and lost satellites take.
At least a quarter of the placed copies were never delivered, but they were for entries that did not happen, so only a better prediction would save them.
