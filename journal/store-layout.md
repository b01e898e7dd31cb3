# Segments for every role, and one sync per group

## Problem

A station gains 550 million observations a year. A satellite receives 400 payloads at once under `ulimit -n 256`, and
evicts at random. A robot should take 2,000 synced puts a second. A test cluster puts 1,000 stores on one disk, where
every sync competes with all the others.

## Files against segments

The plan was one file per payload on robots and satellites, and packed segments on stations. A Python probe on an idle
disk (one thread, one run of 1 s, no index) gave these items per second:

| Size | Group | Files, each synced, then the directory | One segment, one sync |
| --- | --- | --- | --- |
| 10 KB | 1 | 1,443 | 2,190 |
| 10 KB | 16 | 2,408 | 18,700 |
| 50 KB | 1 | 933 | 1,633 |
| 50 KB | 16 | 1,688 | 8,336 |
| 1 MB | 1 | 392 | 690 |
| 1 MB | 16 | 657 | 950 |

Grouping helps files little, because each still needs its own sync. The probe understates them: it did not start
writeback early or sync from several threads. But threads and descriptors are what a store cannot spend here, so all
roles use segments, and there is one code path. Eviction punches a hole, and no compaction is needed.

The probe is not in the repository. `cargo run --release -p cairn-store --example store_benchmark -- layouts` compares a station's
real store, which also verifies and indexes, with bare files that are each synced with their directory. Three runs on an idle
machine with ext4, in payloads per second:

| Size | Threads | Segments | One file each |
| --- | --- | --- | --- |
| 10 KB | 16 | 6,929, 8,266, 8,749 | 3,732, 3,105, 3,324 |
| 50 KB | 1 | 1,398, 1,452, 1,700 | 548, 1,349, 621 |
| 50 KB | 16 | 6,683, 6,868, 7,273 | 2,387, 2,502, 2,620 |
| 1 MB | 1 | 609, 574, 596 | 470, 471, 442 |
| 1 MB | 16 | 1,293, 1,516, 1,370 | 1,382, 1,546, 1,797 |

Each run starts with an empty directory, which favours files.

The costs:

- With 16 threads and 1 MB payloads, plain files without an index or hashing did 655 to 743 a second, and the store 575 to 950.
- Holes are reused by best fit, and the segment's length still reached 1.10 and 1.12 times the quota after four turnovers.
- A failed sync cannot be attributed to one payload, so it fails every write in progress.
- The first footprint formula left no room for the envelope in a record's last block. It gained 1,536 bytes.

Stations append only and align to 512 bytes, so recovery examines just the end of the archive. Held aliases are stored
as 64-bit words. With 4 million items, opening after a crash took 53 ms; 10 million have not been measured.

## Recovery adopts instead of deleting

The first design freed all space that the index did not claim. SQLite silently ignores its log from the first damaged
frame on, so one flipped byte there would have erased acknowledged puts at the next start. Recovery now scans unclaimed
space and adopts whole records, which also is all that a rebuild needs. Three things follow:

- Tombstones keep a deleted record from returning before its hole is durable.
- An index that lost deletions could claim space that newer records use. The `generation` file exposes that.
- Records start with a nonce that peers never see, so a payload that contains a record is not adopted.

## One sync

The first version synced the segment, then the index. Since recovery adopts whole records, a group of only new, whole
payloads now skips the second sync. Old and new ran alternately on a disk under heavy unrelated load. Each cell has the
puts per second and, in brackets, their share of raw synced appends measured a few seconds later:

| Case | Two syncs | One sync |
| --- | --- | --- |
| 10 KB, 16 clients | 983 (0.13), 3,520 (0.23), 1,839 (0.23) | 5,283 (0.49), 1,862 (0.35), 1,823 (0.22) |
| 50 KB, 1 client | 252 (0.45), 379 (0.63), 352 (0.42) | 422 (0.39), 251 (0.50), 301 (0.48) |
| 50 KB, 16 clients | 858 (0.19), 1,557 (0.28), 1,790 (0.56) | 4,085 (0.48), 2,015 (0.31), 1,905 (0.40) |
| 1 MB, 1 client | 133 (0.29), 147 (0.75), 118 (0.70) | 296 (0.49), 187 (0.72), 168 (0.71) |
| 1 MB, 16 clients | 527 (0.55), 385 (0.51), 336 (0.72) | 950 (0.75), 631 (0.88), 575 (1.17) |

A single client was expected to gain most, and shows no gain above the noise. This needs repeating on an idle disk.

## Do the crash tests fail when they should?

One workload runs with six crash images before every durable step: the segment as written, as last synced or torn, and
the index as written or as last synced. Each of these deliberate defects failed a test: no segment sync, no index sync,
no sync when tombstones are cleared, no generation check, and no freeing of a station's tombstones. The last was a real
leak, found by reading. The first workload had hidden it behind the unused space of a partial payload.

## Power losses during puts

After the zero fill, the overlapped index update and the pipeline ([http-api.md](http-api.md)), robots on three 2-core virtual
machines lost power 174 times in all, about 2 s after each start. A power loss dropped ext4's unsynced writes, and tore no block.
Clients on a fourth machine sent small puts (40 to 60 KB) and large ones (1 to 5 MB), and recorded each id and payload hash.
The robots had no links, so nothing was evicted. The scripts are not in the repository.

| Clients | Power losses | Acknowledged puts | Lost or altered | Lost in the control |
| --- | --- | --- | --- | --- |
| 1 small | 30 | 6,879 | 0 | 790 of 1,360 |
| 16 small | 30 | 33,181 | 0 | 844 of 6,952 |
| 1 large | 30 | 856 | 0 | 33 of 151 |
| 1 small, on a disk capped at 300 IOPS | 28 | 2,814 | 0 | Not run |
| 1 small, and occasional small and large puts from 2 more | 28 | 5,175 | 0 | Not run |
| 10 small and 6 large; the quota was reached before the last power loss | 28 | 12,070 | 0 | Not run |

The robots also listed 270 unacknowledged puts, all intact. Recovery found 18,626 whole records that the index lacked, and never
rebuilt an index. Every power loss destroyed an unsynced test file. The control ran the same binary with the segments' `fdatasync`
disabled through `LD_PRELOAD`, for 5 power losses per robot.
