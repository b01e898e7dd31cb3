# A full table stored headers that its next write deleted

**Found** by [the sixth audit](audit.md), and reproduced by a developer, a model, on real processes.

**Symptom.** A robot with space for about 3,000 headers met a backlog of 7,000. Its watches reported 2,048 pending entries and then removed them.
Each change of an intent brought some of them again. The watches were equal to a query of the same moment.

**Cause.** Headers arrive newest first and the oldest are deleted, so the last batches before a trim were always its victims.
Any change of the declared zones also lifted the limits that keep trimmed headers out of requests.

**Fix.** At 7/8 of its capacity a table raises those limits and its claims' `since`, as it did, but deletes nothing. It deletes only once
other headers take it to 15/16. A request asks for at most 1/32 beyond the first mark, so the batches in flight end below the second.
A change of scope lifts a source's limit only if [its declared headers would then stay](declined-headers-outlast-intent.md).

**A failed attempt.** Raising only the limits left the earlier claim with its whole history, and answers preferred that to newer ones.
They were true, but did not say `lacks_history`.

**Tests.** `a_full_table_stores_no_header_that_its_next_write_deletes`, `a_table_of_any_size_takes_no_more_of_a_flood_than_it_keeps_and_then_has_a_claim`
and `a_change_of_intents_fetches_trimmed_headers_only_if_it_frees_space` in `cairn-core/src/headers/tests/floods.rs`.

**Cost and limits.** A backlog that nearly fills a table takes more requests, each a second after the last. Newer headers still displace older ones,
however recently those arrived. Several links at once, or a table of a few blocks, can pass both marks in one step.
