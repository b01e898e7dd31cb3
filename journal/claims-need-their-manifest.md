# A claim counts only under the manifest that it was made under

**Problem.** A node with [a new disk and an old bundle](new-disk-admits-revoked-robot.md) answers under an old manifest, and nothing in its answer said so. By reading, two more paths let a claim outrun its manifest.
Links compared only digests of retractions, areas and kinds, which every new setting had to join. And a claim is stored in another transaction than the manifest's pages, so a crash between them could keep the claim and lose an undone retraction.

**Decision.** Answers state the number of the last [complete](manifest-root.md) manifest, and three rules tie claims to it:

| Rule | Instead of |
| --- | --- |
| A request states the requester's number, and gets no claim from a node with a higher one. That holds on every hop, so the claim needs no number. | A number in the claim. A robot would replace a valid claim by one that does not count yet, and have none if the pass ended before the pages. |
| Stored claims carry the number at their write, and are void under a lower one. | One transaction for both, which would put the table of headers behind every commit. |
| A station makes no claim while the newest root lists members, settings or retractions that it lacks. | Waiting for the areas too. One bundle whose pass ends halfway through them would stop every station's claims until its next pass. |

A robot keeps an earlier claim while a later manifest arrives: it is as true as without that news, and ages as usual. The digests stay, because two copies of the directory can give one number to different manifests, and 0.4.0 states none.

**Cost.** 7 bytes per request. The third rule let one root without its pages stop every station, so it [now delays only a station's first claim](partial-root-stops-claims.md).

**Tests.** `no_claim_reaches_a_node_with_an_earlier_manifest` and `stored_claim_does_not_count_after_a_start_under_an_earlier_manifest` in the core, and `cairn/tests/operator/rollouts.rs` on real processes.
