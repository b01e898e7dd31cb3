# An import trusted the index of an interrupted copy

**Found by** a reviewer of the archive's fixes, a model, by reading. The tester of the operator's tools, a model, showed it on real processes.

**How it showed.** A `tar` copy of a crashed station's directory ended after `index.sqlite`, without the log, `generation` and the records. The import exited with 0, with 0 of 4 observations.

**Cause.** A missing `generation` counted as a bound of 1, so an index [without its log](import-trusts-outdated-index.md) passed as current.

**Fix.** Every release writes that file, so no index is current without it.

**Test.** `import_fails_for_a_copy_that_ends_before_the_log_and_the_generation`.

**Cost.** The import of a directory that lacks only `generation` exits with 1.
