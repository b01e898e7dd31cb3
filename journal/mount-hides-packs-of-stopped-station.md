# A mount hid the packs of a stopped station

**Found by** the storage tester, a model. The first fix covered only a station that runs during the mount.

**How it showed.** A station without its `archive.json` wrote packs into the empty mount point, and freed their local copies. The operator stopped it and mounted
the archive. The payloads were then lost to it. A running station that could not read one hidden file refused the real archive until a restart, which lost the others too.

**Cause.** Only an open descriptor led beneath the mount, and a failed copy failed the connection.

**Fix.** While the location shares a mount with the bundle, each verified pack gets a hard link in the bundle's `pack-links/` before its local copies are freed.
Under another claim, the station copies the linked packs and deletes the links. A failed copy is reported and repeated, and blocks nothing.

**Rejected.** Cloning the parent's mount and opening by file handle both need privileges. Keeping the local copies would fill the disk of every station whose archive
really is such a directory.

**Test.** `hidden_packs.rs` in cairn-archive.

**Cost.** A copy of such a bundle includes the packs, and a deleted pack frees its space at the next start. No link can cross mounts, so a mount point on another mount
than the bundle, as with systemd's `ReadWritePaths=`, still needs `cairn import` if no peer has the payloads.
