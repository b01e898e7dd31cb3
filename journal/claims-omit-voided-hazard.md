# Two more ways in which a claim omits a hazard, and why they stay

Found by a tester of [the horizons](../docs/claims.md), a model, by reading and then on real processes. The manual had stated only the unnoticed rollback.

## One holder is silent, and the other has lost its disk

Of three stations, C is cut off. A and B save three hazards. A dies, and B gets a new disk and links to C. B takes C's headers and so counts as repaired,
and C's robot passes its check without the hazards.

Take a second history: A dies and B's disk fails at the time of the cut, and nothing is captured. B and C have the same disks and receive the same messages in both.
In the second, they must claim, or one dead station and one replaced disk would stop every robot. So they claim in the first.

Refusing the repair only when C lost both at the same moment would tell this run from most others. But C forgets its horizons at each start, and one power failure can take two stations.

The origin's copy [returns to custody](last-copies-in-custody.md) at the news of B's loss, if it still exists, so the hazard is then uploaded again.

## The station does not know of the other holder

Of two stations, B is cut off. The operator enrols a third, which saves two hazards with A. B still has a fleet of two with one unheard station, and claims the present.
Its disk and its messages are the same as if A had only died.

Holding back the new station's receipts until all others know of it would close that. But then a station that replaces a dead one could save nothing until that is revoked.
The manual tells the operator to check the rollout before starting a new station.
