# A satellite kept ranges from a station link that was already open

**Found** by the links tester, a model, on real processes.

**Symptom.** Two satellites had acknowledged all ranges of a payload between them, and neither sent any on its idle link to a station.

**Cause.** Partial payloads were queued only when a link opened.

**Fix.** A satellite also queues the ranges in its custody on its links to stations when a link to a robot or satellite closes, and at each reconciliation.
It does not forward each range as it arrives, because most payloads are completed within the same pass.

**Cost.** A range that a station already has may be offered again.

**Test.** `satellite_sends_a_range_in_custody_on_a_station_link_that_was_already_open`, in `cairn-core/src/link/tests.rs`.
