# Ingest misjudged the files beside a file

**Found by** a tester (a model), on real processes. An edit of `DEM.tfw` did not correct `dem.tif`. A world file with ten decimals in degrees contradicted its own raster. An unrelated `calibration.json` made `calibration.yaml` fail each run. By reading, the tester also saw that directories with one inode number, as Btrfs subvolumes have over NFS, were skipped silently; they are now told apart by their resolved paths.

**Cause.** GDAL ignores the case of the whole name, and ingest only that of the suffix. The rounding of a cell's size adds up across 8,000 cells. Any JSON file of a stem counted as a sidecar.

**Fix.** GDAL's files are looked up in an index of the directory, which lasts a second at most. A number that is the raster's own, rounded to six decimals or more, counts as equal. A JSON file with only other members selects no file of an unknown suffix.

**Tests.** `test_a_world_file_is_tracked_whatever_its_case`, `test_a_world_file_may_round_the_size_of_cells` and `test_each_visible_file_is_stored_or_named`.
