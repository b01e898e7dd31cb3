# A successor certified ground before the import had brought its hazards

Found by a tester (a model) on real processes of 0.5.0, by following the manual.

**How it showed.** Between the start of [a successor](successor-fleet.md) and the end of its import, a robot's check passed with 0 of 10 saved hazards, and with a claim since the year 1.

**Cause.** The successor's manifest had no mark of its predecessor, so its stations claimed as a new fleet without history.

**Fix.** The first manifest blocks all claims, and a later one, which the root key signs, lifts that. The state of the import is part of the digest that states and claims depend on, so no state from before the end counts after it.

| Option | Why not |
| --- | --- |
| Hold `complete_since` at the time of the succession | The old fleet may run on, and capture times can be wrong, so the import can add later hazards. The default check would fail anyway. |
| Suspend the stations, as for an unlisted peer | They would publish no states, on which repairs and admissions depend. |
| Each station notes its own import | That is lost with a disk, and says nothing of the sources that are still to come. |
| End it once the sources include all stations but one | A saved hazard is on two, but one of them may have been wiped. |
| **End it once one import has every station's disk, or by `fleet finish-import`** | Chosen. Both first wait until the station has no unsaved observation, because the others may claim while it is unheard. |

**Tests.** `cairn/tests/operator/succession.rs`: the successor saves and fails checks, and both ways of finishing resume them with every hazard.

**Cost.** No check passes during the import, which takes weeks for a year's archive. An operator can import the recent data first and finish early, and checks then pass without the rest. Stations of 0.5.0 ignore the mark; no claim of theirs reaches a later release meanwhile.
