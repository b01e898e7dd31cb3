# Recovery frees only what it can explain

## Problem

Directed damage tests of 75d6e7e found that recovery itself lost data. It adopted whole records, and punched a hole in
everything else. So a rebuild zeroed a record with one bad chunk, a changed nonce erased all 50 unsaved records, and neither
was reported. One `EIO` ended every start, a missing segment went unnoticed, and 1% of single-bit flips in the index made a
query omit a held observation. One flipped bit in `alias_words` made a station sign for data that it never had.

## Checksums of the index

| Option | Why not |
| --- | --- |
| A checksum per row, as `payloads` has | Cannot see a missing row, which is how a query omits. Every new table would need its own. |
| Cross-checking tables at each start | Reads the whole index: minutes on a station, and nothing for damage after the start |
| SQLite's `cksumvfs` | Not in the bundled library, and it leaves pages in the log unchecked |
| **A VFS of our own with a trailer per page** | Chosen: 170 lines, and it covers every table at any size |

SQLite computes the log's checksum before the VFS sees a page, so a trailer written there would invalidate the frame. That
checksum is linear, so two further words can cancel the hash's effect. Pages in the log are then checked too, and a plain
`sqlite3` can still recover or checkpoint the log. A test does exactly that.

A rebuild reads every local payload, which takes hours on a station, so a page that fails is first tried with each of its
32,640 bits flipped. With that, 400 of 400 random flips on a robot gave right answers, and kept the control records. Damage of
two bits or more causes a rebuild; a test does both to every page.

An index of 75d6e7e may already be damaged, and sealing it would make that permanent. The upgrade checks its tables against
the checksummed rows, and derives the spatial rows again.

## Telling an unfinished write from damage

Both are records that fail verification. Reporting all of them would raise a false alarm after ordinary power losses. What
decides is whether the index can be trusted about a gap:

- Where rows were lost, every byte counts as acknowledged, unless an intact head says that it was cache.
- Elsewhere, only damage that no crash can cause counts: a wrong chunk without a zeroed sector, an unreadable sector, or a
  broken head. A record whose index commit was lost in a power loss, and which then also gets a zeroed sector, still looks
  unfinished. Robots have since come to [sync the index for every put](power-loss-and-damage-hide-a-put.md).

The first idea was to copy damaged bytes and then free them. On a full disk, or with an unreadable sector, there is no copy.
So the table `damaged_ranges` keeps them in place, and each start tries again; a record returns when its sector does.

Two crash windows only showed when the steps were written down. A rebuild deleted the index and kept the control records in
memory, and a second start then trusted the half-built index. And a quarantined row was deleted before the state machine had
recorded the loss. Hence the file `rebuild` and the table `losses`.

## The nonce

We considered accepting any record whose signature verifies. The store has no keys, and a bundle can lack those of newer
robots. So `store.json` has a checksum and a copy, and where it has neither, the first 15 records vote. A scan also accepts a
nonce with up to 8 wrong bits.

## Missing segments

Reading every head takes a station days. File lengths find deleted and truncated files exactly, and 256 sampled heads find
zeroed or replaced ones. Damage that misses the sample waits for a read or the scrub, which no longer pauses while it finds any.

## Full disks

SIGBUS came from SQLite's shared-memory file, which it extends by one byte per 4 KiB: with 1 KiB blocks, three in four stay
holes. Keeping that memory on the heap would lock out the checker, which reads live indexes. The VFS faults the pages in
instead, which turns the signal into an error, and a start on a nearly full disk releases its reserved blocks first.

The test of five starts on a disk that is refilled before each found three more faults:

- The reserved blocks were released once and for good, so whatever filled the disk took them. They are now taken back at once.
- Each start appended to the log. A checkpoint first lets it overwrite.
- `cp --sparse=always`, which the manual recommends, kept the reserved file's length and dropped its blocks.

The capacity is the footprint in use, plus the available bytes, less what admitted writes have yet to write. Without that
last term it rises with each admission. ext4 shows freed blocks only after a sync, so eviction could have lowered the capacity
and caused more eviction; a sync follows deletions while the file system is the limit.

On XFS, a robot that was filled with puts used 1.35 times its quota. XFS allocates ahead of a write that extends a file, and
the next record then strands those blocks. Setting the length first gave 0.99.

## Libraries

`lru` replaced the hand-written cache of open files. `rusqlite_migration` 2.9 needs rusqlite 0.43, so the migrations are a
list and a loop of 15 lines. The store's tests still take their sample data from the core's test fixtures.
