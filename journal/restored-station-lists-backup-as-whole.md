# A restored station listed its backup as the whole archive

**Found** by reading, in the eighth [audit](audit.md) and in [record-order.md](record-order.md), and left open in 0.3.0. The custody tester, a model, reproduced both forms on real processes.

**Symptom.** A listing had status 200 and 0 of 10 saved observations:

- Two of three stations were restored from backups, and reached only each other.
- One station was restored from a backup under a cycle old, and met only a satellite that knew nothing of the time since.

**Cause.** A start ended catching up after one comparison with any peer. If the clock said that the disk's last write was a cycle old, the peer had to be a station
that knew of no loss of its own. A restored station knows of none, and a recent backup or a slow clock passes the test of age.

**Fix.** Every start is treated as a possible rollback: the station compares state with every unrevoked station, and then fetches what it lacks.
That was already the rule for a rollback that a peer had revealed. The test of the disk's age, and the distinction between known and unknown losses, are gone.

| Rejected | Why |
| --- | --- |
| One station that has itself caught up is enough. | It may have been cut off since the backup. It then knows as little as the satellite did. The first test below has this case. |
| The store notices that its files are copies, by their inode numbers. | A snapshot of a volume or a virtual machine keeps them. |
| A neighbour vouches for a restart that took only minutes. | In those minutes the station may have signed for data that only a third station knows of. |

**Cost.** A station that starts while another is down refuses listings without `partial`, fails `/readyz` and makes no claims of completeness, until that one returns or is revoked.
Its status names it. It still saves, replicates and answers queries. Without terrestrial links, every start costs a round trip to the farthest station, and the transfer of what was in flight.
The core tester, a model, reported the same wait as a bug of 0.3.0, where it followed only rare restarts. We keep it: such a restart and the first test's rollback look alike to the station.

**Tests,** in `cairn-core/src/tests/combined_faults/restored_stations.rs`: `restored_station_awaits_the_only_station_that_knows_of_the_time_since_the_backup` and
`stations_that_return_from_one_outage_need_the_others_or_their_revocation`. The second replaces a test that required the wrong behaviour.
