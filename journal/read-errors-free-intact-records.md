# A passing read error freed intact records

Found by the two storage testers and the operator tester, all models, on 0.3.0 with `strace` fault injection and real mounts.

## How it showed

- One `EIO` per thread made a station erase 3 or 4 of 10 last copies, and a satellite 2 of 10.
- A burst of `EIO` during a start moved 24 of 40 unsaved puts to `quarantine/`, which nothing read back. After a power loss, one `EIO` freed a put without a report.
- `EIO` on a segment's inode made a robot start empty and overwrite all 40 puts.
- A detached data directory made a station erase every payload that a client asked for in a file that was not open.
- A segment file that was absent for one start cost the record that crosses into it.
- A repair erased a record that the operator had restored from a backup.
- On a read-only disk, a station kept its receipt for a payload that it had found corrupt (the core tester, a model).

## Cause

An error was taken for a fact. `EIO` counted as a bad chunk, a missing file read as zeros, and an unknown length was 0. Only a robot's
sole copies were spared, on the ground that a peer supplies all else, which is false for a last copy. A start read a record three
times, and when the first read failed and the later ones worked, no step adopted it and the last one freed it.

The last two have other causes. The tombstone of a removal lasted until the next commit, and the core heard of a removal only if its commit succeeded.

## Fix

Only a successful read can prove a record wrong. After any other failure the row goes, so the receipt is voided as promptly as before, but
the bytes stay in `damaged_ranges`. `retention.rs` reads them again, and reports a record that verifies as stored. It is freed only when its alias has another whole record.

- The scan of a start returns the addresses that it could not read, and triage keeps whatever overlaps them.
- Segments are opened through a descriptor of their directory, and a punch creates no file.
- Custody in a missing file keeps its addresses, and the allocator avoids that segment.
- A start takes records back from `quarantine/`. Their checksum covers an address that is no longer known, so the signature decides.
- A removal is reported even if its commit fails, and then precedes every later commit. Otherwise a new reception would find the old row, discard its bytes, and be signed for.
- An empty commit follows a removal, and clears its tombstone.

Rejected: keeping the row for some minutes, which leaves a receipt standing for a copy that cannot be read. And going on without a segment
of unknown length, which needs a second kind of retained range; the start fails instead.

## Tests and cost

`cairn-store/tests/store/read_errors.rs`, and the quarantine tests in `ownership.rs`.

A record on a sector that stays bad takes its space until a peer has replaced it and the node has restarted. A start reads all of `quarantine/`.
A segment file whose inode stays unreadable stops the node until an operator acts.
