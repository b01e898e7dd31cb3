# Brief outages voided all receipts, and kept a station from signing

**Found by** two testers of object storage, both models: the first part by reading, the second on real processes.

**How it showed.** One failed attempt to connect voided every receipt of a station with retired streams. If that recurred within an eighth of a cycle, the station never signed again, and nothing was saved.

**Cause.** One failure counted as an outage. Each outage restarted the pause before the next round, even if nothing had been signed since the last.

**Fix.** An attempt that fails within 5 s is repeated first. An outage restarts the pause only if it ends an incarnation.

**Test.** `outages::one_failed_attempt_to_connect_is_no_outage` in cairn-archive; `archive_outages::outages_that_follow_each_other_...` in cairn-core.

**Cost.** An outage is announced up to one attempt later.
