# A watch with another `since` or `select` omitted entries

Left open by [the fix for other ground and kinds](watch-ignores-changed-request.md), and shown on a real node by a tester of that fix, a model. With an earlier `since`, the watched answer lacked the older hazards.
With a later one it kept them, and a change of `select` did the same with superseded ones.

**Cause.** The cursor covered neither member, so the node compared two answers to the new request.

**Fix.** The cursor's hash covers `select`. The cursor also has its `since`. If that differs, the node computes the answer for both values, and resets unless they have the same entries and nothing has changed since the cursor.

**Rejected.** A reset for every other `since`. A client that watches the last 24 hours would never wait.

**Test.** `a_watch_with_another_since_or_select_equals_a_new_query` in crates/cairn/tests/api/watches.rs.

**Cost.** A watch with another `since` starts with two queries, or three if it resets.
