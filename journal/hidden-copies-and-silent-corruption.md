# Two limits of storage: a confirmed mount point, and corruption before a read

A developer, a model, reproduced both, and looked for a fix.

## A wrongly confirmed mount point

The operator [confirms](archive-confirmation.md) an empty mount point, the station frees its local copies into it, and a later mount hides them. `tests/cases/confirmed_mount_point_hides_packs.py` does that to five payloads.
They get 503, the status reports an outage, and `declare-lost` with an import recovers all five. So no byte is lost and no answer is wrong, but the station cannot recover by itself.

| Option | Why not |
| --- | --- |
| Tell a mount point from a volume | Behind a container's bind mount, they have the same device, type and entry in `mountinfo`. 0.4.0 guessed, and lost 5 of 8 payloads. |
| Read beneath the mount | That needs a descriptor from before it, which no restart keeps, or the privilege to mount. |
| Keep hard links to the packs | They cannot cross a mount, not even a bind mount of one file system. |
| Free nothing into a directory | Its purpose is to hold more than the disk. |

The confirmation is the one fact that the station cannot check, so a wrong one cannot be excluded.

## Corruption before a read

A byte changes on a disk or in a bucket, and the station's receipt counts until a download or the scrub reads it. `tests/cases/cache_hides_damaged_disk.py` shows both the silence and the find.

A station that has not read the byte is in the same state as one whose byte is intact, so no protocol can void the one receipt and keep the other. Only the delay can change, and it is the size divided by the rate of reading:
83 MB/s for a year's archive in 90 days, and 1 GB/s for a week. `scrub_period_s` sets it. Verifying a copy before its receipt does not help with later damage. That is one reason why saving takes two stations.
