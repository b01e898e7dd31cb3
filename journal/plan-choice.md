# Choosing the passes

## Problem

On `field`, entry recall was 0.81 under a ceiling of 0.98, and 0.13 was "not staged": the observation existed, but not on
a satellite that the robot met. The granted schedule scatters neighbours over 60 satellites. A prototype in which neighbours share
a random ranking of the satellites reached 0.916, but saved only 0.83 of the bytes, which fails the guard.

Work on contact plan design (the abstracts of Fraire and Finochietto 2015, and of Fraire, Madoery, Finochietto and Leguizamón 2017) optimizes
fairness and all-to-all delay, and finds exact models intractable at medium size. Our objective is a cache's hit rate, so only the method
carried over: a cheap model of the result, and heuristic search.

## Method

Simulator, 400 robots, two days, one run per figure, seed 1 of the independent generator unless stated. Designs were compared on `field`
**without lost satellites**, because the generator draws the losses anew for each plan. It also redraws the failed passes, so differences
under about 0.002 in recall or saved share mean nothing. `archive-only` saves 0.904 on that workload's granted schedule.

## Design

| Step | Method |
| --- | --- |
| Groups | Recursive ratio cuts along straight lines, on an affinity of `exp(-distance / 40 km)`; small leftovers are merged |
| A group's satellites | Simulated annealing over subsets |
| A group's passes, then each robot's | Dynamic programming over windows and a token bucket of air time; trimming to the second |
| Stations | Coordinate descent: weighted interval scheduling for one antenna at a time |

A satellite is in view for 2.6% of the time, so a duty cycle of 0.222 needs at least nine. The first design took 12, in groups of up to 75.

## Each idea by itself

Nodes of 051559b. Each row changes one thing in the first design.

| Plan | Mean contact, s | Recall | Tail | Saved share | Save p50, min |
| --- | --- | --- | --- | --- | --- |
| **First design** | 318 | 0.9389 | 0.874 | 0.895 | 20.5 |
| As few satellites as possible (about 10) | 353 | 0.9372 | 0.864 | 0.893 | 22.4 |
| 18 satellites, in shorter passes | 215 | 0.9417 | 0.880 | 0.888 | 15.0 |
| Whole windows, so fewer passes | 381 | 0.9332 | 0.861 | 0.895 | 22.7 |
| Whole windows, from 18 satellites (two changes) | 384 | 0.9290 | 0.852 | 0.892 | 23.5 |
| Groups of up to 35 | 317 | 0.9321 | 0.858 | 0.894 | 20.6 |
| Up to 120 | 327 | 0.9387 | 0.874 | 0.894 | 21.6 |
| Up to 180, and a radius of 600 km in place of 400 | 326 | 0.9362 | 0.872 | 0.896 | 21.9 |
| Stations: no value for a load just before the robots | 318 | 0.9384 | 0.871 | 0.894 | 20.4 |
| Five times that value | 318 | 0.9391 | 0.875 | 0.895 | 20.8 |
| Five times, on a scale of 300 s in place of 1,200 | 318 | 0.9388 | 0.874 | 0.895 | 20.7 |
| Stations: a tenth of the weight on saving | 318 | 0.9393 | 0.875 | 0.893 | 21.5 |
| Five times that weight | 318 | 0.9386 | 0.872 | 0.894 | 20.5 |

**Wrong guesses.** The fewest satellites and the largest groups were expected to win, and neither did. Fewer satellites mean longer
passes and longer gaps, and a gap delays the answer to an intent. The stations' weights were expected to matter, and do not.

## The cost model

Least squares on the first eight rows gives, within 0.003 for each:

    recall = 0.996 - 0.0013 * satellites - 0.0046 * wait_min - 0.043 * cut

`satellites` is the inverse Herfindahl index of a robot's air time, `wait_min` its mean wait for the next contact, and `cut` the share of its
affinity to robots on other satellites. So a minute of waiting costs as much as 3.5 satellites, where the first design had assumed 0.4. The final
weights have the fitted ratio. These plans were not in the fit, and ran on the nodes of f6684b6, which add about 0.0015:

| Plan, in groups of up to 120 | Predicted | Recall | Saved share | Save p50, min |
| --- | --- | --- | --- | --- |
| First weights | 0.9386 | 0.9401 | 0.897 | 21.3 |
| Four times the cost of gaps, and a third of that of a contact | 0.9432 | 0.9413 | 0.896 | 16.7 |
| That, and every window of the selected satellites used | 0.9424 | 0.9410 | 0.895 | 16.7 |
| That, with at least 16 satellites instead | 0.9436 | 0.9420 | 0.893 | 15.6 |
| 16 satellites, in groups of up to 180 | 0.9447 | 0.9400 | 0.896 | 15.8 |
| **Final weights** | 0.9441 | 0.9417 | 0.891 | 16.2 |
| Final, with twice the cost of a satellite and half that of a contact | | 0.9419 | 0.893 | 18.8 |
| Final, in groups of up to 90, at twice the cost of a loaded satellite | | 0.9420 | 0.893 | 15.3 |
| Final, but the stations keep the granted schedule | | 0.9396 | 0.888 | 33.0 |

The model has the direction right, but predicts three times the gain: these plans lie on a plateau. The final weights were kept because they
also shorten the save latency, and leave a group about 0.70 of its air time, not 0.61, when it loses its four busiest satellites. They cost about 0.005 of saved share.
Choosing the stations' contacts halves the save latency, and adds about 0.002 of recall.

## Results

Nodes of f6684b6, with lost satellites. The guard's reference is `archive-only` at 051559b on the granted schedule.

| `field`, seed | Granted (051559b) | First weights (051559b) | Final | Tail | Saved share, over the reference | Save p50, min; granted |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.810 | 0.934 | 0.937 | 0.870 | 0.868, 0.994 | 16; 39 |
| 2 | 0.822 | 0.944 | 0.946 | 0.888 | 0.860, 0.988 | 16; 32 |
| 3 | | 0.941 | 0.944 | 0.882 | 0.866, 1.004 | 16 |

| Seed 1 | `reference` | `half-duplex` | `field-half-duplex` | `budget` | `large-hazards` |
| --- | --- | --- | --- | --- | --- |
| 12 satellites | 0.988 | 0.892 | 0.579 | 0.891 | 0.865 |
| 16 satellites | | 0.894 | 0.578 | 0.893 | 0.868 |

| Seed 1 | Recall: scattered; chosen | Saved share | Save p50, min |
| --- | --- | --- | --- |
| `field` with 100 channels | 0.810; 0.932 | 0.850; 0.865 | 39; 18 |
| `field` on the 80 Iridium NEXT satellites, through `plan predict` of 051559b and of now | 0.810; 0.941 | 0.866; 0.879 | 57; 18 |
| A week of `field`, one plan * | 0.834; 0.903 | 0.862; 0.866 | 41; 26 |
| The same, revised daily from positions an hour old * | 0.834; 0.914 | 0.862; 0.875 | 41; 26 |
| `no-backbone` ** | 0.943; 0.989 | 0.962; 0.988 | 97; 17 |
| `small-satellites` ** | 0.929; 0.970 | 0.951; **0.841** | 22; 16 |

\* 100 robots, with a quarter of the station uplink and of the channels; the first weights, and the nodes of 051559b.
\** The weights with twice the cost of a satellite.

A week gains 0.08, where two days gain 0.13. Its miss is mostly "not staged" (0.051). The cause was not isolated: the scaled channels
cap a group at 45 robots, and a robot that changes groups leaves its old observations on other satellites.

**A loss.** On `small-satellites` the chosen plan fails the saved-share guard. A group of 100 uploads about 7 GB in a pass, and those satellites hold 3 GB.
Windows and sites say nothing of storage, so the chooser cannot see that. The cause turned out to be [late receipts](expedited-receipts.md).

**An accident.** The first Iridium run chose its groups from the positions of another scenario, so they were in effect random. It scored 0.791, below the scattered
0.802. Few satellites gain nothing unless *neighbours* share them, and stale positions cost the whole gain.

## What is still missed

Of the first design's miss of 0.061, 0.033 was "not staged", 0.017 "downlink full" and 0.010 "no route in time". By an approximate
attribution to observations, 80% was scans, 72% was over four hours old, and only 0.005 came from another group. Sharing passes across borders could gain
no more than that, and was not built. On `large-hazards`, 0.11 of the missing 0.13 is a full downlink, which no plan changes.

## Scarce channels

Groups book in turn, so the last gets nothing once the satellites are full.

| Option, for 4,000 robots on 180 channels | Result |
| --- | --- |
| Lower the duty cycle for all in steps, and start again | Stopped after 7 minutes; likewise when the steps were tried on the first day only |
| Reserve the least air time for all, then book more in two rounds | 76 robots had a gap above the limit |
| **That, with contacts at the start of their windows, and gaps closed with contacts that other robots can spare** | No long gap; the lowest duty cycle is 0.17 |

With 400 robots, 60 channels still give every robot its whole air time, 45 give at least 0.188, and 38 leave seven robots a long gap.
The search is a heuristic: it also left long gaps in 5 of 80 random problems whose channels were no limit, all with a duty cycle of 0.1. Whether those have a solution is unknown. It reports such gaps.

## Speed

| Eight days, dev profile | Cores | Time |
| --- | --- | --- |
| 400 robots, `choose` | 4 of a busy machine | 8.7, 9.0 and 10.6 s |
| 4,000 robots, `predict` with 1,000 channels | 8 | 48 s |
| The same with 180 channels, which run out | 8 | 4.4 min |
| 4,000 robots, `choose` from 811 MB of windows, 180 channels | 4 of a busy machine | 6.6 min, 1.5 GB |
