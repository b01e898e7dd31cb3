# Four recorded limits of manifests, tried again

The journal and the manual of 0.5.0 stated these; a model collected them by reading.

| Statement | Result |
| --- | --- |
| An [unreadable record](unreadable-scan-hides-own-hazards.md) hides its stream's captures in a contested period | **Fixed.** Every attempt read the stream's first record, so one bad sector hid the readable ones too. Attempts now go through the records in turn, one read each. Only a stream without any readable header stays hidden, and no answer could list that. Test: `source_of_a_stream_is_found_past_an_unreadable_record` in the store. |
| Nodes ignore [areas beyond the limits](signing-key.md#overlapping-areas), and say so once in the log | **Fixed.** The status warns for as long as that lasts. A query of such a name is refused, so it never answers wrongly. Release 0.4.0, which numbered the areas differently, no longer links. |
| A manifest that 0.4.0 has signed has no root, so its number rises with its first page | **No node can fix it.** Such a manifest with some new pages is, byte for byte, one that the operator could have signed. Only the operator can add the list, and every `fleet publish` or change with the root key does. No claim crosses a link between nodes whose retractions or areas differ. A root is no longer relayed by 0.4.0. |
| A new disk with an old bundle answers without later retractions | **No node can fix it** while it has no trace of them: it is in the state of a fleet without those changes. It has no claim until a peer with the same rules gives one, so its checks fail. With a trace, which is a root in `received.records` or from a peer, [they fail too](claim-outruns-missing-page.md). `station_that_has_lost_a_revocation_states_its_old_manifest_and_makes_no_claim` shows the first case. |

The last two are by reasoning, and await a second reader.
