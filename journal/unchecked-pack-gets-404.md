# A saved payload got 404 while its pack was unchecked

**Found by** testers, models, on real processes. One case was the limit of [an earlier fix](second-download-gets-404.md).

**How it showed.** During an outage of the object store, a payload whose local copy was damaged got 404 after 20 s, and so did all 80 packed payloads after a rebuild of the index. No client retries that status.

**Cause.** The API took a missing row for an absent payload, unless the index was being rebuilt.

**Fix.** One function, `Store::is_certainly_absent`, decides between 404 and 503. It is false during a rebuild, while the archive may have unindexed packs, and while a pack with another copy of that id awaits its check.
The commit that removes a row records those packs, so a restart forgets nothing.

Answering 503 for every unknown id while any check is due was rejected: after `cairn repair`, a large archive has due packs for weeks.

**Test.** `rollbacks::no_id_is_certainly_absent_while_a_pack_may_be_unindexed` and `a_damaged_local_copy_is_not_certainly_absent_until_its_pack_is_checked_even_after_a_restart` in cairn-archive.

**Cost.** After each start of a station with an archive, unknown ids get 503 until it has listed that. A 404 takes three more reads of the index.
