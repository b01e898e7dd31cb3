# Decisions in the HTTP API

These were settled by reasoning and then tested; the alternatives were not built.

**Refusing an upload.** A node knows from the headers that a put is too large or does not fit. If it answers and
closes, a client that writes its whole body before reading sees a reset, which means "outcome unknown", in place of 413
or 507. Reading the body before answering would delay every refusal. So the node answers at once, and discards the rest
in the background for up to 10 s, unless the client is waiting for `100 Continue`. Python's `requests` got its 413 for
64 MiB plus one byte in 80 ms.

**Chunked uploads.** Admission needs the size. Reserving `max_payload_bytes` would evict 64 MiB of cache for a small
note, and buffering in memory would use a robot's whole memory budget. They go to an unnamed temporary file first.
Uploads with a length stream into the store: after a 64 MiB put and 322 watershed queries, the node's peak resident
size was 37 MB.

**Whole or an error.** A payload is verified before its response starts. Up to 8 MiB it is then sent from memory, so
no eviction can interrupt a slow reader of a normal observation (at most 5 MB). Larger ones are streamed, and a failure
closes the connection short of `Content-Length`.

**Strict input.** A misspelled kind, an empty `kinds` list or an unknown area would give an empty answer, and an ignored
`radius=50` would store a wrong, immutable header. All are refused. A put of an unknown kind is accepted with a warning,
because the robot's manifest may be older than its software.

**Scopes** follow from the method and path in one middleware, so a new route is closed by default. A test walks the
OpenAPI document and tries every operation with every scope.

## A bug that the tests found

Restarting a node inside the test process failed with "data directory is in use" in 11 of 40 runs. Without the tests
that spawn the command line it failed in 0 of 40, which ruled out a lingering store handle: a forked child shares the
`flock` until it calls `exec`. The store now unlocks explicitly, and 40 runs on two cores passed.
