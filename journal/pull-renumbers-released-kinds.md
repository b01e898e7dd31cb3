# A pull renumbered the kinds that 0.3.0 had published

Found by a tester of the fix for [unpublished robots](unpublished-robot-enrols-itself.md), a model, on real processes. That fix caused it.

**How it showed.** Release 0.3.0 had published two kinds. The operator restored an earlier backup, added the first kind again, pulled and published. The two kinds swapped their indexes, in a manifest that the command said had the same content.

**Cause.** A merge took the greater of an entry's two states, and *pending* was greater than that of 0.3.0's entries. Pending kinds are sorted last.

**Fix.** In a merge, *pending* gives way to any other state.

**Test.** `kinds_of_the_previous_release_keep_their_indexes_when_a_backup_adds_one_again` in `cairn-operator/tests/operator/backups.rs`.
