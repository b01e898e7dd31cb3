# A pull across a delegation dropped the operator's changes, or reverted the areas

Found by a tester (a model) on real processes of 0.5.0, in two scripts. The manual had stated a part of it as a limit.

**How it showed.** A backup from before `fleet delegate` retracted an observation. The advised pull dropped that, and printed it as a pulled undo. And after `fleet pull --root-only`, a plain pull kept the backup's areas, which the next publication put in force.

**Cause.** Under a later signing key, the pull replaced all the directory's retractions, because they may be a thief's. And signing the void pages of areas again gave them the present number, so they counted as the latest change.

**Fix.**

- A directory that has never had a signing key has no thief's entries, so its retractions are merged as usual.
- The pull warns of each change that loses to a later key although it is later by the clocks. That survives an interruption.
- A pull signs void areas with the lowest number of the generation. They lose to any station's, and a publication that would revert those is refused.

| Option | Why not |
| --- | --- |
| Let the clocks decide between generations | Tried. Numbers run ahead of the clock after quick commands, so in the test a backup's old retraction beat the later undo, and hid a hazard. |
| A change number inside the pages of areas | Nodes compare versions, so the reverted areas would still spread from a bundle. |

**What remains.** Areas that the operator replaces in an old backup win, and `fleet publish` lists what that changes. So does a plan, if it enters the fleet through a bundle or an outdated station; a current station refuses it. Nodes cannot keep both, and each is the operator's latest complete statement.

**Tests.** The three tests of pulls in `cairn-operator/tests/operator/delegation.rs`.

**Cost.** None in a running fleet. Commands in quick succession can cause a needless warning.
