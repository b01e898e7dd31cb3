# Parameters that were not UTF-8 were altered

**Found** by the reports tester, a model. A Latin-1 client put `R%F8ros` and then `R%E5ros`. The first was signed with U+FFFD, and
the second counted as its repeat.

**Cause.** The parser of query strings replaces invalid bytes.

**Fix.** A parameter that is not UTF-8 after percent-decoding gets status 400.

**Test.** `a_put_whose_bytes_would_be_altered_is_refused` in `crates/cairn/tests/api/exactness.rs`, which failed before the fix.

**Cost.** None.
