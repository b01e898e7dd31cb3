# Choosing the passes under beams

## Problem

[Chosen plans](plan-choice.md) put 400 robots into four groups. With a duty cycle of 0.222, only 1.04 satellites then have robots at a time, while 2.32 are in view of some
robot. Under beams, that leaves over half of the downlink idle, and a chosen plan scored below the granted one: 0.620 against 0.642 on `beam-unicast`. So 2.32 busy beams are the ceiling.

## Method

Simulator, 400 robots for 12 hours from the independent generator, without lost satellites, and with the stations merged into two. One run per figure; the generator redraws the
failed passes for each plan, so differences under 0.01 mean little. *Busy* is the mean number of beams in use, where one with under six robots counts in part. The scheduler changed meanwhile,
so compare only within a table. Most runs had some reports of a wrong order on the beam (up to 2 without multicast and 51 with it), and no other violation.

## Design

- **Size of groups.** The larger of what one beam serves at half of the contacts' rate, and what keeps all beams in view busy: robots × duty cycle / satellites in view. Without multicast,
  the latter is halved. It is 19 on `beam-unicast`, 38 on `beam` and 47 on `beam-wide`, and returns to 120 as a beam widens.
- **A cost per second** for joining other robots on a satellite: what all of them lose, where a robot's loss is the logarithm of the overload. It enters the selection of satellites and the
  sequence of passes, and moves a contact to the emptiest part of its window.
- **A second round,** in which the first groups also avoid the last.

## Each idea by itself

Seed 1, `beam-unicast`:

| Plan | Busy | Recall | Tail | Saved share |
| --- | --- | --- | --- | --- |
| Granted | | 0.642 | 0.35 | 0.831 |
| Chosen without knowing the beams | 1.04 | 0.620 | 0.41 | 0.878 |
| Groups of up to 40, and nothing else | 1.45 | 0.684 | 0.48 | 0.878 |
| That, and the cost | 1.85 | 0.708 | 0.50 | 0.875 |
| That, and the second round | 1.93 | 0.718 | 0.50 | 0.873 |
| All three, in groups of 60 | 1.68 | 0.710 | 0.50 | 0.877 |
| **In groups of 20** | 2.07 | **0.730** | 0.53 | 0.876 |
| In groups of 10 | 2.15 | 0.720 | 0.53 | 0.874 |

These were only counted, in groups of 40 with one round (1.85 busy): contacts always in the middle of their windows, 1.71; half the cost, 1.78; twice the cost, 1.86; no cap on it, 1.85.
The cost alone, in groups of 120, gives 1.10.

| Seed 1, with multicast | Unaware | Groups of 120 | 77 to 80 | 47 to 54 | 25 |
| --- | --- | --- | --- | --- | --- |
| `beam`: recall; tail | 0.775; 0.63 | | 0.828; 0.68 | 0.843; 0.72 | 0.841; 0.71 |
| `beam-wide`, against 0.916 on `field` | | 0.859 | 0.875 | 0.880 | |

## Wrong guesses

- **Multicast was expected to favour large groups.** It does not: 10 groups still get 5.5 payload bytes per byte of the beam, against 7.0 for four, and keep 1.7 times the beams busy.
- **The first model took a sixth of a contact's rate as sufficient,** from a prototype in which 21.6 Mbit/s lost nothing. It left `beam-wide` in groups of 120, so it became a half.
  That share and the exponent of multicast are fitted to these workloads. The tables above, but for two columns of `beam-wide`, have the costs of the first model.

## Results on another seed

| Seed 2, final model | Recall | Tail | Saved share |
| --- | --- | --- | --- |
| `field`, without beams | 0.930 | 0.86 | 0.884 |
| `beam` | 0.829 | 0.70 | 0.869 |
| `beam-wide` | 0.880 | 0.76 | 0.875 |
| The same, once the scheduler minded each contact's volume | 0.892 | 0.78 | 0.876 |
| That, with the first model's groups of 120 | 0.888 | 0.78 | 0.883 |

So on this seed, the smaller groups gain nothing certain on `beam-wide`. It stays 0.04 below `field`, where 0.015 was the aim, with its beams used to only 0.9.

Plans without beams are byte for byte those of 0.4.0. With beams, choosing 12 hours takes about 4 CPU seconds; long plans and larger fleets were not timed. A revision keeps the previous
groups, so newly stated beams need `--fresh`.
