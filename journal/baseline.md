# The baseline

`baseline-v1` is commit `edd3ff675a2602632591e81878d72cf1b3e798ae`, the first that was shown to run the main job from
start to finish with all checks passing. Later versions are measured against it.

## Figures

Single runs on a shared 32-core virtual machine, at a load average of 30 to 130. All four are traced and kept every promise. An
independent scorer found no violation, and agreed with each figure within 0.0001.

| Scenario | Run | Entry recall | Saved share | Slowest first payload |
| --- | --- | --- | --- | --- |
| Five-node example | Simulator | 0.956 | 0.524 | 0.9 s |
| Five-node example | Real processes, speed 40 | 0.956 | 0.524 | 1.7 s |
| `small`, seed 1 | Simulator | 0.932 | 0.988 | 5.0 s |
| Real input | 91 real processes, real payload sizes, speed 25 | 0.723 | 0.912 | 18.6 s |

The real input is 8 robots, 3 stations and the 80 Iridium NEXT satellites over Arctic Alaska's watersheds for 4 hours, at half the
mission's capture rate to fit the disk. Of the items in its answers, 959 of 1,336 came from other robots. Origins released 2,262 of
the 2,297 saved observations.

`reference` (seeds 11 to 13) ran to the end a few commits earlier, with the same planner: recall 0.958 to 0.961, saved share 0.991 to 0.992, 22 to
24 CPU minutes.

## Candidates that failed

| Commit | Why not |
| --- | --- |
| `95db913` | An API test failed. On the real input, at a load average above 200, 7 links took over 20 s to start. |
| `cc7f9bb` | A core test failed, and 4 links took over 20 s. Robots then still tiled watersheds as a pass opened; they now do so while driving. |
| `b0439a2` | The demo and two cluster tests missed the 20 s limit on an overloaded machine, and the disk filled during the real-input run. |

Both of the first two predate prediction from heading, and gave 0.916 to 0.917 on `small`. Comparisons in docs/benchmarks.md that name
`95db913` were made while it was the candidate. So the baseline already contains most of this round's planner and speed work.
