# Retired streams had no backup copies, and no new receipts at a revocation

Both were found by a tester (a model) on real processes of 0.5.0.

**How it showed.** A station that ran alone loaded a satellite with 10 of 10 live observations, and 0 of 10 retired ones. After a revocation, a full robot refused puts for three passes, although three stations had its whole cache.

**Cause.** Backup copies and announced receipts come only from live streams, and a stream retires a cycle after its robot's restart. A robot has the receipts of two stations, and could get a third only by naming the stream in a demand, which takes a round trip.

**Fix.** A station revives the page of 4,096 streams that retired last: at a revocation, and every two cycles once it has run alone for one. Those of a robot's streams that have a revoked receipt count as recent, so other receipts travel with the news.
Sending three receipts always would have cost half as many bytes again in every pass.

**A failed attempt.** Reviving whenever backup copies were due kept 180 streams live after a repaired wipe, and raised a station's control bytes after a peer's restart of 5 s. Two simulator tests caught that.

**Limit.** Older streams get no backup copies, which satellites could not hold anyway, and their receipts still take a round trip.

**Tests.** `only_running_station_loads_backup_copies_of_a_retired_stream` and `revocation_announces_other_receipts_of_a_retired_stream_that_the_robot_has_not_asked_for`.
