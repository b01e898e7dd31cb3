# The planner

This is the first planner, released as 75d6e7e. Its levels, tiles and greedy selection remain. satellite-placement.md,
neighbor-copies.md, demand-prediction.md and download-prices.md say what has replaced its staging, stock, reseeding, predictor and
half-duplex rule.

## Problem

Entry recall is the product. A crude pass-level model reached 0.81 on `reference`, under a ceiling of 0.98; the target was
0.90, and twice the best baseline.

## The first design

Three choices were made before any measurement, by arithmetic. Their alternatives were not built.

- **A robot states levels, not aliases.** A satellite needs the best value that the robot holds in each cell, and aliases would
  mean nothing to it without their headers. One byte per cell and kind, on a logarithmic scale of 24 steps per half-life, takes
  2 to 4 KB for a valley. A held item then has a gain of exactly zero, so no list of holdings is needed against duplicates. The
  alternative, offering headers for the robot to rank, costs a round trip and tells the stations nothing.
- **Demand is cell masks on tiles of 343 cells.** Only robots know of named areas, so polygon intents and fleets without areas
  use the same code on satellites and stations.
- **Planning runs inside the state machine**, not as jobs on a snapshot. It was expected to cost 40 ms a pass and to be
  harmless. That was the wrong guess: it leaves the simulator nearly serial (simulator-scheduling.md), and pass starts wait for it.

With the 16 nearest areas by distance, shared bookings and replanning, this gave **0.931** on `reference` (seed 1) on its first run.

## Method

All figures are from the simulator, one deterministic run each, on a machine so loaded that CPU times are good to about 20%.
A full `reference` run took 26 CPU minutes there, so ideas were measured on a quarter of it: 100 robots, seed 2, a quarter of
the station uplink, and the 12 sites merged into two stations to save replication work. The first design scores 0.930 on it, against
0.931 at full size. **Thin** has a fifth of that uplink, and separates ideas better; **full** has 2.5 GB robots and 3 GB
satellites; **overload** doubles the captures.

Attribution showed one cause throughout: value that was at a station in time and was not staged. It was 0.033 of the 0.050 missed
on the quarter and 0.153 of 0.173 on thin. Unpredicted demand and late uploads were each under 0.001.

## Each idea alone

Each row is two runs of one build that differ in one parameter. Control bytes are totals in MB, robot to satellite and station
to satellite. Save latency was 15 minutes at p50 and 127 to 128 at p99 in every row but those on overload.

| Idea | Workload | Without | With | Control MB, without; with | CPU s | Default |
| --- | --- | --- | --- | --- | --- | --- |
| Replanning within a pass, robot to robot included | thin | 0.788 | 0.865 | 300, 79; 312, 78 | 180; 203 | on |
| Eviction by the full score, against own value per byte | full | 0.805 | 0.929 | 317, 98; 320, 99 | 342; 384 | on |
| Shared bookings | thin | 0.837 | 0.865 | 311, 79; 312, 78 | 191; 203 | on |
| Robots reseed satellites | thin | 0.827 | 0.846 | 263, 67; 306, 70 | 162; 197 | on |
| Heading | thin | 0.851 | 0.865 | 316, 78; 312, 78 | 221; 203 | on |
| The same, entries without notice only | thin | 0.817 | 0.856 | | | |
| Dividing demand by the area's total value | thin | 0.848 | 0.862 | 307, 81; 308, 80 | 311; 282 | on |
| Popularity | thin | 0.858 | 0.865 | 293, 78; 312, 78 | 192; 203 | on |
| The robot's present area and recent visits | thin | 0.859 | 0.865 | 318, 77; 312, 78 | 199; 203 | on |
| 16 predicted areas, against 10 | thin | 0.851 | 0.867 | 231, 75; 312, 79 | 231; 248 | 16 |
| Observed transitions between areas | thin | 0.8646 | 0.8644 | 312, 78; 312, 77 | 203; 189 | off |
| Second copies on a satellite that lands sooner | quarter | 0.9504 | 0.9510 | 278, 76; 278, 76 | 181; 172 | off |
| Uploads weighted by who is heading there | overload | 0.9543 | 0.9540 | 297, 338; 297, 339 | 361; 355 | on |

Replanning is worth far more than expected, probably because neighbours share a satellite and reseeding depends on it. Turning it off also
breaks the 20-second promise. Upload order hardly matters, even under overload: ignoring named areas as well left recall at 0.9543
and cut the median save latency from 53 to 34 minutes. The weight by demand gained nothing here; it stays on only because the full-size
runs had begun with it. Deferring an urgent item to a later pass was not built, as second copies showed how little there is to gain.

## The idle station uplink

Although "not staged" was the largest cause, stations used only 31 to 36% of their uplink: most satellites that they meet pass no
robot in the next orbit. On thin, starting from 0.846 (197 CPU s):

| Option | Recall | Station control MB | CPU s |
| --- | --- | --- | --- |
| Stage four cycles ahead | 0.870 | 145 | 372 |
| Stock: what the whole fleet lacks, spread over satellites by hash, diversity 3 | 0.855 | 83 | 281 |
| The same, diversity 8 | 0.862 | 80 | 282 |
| The same, diversity 16 | 0.867 | 79 | 278 |
| **Diversity 16, ranked one robot per tick from two robots per tile** | **0.865** | 78 | 203 |

The last row also has other speed changes. The long horizon is better by 0.005 and stays available as `staging_horizon_cycles`; it was
not chosen because its work falls at the start of every pass. Two mistakes followed. The first ranking ran for all robots when a pass
opened, and one profile at full size showed 81% of the samples in planning. And stock ignored the satellite's size: with 150 MB
satellites, a real run moved 100 GB in place of 19, and recall fell from 0.77 to 0.72. Stock now takes only free space, which
in the simulator gives 0.763 there, against 0.758 before and 0.773 with no stock at all (six entries).

## Half duplex

A robot tracks the backlog that it would have if it never downloaded, and may fall 9% behind that. The first result was 0.57, and no
parameter helped: on 40 robots, six variations all gave 0.60 to 0.61. Link records showed 14% of the air time unused. The cause was in the
simulator, which did not reschedule a transfer when its share rose from 3% to 95%. With that fixed:

| Setting (40 robots, seed 3) | Recall | Saved share (`archive-only`: 0.993) | Save latency p50, p99 minutes |
| --- | --- | --- | --- |
| **Threshold 0.3, credit scale 400 s** | **0.874** | 0.930 | 20, 251 |
| Threshold 1.0 | 0.865 | 0.944 | 18, 207 |
| Credit scale 120 s | 0.862 | 0.915 | 22, 274 |
| Urgency 1,200 s | 0.869 | 0.937 | 19, 233 |
| Staging expects a quarter of the pass, not half | 0.867 | 0.931 | 20, 247 |

The allowance was then made a hard limit, since an overdraft could break the saved-share guard on a short run.

## Baselines

On the quarter, `cgr` gives 0.495, `rapid` 0.319 and `epidemic` 0.084, against 0.961. The model had put the best baseline at 0.36.
Ours get the per-cell summary, and `cgr` also bookings and satellites' caches. Twice that `cgr` exceeds the schedule's
ceiling of 0.988. Weakening it would have met the target without changing the product, so it stays.

## Staging fewer areas

Staging compared all 16 areas of every robot. Leaving those of low weight to the stock was tried for its CPU time, and was
expected to cost recall. Up to a point it gains some, because the uplink then carries stock that is worth more.

| Least weight staged | 0.0005 | 0.002 | 0.005 | **0.01** | 0.02 | 0.05 |
| --- | --- | --- | --- | --- | --- | --- |
| Quarter | 0.9610 | 0.9609 | 0.9610 | 0.9619 | 0.9630 | 0.9523 |
| Its CPU s | 221 | 217 | 196 | 198 | 208 | 195 |
| Thin | 0.8656 | | | | 0.8659 | |
| No named areas | 0.863 | | 0.854 | | 0.850 | |

So the limit is 0.01, well short of the drop, and applies only with named areas and a stock. Replanning a station's link every
600 s in place of 240 saved as much CPU but lost 0.003, and no stock at all lost 0.009.

## Other fleets

All tuning had used one generator. These use the project's own, at the size of the quarter, with nothing retuned:

| Fleet | Recall | Tail |
| --- | --- | --- |
| Default: winding approaches, uneven demand | 0.960 | 0.909 |
| The large kind weighs most (30, against 8 and 3) | 0.957 | 0.916 |
| Popularity redrawn every 4 hours, arrival times off by up to 90%, 40% unannounced, the most winding routes | 0.967 | 0.920 |
| Robots at 4 m/s | 0.888 | 0.784 |


Fast robots miss mostly what was not staged (0.07). The limit on staged weights costs them 0.003. Ranking the stock every 40 minutes
in place of 120 gains 0.0045, for three times that work, and staging three cycles ahead loses 0.003. Neither was taken.

## The full-size runs

The runs on seeds 21 to 23 took up to 98 minutes, so they began before the last fixes to relaying, pins and rollback detection:
`tenfold` at b08112d, `week` at 619ea8e with eviction ranked in one pass, `overload`, `half-duplex` and the first `reference` at
579b42a, and the rest at 367a187.

| `week`, recall by day | 5 | 6 | 7 |
| --- | --- | --- | --- |
| Seed 21 | 0.9672 | 0.9655 | 0.9644 |
| Seed 22 | 0.9679 | 0.9678 | 0.9675 |
| Seed 23 | 0.9684 | 0.9667 | 0.9668 |

The decline is small, but has the same sign on each seed, and its cause was not found. Eviction is unlikely: on seed 21 it accounts
for 0.0003 of the missed value, against 0.020 not staged and 0.010 without a route in time.
