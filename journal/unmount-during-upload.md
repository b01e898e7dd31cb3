# A pack below the mount point

Found by the storage tester, a model, on real processes. The hidden packs were a known gap, which the storage2 tester, a model, reproduced.

## How it showed

An `umount` between the check of the claim and the write of a pack put the pack into the empty mount point. That pack then vouched for the directory, the station wrote
its claim there, and all 20 real packs counted as missing. Separately, stations that had started without their archive and its `archive.json` packed five saved observations into
the mount point, and lost them when the real archive was mounted on top.

## Cause

Every request resolved the location's path again, and the library creates missing parent directories.

## Fix

A write opens the directory, confirms the claim through that descriptor, and writes through it, by way of `/proc/self/fd`. An unmount then fails as busy, or a lazy one
lets the write finish on the real volume. A write that has timed out keeps the descriptor, because its number could otherwise name another directory.

We first meant to confirm the location again after the write. That keeps the stray pack out of the index, but not out of the directory, where any pack makes the
location count as an archive that has lost its claim.

A directory that is not a mount of its own stays open. If another archive of this station appears at its path, the station copies its packs there before it changes over.
Keeping every directory open would make an idle archive impossible to unmount.

## What remains

A station that is stopped during the mount cannot reach the directory beneath it without privileges. It treats those packs as a loss, fetches them from peers, and
logs how to import them. Under systemd's `ReadWritePaths` the directory is a mount of its own, and the same holds. Refusing the real archive instead would hide the packs
just the same, and stop the tiering too.

## Tests

`an_unmount_during_an_upload_leaves_the_mount_point_empty` and `a_running_station_copies_the_packs_that_a_mount_hides` in `crates/cairn-archive/tests/archive/recovery.rs`.

## Cost

An archive cannot be unmounted while a pack is built and written. A directory archive needs `/proc`.
