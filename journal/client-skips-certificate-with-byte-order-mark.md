# The Rust client skipped a certificate that the node had read

Found by a tester of the fix, a model, by reading, and shown with the client against a node. A root certificate after a byte order mark was not trusted, and the node skipped a certificate after a second mark, which concatenated files have.

**Cause.** [The fix for the node](certificate-with-byte-order-mark.md) removed only a leading mark, and the client uses the same PEM parser.

**Fix.** Both remove every mark.

**Test.** `tls_listener_needs_a_client_that_trusts_it` and `a_certificate_and_a_key_may_have_a_byte_order_mark` in crates/cairn/tests/api/access.rs.
