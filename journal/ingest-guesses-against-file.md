# Ingest guessed a unit, system, position or time against the file's own

**Found by** testers (models) with files that they wrote. Each case exited with 0.

| Input | Stored as |
| --- | --- |
| A cloud with a compound system, beside a `.prj` file with the horizontal one | Heights in the option's unit: 20° became 6.5°, and passable |
| A raster in `cm` | Metres, or an orthophoto |
| A raster beside a shapefile's `.prj` file | 250 km away, superseding the true tile |
| A geocentric cloud with `--crs` | 8,799 km away |
| An EXIF longitude with a sign and `W` | The other hemisphere |
| GPS seconds past the week's end | September 2011, whatever `--captured-at` said |
| A GPS date 1,024 weeks behind a right camera time | 2007 |

**Cause.** Each reader returned `None` both for "not stated" and for "not understood", and the first value that was not `None` won. Nothing compared two values.

**Fix.** A reader now only reports statements: a source, its text, and a value unless that is not understood. `Hints` in `sidecar.py` decides all of them alike: the sidecar, else the statements,
which must agree, else the option. The same rule found more cases: an `.aux.xml` file that moved a raster, a world file that was ignored, `elevation (ft)` as a description, an axis of depth,
`--is-elevation` against a description, `--captured-at` against a time without a zone, an EXIF datum, and a sidecar's position that was ignored.

Three pairs are deliberately no contradiction. `TIFFTAG_DATETIME` is when a file was written. A LAS file's `VerticalUnitsGeoKey` replaces the unit of its vertical code.
A LAS file without the flag for standard time still has a date if its times exceed a year, because many writers omit the flag.

**Cost.** Some files that 0.5.0 stored rightly now need a sidecar, such as a photo whose camera clock is days off. A `.prj` file no longer corrects a file.

Under `--is-elevation true`, an unlabelled slope raster still gave tiles. Its values are those of coastal tundra, so [the test of the range](ingest-options-override-local-system.md) costs most unlabelled rasters there a sidecar.

**Tests.** `tests/test_ingest_statements.py`, with an expected failure for that raster. Of 58 respellings of a sidecar, a `.prj` file and a world file, none was misread.
