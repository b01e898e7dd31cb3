# Dropped idle connections failed requests to the object store

Found by a tester of the fix for [slow reads](parallel-reads-time-out.md), a model, on real processes.

**How it showed.** After a burst of parallel reads, a request to a working S3 server failed four times in 0.4 s with "error sending request". The station reported that in `archive.error`, and an export could end with status 503.

**Cause.** The tester's proxy did not pass on the server's close of an idle connection, as a firewall that forgets one does not. The client kept idle connections for 90 s, and each retry took another dead one.

**Fix.** A connection that has been idle for 10 s is not used again.

**Cost.** A request after a longer pause needs a new connection.

**Test.** `request_after_a_pause_uses_none_of_the_idle_connections` in `crates/cairn-archive/tests/archive/transfers.rs`.
