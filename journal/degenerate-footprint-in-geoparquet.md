# A polygon without area was empty in GeoParquet

**Found** by the clients and storage testers, both models. Rounding to 1e-7 degrees can leave a thin polygon without area. Across the
antimeridian it became `MULTIPOLYGON EMPTY`. A line with a vertex on the antimeridian got a part without length.

**Cause.** Clipping keeps only area, and each crossing of a line ended a part.

**Fix.** Such a polygon is written as the line of its exterior, and such a part is left out. Elsewhere the polygon keeps its stored
vertices, although a reader may call it invalid: repairing it would return another footprint than the put had.

**Test.** The two tests of `geoparquet.rs`, which failed before the fix.

**Cost.** None.
