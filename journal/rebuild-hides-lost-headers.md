# A station that lost payloads with its index claimed their hazards

## The problem

Ten hazards were saved on two of three stations. One holder died. The other rebuilt its index with its control records, and lacked the payloads: a segment file was missing, or its
archive was out. It claimed the last 8 days, so a robot's check of notes passed with none of the ten. Without the rebuild, the robot listed all ten.

A station names a small loss, and does not count as wiped for it, because its table still has the recent headers. A rebuild empties that table. A station with retired streams already counted as wiped after any rebuild.

## Options

| Option | Result |
| --- | --- |
| No claim while packs are unindexed and payloads are lost | Misses the segment file |
| Every rebuild counts as a wipe | A rebuild that finds everything would stop the claims while a partner is dead |
| **A loss that is found at a start with an unwritten table of headers begins a recovery** | Chosen. The empty table is evidence that survives a kill. It voids no further receipts. |

The station also forgets which states it had counted. Both faults now give no claim until the other holder returns, and each fault alone still gives a complete one. An [interim index](background-rebuild.md) had the same defect.

## What else was tried

All on real processes.

| Test | Result |
| --- | --- |
| Six runs of random kills, damage to the index and archive outages during rebuilds, under load, three with a peer of 0.4.0 | All 9,509 observations were intact and listed once. No whole listing lacked an earlier one. |
| Listings, STAC, exports, cursors and watches during and after a rebuild | 503 or 410, as documented |
| Retired streams, wiped peers of both releases, and a stream that goes on during the rebuild | The peers caught up until it had ended, and then got everything. None pushed its archive to the rebuilding station. |
| Twelve new disks on over 200 packs, with kills, second damage and outages | Nothing was lost, or uploaded twice |
| A disk that fills during the build | Nothing was lost. With room for the build but not for the merge, the three attempts failed within seconds, and the station then rebuilt before its start. |
| 334 limited queries of 45,000 to 63,000 observations, against 0.4.0: corrections, lines, polygons, radii of up to 6 km, future captures, retractions, the antimeridian and a rebuilt index | The same entries and `coverage`. Seven differed in the order of two kinds' nearly equal values, which decay between the two requests. |
| `include` in 123 limited queries, and `coverage` with a revoked robot in 50, against the same station's exhaustive ranking | The same. The station lacked no scan, so `missing` had nothing to list. |

Three of the six runs ended with unidentified records in `quarantine/`, although no payload was damaged. They are probably transfers that a kill had cut off just before a rebuild; we did not compare that with 0.4.0.
