# A station that has not read its archive lists it as whole (open)

Found by a tester of the fixes, a model, on real processes. Release 0.3.0 has it too.

**How it shows.** One station starts on a new disk while its archive is unmounted, and the other is restored from a backup. Both answer a listing with status 200,
0 of 10 saved observations and `missing_count` 0. Either fault alone is handled.

**Cause.** The core never learns that the index has yet to adopt the archive's packs. The station holds nothing, so its summary states no count, and both comparisons end.

**Not fixed.** No fix has been tried. The station should stay catching up, and say in its summary that it has yet to sign again, until its archive is adopted or declared lost.

**Test.** `tests/cases/unread_archive_passes_as_whole.py`, which is expected to fail.
