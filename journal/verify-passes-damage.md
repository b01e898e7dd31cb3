# `cairn archive verify` called damaged packs intact

Found by the storage tester, a model, on real processes.

**How it showed.** With all three packs deleted or altered and their payloads still local, the command exited with 0. So it did for a wiped station whose archive was absent.

**Cause.** It inferred damage from the count of quarantined payloads, which a new pack or index does not raise, and ignored the archive's error once no pack was pending.

**Fix.** The index counts each pack that has lost a payload and each damaged index, the status has that count, and the command compares it. Any error of the archive fails the command.

**Test.** `damage_counts_also_if_the_payloads_are_still_local` in `crates/cairn-archive/tests/archive/recovery.rs`. The fix has no cost beyond one column.
