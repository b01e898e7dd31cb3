# Deep `properties` made answers and exports unreadable

**Found** by the clients tester and the answers tester, both models. One put with 124 nested arrays got 201. `cairn query` on
other robots and every `cairn export` then failed with "recursion limit exceeded", also after a retraction. A later clients
tester, a model, broke `cairn intent list` in the same way, and Python's `list_intents` with a time in the year 0.

**Cause.** The node checked the depth of the properties alone. A response embeds them four levels down, and the Rust client parsed
it with the same limit of 128.

**Fix.** The Rust client reads `properties` as text and parses that separately, so what is archived is readable. A put or intent
with over 112 levels is refused, which protects the clients of 0.3.0, and so is an intent with a time before the year 1.

**Test.** `the_client_reads_the_deepest_properties_that_a_header_can_have` and
`input_that_some_client_could_not_read_back_is_refused` in `crates/cairn/tests/api/exactness.rs`. Both failed before the fix.

**Cost.** A put or intent of 113 to 128 levels gets status 400. An intent that 0.3.0 has accepted stays as it is until it is
deleted.
