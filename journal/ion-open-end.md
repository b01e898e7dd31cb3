# The manual misstated ION's stop time of -1

Found by the edges tester, a model, and confirmed by the operator tester. In a file of relative times, `-1` became the offset 2,147,483,647 s, where the manual said January 2038.

**Cause.** Such a file has no date until it is published, so no offset stands for January 2038. With `--start` or an absolute time, the import was right.

**Fix.** The manual states both cases. The code is unchanged: either value means "no end". Deriving the offset from the day of the import was rejected, because the same file would give another plan each time.

**Test.** `ion_combined_files_reset_references_and_open_ends` in cairn-operator has both cases, and passes on 0.3.0 too.
