# A station's first offer displaces a better load

Found by [the fault search](fault-search.md), and confirmed on a state machine. **Open:** no fix has been tried.

**Symptom.** One delivery with a score of 1e-11 made a full satellite evict three of another station's, with scores of 1e-7.

**Cause.** Only the deliveries of the same contact are spared, and an offer's score plays no part in eviction.

**Test.** `first_offer_of_a_station_displaces_no_delivery_of_a_higher_score` is expected to fail.
