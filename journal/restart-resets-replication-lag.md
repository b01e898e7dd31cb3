# A restart reset the replication lag

**Found by** a developer, a model, as a limit of [the metric](monitoring.md), and confirmed on real processes.

**How it showed.** `cairn_replication_lag_seconds` started at 0 with the station, which delayed `CairnReplicationLate`.

**Cause.** The unreplicated observations, and the time when they were first seen, were only in memory.

**Fix.** The station keeps both in `replication-lag`. That alone failed on real processes: the first scrape can precede the latest receipts of a peer, and
saw nothing unreplicated. The stored values therefore last until a scrape sees an unreplicated observation, or no unsaved one.

**Test.** `fleet_metrics::tests` in cairn-node; `tests/cases/restart_resets_replication_lag.py`.

**Cost.** A scrape that starts a new measurement writes one small file.
