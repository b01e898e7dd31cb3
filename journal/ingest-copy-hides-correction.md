# A copy, or a former name, hid a correction

**Found by** a tester (a model), on real processes. Misplaced observations stayed current with status 0 if a renamed file's old name was reused, or if a copy was deleted after the correction. A copy on a failed mount failed the healthy file.

**Cause.** For other content, a path counted as a copy if it existed, and the corrected file silently gave up the observations. Their headers still named it, so a lost ledger also caused puts, in seeds 285, 293 and 312. Every former path was read, even where nothing depended on it.

**Fix.** A copy must have the content, and is reported with status 1, as one with an old sidecar is. A copy without a sidecar is recorded as an owner too. Copies are read only if the content has other observations than the file's own; an unreadable one is named, and a hung one costs 20 s for its directory.

A sidecar's property `piece` was also read back as a piece's key after a lost ledger. The header's tag now marks pieces.

**Tests.** `tests/test_ingest_corrections.py`, and those seeds of `tests/test_ingest_sequences.py`, whose last check covers copies again.
