# The operator confirms an archive's directory

**Problem.** An empty mount point looks like a new archive. A station that packed into it and freed its copies lost them to the next mount. 0.4.0 [guessed](mount-hides-packs-of-stopped-station.md) from `/etc/fstab`, `mountinfo`,
hard links and open descriptors. No guess is right behind a container's bind mount: `mount_hides_unconfirmed_packs` loses 5 of 8 payloads on 0.4.0, and none now.

**Decision.** Any directory receives packs. Local copies are freed only while the directory that has the claim and the pack also has `cairn-archive.confirmed`; one descriptor checks all three.
A station that has freed nothing changes to the volume once that is mounted, and packs its payloads again. Any other change of claim is an outage. The detection of mounts is deleted.

| Where to keep the confirmation | Result |
| --- | --- |
| A key in `node.toml`, or the index | It would also hold for the mount point, and a new disk forgets the index |
| A field of the claim | Confirming an existing archive would replace an object, which Object Lock and our own rule forbid |
| **An object of its own** | It is hidden exactly when the volume is, and moves with a copy |

An empty `packs` before the first claim also confirms, as 0.4.0's manual asked for it. A station makes that directory only after its claim, so it cannot confirm itself.
Refusing an unconfirmed directory was rejected: an upgrade would stop the packing, and a pack is a second copy meanwhile.

**A new volume.** Our first version changed only to a volume with a claim. A second model started a new station before its first mount: the empty volume was then a lasting outage,
and `cairn archive confirm`, which the status had asked for, failed. A station that has freed nothing now claims an unused directory once that command has confirmed it.
An empty `packs` does not suffice there: a script that creates it at each boot would turn every unmount into a confirmed archive.

**Cost.** Each existing directory needs one command, and until then the station's disk fills. Each release takes three more requests to a directory. 0.4.0 changed to a larger archive by itself; a station that has freed copies
into a mount point now needs `declare-lost`, after which it copies its `pack-links/`. Those are kept until the location is confirmed, and are now copied even if the pack has no other name, because that may be its last copy.

**Limit.** An operator who confirms an empty mount point needs `cairn import`. While a station has freed nothing and its mount point has an earlier claim, it follows each mount and unmount,
as 0.4.0 did. Thirty of those lost no payload, but wrote the packs again, and counted 88 as damaged.
