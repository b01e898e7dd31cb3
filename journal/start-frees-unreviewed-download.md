# A start on a full disk could free a download that was at risk

Found by the developer of [custody for copies at risk](last-copies-in-custody.md), a model, by reading. It was reproduced in tests of the state machine and the store, not on real processes.

**Cause.** A download is stored as cache, and enters custody in the next transaction. If a crash or a full disk prevented that, the next start could free it.
When the older copies are in custody, it is the only cache, and so the first to go.

**Fix.** The entry of the stations' losses now has the payloads that stations have named as lost, and, while an arrival can join an unnamed loss, the copies that the node has reviewed.
A start frees none of the first, and only members of the second. The first arrival after that period removes the second set.

**Options.** Freeing nothing while a loss is recent is simpler, but would keep every such node from starting for 16 cycles after each wipe.
Writing each suspect download as custody would need a release without receipts.

**Cost.** During those cycles the entry has one more set of the held copies. A start that can free too little used to say "disk I/O error", and now names the full disk.
It still frees nothing while a revocation is unreviewed: only the state machine can tell which copies that puts at risk.

**Tests.** `start_on_a_full_disk_may_free_no_download_*` in `cairn-core`, and `a_start_frees_no_download_that_the_node_has_yet_to_compare_with_a_loss` in `cairn-store`.
