# One key in `properties` made answers unreadable for the Rust client

**Found** by a tester of the fix for exact `properties`, a model. A put with `{"$serde_json::private::RawValue":1}` got status 201.
Every query of that ground then failed in the Rust client and in `cairn query`. The put also escaped the limit on depth.

**Cause.** The client keeps `properties` as a raw value, and serde_json refuses one with an object that starts with that key.

**Fix.** Such a put gets status 400. In an observation that an earlier release has accepted, responses give the key without its
`$`, or empty `properties` if the key is spelled with escapes; the signed header is unchanged. A first attempt spelled the key
with an escape, which serde_json also refuses.

**Test.** `a_key_that_the_json_parser_reserves_is_refused` in `crates/cairn/tests/api/exactness.rs`.

**Cost.** An answer parses the `properties` that have a `$` or a backslash.
