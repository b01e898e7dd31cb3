# A pack that returned with one bad byte was never read again

Found by a tester of the fix for dropped packs, a model, on real processes.

**How it showed.** A pack of 10 payloads was missing, and returned with one wrong byte. The station served none of the 9 intact ones, also after a restart.

**Cause.** A listing skipped each damaged pack unless all of it had its hash again, so that it would not be checked at every listing.

**Fix.** The archive remembers which bytes a check has read of each altered pack, and a listing skips only those. A start or a new loss clears that memory, because an altered
pack may have an intact record of what was lost. A loss also restarts the listings when reads had already removed all of the pack's payloads.

**Test.** `a_missing_pack_that_returns_with_one_bad_record_serves_the_others` in `crates/cairn-archive/tests/archive/recovery.rs`.

**Cost.** Each altered pack is checked once more after a start or a loss.
