# Void receipts counted after an old backup with a clock set back

**Found** by reading, and left open in 0.3.0 ([record-order.md](record-order.md)). The custody tester, a model, reproduced it on real processes.

**Symptom.** A station was restored from a backup that was 20 starts old, with its clock at the time of the backup. A satellite took its new incarnations record to an origin,
which reported `saved` with one station copy, and deleted its own.

**Cause.** A record named its last 16 predecessors, and replaced every lower version of the same disk. The restored station's new record had such a version, so nodes dropped it as an old one.

**Fix.** A record replaces only what it names. It keeps a 32-bit fingerprint of each of the last 1,024 records, and any other record conflicts with it, which voids receipts until the station has named that one.
A start that never opened a link takes no fingerprint, so a loop of crashes neither enlarges the record nor displaces the one that the fleet holds.
The flag for that is written after the link opens. If a crash loses it, the result is at worst a needless conflict.

The first fix was withheld from 0.3.0 because it shifted the timing of a regression scenario that passed by chance. This one was written anew.

The record still has the old lists, because a node of 0.3.0 that found a conflict which the station does not see would keep it for good.
For the same reason, the old rule still applies to a record that a station of 0.3.0 signs, and to records of 0.2.0, which have no ancestry.
The bug therefore remains until the station, the origin and the relays between them are upgraded.

**Cost.** A record grows by 4 bytes for each start or loss, up to 4 KB. A node that returns with a record over 1,024 starts old, or one from over 16 starts before the upgrade,
makes the station announce a rollback that did not happen. Its receipts are then void for a round trip, and origins take custody again meanwhile.
A restored station's record is taken for an ancestor with a probability of at most 2^-22.

**Tests.** Both tests of `cairn-core/src/tests/combined_faults/old_backups.rs`, with up to 1,100 starts, and those of `cairn-model/src/claim/ancestry.rs`.
