# Clients gave up before their timeouts

Found by a tester (a model): the first on real processes of 0.5.0, the second by reading. With a listener that never reads, `cairn put` of 0.5.0 gave up its attempt after 30.6 s, and now does after 60.1 s.

**How it showed.** `cairn put -` lost its capture in an outage of 27.5 s, although it promises to retry for 30 s. And an upload to a stalled node ended after 30 s, whatever `ClientOptions.timeout` was.

**Cause.** The retries also stopped after ten delays, which sum to 26.3 s, and before a delay that would cross `retry_timeout`. `intent list` and `intent progress` had the short timeout of read commands.
The Python commands had the same count. reqwest sets `TCP_USER_TIMEOUT` to 30 s, which Linux also applies to a closed receive window.

**Fix.** Both clients cut the last delay so that an attempt starts at `retry_timeout`. The commands set no count, and all of `cairn intent` retries for 30 s. The Rust client sets no `TCP_USER_TIMEOUT`.

**Test.** `last_attempt_starts_at_the_retry_timeout` and `upload_to_a_frozen_node_lasts_for_the_whole_timeout` in `cairn/tests/api/retries.rs`, and `test_a_command_retries_for_its_whole_retry_timeout`.

**Cost.** With the node down, `intent list` and `intent progress` fail after 30 s, not 3 s. An upload over a cut link fails after `timeout`, not 30 s.
