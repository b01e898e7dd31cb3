# An export listed a repaired observation twice

**Found by** a tester (a model), on real processes.

**How it showed.** With one corrupt local copy that its download restored from a pack, an export had 2,501 rows of 2,500 ids, and status 0.

**Cause.** A repaired copy is a new arrival. [The export dropped that](export-stops-at-corrupt-payload.md) only if the first download had failed, although the scrub or any other reader can cause a repair too.

**Fix.** It keeps 16 bytes of each written id, which replaces two sets for special cases. It also requests a page again that was refused while such a download waited.
Ending at the first page's last arrival would need no memory, but would omit an observation that is repaired before its page is read.

**Test.** `test_an_observation_that_arrives_again_has_one_row` in `tests/test_export.py`.

**Cost.** By calculation, 20 to 40 bytes of memory per row, and up to 60 while the set grows.
