# GDAL dropped corrections, failed on nested properties, and got status 401

Three bugs, found by a tester (a model) on real processes of 0.5.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `ogr2ogr` of a STAC collection, 15 of 15 later rows lacked `cairn:superseded_by`, `cairn:supersedes` or `cairn:footprint`, so withdrawn hazards looked current. | Items omitted empty members, and GDAL takes the fields from the first page. | Items and GeoJSONSeq rows always have every member. |
| One observation with 30 levels of `properties` stopped the import of its whole collection. From an export, GDAL dropped that row silently. | GDAL's parser stops at 32 levels. | Over 24 levels, those two outputs have the JSON text as a string. Refusing such puts would not help the observations that exist. |
| GDAL 3.12 got 401 with the manual's settings. | Its OAPIF driver replaces `GDAL_HTTP_HEADERS`. | The manual also sets `GDAL_HTTP_AUTH` and `GDAL_HTTP_BEARER`. Both versions then send the header once. |

An item's empty list is null, not `[]`. Against a mock server, GDAL 3.6 wrote `[]` as `[ ]` on a page without ids and as `(0:)` on a page with some, so no one filter found the current rows. With null, `IS NULL` does, as before.

**Test.** `tests/test_gdal.py`, with GDAL 3.6 and pyogrio's, and the settings that it reads from the manual.

**Cost.** A plain item grows by 133 bytes (computed). A column that is null throughout the first page becomes text, `cairn:width_m` too. GDAL 3.6 warns of `BEARER`.
