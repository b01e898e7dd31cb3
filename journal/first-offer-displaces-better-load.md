# A station's worthless offer displaced a better load

**Found** by [the fault search](fault-search.md), and confirmed on a state machine.

**Symptom.** One delivery with a score of 1e-11 made a full satellite evict three of another station's, with scores of 1e-7.

**Cause.** Only the deliveries of the same contact were spared, and an offer's score played no part in eviction.

**Fix.** An offer that scores below `min_predicted_score`, the least for which a robot is sent a prediction, displaces no delivery whose own offer reached that score. Named payloads are exempt.
The refusal is not remembered as a failed ranking, so the next offer is judged anew.

**Limit.** Above that score a link's first offer still gets space, whatever it displaces. Promise 4 counts that cache as free for an important observation of a declared area,
and the satellite cannot tell one from its score. So we did not compare scores in general.

**Tests.** `first_offer_of_a_station_displaces_no_delivery_of_a_higher_score` and `first_offer_of_a_station_gets_space_unless_it_is_negligible_beside_a_useful_load`, in `cairn-core/src/tests/eviction/staging.rs`.
