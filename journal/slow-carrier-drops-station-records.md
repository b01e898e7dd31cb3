# Records did not cross between stations that a satellite passes cycles apart

**Found** by the tester of links, a model, on real processes.

**Symptom.** One satellite passed two stations in turn, 4 cycles apart. After 41 cycles both held all 10 payloads and were `catching_up`, and their origin had all 10 unsaved.

**Cause.** A satellite announced to a station only what it had received in the last 3 cycles.

**Fix.** If any station has requested relaying, the satellite also announces the other stations' records that it has received since 3 cycles before its last pass over this one. The margin covers a pass that was too short. Stations' health is always announced.

**Cost.** Longer announcements after a long gap, in fleets that relay.

**Tests.** `satellite_announces_old_records_of_another_station_until_they_predate_its_last_pass`, in `cairn-core/src/link/lasting_tests.rs`, and `restarted_station_compares_through_any_carrier`.
