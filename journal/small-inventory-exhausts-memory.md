# An inventory of 1.8 KB exhausted a station's memory

**Found** by the edge-case tester, a model, with a QUIC client that had a satellite's key. No honest node sends this.

**Symptom.** An inventory of 100 whole streams aborted a station that had 4 GB. With 10 streams, a second station grew by 500 MiB from the first one's report.

**Cause.** A set of aliases is run-length encoded, so 24 bytes list 16 million. The limits counted bytes and streams, and four places took time or memory by the alias:

| Place | Input | Now |
| --- | --- | --- |
| The table of which satellites hold what | An inventory, or a holder report | At most 262,144 blocks of 64 aliases for each input, and 2 million in all |
| The relay schedule | A booking | At most 524,288 aliases for each booking, 8 million in all, and 1,024 holdings for each alias |
| `Inventory::iter_items` | A demand's named payloads, or `Missing` | A set of over a million is first intersected with what the node holds |
| `Backbone::remove_first_copies` | `Stored` | An intersection |

Only the first was reported. We found the others by following every decoded set to its uses.

Closing the link above some number of aliases was rejected: receipts and stations' inventories rightly list any number, and a record is relayed by honest nodes.
Keeping only the aliases that the station holds was rejected too, because a report can arrive before the payloads that it names.

**Cost.** What exceeds a bound counts as not held or not booked, so stations may load a duplicate. A satellite reaches the first bound only with over 262,144 payloads that are all scattered, or 16 million consecutive ones.

**Test.** `sets_of_billions_of_aliases_are_not_expanded`, in `cairn-core/src/tests/peer_input.rs`, passes 2^36 aliases in every message and record of the control protocol but those of headers, to every role. Without the fix it had not ended after 20 s.
