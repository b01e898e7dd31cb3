# A thin footprint across the antimeridian was empty in GeoParquet

**Found** by two clients testers, both models. A footprint of 40 m by 2 cm became `MULTIPOLYGON EMPTY`.

**Cause.** The polygon was clipped against whole hemispheres, and the library rounds to a grid that is proportional to its
operands: here 2 cm.

**Fix.** It is clipped against boxes of about its own size. Queries and areas across the antimeridian use the same code.

**Test.** `a_thin_footprint_across_the_antimeridian_keeps_both_parts` in `geometry.rs`, which failed before the fix.

**Cost.** None.
