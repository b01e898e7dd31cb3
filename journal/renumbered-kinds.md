# Two kinds with one index

Found by both core testers, models, on real processes of 0.3.0.

**How it showed.** Two copies of the operator's directory each added a kind, and a pull gave one of them the other's index.

- A robot's claim for the old kind counted for the new one, and `check_limits` passed without ten hazards.
- A station skipped headers by the age limit of the kind that had taken their index, and claimed completeness.

**Cause.** Claims, marks, omissions, blocks of headers, intents and watches name kinds by index, and nothing recorded what an index meant. Two nodes with different manifests also exchanged claims.

**Fix.** The table stores hashes of the kinds' names with its marks, and each request has them.

- A node that receives a request with other names at its own indexes exchanges no headers on that link.
- A node whose indexes change, while it runs or at a start, withdraws its claims and deletes the blocks of those kinds. A query ignores marks with other names at once. The new hashes are written
  only after the last deletion, so a crash repeats the work. It also closes its links, and derives the kinds of its items, intents and watches from their names again.
- The upgrade lists each stored header under the index of its name, for tables that 0.3.0 has left with old indexes.

| Option | Why not |
| --- | --- |
| Kinds identified by a hash | Sets of kinds are 64-bit masks in messages that 0.3.0 must read. |
| Each node keeps its own order | Every message with a kind would need a translation. |
| A restart whenever the order changes | It would drop the clients of a whole fleet for a change of the manifest. |

A peer of 0.3.0 sends no hashes, so its request is served as before. Its claims are ignored for other reasons.

**Tests.** `cairn-core/src/headers/tests/renumbering.rs`, `manifest_that_renumbers_a_kind_closes_the_links_and_one_that_adds_a_kind_does_not` in `cairn-core/src/tests/manifest_order.rs`,
and `intent_follows_its_kind_to_another_index` in `cairn-node/src/area_intents.rs`. No test covers a watch that waits during the change.

**Cost.** Four bytes per kind in each request. Nodes on different branches exchange no headers until the pull. Afterwards a station's claims for undeclared ground reach back only to the deleted blocks.
