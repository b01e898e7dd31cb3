# The Python client sent its token for 127.0.0.2 to a proxy

**Found** by a clients tester, a model, as a lead.

**Cause.** Only three spellings of the loopback address bypassed `HTTP_PROXY`.

**Fix.** Every loopback address does, as in the Rust client.

**Test.** `test_no_loopback_address_uses_a_proxy` in `tests/test_python_retries.py`, which failed before the fix.

**Cost.** None.
