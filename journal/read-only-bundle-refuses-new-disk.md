# A read-only bundle refused a replaced disk

**Found by** a tester (a model), on real processes. No release had it.

**How it showed.** A bundle got `disk.json` while it was writable, and was then mounted read-only. After a change of disk, `cairn fleet init-disk` failed, each start was refused, and `cairn node --check` passed.

**Cause.** Only a new `disk.json` could make a new store the current one, and the check did not read that file.

**Fix.** `init-disk` and each start first copy the record that they supersede into the directory's `starts.json`, and a store is current while the bundle still has exactly that record.
Its nonce alone would not do: a later start on the old disk must still be noticed, and that changes the record's count. `cairn node --check` refuses what a start refuses.

**Test.** `absent_files::a_new_disk_replaces_the_one_that_a_read_only_bundle_names` in cairn-store.

**Cost.** None.
