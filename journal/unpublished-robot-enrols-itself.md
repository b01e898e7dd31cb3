# A robot that was never published enrolled itself, and locked out one in service

Found by a tester of the fix for [refused peers](refused-peer-has-later-manifest.md), a model, on real processes. That fix caused it.

**How it showed.** `spare` was enrolled in a directory that was then lost, and `scout` got its index from the backup. A satellite met `spare` before it had received the manifest with `scout`. Afterwards it refused `scout`, although it had that manifest.

**Cause.** Any node took a newer page from an unlisted peer, and in a clash the lower version won. Nothing in a page told whether it had ever been in force.

**Fix.** Each node and kind is signed as *pending*. Once a station's manifest has passed the check of descent, `fleet publish` signs them again as *published*. The mark is a field of the entry, so it travels, merges and is stored with its page.

- In a clash, a pending entry loses to any other, whatever the versions. The loser's observations [still verify](node-index-clash.md).
- An unlisted peer's pages are applied only if its entry is published, or it holds an incarnations record of a listed station. That record comes only over a link, so the peer is not the only witness of its admission.
  It covers enrolments of 0.3.0, which have no mark, and fleets whose manifests travel only in bundles.

| Option | Why not |
| --- | --- |
| Pages of an unlisted robot only on a node without links | It was the first fix. It left this bug at a node's first link, and [locked out robots in service](linked-new-disks-refuse-all-robots.md). |
| The mark as a record of its own | A superseded page needs its superseded mark, and 0.3.0 relays only the highest. |
| Dropping a page once a later one clashes | If it was in force, its robot's observations would stop verifying. |
| Counting entries of 0.3.0 as published | An abandoned bundle of 0.3.0 would displace a node in service everywhere. |

**Tests.** `unpublished_node_does_not_enrol_itself_at_a_station_without_links` and `station_with_a_new_disk_admits_a_robot_that_has_been_in_service_without_a_publication` in `cairn/tests/operator/admission.rs`;
`published_node_or_kind_keeps_its_index_in_any_order_and_through_a_pull` in `cairn-operator/tests/operator/backups.rs`; `tests/cases/unpublished_node_displaces_on_lagging_satellite.py`.

**Cost.** Two bytes per node and kind, and one more manifest number for a publication that adds any. The operator's `cairn` of 0.3.0 refuses to sign a manifest with the field, and nodes of 0.3.0 ignore it.
The mark is signed before it is sent, so it is wrong from a publication that fails after the check until its repeat. A peer that has never had a link, and whose bundle precedes its publication, cannot bring a node its manifest: it is no different from `spare`.
