# Payloads that add no value, and the area that a robot is in

## The problem

A newer "impassable" never replaced an older "passable" of higher importance, and 12 of 48 thaw holes 15 m apart reached a robot
over idle links. A robot also all but stopped requesting the valley that it was in.

## Options

| Option | Verdict |
| --- | --- |
| Give the greedy selection the query's gain rule, `max(value - held, value / 8)` | A forecast says how good a cell's best observation is, not which ones the robot has. Every held item would be offered and staged again. The index also drops dominated items, which keeps staging fast. Not built. |
| The robot names every pending payload | Its index of headers knows zones, not areas, and each payload would wait for its header's round trip. Kept for `ids` only. |
| **The robot lists its distinct payloads in declared and occupied areas, and senders offer the rest** | 1 to 2 bytes per payload. It is independent of the forecast and of how stations place payloads. Built. |

Dominated candidates of distinct kinds move to a second list of their tile, which only this path reads.

An intent's `kinds` needed no change in senders: the forecast reports the top level as held for the other kinds. Nodes of 75d6e7e
therefore honour it too. The occupied area is a target for distinct kinds only, by the same means.

## Measurements

Simulated on the planner of 75d6e7e: 40 robots, 24 hours, 1 Mbit/s station uplinks, seed 2, one run each. "Holes" are the 2,019 thaw
holes that other robots found in a valley while a robot was in it; the columns give the share whose payload reached that robot.

| `redundant_demand` | `occupied_demand` | Entry recall | Holes before it left | Holes ever | Distinct payloads on board at announced entries |
| --- | --- | --- | --- | --- | --- |
| 0 | 0 | 0.9390 | 0.32 | 0.54 | 0.675 |
| 0.02 | 0 | 0.9365 | 0.42 | 0.63 | 0.708 |
| 0 | 0.1 | 0.9365 | 0.55 | 0.66 | 0.674 |
| 0.02 | 0.1 | 0.9339 | 0.59 | 0.71 | 0.704 |
| 0.1 | 0.3 | 0.9273 | 0.62 | 0.75 | 0.735 |

Entry recall cannot reward either: it counts one observation per cell, and only at the entry. Here the measure and a robot's need
disagree. Every one of these holes reaches the robot as a header whatever the weights are.

The weights were first 0.02 and 0.1. They are not divided by the area's value, as those of entries are, so 0.1 made an occupied area
count about as much as a declared one. Where downloads are scarce that is costly. On 30 robots in half duplex with a thin station uplink:

| `redundant_demand`, `occupied_demand` | 0, 0 | 0.004, 0.02 | 0.02, 0.02 | 0.01, 0.05 | 0.02, 0.1 |
| --- | --- | --- | --- | --- | --- |
| Entry recall | 0.618 | 0.609 | 0.605 | 0.595 | 0.584 |

On 100 robots, the header exchange with the first weights lowered `field` from 0.815 to 0.793, and `budget` from 0.884 to 0.849.
They are now 0.005 and 0.02. On the 40 robots above, against weights of zero, they raise the share of holes that arrive before the
robot leaves from 0.34 to 0.60, and lower entry recall from 0.9539 to 0.9522.
