# A box that ended at the antimeridian missed positions on it

Seen by the tester of the answers, and shown on a real node by the tester of the clients; both are models. STAC and the listing did not find a position at longitude 180 in a box from -180, or the reverse. A query did.

**Cause.** The filters compare stored longitudes, and a put may name that meridian with either sign.

**Fix.** A box that ends there becomes one that crosses it. That also covers `intersects` and the export.

**Test.** `a_box_that_ends_at_the_antimeridian_contains_both_of_its_longitudes` in crates/cairn/tests/api/stac.rs.
