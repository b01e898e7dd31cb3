# What true claims cost at full size

Simulated: 400 robots, 60 satellites and 12 stations for two days, seed 7301, one run each, with the simulator's own scores. The new build is a8d71b51, which has [the new rules](claims-without-guesses.md) and precedes the changes of last copies and gaps.

| Workload | Recall, 0.5.0 | Recall, new | Cleared share, 0.5.0 | Cleared share, new |
| --- | --- | --- | --- | --- |
| `field` | 0.8512 | 0.8512 | 0.8930 | 0.8930 |
| `ring` | 0.8513 | 0.8509 | 0.8920 | 0.8925 |
| `cut-station` | 0.8308 | 0.8319 | 0.8834 | **0.8116** |
| `degraded`; new with `max_unheard_stations` at 2 | 0.8143 | 0.8143 | 0.6903 | 0.6912 |

No run broke a promise. A station that is cut off gets the others' states by satellite, and 0.5.0 added the plan's delay to their times. That is the likely cause of the fall in `cut-station`; no entry was traced.
`degraded` has a death and a wipe, which stop the claims under the default limit. `no-backbone`, the chosen plans and the beams were not run.
