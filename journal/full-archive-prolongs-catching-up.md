# A full archive kept a restarted station catching up

**Found by** a tester of the fix for [unchecked packs](restart-skips-unchecked-packs.md), a model, on real processes.

**How it showed.** The archive's disk filled between a pack and its index. After a restart the station refused listings, although it held everything and could read every pack. 0.3.0 lists.
A restored station with a read-only archive did not index such a pack either.

**Cause.** A start waits until it has indexed the records of each listed pack. The check of a pack did that only after it had written the missing index.

**Fix.** If that write fails for an intact pack that is awaited, the check first records the verification. It still fails, so the status has the error, the write is repeated, and no local copy is freed.

**Test.** `rollbacks::an_intact_pack_whose_index_cannot_be_written_is_served_and_not_awaited` in cairn-archive.

**Cost.** None.
