# A new fleet succeeds one whose root key has leaked

**Problem.** The manual's remedy for a leak was a new fleet. On real processes of 0.4.0, its station imported 0 of 70 observations: an envelope is signed with its origin's node index and key, which the new manifest lacked.

| Option | Result |
| --- | --- |
| The old root key signs its successor, as in TUF | Rejected: the thief can do the same. |
| Stations trust the old manifest for imports | Rejected on paper. Every node that later receives the observation must verify it too, and old indexes would clash with new ones. |
| Keep the disks, and replace only the CA | Not built. It saves copying the archive, but a disk and a bucket are bound to their fleet, and hold the thief's pages. |
| **`fleet init --previous`** lists each node under its old index and name, with its old keys as replaced ones | Chosen. No node changes, because replaced keys already verify history. Retractions, cutoffs, kinds, areas and the plan carry over. |

The new fleet's numbers continue above the old one's, because its entries keep their change numbers. `cairn import` recognises the predecessor's archived manifest by a member's key. It applies nothing of it, and prints the changes that the new manifest lacks.

**Limits.** The old node keys still verify, so a node whose bundle leaked with the root key needs a revocation. Every node needs a new bundle, and robots' unsaved observations travel by disk.

**Test.** `cairn/tests/operator/signing_keys.rs` imports the station's directory, the archive and the robot's disk that 0.4.0 has written.
