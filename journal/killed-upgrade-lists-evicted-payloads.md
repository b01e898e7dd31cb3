# An upgrade that evicted cache and was killed listed payloads that were gone

Found by the upgrade tester, a model, on real processes.

**How it showed.** A robot of 0.3.0 on a full disk was killed after its migration had freed cache. After the next start, 134 of its 300 features got status 404, and counted as corruption.

**Cause.** Only a variable told the recovery to read every head. The next start read its usual sample of 256, which missed 1.6 MB of holes in 1 GB.

**Fix.** The empty file `cache-freed` is durable before the first hole, and stays until a start has deleted those rows. They do not count as missing records.

**Test.** `early_eviction::a_failed_commit_frees_no_custody_and_a_start_lists_no_freed_record` in cairn-store. The fix has no other cost than that file.
