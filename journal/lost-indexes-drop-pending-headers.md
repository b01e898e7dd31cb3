# Stations that lost their indexes forgot their pending headers

Known from reading, and shown by a tester (a model) on real processes of 0.5.0.

**Symptom.** Two stations listed a hole as pending, and its origin went out of reach. After both had lost their index files, 39 of 40 answers passed the check without it.

**Cause.** Only the index had a recent pending header, and the stations' lists are control records, which are in the index too. A [rebuild's salvage](rebuild-drops-pending-headers.md) needs a readable index, and takes at most 256 MiB.

**Fix.** Before a station stores a batch, it appends the aliases, ground, kinds and times of each block's headers to the file `pending-headers`. At every start, whatever that names and the station has neither as a header nor as a payload is a gap.
So one rule covers a lost index, an unreadable page, the limit of the salvage, and a crash that drops the last writes. A compaction removes the payloads that have arrived. A start without an intact file fills it from the table, which also serves the upgrade.

| Rejected | Why |
| --- | --- |
| Writing the headers to the segments | It changes the format, and a station never frees a segment's records, so a flood would take space for good. |
| Logging the received batches | Their replay needs the manifest of that time, and they cannot be compacted without being decoded. The headers would return, though, where a gap needs a peer or a retraction to end. |
| A snapshot by the state machine | It would lag by its period, and rewrite every pending block each time. |

**Cost.** About 100 bytes and no sync per received block. The first start after the upgrade looks up the payloads of the whole table once.

**Limit.** As in the table, a power loss can drop the last appends. If every station loses its whole disk, none knows of the header.

A robot's rebuild forgets its evicted corrections, and needs no such log: its claims go with the index, and the next one follows the corrections' headers (646 answers in 2 runs of that tester, none passing wrongly).

**Tests.** The two tests of the log in cairn-store's `tests/store/header_table.rs`, and `a_header_that_was_lost_with_the_index_is_a_gap_until_it_arrives_again` in cairn-core.
