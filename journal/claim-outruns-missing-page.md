# Checks passed without a hazard that a known manifest restored

Found by a tester (a model) on real processes of 0.5.0; the audit had noted it by reading.

**How it showed.** A saved hazard was retracted, and the operator undid that. Only the new root reached the stations. 25 of 30 answers passed without the hazard, under claims from after the root's arrival, while every node warned of the missing pages.

**Cause.** A root said only that pages were missing. Stopping for any missing page [had let one robot's bundle stop the fleet](partial-root-stops-claims.md), so stations stopped only at a start. That rule was too wide for a harmless page, and too narrow for an undo.

**Fix.** The root summarises what decides which hazards an answer lists (`cairn-node/src/fleet/manifest/hazard_rules.rs`). Any node that lacks pages compares the summary with the manifest that it applies. If they can add a hazard, its fleet gets a `ClaimBlocker`: a station makes no claim, and no node's answer states one. The station goes on publishing states. The rule for starts is gone.

| Option | Why not |
| --- | --- |
| A flag in the root: "undoes a retraction" | The next root lacks the flag, and a node may have missed both. |
| For each page, the lowest version that has every such change | After a pull, another copy's page has a higher version than the change that it lacks. |
| Stop for every missing page of retractions | Most retractions only remove. But the operator's directory cannot tell: retracting a withdrawal restores its hazard. |
| Apply the retractions that the root lists | A second way for a retraction to take effect, which 0.5.0 would not follow. |
| A hash of each area in the root | 64 KB for 8,192 areas, ahead of every revocation. |
| **Digests of the content, the 16 latest retractions, and the digests of 8 sets of areas** | Chosen. It is independent of history, apart from the areas. The node asks its store whether a listed retraction that it lacks covers a correction, and asks again for each later arrival. |

Looking for the same mistake found more changes than the undo that add a hazard: a robot's revocation (its withdrawals end), an undone confirmation, a new distinct kind, a longer history, a redrawn area, a new station, and a replaced signing key.

**Tests.** `missing_pages_block_claims_only_if_they_can_add_a_hazard` in `cairn-operator/tests/operator/rollouts.rs` has 21 changes. `cairn/tests/operator/rollouts.rs` shows on real processes that checks fail and resume for an undo and for a retracted withdrawal, and go on for a harmless retraction, also after a restart beside a dead station. They replace the test of the rule for starts.

**Cost.** A root grows by about 110 bytes with the default kinds, and by 36 for each listed id. If the only holder of such pages is a robot between passes, all checks fail until its next pass or a `fleet publish`; each status says so. The same holds for any missing page of a root that 0.5.0 has signed. While a page of retractions is missing, a node reads its corrections once. The operator's commands of 0.5.0 refuse a directory with the new root.
