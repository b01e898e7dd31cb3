# A repair erased a record that the operator had restored

**Found by** a tester, a model, who killed `cairn repair` at each of its syncs.

**How it showed.** After a kill just behind the removal of a damaged record, the operator restored the segment. The next repair punched a hole over the intact record, and called it lost.

**Cause.** A tombstone did not say why its record was deleted. An extra commit cleared it, which only narrowed the window.

**Fix.** The tombstone of a corrupt record has a mark, and recovery adopts an intact record in spite of such a one. The extra commit is deleted.

**Test.** `absent_files::a_record_that_is_restored_after_a_crash_during_its_removal_is_adopted` in cairn-store restores the file into the image of every durable step.

**Cost.** One search of the table `entries` per commit and per deletion.
