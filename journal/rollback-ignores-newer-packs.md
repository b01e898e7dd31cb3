# A rolled-back station passed as whole before it had looked for newer packs

**Found by** a tester of the fix for [unread archives](unread-archive-passes-as-whole.md), a model, on real processes.

**How it showed.** Both stations were rolled back to snapshots, without `cairn repair`. They listed 0 of 10 saved observations with status 200, until one had found them in its packs.

**Cause.** The old index said that it had read the archive, and the listing after a start ran in the background.

**First attempt.** A start waited for its listing only if it had reached the archive, so that a restart in an outage would stop no listing of observations.
A rolled-back station that started in an outage then still passed as whole, and so did one that [restarted or met an error](restart-skips-unchecked-packs.md).

**Fix.** Nothing tells a rollback from a restart, so every start catches up until it has listed the archive completely and read the packs that it lacks, or an operator declares them lost.
Its summary keeps restarted peers waiting meanwhile.

**Tests.** `rollbacks.rs` and `outages::a_start_on_an_old_disk_has_unindexed_packs_until_it_has_read_the_newer_ones` in cairn-archive, and `tests/cases/rollback_ignores_newer_packs.py`.

**Cost.** Each start of a station with an archive catches up for one listing: with S3, one request per 500 packs. A station that starts while its object store is down
gives only partial listings for the whole outage, and so does each station that starts meanwhile. Release 0.3.0 listed then. A station that keeps running is not affected.
