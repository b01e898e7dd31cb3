# Where recall goes under a beam, and planning for the whole group

All figures are simulated, for 400 robots and 12 hours with the stations merged into two. A gain is the mean difference over about 600 entries after the third hour, with its standard error, on seed 1 unless stated.

## Where it goes

| Seed 1, before | Recall | No route in time | Not staged | Downlink full |
| --- | --- | --- | --- | --- |
| `beam` granted; `field` | 0.680; 0.762 | 0.10 | 0.176 | 0.035 |
| `beam` chosen | 0.840 | 0.05 | 0.046 | 0.058 |
| `beam-wide` chosen | 0.882 | 0.06 | 0.026 | 0.029 |
| That plan without beams | 0.901 | 0.06 | 0.019 | 0.017 |
| `field` chosen | 0.906 | 0.06 | 0.018 | 0.017 |

On the granted schedule, scans fall from 0.65 to 0.51. Notes and thaw holes take 54% of the beam, 31% of it goes to single receivers, and only 2% repeats a payload within 15 minutes.
The beam's price is about that of the stations' uplink, so 55% of the staged bytes are never delivered by their satellite. A tenth more bytes are worth about 0.007.

On the wide beam, robots downloaded 12% less than without it, while it was idle for 13% of the time. The limit was their contacts' volume.

## What was kept

| Change | `beam` granted | `beam` chosen | `beam-wide` chosen |
| --- | --- | --- | --- |
| **Joint plans** every 20 s | 0.000 ± 0.002 | +0.005 ± 0.002, with [ranges](beam-order.md#ranges) | +0.003 |
| **Exact volumes,** and slow links limited by their time | | +0.002 | +0.004 ± 0.0004 |
| **Later entries count 0.6 times,** in place of 1.5 | +0.005 ± 0.001, on seed 2 as well | +0.006 ± 0.001 | +0.003 ± 0.001 |

- **A joint plan** is one greedy selection over all members' forecasts. It replaces every delivery that has not begun, so arrivals make queued scans redundant, and robots with different holdings choose the same scan.
  Every 20 s it adds up to a tenth to a run's CPU time. Every 5 s it adds half, and gains a further 0.003 ± 0.002 granted (seed 2). The period is now 250 ms per member, from 3 to 20 s.
- **Idle members first kept their own batches of arrivals,** and got a payload before the busy ones. Twelve real robots showed it: 5.1 to 6.0 payload bytes per byte of the beam, and 6.3 to 6.8 since.
- **Volumes.** A member kept 10% of its contact free, and needed room for three times a multicast, which only coded repair can take. It now counts its messages, frames and the most that acknowledgements can take, and keeps 3%.
  With 3% alone, three of 220 search seeds exceeded a contact of 500 kbit/s.
- **Slow links.** A robot that hears 0.3 of the group joined popular payloads until their repairs filled its pass. In a test it got 0.8 MB of its own area, and now gets over 5.

| Seed 3, on which nothing was tuned | Recall | Tail | Header recall | Cleared share | Saved share |
| --- | --- | --- | --- | --- | --- |
| `field`, granted | 0.762 | 0.52 | 0.902 | 0.938 | 0.836 |
| `beam`, granted | 0.695 | 0.45 | 0.902 | 0.938 | 0.838 |
| `beam-unicast`, granted | 0.644 | 0.41 | 0.902 | 0.936 | 0.840 |
| `prefetch` on `beam`, in equal shares | 0.368 | 0.09 | 0.286 | 0 | 0.852 |
| `field`, chosen | 0.906 | 0.81 | 0.950 | 0.991 | 0.833 |
| `beam`, chosen | 0.851 | 0.72 | 0.951 | 0.998 | 0.842 |
| `beam-wide`, chosen | 0.897 | 0.78 | 0.943 | 0.976 | 0.847 |
| `beam-unicast`, chosen | 0.744 | 0.55 | 0.949 | 0.991 | 0.866 |

`archive-only` saves 0.855. These runs had joint plans every 20 s, and the independent scorer found no violation in the traces of the five beam rows. Each chosen plan draws its own failed passes,
which moves the cleared share: the plan of `beam-wide` has 0.976 without its beams too, and a recall of 0.906.

## What did not help

On the granted schedule, unless stated.

| Idea | Gain |
| --- | --- |
| Stations discount what scores near the beam's price | -0.003 ± 0.001 |
| Half the weight for distinct kinds other than hazards | +0.002 ± 0.001, and -0.001 on seed 2. Scans gain 0.05, and the others lose as much. |
| The power of predicted probabilities 2, in place of 1.25 | -0.003 ± 0.002 |
| Distant entries discounted by the power 1.5 of their delay | -0.005 ± 0.002 |
| An area's weight falls with the power 1 of its value, in place of 0.7 | -0.005 ± 0.002 |
| The power 0.55, and later entries at 0.2 | -0.004 ± 0.003 |
| The satellite halves predicted areas, and expects resupply in 4,000 s | -0.003 ± 0.001 |
| Redundant payloads, occupied areas and ground at a twentieth | -0.001 ± 0.002 |
| `beam-wide`: 0.15 of the time kept for arrivals, in place of 0.3 | -0.003 ± 0.001 |
| `beam-wide`: groups of 80, in place of 47 | -0.010 ± 0.006 |

I expected the undelivered staging to be the large gain. Probably the station has nothing better to load: what scores above the beam's price is already staged.

**`beam` granted stays below its aim of 0.70,** at about 0.69, 0.64 and 0.695 on seeds 1 to 3. The weights are at a flat optimum, and the beam's overhead is under a fifth. A larger gain needs fewer bytes per value, such as prefixes of scans, or a chosen plan.
