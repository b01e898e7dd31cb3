# A certificate with a byte order mark was called a wrong pair

Found by the dashboard tester, a model, with `cairn node --check`. It refused such an `api.crt` as "not a valid pair: peer sent no certificates".

**Cause.** The PEM parser skips text that does not start a section, and the mark precedes the first one's `-----BEGIN`.

**Fix.** The mark is removed from the certificate and the key. A file without a certificate, such as one in UTF-16, is refused as that.

**Test.** `a_certificate_and_a_key_may_have_a_byte_order_mark` in crates/cairn/tests/api/access.rs.
