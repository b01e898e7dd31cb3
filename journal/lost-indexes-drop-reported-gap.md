# Stations that lost their indexes forgot a gap that a satellite had reported

Found by a tester (a model) on real processes, after the fix of [lost pending headers](lost-indexes-drop-pending-headers.md).

**Symptom.** A full satellite deleted a hole's header and reported that. Both stations had the gap, and then lost their indexes. 39 of 40 answers passed the check without the hole.

**Cause.** The file `pending-headers` got only received batches and corrupt payloads. An entry from a satellite's report, another station's list or release 0.5.0 was only in the index.

**Fix.** Every write of the table's state also passes the whole list to the store, which appends the aliases that the file lacks, one frame per block. A start with a list schedules such a write.
Passing only the new entries was rejected: the core would have to track which writes have succeeded, and it encodes the whole list for each of them anyway.

**Cost.** One lookup in memory per listed block and write. An entry with over 64 zones is logged with its bounds only, because each of its blocks repeats the extent.

**Tests.** `a_gap_from_a_report_or_a_list_outlasts_the_index` in cairn-core, and `a_station_that_loses_its_index_knows_each_block_of_its_list` in cairn-store.
