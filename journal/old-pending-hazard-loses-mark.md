# An old pending hazard lost its mark

Found by a tester of the fix for [forgotten pending hazards](station-forgets-pending-hazard.md), a model, by reading and then on real processes.

**Symptom.** A thaw hole stayed pending because its origin broke down, and another robot corrected its position by 8 km. Nine days later, a robot that
declared the area listed the hole without `superseded_by`, and passed `check_limits`.

**Cause.** The station kept the hole's header, and let that of the archived correction expire. A copy of a tile's history brought back only the corrections of payloads.

**Fix.** It also brings back the corrections of the table's headers in those tiles.

**Test.** `a_copy_of_history_has_the_correction_of_a_header_without_a_payload` in `cairn-store/tests/store/header_table.rs`.

**Cost.** Each such copy also reads the tiles' rows of headers.
