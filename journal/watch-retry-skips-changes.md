# A watch without a cursor skipped changes when it was retried

**Found** by the clients tester, a model. `cairn watch` never printed a hole that arrived while the node restarted during its
first 25 s.

**Cause.** Without a cursor a watch starts now, so a retry started later. Both client libraries had the same fault.

**Fix.** The Rust and Python clients first fetch a cursor with `timeout_s` 0, and wait with that.

**Test.** `a_watch_without_a_cursor_keeps_its_start_through_a_retry` in `crates/cairn/tests/api/retries.rs` and in
`tests/test_python_retries.py`. Both failed before the fix.

**Cost.** One more request at the start of a watch.
