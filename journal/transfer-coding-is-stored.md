# A put stored other bytes than its client meant

**Found** by the reports tester, a model, from a lead of the clients tester. With `Transfer-Encoding: gzip, chunked` the
compressed bytes became the payload, and with `Content-Range` a part became a whole observation. Both got 201.

**Cause.** The node examined only `Content-Encoding`, and the HTTP library removes only the chunking.

**Fix.** Both headers get status 400.

**Test.** `a_put_whose_bytes_would_be_altered_is_refused` in `crates/cairn/tests/api/exactness.rs`.

**Cost.** None.
