# A repaired payload waits for the next pass (open)

**Found** by the fault search, once it drew docked robots with frequent intents: 1 of 400 seeds, with the core of 0.5.0 too. Simulated.

**How it showed.** A station began to send a docked robot the only payload of its declared area, and found it corrupt. It had the payload again from another station 2 s later, but did not send it in the remaining 155 s of the pass. That breaks the 20 s to the first payload.

**Cause.** Not traced. The link presumably still counts the failed transfer as sent. In that run, another station delivered the payload 73 s later.

**Test.** `station_sends_a_repaired_payload_in_the_pass_in_which_it_found_it_corrupt` is expected to fail.
