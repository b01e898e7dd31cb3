# A refilling station stopped the robots of other stations

Found by a tester of [the horizons](../docs/claims.md), a model, by reading and then on real processes.

**Symptom.** A satellite passed a whole station, then one with a new disk, then a robot. The archive was older than the retention of headers.
The robot's check failed with `lacks_history`, although no station was silent and the first had just given the satellite the whole history.

**Cause.** A satellite repeats one claim, and took the newest. Release 0.4.0 gave none during a refill; a station now gives one that lacks history.

**Fix.** Such a claim says so, in `ClaimBasis::lacks_history`. A satellite takes it only if its own is two cycles older.

| Option | Why not |
| --- | --- |
| No claim while a station lacks history | Robots that query with `since`, and reach only that station, would stop. |
| Infer it from `since` | In a fleet older than the retention, every claim has a `since`. A gap raises it too, and that news must travel at once. |
| Repeat both claims | Each hop would have to track two, on the wire and on the disk. |
| One cycle, as for a robot's own marks | A satellite meets a station about once a cycle, so half of the claims would still be displaced. |

**Test.** `a_satellite_keeps_a_recent_claim_of_the_whole_history_when_it_passes_a_refilling_station` in `cairn-core/src/headers/tests/claims.rs`.

**Cost.** A robot that queries with `since` can get a claim that is up to two cycles older.
