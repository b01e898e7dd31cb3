# Receipts for payloads that a station cannot read

The emptied archive was a known gap, which the storage2 tester reproduced. The storage tester found the bit rot. Both are models, and used real processes.

## How it showed

A station's archive was emptied. The station reported the error, its receipts went on counting, and the origin evicted ten observations that one station held.
MinIO reports an object that fails its checksum as `503 SlowDownRead`, which counted as a rate limit, so that pack stayed an outage for ever.

## Cause

An empty location cannot be told from an unmounted one, and the design resolved that doubt in favour of the receipt.

## Fix

The store reports which payloads are unreadable: those of the packs whose last check failed, or all but the local ones. The station voids its receipts for them as
for a loss, keeps their rows, and signs again when they are readable. Status 503 is a rate limit only with the code `SlowDown`, so any other that persists for one pack is a loss.

| Option | Result |
| --- | --- |
| List all packed payloads in an outage | 550 million rows a year. The complement, what is local, is bounded by the disk. |
| List them only for live streams, and follow revivals | A revived stream could be signed before the list reaches it. |
| Void a retired stream's receipts only when it revives | A satellite may already carry them to the origin. |
| Treat an outage as a loss | The station would fetch its whole archive again after each one. |

The scan of the local rows runs outside the writer. The rows that arrived meanwhile are added in a transaction, or the station could not sign for them until the outage ends.

## Tests

`receipts_do_not_count_for_unreadable_payloads_until_they_are_readable` and `outage_of_the_whole_archive_voids_the_receipts_of_retired_streams` in the core;
`an_outage_names_the_payloads_that_cannot_be_read_also_after_a_restart` and `status_503_for_one_pack_beside_readable_ones_is_a_loss` in the archive.

## Cost

An outage that outlasts the client's retries costs a new incarnation and a round of receipts for all live streams, and the fleet treats it as one station's loss.
With two stations, origins take the affected observations back into custody, and may refuse captures until the outage ends. Satellites may relay payloads that the station has.
