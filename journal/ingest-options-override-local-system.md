# Options placed a cloud with a local system, and made slopes elevation

**Found by** a tester (a model), on real processes. With `--crs`, `--lat` and `--lon`, a cloud labelled with a local system was stored 10 km off, without tiles. With `--is-elevation true`, an unlabelled raster of slopes gave passable tiles.

**Cause.** A position in the options skipped the refusal of a local system. Only values from -1 to 1 were taken for another quantity.

**Fix.** `--crs` beside a local system is refused, and an unnamed local part of a compound system states nothing. An unlabelled band with no value below -1 and a median up to 100 needs a sidecar, which low ground pays for too. Aspects and hillshades overlap all heights, and remain an expected failure.

A second reader (a model) then got flat tiles from slopes of 35° with an undeclared border of -99, because the rule used the minimum. A wide border of 255 or 999 raised the median likewise. The rule now ignores the lowest value if it is below -1, and the highest if it is above 100. Two different negative fill values, or a border that resampling has blended, still pass it.

**Tests.** `tests/test_ingest_statements.py`.
