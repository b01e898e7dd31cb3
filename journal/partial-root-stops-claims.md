# One root without its pages stopped every station's claims

Found by a tester of [the claims' manifest](claims-need-their-manifest.md), a model. That change caused it.

**How it showed.** On real processes, one node that held only the root of an unpublished manifest spread it, and no station claimed until `fleet publish`. The root travels first, so a pass that ends early is enough:
that of a robot whose bundle has an unpublished retraction, or of a station that then dies.

**Cause.** Every station suspended its claims while it lacked a listed page of members, settings or retractions, whether or not any station had it.

**Fix.** The rule is for a station that has lost its manifest. It now holds only from a start until the first claim, and ends once the station has caught up. Otherwise the station claims under its last complete manifest, whose number its answers state.
That claim is as true as without the root, and crosses no link to a node with other retractions.
Once any station has the whole of a later manifest, [its states do not count](wiped-holder-escapes-claim.md#a-new-holder) at one that lacks a page, so that one stops as soon as it needs them.

| Option | Why not |
| --- | --- |
| Relay a root only with its pages | Nodes of 0.4.0 relay it anyway, and a node without a root needs it first. |
| Suspend every station that catches up | Beside one dead station, that is every station which has restarted. |

**Tests.** `cairn/tests/operator/rollouts.rs`. It replaces a test that required two running stations to stop.

A [later fix](claim-outruns-missing-page.md) has replaced this rule.

**Cost.** A station that restarts while another is dead and a root lacks its pages still makes no claim until a publication, and counts as unheard.
