# A lost index forgot a failed mark of custody

**Found by** a developer, a model, as the limit of [an earlier fix](stop-forgets-failed-custody-mark.md). A test of the store reproduced it.

**How it showed.** A cached copy entered custody while the segments took no writes, and the index was lost before they did. The rebuild made the copy cache again.

**Cause.** Only the index listed the marks to repeat.

**Fix.** `generation` has that list too, and is synced before the change is acknowledged. A rebuild adds it to the salvaged custody. That file is overwritten in place, also on Btrfs, so it works on a full disk, where a new file would not.

**Test.** `power_losses::a_custody_mark_that_was_never_written_survives_the_loss_of_the_index` in cairn-store.

**Cost.** 12 more bytes in a write that each commit already makes. The class is lost only if the writes to both the segment and `generation` fail, and the index is then lost.
