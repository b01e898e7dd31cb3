# Parallel reads from a slow object store timed out for ever

Found by the object storage tester, a model, on real processes.

**How it showed.** Over a link of 4 Mbit/s to S3, twice the rate that the timeouts assume, `cairn export --payloads` got none of 8 payloads of 5 MB in two attempts. One at a time, all arrived.

**Cause.** Each read had a timeout for its own size, but eight shared the link. Only [uploads](silent-archive.md) adapted to that.

**Fix.** A read of a range times out only after 15 s without a further part of its response, or of 256 KiB of a file.
That alone was not enough: the station answers once it has verified the payload, so the same export then reached the client's timeout of 60 s.
After such a timeout, `cairn export` and `cairn import` download one payload at a time, and repeat it up to 8 times while the node answers a request for its status.
Sending unverified or partial payloads earlier was rejected, because a failure could then only close the connection.

**Cost.** The first timeout wastes a minute of the link. A server that sends a few bytes every 15 s holds a read for as long as it does so; the limit of 32 stalled reads bounds that.
Other programs that download in parallel need a longer timeout on such a link.

**Tests.** `parallel_reads_of_a_slow_link_outlast_the_timeout_of_one` and `read_that_stalls_times_out` in `crates/cairn-archive/tests/archive/transfers.rs`, and those in `crates/cairn/src/requests/download_queue.rs`.

**Not confirmed on real processes.** In the one run of the tester's script with both changes, on a loaded machine, the first export ended with status 503 after the station's requests through the script's proxy
had failed to be sent. The second had not ended when the run was stopped after 7 minutes. The cause of neither is known.
