# A claim arrived before a redrawn area, or a kind that became distinct

Found by the core tester, a model, from a lead of the answers tester, on real processes with 30 ms of delay on the link.

**Symptom.** While a robot was out of contact, the operator enlarged a valley, so that it included a thaw hole. In its next pass the robot got a claim from
after that change, and the pass ended before the page of areas arrived. Its answer for the valley passed `check_limits` without the hole, which the station listed.
Making a kind distinct had the same effect, if the robot already had the observation's summary. A newly added kind did not: the robot got its header, and listed it.

**Cause.** As with [a retracted id](claim-outruns-retracted-id.md), a claim is faster than a page of the manifest, and waited only for agreement on retractions.
Areas can take several passes to arrive.

**Fix.** The hash in a request also covers the areas' names and vertices. A sender also makes no claim to a peer for which one of its distinct kinds is not distinct.
Release 0.3.0 states its distinct kinds too, but no hash, so it can still get a claim ahead of its areas.

**Cost.** After a change of the areas, `complete_through` advances on a link only once both ends have all their pages. Earlier claims stay valid.

**Test.** `no_claim_reaches_a_node_that_lacks_a_redrawn_area_or_a_distinct_kind`.
