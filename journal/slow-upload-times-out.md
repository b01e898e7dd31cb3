# A slow upload timed out while it progressed

**Found** by the clients tester, a model. `cairn put` of 3 MB through a forwarder at 256 kbit/s failed after 120 s, although the
node stored it.

**Cause.** The client sees progress only when the socket takes a block, and the buffers took all 3 MB at once.

**Fix.** While an upload shows no progress, the client sends an `OPTIONS` request in each timeout, and goes on waiting if the node
responds, once for each 256 KiB. A fixed allowance by size was rejected, because a frozen node would then hold a put for many
minutes.

**Test.** `buffered_upload_may_take_longer_than_the_timeout_while_the_node_responds` in `crates/cairn/tests/api/retries.rs`, which
failed before the fix.

**Cost.** On a node that responds but whose disk hangs, a put of 8 MiB or more times out after 33 minutes.
