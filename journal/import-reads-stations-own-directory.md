# An import read the station's own store in place of the old disk

Found by a tester (a model) on real processes of 0.5.0, with the second bug below.

**How it showed.** A successor's station had an empty disk at the old absolute `data_directory`. The import of the old bundle read that, and exited with 0: the station had 0 of 10 observations.

**Cause.** The configured path counted as the bundle's if the node's name matched.

**Fix.** Its `owner.json` must also name the bundle's fleet. And a directory that the receiving station has locked is a problem, whatever leads to it. Either gives status 1, so neither can [end a succession](successor-claims-before-import.md).

**Also fixed.** In an outage of the station's archive, the first id that it could not check ended the import, ahead of a robot's unsaved observations. The import now sends such an observation anyway, and counts it as skipped if the station cannot take or verify it.

**Tests.** `import_fails_if_the_configured_directory_is_that_of_a_successor_or_of_the_station_itself` and the test after it in `cairn/tests/storage/import.rs`.

**Cost.** None. A backup of a bundle whose disk was replaced within one fleet still leads to the new disk, if it is imported at another station.
