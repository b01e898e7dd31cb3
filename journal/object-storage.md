# Packs in an object store

## Problem

A station gains 584 TB a year, and was one directory on one disk. Refilling 200 TB over its links takes 18 days at best.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| What is a pack? | Whole records in order of arrival; the row's address moves into the pack | A verbatim range of the segments needs no update per row, but one lingering partial payload splits or pads it |
| When is it uploaded? | As soon as it is full; the local copy goes much later | Uploading only under space pressure is one step fewer, but a lost disk then loses half a disk of payloads, and scientists see nothing recent |
| How? | One conditional request from memory | Multipart uploads cannot be conditional in `object_store`, and the name is the hash, which needs all bytes first |
| A crash after the upload? | The plan is durable first, so the repeat gives the same object | Listing the bucket at each start: 18 million objects a year |
| A damaged object under that name? | A salt in the pack gives the replacement another name | Overwriting |
| Parquet | The column writer, without Arrow | Arrow's crates, for four column types |
| Import | Through a running station's API | Offline into its directory: needs downtime, and the bundle lacks the keys of robots enrolled later |

A status 404 is the dangerous answer. It means a lost pack, which must revoke receipts, or an unmounted directory or a wrong
bucket, which must not. So a pack counts as missing only between two reads of the station's claim. The claim is also read
before each upload, or a pack could land below an empty mount point, be verified there, and replace the local copy.

A station's records are aligned to 512 bytes, so a hole per record would leave every shared block allocated. Releases
punch whole runs, and then the edge blocks that hold only zeros.

Reads of packs block. With the API's 8 blocking threads, a stalled server would have stopped queries, so a station with an
archive has one per connection, created on demand. A test freezes MinIO under 40 downloads.

## What the search found

The seeded search mixes steps, failed and altered requests, outages, restarts, index rebuilds and deleted objects. Its default
16 seeds passed at first; more runs failed, depending on thread timing. After damage, two plans could cover one payload.
If the first was released while the second was uploading, the second recorded a copy for a row that was no longer local,
and its release punched a hole at a packed address. That created a segment with a nine-digit number, through which the next
rebuild scanned for ever. 3,000 seeds pass since the fix.

## Speed

[The benchmarks](benchmarks-0.2.0.md#object-storage) have the figures, all from a machine under heavy other load.

A cold payload first needed a request for its head and one for its bytes. The envelope now comes from the row, and the
chunk hashes arrive with the first chunks.

Tiering misses 70% of the plain write rate. It reads each byte locally, hashes it three times, writes it and reads it back,
on four threads. We guessed that the threads were the limit, but eight gave 345, 387 and 389 MB/s against 394, 344 and 361.
The client's profile has no dominant part: hashing is 16%, and most of the rest is the kernel's copies and page faults.
The server does a write and a read where the plain run has only the write.

The rebuild first computed each observation's cells on the thread that also waited for the commits. Moving that to the 16
readers took three alternating runs from 32,000, 49,000 and 46,000 observations a second to 60,000, 65,000 and 72,000.
What remains is SQLite's one writer, with about eight statements per observation; inserting sorted
batches per table is the next step, and was not tried.

## Not yet measured

Tiering has run under kills, and on crash images of the local disk before each durable step, but not under real power losses.
Growth from 5 to 50 million observations was not measured. By design, a start reads nothing per packed payload. What should
break first at 550 million is the one SQLite index: its insertions by id are random, and a rebuild of it keeps the station
from answering for hours.

## From 5 to 50 million, measured later

At cd34fc9, packs were written directly and indexed by the rebuild path, on btrfs over loop devices, with MinIO on a second machine. Each 5 million took 234 to 427 s, and the index
reached 25.5 GB. [docs/benchmarks.md](../docs/benchmarks.md#object-storage) has the figures. Memory grew 1.25 times, and a query of three days not at all. Two of three starts were as fast as
before; the first took 321 ms. A query without `since` took eight times as long, as its answer is eight times as large, which misses the target of 1.5. The rate of imports
doubled only because the small archive was measured while the large one was being filled. Samples with a cold page cache did not finish.
