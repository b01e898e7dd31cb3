# A pull discarded undos

Found by the operator tester, a model, on real processes of 0.3.0.

**How it showed.** After a revocation and a retraction had been undone, a pull from a station that had seen neither, and then from one that had seen only the changes, brought both back.

**Cause.** If the merged manifest had the station's values, the pull took the station's manifest whole. That dropped the change numbers and the undone retractions. The merge also kept the lower number of two equal values.

**Fix.** A pull takes only the order of entries from the station, and keeps the higher number of equal values.

**Test.** `undos_survive_a_pull_from_a_station_that_saw_neither_the_changes_nor_the_undos` in `cairn-operator/tests/operator/backups.rs`.

**Cost.** A pull may report changes to publish, and list none.
