# A claim about summaries counted for headers

Found by the answers tester, a model. After a kind became distinct, a robot with the new manifest met a satellite with an earlier claim, and passed `check_limits` without a crack of 9 km.

**Cause.** A claim did not say which kinds it covered only by summaries. The only guard was a summary in a requested zone, and a long, thin footprint has its summary in another zone than its header.
A robot that repeated a claim had the same gap.

**Fix.** Each holder remembers the kinds of which it took summaries when it accepted the claim. It leaves those out for a peer that needs their headers. Sending the set instead would not protect robots of release 0.3.0, which would ignore it.

**Test.** `a_claim_about_summaries_does_not_count_once_their_kind_is_distinct`.

**Cost.** The kind has no claim until the new manifest has reached the station and the satellite.
