# Four refused pack names stopped all uploads

Found by the object storage tester, a model, on real processes.

**How it showed.** With half of the directories `packs/HH` unwritable, as after a restore by another user, `packed_count` stopped at 27 of 60. The disk would have filled.

**Cause.** A plan kept its salt, and so its name, after an error. Each of the four upload threads took the oldest plans, and stopped at its first error.

**Fix.** Plans with the fewest failures go first. From its second failure, a plan whose pack is absent gets a new name.
A pack that was or may have been written, and still fails, gets one after 4, 16, 64... failures: Cairn deletes no object, so a new name at each retry would fill the archive.

**Cost.** Such a plan leaves one unused pack per new name: six in a day of retries every 10 s. The counts are in memory, so they start again with the station.

**Tests.** `refused_names_block_no_upload`, `packs_that_are_written_and_unreadable_block_no_upload` and `lasting_failure_after_each_write_leaves_few_packs` in `crates/cairn-archive/tests/archive/transfers.rs`.
