# A scan at the edge of an area was neither known nor fetched

**Found** by a developer, a model, while fixing [other errors of `known`](known-contradicts-scans.md).

**Symptom.** Eight wide scans and a line reached into an area without covering a cell centre there. Their origin listed all 9.
Another robot had a fresh claim and `known.observation_count` 0, and its intent for the named area brought none of the wide scans.

**Cause.** A summary had only the covered cells, so no rule on it could tell a scan that reaches into an area from one beside it.
An intent for a named area had exactly the area's cells, and the planner sends a scan only for the cells that it covers.

**Fix.** A summary carries the exact footprint in a field that release 0.3.0 skips. A table files it under the cells that it touches,
and a query matches it as it does a payload. An intent for a named area has the margin that every other intent has.
The planner recognizes the area by its cells with or without that margin, so its prediction still applies.

**Tests.** `known_has_the_scans_that_cover_no_cell_of_a_wide_area`, `known_has_exactly_the_scans_that_reach_into_the_ground` and
`an_intent_for_a_named_area_brings_the_wide_scans_at_its_edge` in `crates/cairn/tests/faults/answers.rs`.

**Cost.** A summary grows from about 18 bytes to about 26, and by 8 for each vertex of an outline. An intent for a named area also
downloads scans up to about 200 m outside it. The simulator models neither, and the effect on recall was not measured.
A table is charged three times a summary's size, so by that formula a robot's 160 MB hold about 100,000 scans with outlines of 64 vertices.

**Still open.** A strip that is narrower than a cell can cross an area without covering a cell within that margin. `known` counts it,
but no intent fetches it: `an_intent_brings_a_line_that_covers_no_cell_near_its_ground` is expected to fail. Two fixes were judged from
the code. Giving the planner its touched cells would let it make wider scans redundant. Naming it by alias would send it before every hazard.
