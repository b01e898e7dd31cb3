# A restart reset the replication lag

**Found by** a developer, a model, as a limit of [the metric](monitoring.md), and confirmed on real processes.

**How it showed.** `cairn_replication_lag_seconds` started at 0 with the station, which delayed `CairnReplicationLate`.

**Cause.** The unreplicated observations, and the time when they were first seen, were only in memory.

**Fix.** The station keeps both in `replication-lag`.

**Test.** `fleet_metrics::tests` in cairn-node; `tests/cases/restart_resets_replication_lag.py`.

**Cost.** A scrape that starts a new measurement writes one small file.
