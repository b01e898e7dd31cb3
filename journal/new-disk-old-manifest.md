# A new disk had only the manifest of the enrolment

Found by the operator tester, a model, on real processes of 0.3.0.

**How it showed.** After `fleet init-disk`, a node whose peers had all been enrolled after it never linked again. A station compared with a station that had since been revoked, refused its successor, and listed an empty archive as whole.

**Cause.** Later manifests were stored only in the data directory. A node refuses an index that its manifest lacks, and dials only the addresses in it.

**Fix.** After the transaction that stores them, a node copies the pages of members, settings, retractions and revocations to `received.records` in its bundle, and every command that loads the bundle reads that file.
It is not `manifest.records` itself, which copying the bundle again would replace. The copy follows the transaction, so that a readmission is never on disk without the incarnations record that came with it.

The file does not help if the bundle is read-only or restored too, or if the peers were enrolled while the node was down. The node then [asks a refused peer](refused-peer-has-later-manifest.md).

**Test.** `station_with_a_new_disk_recovers_from_peers_that_were_enrolled_after_it` in `cairn/tests/operator/restarts.rs`.

**Cost.** One synced write for each change of those pages, outside the quota.
