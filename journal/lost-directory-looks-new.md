# A directory that had lost everything, or lay beneath a mount, looked new

**Found by** two testers, both models, on real processes.

**How it showed.**

- A robot lost its index, `generation` and its only segment. It started without any warning, and five puts were gone.
- A disk was mounted on the bundle's `data/`. One start lacked the mount, ran on the store that the bundle ships, and acknowledged five puts. The next mount hid them, and nothing warned.

**Cause.** Only the lost files showed that a store had been used, and nothing said which store was the node's.

**Fix.** `owner.json` is now written after the first index, and so proves an earlier use. The bundle's `disk.json` has a hash of the current store's nonce, and whether that has been opened.
A start refuses an unused store with another nonce. A used one may be a restored backup, so the node starts, and warns until the operator deletes `quarantine/other-disk-used`.

Creating `generation` at the initialisation was rejected: a bundle would ship it, and copying the bundle again would replace the bounds of a used store.

**Test.** `absent_files::a_directory_that_has_lost_all_its_data_reports_that_if_its_owner_file_or_its_bundle_remains` and `the_store_beneath_a_mount_point_is_refused_if_it_is_unused_and_reported_otherwise` in cairn-store.

**Cost and limits.** One small file. To replace a disk, copying a new bundle's `data/` no longer suffices; `cairn fleet init-disk` does, as the manual has always said.
A read-only bundle records nothing. A copy of a store has its nonce, and needed [a count of starts](copied-directory-hides-puts.md). A disk that got a copy of the shipped `data/` has its nonce, so a start beneath that mount warns of lost observations, and is not refused.
