# Retries restarted the search for a payload that a full satellite accepts

**Found** by the fault search: in seed 39500726, simulated, a robot's first upload came after 35 s.

**Symptom.** The satellite was full, and had space only for the last and smallest of the robot's relayed copies. With 5% of a half-duplex link, the robot offered one payload per round trip, and needed 5 s to reach that one.

**Cause.** Each change of the link's shares, and the retry every 8 s, put the refused payloads back at the head of the queue. The satellite's reads failed, so its grants came and went, and the shares changed every
1 to 6 s. When the small payload was granted after 29 s, one more restart kept it waiting for 6 s behind the offers of higher ones. We had suspected the beam, which played no part.

**Fix.** Until the first payload has left, a link whose peer refuses for lack of space retries only when it has no unanswered offer. Other links are unaffected.
A wider window would shorten the search too, but would reserve all the space that becomes free.

**Tests.** `retries_do_not_restart_the_search_for_a_first_payload_that_a_full_peer_accepts` in `cairn-core/src/link/tests.rs`, and the seed as a regression scenario.
