# Decisions in the HTTP API

The first five were settled by reasoning and then tested; the alternatives were not built.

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

## Pins against puts

On a robot whose cache is all listed, a put must evict a listed payload, be refused, or wait. It evicted, and the audit's
fetch got 404. A query that ran while the state machine chose its victims could lose a payload in the same way.

| Option | Result |
| --- | --- |
| Refuse the put | Not built: it loses a capture to keep a cached copy. |
| Truncate answers, so that unpinned space remains | Not built: it hides data that is on board, and enough puts use up any reserve. |
| Delay the deletion until 3 s after the last query that listed the payload | No 404 in 14,516 fetches of three audits. Later queries omit the payload, so they cannot extend the wait. |
| **The same, and evict up to 16 MiB ahead of puts after a query** | No 404 in 9,701 fetches of two audits. |

We expected waits to be rare. But the audit's smallest robot has 7 MB, and is queried every 0.4 real seconds. With the delay alone,
14 to 19% of its puts waited over half a second, and its client sent 185 to 215 puts, against 445 to 508 on the other robots.
In two of three runs it then never filled, so the audit failed because `full_robots_recover` examined nothing. Evicting ahead
raised that to 312 and 317 puts, of which 8 to 9% waited, and seeds 6 and 21 passed. The audit was not changed. On its
robots of 20 MB, 2 of 2,853 puts waited. We suspect that the remaining waits come from deliveries, which may take the
freed space.

The delay is in the daemon, where it looks like a slow disk to the state machine, so the simulator does not model it. At first
the whole transaction waited, and an intent behind two of them took 6.05 s. The driver now removes only the pinned deletions,
and the state machine issues those again when their pins expire. A second transaction of the driver's own was rejected: if one
alias were deferred twice, the later deletion could remove a new download of it.

## Puts against downloads

A download's reservation could not be evicted, so a robot of 1 MiB with nothing in custody refused a put of 500 KB.

| Option | Result |
| --- | --- |
| Let the put wait for the download | Not built: a slow link would block a capture for minutes. |
| Close the link | Not built: it interrupts the uploads that free the robot's space. |
| Cancel only the reservation | Not built: the store still holds the extent, and granted transfers still arrive. |
| **Cancel it, and make the driver discard the transfer** | The put is stored. The sender is not told, so older peers work. |

It is the last resort, after all cache, and takes the latest grants first. The discarded bytes still use their air time.

## Where a put's time goes

A put has one sync, and the index adds about one more per 30 puts. One of 50 KB changed threads seven times inside the
node; it now does so five times. A large one is written in whole network buffers, and its writeback starts while the rest is
received and hashed. Eight nodes took puts in turn from one client on a busy machine; means in milliseconds:

| | 50 KB | 1 MB |
| --- | --- | --- |
| Before | 2.72 | 8.46 |
| Fewer changes of thread, and whole buffers | 2.65 | 8.72 |
| Also early writeback | 2.69 | 8.00 |
| Also connection buffers of 128 KiB, not 408 | 2.66 | 7.70 |
| The same with batches and writeback blocks of 128 KiB, not 256 | 2.65 | 8.76 |
| A raw synced append | 0.73 | 5.43 |

We expected a third less, and got nothing for 50 KB and about a tenth for 1 MB. Three alternating runs of the benchmark
agree: one client made 299 to 305 puts of 50 KB a second before and 323 to 436 after, and 112 to 207 against 178 to 202 of 1 MB.
The profile of a 50 KB put is flat: the sync has 16% of the CPU time, context switches 12%, writes 11% (24 of 27 are the
index's log), SQLite 9%, HTTP 4%, signing 2% and hashing 2%. One client cannot reach 2,000 a second while the raw sync
takes 0.3 to 0.7 ms and the index is committed before the response, which a read after the put needs.

Memory did improve. With 16 clients of 1 MB the peak was 57 to 62 MB, 58 with the smaller buffers and reading ahead, and 50 to
51 once only four puts at a time got large batches.

## A pipeline, and three ways to shorten a sync

A system-call trace of one 50 KB put on a busy machine gave the sync 29% of the time, wake-ups about 25%, HTTP and the client
22%, and the index 10%. A 1 MB put stopped at every batch, and one thread both wrote and hashed. On that disk, a synced 52 KB
append took 1.15 ms, one into allocated space 0.79, and an overwrite 0.34.

Nodes with one more change each took puts in turn from one client, at a load average of 30. Medians in milliseconds:

| | 50 KB | 1 MB |
| --- | --- | --- |
| Before | 2.14 | 4.27 |
| The request's task hashes, and a queue feeds the writer | 2.14 | 3.52 |
| The writer commits, if the store's thread is idle | 1.96 | 3.19 |
| Zeros are written ahead of a run of small puts | 1.54 | 3.43 |
| The index is updated while the disk writes | 1.31 | 3.12 |

We expected the same 39% on an idle machine, where a raw sync takes 0.33 ms. Three alternating runs there, puts per second:

| | 50 KB, 1 client | 50 KB, 16 | 1 MB, 1 | 1 MB, 16 |
| --- | --- | --- | --- | --- |
| Before | 893, 808, 1,024 | 5,647, 5,128, 5,518 | 420, 320, 384 | 1,448, 1,234, 1,328 |
| All four | 1,126, 994, 1,036 | 5,254, 4,386, 5,056 | 450, 414, 482 | 1,271, 1,055, 1,313 |
| **Without the writer's commit** | 1,099, 954, 995 | 5,795, 5,087, 5,292 | 538, 453, 520 | 1,282, 1,166, 1,249 |
| Without zeros | 1,037, 1,056, 995 | 4,267, 4,497, 5,129 | 408, 496, 501 | 1,118, 1,263, 1,222 |
| Without the overlap | 1,123, 1,185, 964 | 5,087, 4,813, 6,376 | 505, 469, 464 | 1,206, 1,143, 1,188 |
| All four, and checkpoints every 4 MiB | 958, 1,166, 1,125 | 4,453, 4,652, 5,283 | 396, 511, 543 | 1,237, 1,142, 1,213 |

- The writer's commit was removed: it seems to cost 16 clients more than it gains one.
- The pipeline gains one client a third with 1 MB, and lowers the peak memory from 49 MB to 40. It costs 16 clients about 6%.
  We suspect that the one API thread, which now hashes for all of them, is the limit; that was not tested.
- The zeros and the overlap gain nothing above the noise on a fast disk. They stay for slow syncs, where they gained 22 and 15%.
  At first, concurrent puts got zeros too, and 16 clients fell to 3,906 to 4,402. Now only a put that is written alone does.
- A multi-threaded runtime with `block_in_place` was 9 to 21% slower for 50 KB, and raised the peak memory of queries to 74 MB.
- In a probe, direct I/O wrote and synced 1 MB in 2.6 ms against 3.2 to 3.5. It needs aligned copies, and was not built.

At first, an interrupted body got its 400 while the writer still held the put's space. An existing test caught that race, once. The
response now waits for the writer.

A put has one sync and five changes of thread. The payload is copied from the socket and into the page cache, and a chunk that
spans two network buffers once more for hashing. The store alone, without HTTP or a signature, takes 1,400 to 1,700 writes of
50 KB a second from one client. So 2,000 would need the index commit after the response, and every read to wait for it.

## A bug that the tests found

Restarting a node inside the test process failed with "data directory is in use" in 11 of 40 runs. Without the tests
that spawn the command line it failed in 0 of 40, which ruled out a lingering store handle: a forked child shares the
`flock` until it calls `exec`. The store now unlocks explicitly, and 40 runs on two cores passed.
