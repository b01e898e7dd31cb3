# A watch dropped saved hazards without a warning

Found by a tester (a model) on real processes of 0.5.0.

**How it showed.** A station was restored from a backup while its peers were out of reach. A watch then got `reset` with empty lists, so 5 of 5 saved hazards left the client's map. A query said `catching_up`; the watch did not.
`apply_changes` kept the earlier claim, so `check_limits` passed on the emptied answer.

**Cause.** A watch's response had no such member, and the clients kept a claim about entries that they had discarded.

**Fix.** The response has `catching_up`, read as for a query, and `cairn watch` prints it. In Rust and Python, `apply_changes` copies it, and clears the claims after it or after `reset`.
The flag alone is not enough: a restored robot never says `catching_up`, and a reset also follows a change of the ground, for which the old claim says nothing.

**Test.** `a_reset_or_catching_up_in_a_watch_fails_the_check_until_the_next_query` in both clients, and `a_watch_says_that_a_station_is_catching_up` in `cairn/tests/api/commands.rs`.

**Cost.** After a reset, a check needs a new query, as the manual already required.
