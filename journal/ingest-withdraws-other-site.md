# Ingest withdrew the survey of another site

**Found by** a second reader (a model), on real processes. Two rasters 11 km apart, written to one path in turn with one date-only `ACQUISITIONDATETIME`, gave status 0, and the first site's tile and source were superseded.

**Cause.** [Equal own times](ingest-capture-identity.md) proved one capture, whatever the ground.

**Fix.** The disc of one content must also contain the centre of the other, or the file is refused until `replaces` answers. Intersecting discs would not do: adjacent surveys have those. Unchanged content never reaches this rule, so a sidecar, `.prj` file or world file moves it as before.

**Open.** With a time of day, a photo or a file with auxiliary files may still move, because content and position can be corrected in one step. Adjacent long strips contain each other's centres. Comparing footprints, without the auxiliary files' effect, would tell both.

**Cost.** Correcting a position inside a raster, cloud or recording takes `replaces`, and so does correcting the content of a file that is too wide for one observation.

**Tests.** `tests/test_ingest_corrections.py`, with an expected failure for an unchanged sidecar.
