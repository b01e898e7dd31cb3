# A corrupt payload left a claim of history without its hazard

Found by a tester (a model), with two scripts on real processes of 0.5.0.

**Symptom.** A saved hole was older than the retention, so the station's table had no header of it. With one corrupt byte in that header, a robot's check passed on an empty answer (14 of 15 answers).
When a read had found the corruption first, the check failed as it should, but passed without the hole just after the repair.

**Cause.** The station treated the loss as a condition that it looked up once a second: while any lost payload lacked a header, its bounds said `lacks_history`. The copy of the tile that found the corruption ended before the next tick, and
a claim left in between. At the repair, the condition ended with the payload's arrival, while the header still waited for its copy.

**Fix.** The loss is an event. From its report, the station makes no claim and publishes no state until the store has named the payload's ground and kind, which it notes before it removes the row.
The payload is then an entry of the list of pending headers, and so a gap. An entry leaves the list only when the table has its header or the claims exclude it, and no longer when its payload is held.
A state names what the list lacks, because the list travels in another record, which may arrive later.

| Rejected | Why |
| --- | --- |
| Returning a gap from the copy of a tile | The scrub and any read also find corruption, and the table closes such gaps as soon as it has space. |
| Only withdrawing the bounds at the report | That is sound, but one corrupt byte fails every check on all ground until the repair. It remains for a loss whose row cannot be read, or that only the station's own receipts reveal. |
| Putting the location into the store's notice | The station would forget it in a crash before its next write. The [log](lost-indexes-drop-pending-headers.md) has it first. |

Reading these paths showed one more fault: a copy for another station marked a lost payload as needing no header, so later states left it out even after the repair. Storing a payload now clears that mark.

**Cost.** One lookup in the index per corrupt payload. If no station has the payload or its header, the gap lasts until the operator retracts its period.

**Tests.** The two tests of a corrupt payload in cairn-core's `headers/tests/losses.rs`, and `a_station_locates_a_payload_that_it_has_removed_as_corrupt` in cairn-store.
