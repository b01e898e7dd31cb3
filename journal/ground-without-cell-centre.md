# Ground without a cell centre had full recall, and its intent was never served

**Found** by the answers tester, a model. A query of 33 m by 22 m gave `estimated_recall` 1.0 with none of ten payloads on board.
An intent for a named area of that size was accepted, and brought nothing.

**Cause.** A polygon's cells are those whose centres lie in it, here none. Value is summed over cells, and a sum of zero counted
as complete. An intent for a named area had exactly those cells. By the same cause, a hazard at the edge of any ground, whose own
cell has its centre outside, added nothing to the recall.

**Fix.** A polygon without a centre gets the cells that its boundary crosses, as a route does, and an intent for such a named area
gets the margin of an unnamed one. A listed observation of a distinct kind that covers none of the cells counts with the value of
one cell.

Giving every polygon its boundary cells was rejected: it would change `cell_count` for all areas, and measure recall on ground for
which the planner fetches nothing.

**Test.** `a_polygon_without_a_cell_centre_has_cells_and_value` in `crates/cairn/tests/api/consistency.rs`,
`an_intent_for_a_named_area_without_a_cell_centre_has_the_cells_around_it` in `query_area/tests.rs`, and
`a_missing_hazard_that_covers_no_cell_of_the_region_lowers_the_recall` in `known_coverage.rs`.

**Cost.** `estimated_recall` is lower while a hazard at the edge is pending. Scans that only touch the edge still do not count in
it.
