# Delivering scans by their footprints

## Problem

Queries compared footprints, and delivery compared cells. Small new scans 45 m beside a route beat the wide scans of that route in every cell, so a robot with an intent had a
`covered_share` of 0.00 on idle links, where the station had 1.00. `estimated_recall` could say 1.0. Of 15 overlapping tiles, 12 arrived. A long line that covered no cell near the
ground never did. The earlier special case for *patches*, footprints of under 1.5 cells, helped none of these, and is gone.

## Options

| Option | Result |
| --- | --- |
| The robot names what it lacks, from its summaries | Not built as the default: it costs a round trip through a station. `missing` offers it to clients. |
| The demand states the robot's uncovered ground as a bitmap | Not built. By calculation it doubles a declared target's bytes, and it needs a second greedy selection. |
| Finer cells | Rejected earlier, in [planner-cost](planner-cost.md) |
| **The sender finds the scans that are the best on some ground, and a request by area selects them** | Chosen. No message changes its format, and the result does not depend on the robot, so each tile keeps it for all requests. |

A sender does not know the footprints of what the robot holds, so a satellite may send a scan that the robot's better ones hide. That is why the gain is small: the value of the
visible ground at `ground_demand`. Downloads rose by 0.2%. Only in the robot's own pass, where the forecast shows that the scan improves a cell, does that ground count at the intent's weight.
A full robot knows its own footprints, and keeps declared ground at a weight of 0.2. Crosslinks still carry only what adds cells.

On real processes the reproduction passes, also with the robot on 0.4.0, and with the origin and one station on 0.4.0.

## Cost in recall

Simulated, with 60 robots for 24 hours and one run each. "Off" is the same build with this selection disabled. The measure counts cells, so it cannot show the gain.

| Entry recall; hazard recall | `field`, seed 11 | `field`, seed 12 | `field` with a tile for each scan |
| --- | --- | --- | --- |
| Off | 0.7562; 0.9332 | 0.7943; 0.9414 | 0.8045; 0.9332 |
| **Chosen** | 0.7557; 0.9332 | 0.7939; 0.9414 | 0.8017; 0.9332 |
| Neighbours also rank by the forecast, on a slightly earlier build | 0.7505; 0.9309 | 0.7928; 0.9414 | 0.8006; 0.9332 |

A neighbour's holdings are sparse and stale, so each of its scans seems to have much ground. Those probably took the allowance of the copies that add cells; the recall of holes fell by 0.003 on both seeds.
A `ground_demand` of 0.03 in place of 0.005 cost 0.003 on `field` and 0.004 on `reference`. With tiles, the chosen design costs 0.003, because their small parts are worth a station's uplink.

Seed 7402446 of the fault search, an intent that was never served, now passes in all 21 runs: the request stages the scan that placement leaves out. I did not find why placement leaves it out.

## Cost in time

The first version used the queries' subdivision, which was 8% of a simulation's time. Then I timed polygons, which all ingested files have. The work runs on the state machine's thread, so I replaced it.
Single runs of `measure_time_to_find_the_visible_scans_of_a_tile` on a busy host, in ms, to insert all scans and to find the visible ones:

| | 2,000 discs in 4 km² | 2,000 polygons of 64 vertices | The same, within 2 m of each other |
| --- | --- | --- | --- |
| Subdivision | 12; 9 | 175; 131 | 602; 64 |
| A bitmap of 1.4 m | 38; 17 | 49; 29 | 17; 2 |
| **The same, skipping footprints whose blocks are full** | 9; 5 | 32; 18 | 17; 2 |

A visible disc has about 140 rows, each with a square root and a division, so 643 need about 1 ms. Simulations take 3% more CPU time than with the selection off, and 11% with tiles.
Both figures leave out the index of scans, which "off" also maintains; against the previous build they are 2 to 5% and 21%. I did not simulate 400 robots.
A station keeps the outline of each indexed scan in memory, up to 0.6 KB. Pixels scale with the cells, so at resolution 9 a gap of 5 m can stay.

## The estimate

`estimated_recall` now subtracts the ground that only missing scans cover, less the cells that already count as missing. It is measured at the points of `covered_share`, and only if a scan is missing.
Scaling the value on board by a ratio of shares would not do: if the robot's own scans are the best in every cell, other robots add no value, and the recall is 1. A line without width has no ground, and shows only in `missing`.

## `missing` and `cells`

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where missing scans are listed | A member of its own, on request | `pending`: released programs take its entries for hazards, and a summary is unsigned and has no whole id |
| Their ids | The 16 digits that a summary has. An intent resolves them by reading all summaries. | An id that contains the alias needs no search, but an id from a station's answer would still be refused. An index by id would cost every put. |
| Which are listed | The best in a cell of the ground, or on some of it | The ranking of `features`, which I tried first. It also lists a scan that is the best only in the cell of its position, outside the ground. No intent brings that, so the list would never empty. |
| Watches | The cursor has a hash of each list, and a changed list is sent whole | Differences: summaries are in no log of changes. A watch reads the ground at each check, so it then pauses nine times as long. |
