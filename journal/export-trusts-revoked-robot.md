# Exports showed a thief's observations as trusted

Found by a tester (a model) on real processes of 0.5.0.

**How it showed.** After a revocation, a query marked 5 of 5 backdated scans as unconfirmed. The listing, STAC, CSV and GeoJSONL were unchanged, and the manual told scientists to filter only on `retracted`.

**Cause.** Only answers had a member for it.

**Fix.** Pages have `unconfirmed_ids`, exports the column `is_unconfirmed`, and STAC items `cairn:is_unconfirmed`. A single observation has that flag and `is_retracted`. An exported Feature always has its marks, because GDAL takes the columns from the first rows.

**Test.** `cairn/tests/operator/exports.rs`.

**Cost.** One more column, at the end, and about 75 bytes per Feature.
