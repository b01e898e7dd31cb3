# Prices for downloads and air time

## Problem

A robot received 4 GB a day, of which it used a quarter, and could not be told to receive less. In half duplex an
overloaded robot got 0.22 GB a day, and `field` scored 0.26. satellite-placement.md has the method. Prices are in smallest
kind weights per megabyte.

## Without a budget

| Lowest score that is sent | 0 | 0.0001 | 0.0005 | 0.002 | 0.01 |
| --- | --- | --- | --- | --- | --- |
| `reference`: recall, GB a day | 0.965, 4.5 | 0.967, 3.75 | 0.963, 3.0 | 0.956, 2.3 | 0.947, 1.8 |
| `field`: change of recall; GB a day | 0; 3.6 | -0.003; 3.3 | -0.010; 2.8 | | |

The `reference` runs are of successive prototypes, with forecasts of 24 to 40 areas. The default is 0.0001, on scores that
have since fallen by about 40% (demand-prediction.md).

## With a budget of 1 GB a day, on `reference`

| Controller | Recall | GB a day |
| --- | --- | --- |
| A token bucket of 150 MB, with a price that changes by e per 50 MB | 0.856 | 0.82 |
| A limit on every 24 hours, with a price that changes by e per 170 MB | 0.841 | 0.84 |
| **A limit per calendar day**, the same price, lowered as the day ends | **0.875** | 0.93 |

An entry takes about 400 MB, so a steep price rises in the middle of an approach, when the bytes are worth most. A sliding
window was preferred, as it needs no agreement on when a day starts, but it refuses the third entry within 24 hours and
loses 0.03. Halving the base price or the slope changed recall by 0.001.

Of the bytes, 51% were in an answer, 44% were of an area that the robot did not enter, 4% were superseded and 1% late.
So it is prediction that limits recall. A map of the best values, against downloads that are later superseded, was planned
and then not built.

With 200 MB a day, one pass could take most of the budget at the price that suits 1 GB. The base price now rises as the budget
falls, and a pass is granted at most a sixth of it. `reference` then scores 0.54, with a hazard recall of 0.98.

## Half duplex

The old rule compared the robot's uploads with what the *published* rates would have carried. Slow passes therefore used up
the allowance before any download did. The debt is now the air time that was actually given away, bounded by the real backlog.

| | `half-duplex` | `field` in half duplex |
| --- | --- | --- |
| The old rule, with the new planner | | 0.275 |
| Debt in downloaded bytes | 0.834 | 0.446 |
| Debt in air time, since 2% of it is reserved for downloads in any case | 0.850 | 0.460 |
| An allowance of 10% | 0.856 | 0.469 |
| **11%, with the final planner**: saved shares of 0.914 and 0.910 of `archive-only`'s | 0.868 | 0.495 |
| Telling the satellite the price, so that it offers nothing below | -0.010 | 0 |
| Price at an empty allowance 0.1 or 1, in place of 0.3 | -0.008, -0.006 | -0.001, -0.017 |
| Twenty times the station uplink | | +0.09 |

The guard on the saved share leaves `field` 0.4 GB a day for five entries, and `half-duplex` 0.9 GB. A budget of 0.9 GB
on full-duplex links, which can be spent at any pass, gives 0.88. So the targets of 0.55 and 0.90 need a better
prediction or a smaller payload, not a better price.
