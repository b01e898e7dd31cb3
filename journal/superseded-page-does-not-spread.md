# A retraction that an old backup superseded does not spread

Found by the second core tester, a model, on real processes of 0.3.0. **Not fixed.**

**How it shows.** A bundle from a restored backup enters the fleet while a robot is between passes. The robot never gets the retraction that the backup lacks, although its station applies it. That lasts until the operator pulls and publishes.

**Cause.** Only the highest version of a page travels. A superseded page stays in the assembler of each node that had it.

**A fix to try.** The table of records could hold several versions of a page, as it does for incarnations, with the driver naming those that still change the merge. A node of 0.3.0 would not request the lower versions.

**Test.** `tests/cases/old_backup_undoes_retraction.py`, which is expected to fail.
