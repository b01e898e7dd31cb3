# Rule B while a station is cut off

## Problem

Full-size `cut-station` was stopped after 290 CPU minutes. Scaled (60 robots, 24 hours, seed 1), the simulation took about 320 CPU seconds and the checker as much again.

A fault extends a deadline by the delay of the earliest arrival against the published schedule. During the cut, that schedule has a terrestrial link that takes milliseconds, so *any* failed pass anywhere
extends the deadline by the whole wait for the next satellite route. The deadline slides until the links return, and the checker searched twice at each fault on the way: about 1,200 searches for each
overdue observation when scaled, and up to 12,000 at full size. So in a workload with frequent faults, rule B says little about a station that is cut off. The rule stays as it is.

## Options

| Option | Scaled check, CPU s |
| --- | --- |
| None | About 340, by the difference of two runs |
| (Not built: skip the published search where the working arrival has not moved. At most half.) | |
| (Not built: search again only when the last route has left. The first hop is often terrestrial, and has always just left.) | |
| A lower bound of the deadline from a table of arrivals that ignores volume | 33 |
| **The table omits air time that custody fills, and a second bound searches once per step** | **1.7** |

At full size, the whole check of seed 61 now takes 27 CPU seconds. The two changes of the last row were not measured apart. With the first table, 648 observations still took the exact search, and nine tenths of the time.
`residual/bound.rs` has the argument. A second model checked it against `extend_for_faults`. A bound can only clear a deadline; all others take the unchanged search.

## That no verdict changed

A seeded test compares both bounds with the exact deadline for drawn holders, sizes and loads. `cairn check --json` gave the same verdicts before and after on the recorded scaled run,
and the same bytes with most of the scenario's faults removed afterwards, so that deadlines expire: with a fortieth of them, both found 131 late observations (42 CPU s before, 26 after), and with a tenth none (115 and 18).
