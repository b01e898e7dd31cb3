# A watch kept its slot after its client had closed a TLS connection

**Found** by a clients tester, a model. After curl had abandoned 64 watches, new ones got status 429 for 46 s.

**Cause.** The node peeked at the TCP socket for the end of the input, where the unread `close_notify` looks like data.

**Fix.** With TLS it also peeks at the decrypted input.

**Test.** `a_watch_ends_when_its_client_closes_its_tls_connection` in `crates/cairn/tests/api/access.rs`, which failed before the
fix.

**Cost.** None.
