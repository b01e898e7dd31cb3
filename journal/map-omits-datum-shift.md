# Terrain in another datum was drawn over 100 m off

Found by a tester (a model), on real processes of 0.5.0.

**How it showed.** A pit in NAD27 / UTM 6N was drawn 127 m from its position, and one in Pulkovo 1942 113 m. Its wall of 45° cost 0. The footprints of the stored raster and cloud were displaced equally; those of tiles were right.

**Cause.** `MapFrame` named the ellipsoid of WGS 84 and no datum. Between such a system and any other, PROJ uses a *ballpark* operation, which shifts nothing, and reports no error. Every test had used WGS 84.

**Fix.** The frame names its datum, and `terrain/datum.py` is the only conversion: to EPSG:4326, and from there to the frame. It asks PROJ which operation it selected at the tile's centre, uses that for the whole tile, and refuses a ballpark one.

| Rejected | Why |
| --- | --- |
| `allow_ballpark=False` | It judges the system and not the position. NAD27 has many regional operations, and a ballpark one elsewhere. |
| Refusing every ballpark operation | `+ellps=WGS84` and `+ellps=GRS80` without a datum are common, and nearly all datums on those ellipsoids are within 2 m of WGS 84. The exceptions, such as GGRS87, have EPSG codes with a transformation. |
| A limit on the stated accuracy | NAD27 in Alaska has 12 m without grid files. GDAL draws it so, and refusing it would leave no remedy on a robot. |

**Test.** `test_map_and_footprints_have_the_datum_shift_of_gdal` and `test_datum_without_a_transformation_is_refused` in `tests/test_terrain_unknown.py`, and the random surveys of `tests/test_terrain_surveys.py`, in 13 systems.

**Cost.** About 25 ms for the first tile of each such system.
