# Predicting entries

## Problem

The predictor of 75d6e7e had the shape of one generator: popularity times a decay with distance, recent areas avoided, and a
trust in the heading that only straight routes deserve. A patrol was what it rated least likely. It also predicted only the
*next* entry. With a thin uplink, the satellite above the robot may be its only chance for half a day, so the entries
after the next matter as much. satellite-placement.md has the method.

## The choice model

A conditional logit over twelve features of each of the 64 nearest areas, fitted on the robot to the visits that its own
path shows. A Bayesian mixture of fixed hypotheses was considered and not built: it needs a new hypothesis for each habit.
Paths showed 99% of the true entries, and 3 to 15% more visits than there were.

The initial weights are one fit to two seeds of `field`, one of `reference`, and this project's generator at 2 m/s with
winding routes. The figures are the mean negative log-likelihood of the entered area, over all moments of its approach.

| | `field` | `reference` | Own generator |
| --- | --- | --- | --- |
| Weights guessed by hand | 2.25 | 1.82 | 1.97 |
| The same, after a day of learning on each robot | 2.15 | 1.73 | 1.69 |
| **One fit to all** | 1.94 | 1.49 | 1.55 |
| A fit to that workload alone | 1.92 | 1.38 | 1.52 |

A robot makes two to five visits a day, which is too few to fit twelve weights. So stations average the robots' weights and
return the mean as the prior. On the workloads that the initial weights were fitted to, neither kind of learning changes
recall (0.000 and +0.001 on `field`). They are there for other fleets: see the last section.

## Later entries, and the width of the forecast

The same model, run three steps as a Markov chain, gives each area a rate of later entries.

| On `field` | Recall |
| --- | --- |
| 75d6e7e | 0.652 |
| This predictor, 40 areas, nothing else changed | 0.722 |
| With placement: 16, 24, 40, 64 areas | 0.718, 0.735, 0.746, 0.751 |
| With neighbours' copies too: 16, 24, 40, 56 areas | 0.761, 0.782, 0.793, 0.796 |

Without the later entries, `field` loses 0.013 on seed 1 and 0.008 on seed 2. Scaling their rate by 0.4 or 2, six steps in place of three, and the start of the later entries each changed recall by
at most 0.005. Raising the probabilities to the power 1.2 to 1.5 gained 0.004 where downloads are scarce and nothing
elsewhere; with the power 2, and value discounted by the power 0.7, the gain under a budget was 0.010. The powers are now 1.25,
1.75 where downloads are scarce, and 0.85 for value. Halving the value from which an area is discounted gained
0.003 on `field`. Giving an intent the model's posterior in place of 0.9 gained nothing.

## Areas learned from intents

Without named areas, a robot forecast three discs of ground, and `reference` scored 0.863. Now each declared polygon becomes an
area, keyed by a hash of its cells, and stations pass the areas on to the robots near them. The discs stay, with a weight that
falls as areas become known. With neighbours' copies that gives 0.956, against 0.967 with named areas.

## Other fleets

This project's generator, 100 robots, with all of the new planner against 75d6e7e. The patrols were not used for any fit.

| Fleet | 75d6e7e | New |
| --- | --- | --- |
| Winding routes at 2 m/s, a thin station uplink | 0.831 | 0.942 |
| 4 m/s | 0.885 | 0.943 |
| Half on patrol and half with a base, 70% of entries unannounced, a thinner uplink | 0.786 | 0.953 |

How much of the last row is due to learning was not measured. In the unit tests, the probability of a patrol's next area rises from
under 0.15 after one round to over 0.6 after four.
