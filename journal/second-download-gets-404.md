# Only one request waited for the packed copy of a damaged payload

Left open by [the fix for the first download](damaged-local-copy-gives-404.md), and shown on real nodes by a tester of that fix, a model. While the pack was checked, every other request for the payload,
its header or its STAC item got 404.

**Cause.** Only the download that had removed the damaged copy knew that another might follow.

**Fix.** The store remembers the ids and times of its latest 4,096 such removals. Any request for one of those ids waits while a pack's check is due, until 20 s after the removal. Other unknown ids get 404 at once.

**Test.** `test_every_request_during_the_replacement_of_a_damaged_local_copy_succeeds` in tests/test_archive.py.

**Cost and limits.** Up to 100 KB of memory. If the check takes longer than 20 s, or the station restarts during it, the id gets 404 until the check ends, and the station says `catching_up`.
