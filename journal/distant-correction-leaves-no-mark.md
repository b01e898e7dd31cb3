# A distant correction left no mark

**Found** by the second core tester, a model. A note was put 3 degrees off, and corrected at its true position. A robot that had
declared the first position listed the note as current, and `check_limits` passed.

**Cause.** A header's zone followed from its own position, and a correction's zone reaches about 100 km.

**Fix.** A table that has both headers lists the correction in the predecessor's zone too, whichever arrives first. A start does
the same for what 0.3.0 has stored. Stations and satellites have both, because they keep every recent header and a copy of history
includes the corrections. A claim for that zone then covers the correction. Nothing changes on the wire.

Two designs were rejected from the code: a new field on the wire with the predecessors' zones, and the global zone for all
corrections, which would have filled every robot's table.

**Scans.** A table has only a summary of a scan, with no index on its id, so the first fix left scans out. A node that has the scan's
payload and the correction's header, as every station does, lists the correction in the global zone if the two are over 17 km apart.
A batch says which of its corrections are global. A satellite may have had the header from its origin, without that bit, so its
request names its global corrections, and the peer sends the others again.

An index on the ids of summaries was rejected: a satellite has about 12 million, and those of 0.3.0 have only 16 bits of the id.
Sending the scan's own zone was rejected too: a request would then have to list each correction's zones.

**Test.** `a_correction_far_from_its_predecessor_marks_it_on_other_robots` and
`a_distant_correction_marks_a_scan_that_only_stations_and_one_robot_hold` in `crates/cairn/tests/faults/answers.rs`,
`a_satellite_gets_a_header_again_until_it_lists_it_in_the_global_zone` in `crates/cairn-core/src/headers/tests/mod.rs`,
`the_correction_of_a_distant_scan_enters_the_global_zone_in_any_order_and_travels_with_it` in the store's tests,
`tests/cases/distant_correction_in_any_order.py` and `tests/cases/distant_correction_of_scan_leaves_no_mark.py`.

**Cost.** One lookup in the index for each stored header and payload, and at a start one for each predecessor of a stored correction.
It was not measured. Every robot keeps the header of a scan's distant correction, outside its download budget. A satellite that runs
0.3.0 does not pass a distant correction on.
