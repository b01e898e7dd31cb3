# Ceilings and causes of missed value

## Problem

A recall of 0.93 does not say whether the other 0.07 is reachable, or which decision lost it. Planner work needs both,
from every full-size run, without a trace. All figures here are from the simulator with seed 1, and from the planner as
it was when the analysis was added.

## Attribution

The plan was a separate tracker for the observations of entered areas. It was not needed: the promise checker already
keeps the lifetime of every copy. The analysis adds only the robots' forecasts, which the simulator reads from their
outgoing demand records, and 16 bytes per transfer towards a robot. It classifies only observations that beat the answer
in some cell. In a profile of a two-day, 400-robot run, its functions and those it shares took 1.05% of the samples, not
counting the H3 and sorting code that they call.

Value is a maximum per cell, so summing each missing observation's own gain would count a cell once per scan. Instead
each observation gets the furthest step that it reached, and the steps are added to the answer from the last to the
first. The differences telescope: recall plus causes was 1 to within 2e-15 over 1,554 entries.

"In time" needs, for each entry, the latest departure from every node. That is the existing earliest-arrival search on a
plan with negated times, so it costs a few searches per entry and none per observation.

"Demand not predicted", taken as "the area is absent from the forecast", is 0.0000 under `utility`, whose forecasts list
many areas. Two further causes therefore separate areas that were listed with less than a fifth of the probability.
The fifth is a choice; no other threshold was tried.

| Cause | `utility`, `small` | `utility`, `reference` with its sites merged into 2 stations | `epidemic`, `reference` |
| --- | --- | --- | --- |
| (recall) | 0.9167 | 0.9310 | 0.0881 |
| No route in time | 0.0511 | 0.0188 | 0.0188 |
| Not yet uploaded | 0 | 0.0001 | 0.0062 |
| Not yet at a station | 0.0051 | 0.0025 | 0.0041 |
| Demand not predicted | 0 | 0 | 0.1948 |
| Not staged, unlikely area | 0.0032 | 0.0097 | 0 |
| Downlink full, unlikely area | 0.0009 | 0.0024 | 0 |
| Not staged | 0.0201 | 0.0337 | 0.6637 |
| Downlink full | 0.0029 | 0.0017 | 0.0242 |

A cause names a location, not a reason. A station that skips an item because the pass is already fully booked shows as
"not staged", and under `archive-only` "downlink full" is 0.058 on `small` although the downlink is idle.

## The volume ceiling

A joint linear program over all entries and contacts would be the tight bound. It was not built, because it would cost
routing work per entry and iteration in every run. The bound that was built takes one entry at a time, with nested volume
limits on the origin's uplink or on the robot's downlink, and minimizes the dual of that problem.

Against exhaustive search, on 10 random cases of 7 overlapping observations of which about 2 fit:

| Iterations | Mean gap to the optimum |
| --- | --- |
| 1 (thresholds at the second-best values) | 0.1026 |
| 8 | 0.0721 |
| 24 (chosen) | 0.0695 |
| 2,000, with a slower step decay | 0.0661 |

The test first demanded a gap below 0.06, a guess made before measuring. The last row shows that the relaxation to
fractional items does not reach it. The limit is now 0.08, which fails without the descent.

The result is a miss as far as tightness goes: 0.9811 against a schedule ceiling of 0.9812 on `reference`, and 0.9485
against 0.9489 on `small`. It shows that a robot's own passes do not limit an entry that is known in advance. What limits
recall is what the bound relaxes: the station uplink that all entries share, and not knowing the entries. It gives the same
figure for a thin station uplink and for half duplex as for the unrestricted workload.

## Flooding

The expectation was that flooding fills the satellites within hours. With 10 Mbit/s station uplinks it cannot: all
contacts of `reference` together can bring a satellite 101 GB on average in two days, and it holds 200 GB. Under `epidemic`
the mean fill was 0.110, 0.221, 0.333 and 0.446 after 12, 24, 36 and 48 hours. That extrapolates to 90% after about 97
hours; no run was long enough to measure it. Flooding fails on the links instead:

| Run | Unused station uplink bytes | Unused downlink bytes | Recall |
| --- | --- | --- | --- |
| `epidemic`, `reference` | 0.975 | 0.538 | 0.088 |
| `utility`, `reference` with 2 merged stations | 0.648 | 0.772 | 0.931 |
| `epidemic`, `small` | 0.990 | 0.609 | 0.095 |
| `rapid`, `small` | 0.991 | 0.379 | 0.384 |
| `cgr`, `small` | 0.737 | 0.368 | 0.575 |
| `utility`, `small` | 0.759 | 0.816 | 0.917 |

`utility` leaves more of its downlink bytes unused than the baselines do, because it prefetches in air time that they leave idle.

## The comparison page

Bars are plain HTML and line charts are SVG from `plotters`, so the page needs no script; `maud` escapes every name.
Five policies on `small` took 82 s, 218 s of CPU and 1.4 GB together, on a busy 32-core machine, and gave a 55 KB page.
`epidemic` on `reference` peaked at 4.7 GB. The default job count allows about twice that per simulation; other policies'
peaks at that size were not measured.

## A bound that shares the links

The volume ceiling ignores the station uplink, and stays within 0.001 of the schedule's on `field`. A Lagrangian bound with a price on
each station contact was planned and not built. It would know every entry in advance, and the planner's loss is largely of the other kind:
under a download budget, 44% of the bytes were of areas that the robot did not enter, and 4% were superseded (download-prices.md).
So such a bound is expected to stay far above any planner that must predict. That expectation has not been tested.
