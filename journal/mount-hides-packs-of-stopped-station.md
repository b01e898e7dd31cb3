# A mount hid the packs of a stopped station

**Found by** a developer, a model, while fixing [the case of a running station](unmount-during-upload.md).

**How it showed.** A station without its `archive.json` wrote packs into the empty mount point, and freed their local copies. The operator stopped it and mounted
the archive. The payloads were then lost to it. A running station that could not read one hidden file refused the real archive until a restart, which lost the others too.

**Cause.** Only an open descriptor led beneath the mount, and a failed copy failed the connection.

**Fix.** While the location shares a mount with the bundle, each verified pack gets a hard link in the bundle's `pack-links/` before its local copies are freed.
Under another claim, the station copies the linked packs and deletes the links. A failed copy is logged and repeated, and blocks nothing.
A station also claims no directory on which `/etc/fstab` says that a file system belongs, until that is mounted.

No link can cross mounts, and systemd's `ReadWritePaths=` makes one, so that left out the supplied service. Where links are impossible, a station therefore writes nothing into a directory without a claim,
unless a volume is mounted on it or the operator has created `packs` in it. A bind mount of a directory onto itself, as systemd makes, is no volume.

**Rejected.** Cloning the parent's mount and opening by file handle both need privileges. Keeping the local copies would fill the disk of every station whose archive
really is such a directory.

**Test.** `hidden_packs.rs` and `directory::tests` in cairn-archive.

**Cost.** A copy of such a bundle includes the packs, and a deleted pack frees its space at the next start.
A new archive that is neither on a writable bundle's mount nor a mount point itself needs one `mkdir`.

**Open.** An empty mount point still passes for an archive if 0.3.0 has claimed it, or a container sees it through a bind mount. Its packs then need `cairn import` if no peer has the payloads.
Nothing tells it from a real archive, and no unprivileged process can reach beneath a mount. `a_mount_point_that_has_passed_for_an_archive_loses_no_payload_without_links` is expected to fail.
