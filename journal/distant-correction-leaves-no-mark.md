# A distant correction left no mark (open for scans)

**Found** by the second core tester, a model. A note was put 3 degrees off, and corrected at its true position. A robot that had
declared the first position listed the note as current, and `check_limits` passed.

**Cause.** A header's zone followed from its own position, and a correction's zone reaches about 100 km.

**Fix.** A table that has both headers lists the correction in the predecessor's zone too, whichever arrives first. A start does
the same for what 0.3.0 has stored. Stations and satellites have both, because they keep every recent header and a copy of history
includes the corrections. A claim for that zone then covers the correction. Nothing changes on the wire.

Two designs were rejected from the code: a new field on the wire with the predecessors' zones, and the global zone for all
corrections, which would have filled every robot's table.

**Still open.** A table has only a summary of a scan, with 16 bits of its id and no index on them. So the correction of a scan
still reaches only the robots within about 100 km of the correction.

**Test.** `a_correction_far_from_its_predecessor_marks_it_on_other_robots` in `crates/cairn/tests/faults/answers.rs`, and
`tests/cases/distant_correction_in_any_order.py`. `tests/cases/distant_correction_of_scan_leaves_no_mark.py` is expected to fail.

**Cost.** One lookup in the index for each stored header, and at a start one for each predecessor of a stored correction. It was not
measured. A satellite that runs 0.3.0 does not pass such a correction on.
