# `route_offset_m` drifted on a long edge

**Found** by the core tester, a model, from a lead of the answers tester. The offset was 191 m off on one edge of 100 km at 68
degrees north.

**Cause.** An edge is straight in degrees, and a degree of longitude shrinks along it. The offset interpolated the edge's
great-circle length by a fraction of degrees.

**Fix.** Lengths are integrated along the edge, in steps of 0.01 degrees of latitude. `passed_at` follows the distance.

**Test.** `an_offset_on_a_long_edge_equals_that_on_its_parts` in `crates/cairn/tests/api/consistency.rs`, which was 215 m off
before the fix.

**Cost.** None.
