# One corrupt payload cost a whole export

Found by a tester (a model) on real processes of 0.5.0.

**How it showed.** With one rotted payload on a station, `cairn export --payloads` wrote 0 of 3,200 rows, and did not name the payload.

**Cause.** The export's own download revealed the damage, so the station began to catch up, and refused the next pages.

**Fix.** Once a payload is missing, the exit status is 1 in any case. The export then takes partial pages, with the usual warning, names each missing payload, and lists a repaired one only once. Waiting for the repair was rejected: without a peer it never comes.

**Test.** `export_finishes_although_its_download_of_a_corrupt_payload_makes_the_station_catch_up` in `cairn/tests/operator/exports.rs`.

**Cost.** None.
