# A segment that was lost with the index went unnoticed

**Found by** a developer, a model, by reading ([the related fix](missing-segment-raises-no-alert.md)), and confirmed on real processes.

**How it showed.** A station that started without its index and a segment file raised no `CairnPayloadsDamaged`. Any node then wrote new records
under the file's name, so restoring the file overwrote them. A rebuild of a readable index did not count the rows of a missing file either.

**Cause.** Only the rows of the index said that the file had existed.

**Fix.** `generation` also holds the number of segments. A rebuild that cannot read the old rows keeps new records out of each missing file below
that number, and counts the file as one payload. An import without an index reports it.

**Test.** `absent_files::a_segment_that_is_missing_with_the_index_is_counted_and_can_be_restored_after_later_writes` and
`a_rebuild_counts_the_rows_of_a_missing_segment` in cairn-store; `tests/cases/lost_index_hides_missing_segment.py`.

**Cost.** 8 more bytes in a write that each commit already makes. Without `generation` too, only a gap in the numbering shows a missing file.
