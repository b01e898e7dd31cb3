# Large numbers in `properties` came back rounded

**Found** by the clients tester, a model. A 128-bit integer was exact in a query, and a float in a single observation, the
listing, STAC and exports.

**Cause.** Only queries copied the stored text. The other responses, and the Rust client, went through `serde_json::Value`.

**Fix.** `Header::properties` is a `Properties`, which keeps the text beside the parsed map. `#[serde(flatten)]` parses what it
buffers, so the two types that flatten a header read their object twice instead. The feature `arbitrary_precision` was rejected,
because it changes numbers for every crate of a program that links the client.

**Test.** `properties_keep_their_numbers_in_every_response` in `crates/cairn/tests/api/exactness.rs`, which failed before the fix.

**Cost.** The Rust field has a new type, which dereferences to the old one. Members appear in the order of the put, and not
sorted.
