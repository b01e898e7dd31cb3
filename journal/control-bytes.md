# Control bytes per pass

## The problem

On `reference`, a robot pass carried 134 KB of control messages, against a target of 100 KB. (Seed 1, counted as encoded messages with their prefixes. An earlier
report had 146 KB for another run.) Header recall on `field` had fallen by up to 0.003 since 0.2.0.

All figures are simulated, one run each. *Full* is 400 robots for 48 hours. *Small* is 100 robots for 36 hours with a quarter of the station uplink, seed 1, where
differences of entry recall under 0.001 are noise. Prediction changed in between, so compare only within a table.

| Full `reference`, KB per robot pass | 6772d39, seed 1 | add3fe9, seed 1 | ceba3f2 without a93c80b, seed 1 | ceba3f2, seed 2 |
| --- | --- | --- | --- | --- |
| Headers down | 56.1 | 46.0 | 46.1 | 40.8 |
| Headers up | 13.8 | 12.6 | 12.6 | 11.5 |
| The robot's demand | 28.4 | 15.5 | 15.0 | 14.4 |
| Neighbours' demands | 17.9 | 6.3 | 10.7 | 12.4 |
| Offers, replies, acknowledgements | 11.8 | 11.3 | 12.0 | 12.0 |
| **All** | **134.4** | **97.4** | **102.2** | **96.7** |
| Headers and summaries per station pass, both ways | 2,011 | 1,933 | 1,942 | 1,801 |

Of the last figure, 1.77 MB goes up, and about 0.3 MB of that is summaries. The earlier 1.65 MB matches the first column without its summaries.
A header's row and a summary take 61 bytes together, so 1.45 MB is the floor of this format.

## Demands

Held levels have about five bits of entropy, and Deflate saved only 22%. On recorded demands, Golomb codes save 26% when exact, and about 40% and 45% with steps of four and eight levels.

| Small | Demand, KB | Neighbours, KB | `field` | `outage` | `trickle` |
| --- | --- | --- | --- | --- | --- |
| Exact codes | 18.8 | 11.2 | 0.7874 | 0.8731 | 0.9029 |
| **Predicted targets rounded up** | 15.4 | 9.7 | 0.7884 | 0.8731 | 0.9024 |
| And no target below a weight of 0.0001 | About 2 less | About 2 less | | 0.8696 | 0.9012 |
| And two targets for neighbours, not four | | About 3 less | | 0.8636 | 0.8969 |

The last two rows were in add3fe9, on the evidence of `field` and `reference`, where they cost nothing. That was a mistake, and ceba3f2 undoes it. We had taken a target of weight 10⁻⁹ to be
useless, but a satellite finds a robot's neighbours by their targets, and a valley that a robot has just left probably has such a weight.

| Idea | Result |
| --- | --- |
| Send a target only to neighbours whose own forecast shows a gain | Small `reference`: 3.9 KB for neighbours in place of 9.8, and `outage` loses 0.0017. But it starves a declared area of little value. Exempting declared areas leaves 6.1 to 7.7 KB, for 50 lines and the same loss. Not kept. |
| Count a move of 2 km from the last demand, not from the last such move | 1.22 demands per pass become about 1.0. Kept. |
| Delta-coded tile ids | About 6 bytes per tile, by arithmetic. Kept. |

## Headers

We had blamed the fall of header recall on the scope of 10 km. On small `field` the scope hardly matters, and the limit of 8 KB on relaying does.

| Small `field`: radius; predicted areas; relayed | Up, KB | Down, KB | Header recall |
| --- | --- | --- | --- |
| 0.2.0 | | | 0.9710 |
| 10 km; 8; nothing | 5.5 | 54.7 | 0.9700 |
| 10 km; 8; 8 KB | 11.6 | 54.8 | 0.9703 |
| 40 km; 48; 8 KB | 8.9 | 86.3 | 0.9703 |
| 10 km; 8; 0.8% of the pass | 25.1 | 54.8 | 0.9709 |
| 5 km; 4; 0.8% | 25.2 | 48.6 | 0.9709 |
| 0 km; 2; 0.8%, with the later predictor | 23.5 | 44.2 | 0.9697 |
| **5 km; 4; 0.8%, with the changes below** | 12.4 | 47.0 | 0.9709 |

At full size, seed 1, that wins back only a fifth of the loss: 0.9793 in 0.2.0, 0.9777 at 6772d39, 0.9780 at add3fe9. With the wider scope of 10 km and unlimited relaying it was 0.9781,
and nearly all that 0.2.0 had beyond that was 30 minutes to 2 hours old. Two entries made half of it. We suppose that the scope of 40 km made more robots carry such headers
to new satellites; it would cost 30 KB per pass.

| Change | Gain by itself |
| --- | --- |
| A robot returned the header of each download to the satellite, with its own signature | 10 KB up, small `field` |
| A satellite asks only one robot for a relayed header | 17.9 to 13.3 KB up in the first five hours; 296 to 159 KB in `outage` |
| Only the zones within reach of a tile, not all six neighbours | 4.4 KB down at the smallest scope, and about 1.5 KB at the present one |
| Groups during a pass, with satellites waiting for them | 1.4% of a station pass. Stations still copied signatures from payloads that had overtaken their groups. |
| Every node waits for the group | 7% |
| And a robot's copies of downloads no longer close its group | 11.5%. The share with a signature of its own falls from 24% to 4%, and the batches to a quarter. |

The first border between zones was the plane halfway between their centres. It passed the 20,000 cases of the property test, and failed at case 39,545, because H3's cells are sheared. The true
edge passes three million.

Groups and narrower zones lowered header recall on small `outage` from 0.9566 to 0.9533. Without a recent claim a robot therefore sends at once (0.9548), and gathers from 80 km in place of 40 (0.9591; 0.9558 at 60 km).

## Processor time

| Share of the samples, 400 robots | Before, 48 hours | After, 12 hours | Change |
| --- | --- | --- | --- |
| Redundant payloads | 6.0% | 1.7% | The best of 11,000 ranked payloads scored barely above the uplink's price. Those under half of it are dropped before any lookup or sort. |
| Building layers | 4.1% | 3.2% | They stop at a quarter of the price. |
| Holder reports | 4.7% | 2.1% | Mostly the new alias sets; the holders are now words too. |

The two profiles differ in length, so the shares are only a guide. Full `reference` went from 53 to 44.5 CPU minutes on one host, with other changes of the same hours. No whole
computation was left to remove: 97% of a station's plans were for idle links, but most of those have no coming robot and cost almost nothing. The rest is flat, at 2 to 7% each.

## Stations' upload requests stay a record of their own

Their body is already the `PayloadRequest` of a demand. But they go to every robot and are stored at once, where a demand goes to the stations and is never stored, and 0.2.0 has the same record.
One kind would need two specifications.
