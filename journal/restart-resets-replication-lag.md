# A restart resets the replication lag

A documented limit of [the metric](monitoring.md), confirmed on real processes. **Open:** no fix has been tried.

**Symptom.** `cairn_replication_lag_seconds` fell from over 10 to 0, while a station still lacked the observation.

**Cause.** The time of the first scrape that saw it unreplicated is kept in memory only.

**Test.** tests/cases/restart_resets_replication_lag.py is expected to fail.
