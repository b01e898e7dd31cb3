# A signed root lists the manifest's pages

**Problem.** A manifest signs only its changed pages, so a node could not tell what it lacked. It reported the new number with the first page, and applied mixtures of old and new areas.
`tests/cases/partial_manifest_is_reported_whole.py` showed it on real processes of 0.4.0. The [sum of versions](partial-manifest-counts-as-rolled-out.md) had mended only the alert.

**Decision.** The operator signs a root with every change: the key, version and fingerprint of each page. A node reports number N once it holds each page of root N, or a later version.
Members, settings and retractions still apply on arrival, because a revocation must not wait for the areas. Until the newest pages are complete, the node keeps the last complete ones, in memory and in `complete.records`.
Its archive and an import get only those areas, and so does a pull.

| Choice | Why |
| --- | --- |
| The root is section 0, and travels with the pages of members | As section 7 it would follow them. A node that has never had a root would then report the first rooted manifest with its first page. |
| Each page of areas states the count and the hash of its set, and every change signs all of them | The root alone was the first design. But the highest root can come from a backup, and list older areas than the fleet has. "That page or a later one" then accepts every mixture, and "exactly that page" never completes, because later versions replace it on every node. |
| Fingerprints in the root, not hashes | Each page is signed already. The fingerprint orders pages of one version as the exchange does, so a node with the other page of that number is not stuck. |
| A manifest that only lacks its root keeps its number | The first `fleet publish` after the upgrade then changes nothing that a node or an alert shows, unless it marks nodes as published. |
| `complete.records` counts only once the store has all its pages | The file is written before the store's commit. Applying its pages could readmit a station ahead of the incarnations record that voids its receipts. |
| A pull leaves partial areas out | Signing the last whole ones above them would revert the other copy's change. Refusing the pull would block for good if the rest never arrives. Now `fleet update --areas` overrides them. |

**Cost.** The root has 12 to 20 bytes per page, and one more entry in the first announcement of a link. A change of one area resends all of them, not only the pages from that area on.
A peer of 0.4.0 has no fingerprint for the root, so it requests it again on each link.

**Limits.** A manifest that 0.4.0 has signed has no root, and is numbered as before. So is the first rooted one, between its page of members and its root, if a node of 0.4.0 relays it.
If two copies of the directory sign different areas with one number, nodes keep whichever whole set they have until a pull, which signs the areas again.

**Tests.** `cairn-operator/tests/operator/rollouts.rs`, which includes the directory of each release, and the script above.
On real processes, a chain of six nodes that alternated between 0.4.0 and this change spread manifests and plans in both directions, each in at most 1.4 s.
