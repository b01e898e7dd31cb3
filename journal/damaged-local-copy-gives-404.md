# The first download of a damaged local copy got 404, although its pack was intact

Seen by the dashboard tester, and shown on real nodes by the tester of the clients; both are models. The next request worked, but clients do not retry a 404, and `cairn export --payloads` exited with 1.

**Cause.** The read removes the damaged row, and only the check of the pack indexes [the packed copy](dropped-packs.md), a moment later.

**Fix.** A download that has removed a copy waits while a pack's check is due, for up to 20 s, and reads again if the payload is back.

**Test.** `test_the_first_download_of_a_damaged_local_copy_gets_the_packed_one` in tests/test_archive.py.

**Cost and limits.** The 404 for a payload that is really gone can take that long. Other requests during the check were [a second bug](second-download-gets-404.md).
