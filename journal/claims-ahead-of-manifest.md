# Claims that travelled ahead of their manifest

Found by the custody tester and the operator tester, both models, on real processes of 0.3.0.

**How it showed.** After `fleet replace-key`, `fleet revoke` or `fleet revoke --undo` of a station:

- An origin deleted observations that only one station held.
- A robot on a lasting link never heard of a save, and filled up.
- A station with a new disk listed an empty archive as whole.

**Cause.** Records travelled in the order of their kinds, so incarnations (10) and receipts (30) preceded the manifest (60). A record with a new key, or of a readmitted
station, failed authentication. It was requested again only if its author's *index* was unknown, and a peer announces a version once per link. A revocation arrived behind
the receipts that it should have preceded. The driver also applied a page only after a batch of events, and after the review of custody that ends each batch.

**Fix.**

- Pages of members and revocations travel directly behind the incarnations records, and the driver applies one before the next event.
- A receiver drops receipts and summaries while the link has an announced page or incarnations record outstanding, or an incarnations record whose key it lacks. It requests them
  again afterwards. That holds with a sender of 0.3.0 too, and a pass that ends early leaves no receipt that a satellite could carry on without the news.
- Every rejected record is requested again after a manifest that lists its author.
- A sender that has learned of a page since its announcement announces it before it answers a request.

| Option | Why not |
| --- | --- |
| The whole manifest first | Plans and areas are megabytes, and would delay every receipt. |
| Pages ahead of the incarnations too | A readmission would make old receipts count until the record that voids them arrives. That record goes first, waits in memory, and is accepted in the same step as the page. |
| Block on every rejected record | Peers keep a revoked station's records for good, so nothing would be saved after any revocation. |
| Keep the dropped receipts, in place of their keys | A station with a new disk would buffer the fleet's receipts without a bound. |

**Tests.** `cairn-core/src/tests/manifest_order.rs`.

**Cost.** From a sender of 0.3.0, the receipts of the pass that brings a page travel twice. A link carries no receipts while it has a station's key that the manifest lacks.
