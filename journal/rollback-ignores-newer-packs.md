# A rolled-back station passed as whole before it had looked for newer packs

**Found by** a tester of the fix for [unread archives](unread-archive-passes-as-whole.md), a model, on real processes.

**How it showed.** Both stations were rolled back to snapshots, without `cairn repair`. They listed 0 of 10 saved observations with status 200, until one had found them in its packs.

**Cause.** The old index said that it had read the archive, and the listing after a start ran in the background.

**Fix.** A start that reaches its archive catches up until that listing has ended, and a check has tried each pack that it found. Its summary keeps restarted peers waiting meanwhile.

**Test.** `outages::a_start_on_an_old_disk_has_unindexed_packs_until_it_has_read_the_newer_ones` in cairn-archive.

**Cost.** Each start of a station with an archive catches up for one listing: with S3, one request per 500 packs.

**Still open.** An outage or a failed listing ends that wait. Nothing tells a rollback from a restart, so waiting would stop the listings of every station that restarts in an outage,
and of each that starts after it. `cairn repair` after a restore makes it wait. `tests/cases/rollback_ignores_newer_packs.py` is expected to fail.
