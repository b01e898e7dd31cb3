# What the fleet has, and estimated recall

## The problem

"Nobody has scanned this" and "not delivered yet" gave the same answer. On `field`, taking an answer as complete was wrong by 0.20 of recall on average.

## Options

The estimate is the value on board over the value known, both less the robot's own. The options differ in what is known of scans.
The figures are mean absolute errors, simulated with 60 robots and station uplinks scaled by 0.15, seed 1.

| Known of scans | `field` | `trickle` | `budget` | Bytes per station pass, `field` |
| --- | --- | --- | --- | --- |
| Nothing, and the best constant as the estimate | 0.077 | 0.052 | 0.063 | 0 |
| Only those on board | 0.162 | 0.064 | 0.099 | 0 |
| One value per tile from the stations | 0.031 | 0.018 | 0.017 | About 2 KB: 195 changed tiles |
| One value per cell from the stations | 0.028 | 0.017 | 0.016 | Not counted |
| **A summary per scan, from its origin** | 0.028 | 0.016 | 0.016 | 51 KB, beside 265 KB of hazard headers |

The last row is built. The others were computed from its runs' answers, with what was saved at each answer's `complete_through`. The row for tiles is a best case:
it clips each tile's value to the queried area, which a station cannot do for a route or a polygon.

We expected tiles to be much worse, and they are not: they are nearly as exact at a twenty-fifth of the bytes. Summaries stay for four reasons.

- They need no station. In `outage` their error is 0.032, where tiles would give nothing, and they cross the second radio.
- They are exact for any geometry, and a retraction removes them.
- They use the exchange, claims and eviction of headers, and replace its hints about which aliases are scans. Tiles would need an exchange of their own.
- Their bytes cost no recall that we could measure. With summaries and compact headers, entry recall is 0.806 on `field` and 0.914 on `trickle`, against 0.803 and 0.912
  at 051559b. On `trickle`, 139 KB more per station pass, three times what summaries take, cost 0.002.

Nearly all of the error is an overestimate, from captures that no satellite has carried yet. We did not subtract a constant for that: it would fit one generator's traffic.
[intent-progress.md](intent-progress.md#captures-that-are-not-known-yet) estimates them from each ground's recent captures.
Origins do not omit the scans that their own later ones dominate. That would save 40% of the summaries, but `known` would then miscount, also after a retraction.
