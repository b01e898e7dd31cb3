# Parallel reads from a slow object store timed out for ever

Found by the object storage tester, a model, on real processes.

**How it showed.** Over a link of 4 Mbit/s to S3, twice the rate that the timeouts assume, `cairn export --payloads` got none of 8 payloads of 5 MB in two attempts. One at a time, all arrived.

**Cause.** Each read had a timeout for its own size, but eight shared the link. Only [uploads](silent-archive.md) adapted to that.

**Fix.** A read of a range times out only after 15 s without a further part of its response, or of 256 KiB of a file.
That alone was not enough: the station answers once it has verified the payload, so the same export then reached the client's timeout of 60 s.
While the node answers other requests, the Rust client gives a download one more timeout for each 256 KiB, as it does for an upload.
Sending unverified or partial payloads earlier was rejected, because a failure could then only close the connection.

**A failed attempt.** At first the commands fell back to one download at a time after a timeout. The station finishes abandoned reads, so each repeat added to the load of the link.
A tester of that fix, a model, ran the export on real processes, and also found that [dropped idle connections](idle-connections-exhaust-retries.md) failed requests. The whole script took:

| Link | The bytes alone | With the fallback | With the fix |
| --- | --- | --- | --- |
| 4 Mbit/s | 80 s | 290 s twice; another run failed | 94 s |
| 1.5 Mbit/s | 213 s | 772 s, and the pack was reported as unreadable | 228 s |

**Cost.** A server that sends a few bytes every 15 s holds a read for as long as it does so; the limit of 32 stalled reads bounds that.
A download from a node whose disk hangs while its API responds fails only after up to 33 timeouts. Other clients that download in parallel need a longer timeout on such a link.

**Tests.** `parallel_reads_of_a_slow_link_outlast_the_timeout_of_one` and `read_that_stalls_times_out` in `crates/cairn-archive/tests/archive/transfers.rs`, and `download_may_start_later_than_the_timeout_while_the_node_responds` in `crates/cairn/tests/api/retries.rs`.
