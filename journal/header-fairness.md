# One robot's flood, corrections and old hazards

## The problem

Scripts against real processes of 051559b showed four wrong answers. 8,000 tiny puts of one robot erased all 20 hazards of another
from a third. 3,000 puts of the largest radius delayed real hazards by 28 s. An evicted correction left the corrected note unmarked. Month-old
holes were absent beside a claim that was 12 minutes old. The first two have one cause: queues and eviction ordered by age alone, and a flood is always newest.

## Shares

| Resource | Options | Chosen |
| --- | --- | --- |
| Table | A fixed quota per source wastes space where one robot has surveyed the valley. A rate limit at the origin trusts the faulty robot. | The source with most bytes loses its oldest block, until a quarter is free. Nothing changes without pressure. |
| Not fetching the deleted again | One age limit for all sources, as before, lets the flood exclude everyone's older headers. Listing deleted aliases makes each cross the link once. A limit per stream grows with restarts. | A capture time per source. Capture times are signed, so no clock is involved. |
| Header queue | Strict priority of declared ground lets a flood there starve the rest. | Weighted fair queuing, where a speculative header costs 64 times a declared one |
| Payloads | Capping each source at half of a pass would also cap the only robot that has scanned a valley. | Only redundant payloads need a limit, because a forecast's gains already diminish. Their score is at most a constant over the source's bytes so far. |

With these, the scripts list 20 of 20 hazards during the flood, and the first real hazard after 3 to 4 s. Cheaper rasterizing, which landed at the same time,
has a part in the second figure that was not measured apart.

A retraction deletes the blocks that lie wholly in its period. That makes a claim depend on the manifest, so a request carries a digest of the retracted periods, and
an undoing withdraws all claims. The fault search then reported 19 false claims in 600 seeds. All were retracted observations, which no real answer lists: the
simulator had listed them as pending, and the checker had required it. Both now leave out exactly what is retracted at the time of the entry.

## Corrections

A correction's header is in a coarse zone, so it also reaches a robot that holds the original 50 km away. The global zone would send every robot all of the
fleet's corrections. Keeping a correction's header for as long as its predecessor is held lets a chain of corrections pin the whole table. So only the link outlives
an eviction, for at most 16 successors per source.

## History

A robot used to ask for an area's history once, so its next claim lacked history again. Joining the two claims is unsound: they can be of different stations.
Asking for ever for every likely area would put the whole archive's headers on each satellite. So a robot asks continually for declared and occupied
ground, once for its two likeliest areas, and prefers a claim with history for one cycle.

Each old payload also used to void a station's history of every area. One robot with a slow clock could so withhold all such claims. An old payload is now copied if it
touches that history, and otherwise leaves it alone.
