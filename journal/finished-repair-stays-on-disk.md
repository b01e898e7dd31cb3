# A finished repair stayed on the disk, and made a rebuild a loss

A full test run found it on real processes: `index_that_is_rebuilt_whole_beside_a_dead_station_stops_no_claim` timed out. Alone it then failed 11 of 12 runs. It had never been released.

**Cause.** A station stores `repair_digest` until the payloads of a loss are back, and cleared it without a commit. The end of the recovery had usually supplied one, until [a first disk stopped counting as recovering](claims-second-test.md).
A rebuild of the index then found the stale digest, concluded that some headers had been only in the lost table, and recorded a loss. Beside a dead station, that stops the claims.

**Fix.** Each change of the digest requests a commit, which is two per loss. The unchanged test passes 12 of 12 runs.
