# Rebuilding a station's index in the background

## The problem

One thread rebuilt a lost or damaged index while the station was down: 90 µs per observation, so 76 minutes for 50 million and 13 hours for a year. It also read every local
payload and every pack's index, and then verified all packs again before the station signed for them. The targets at 50 million were to save new data within a minute, to
rebuild only the damaged part, at 100,000 observations a second, and to be down for under five minutes for the upgrade from 0.4.0.

**All are met but one. A damaged page still costs a whole new index file,** although only the damaged rows' payloads and packs are read again.

## Options

Only the last was built. The other figures are estimates.

| Option | Why not |
| --- | --- |
| Immutable parts of 4 million arrivals, beside a small head | Damage would cost one part. But 48 statements read or write `payloads` and `tiles`, rows change when a pack is released, a lookup by id needs a filter per part, and a valley's runs would lie in 140 files a year. A lost index would still need all of the below. |
| Adopt records into the live index | The simplest, and its progress survives a kill. But a commit short enough for new data touches one page of `payloads_by_id` per row, in the log and again in the file: about 25 µs a row. |
| Cut the damaged pages out of their B-trees, and refill them from the other trees | Under a minute, without an interim state. It edits SQLite's interior pages, pointer maps and free list by hand, and a lost packed row needs the object store. |
| **An interim index for new data, a bulk load into another file, and a merge at a restart** | Chosen. No read path or schema changes, and so no migration. |

The interim station is in a state that was already tested: a new disk whose packs are not indexed yet. The merge leaves what an adoption of packs leaves.

## The design

`cairn-store/src/rebuild.rs` has the steps. These choices are not obvious:

- **The builder frees nothing.** It lists whole records, and hands every other byte to the ordinary recovery as a gap. So partial payloads, the quarantine and media errors have one code path.
- **The start waits 10 s for the builder.** That covers about 1.5 million observations, and spares such a station the voiding of its receipts.
- **The interim station states no inventory to other stations.** They would push the whole archive, oldest first, ahead of new data. The cost: what reached a peer while their link
  was down comes only after the rebuild. With just two stations, that stays unsaved for as long.
- **Rebuilt rows get the arrival numbers from 1,** below the interim index's, so the merge copies tables unchanged. It copies every table that it does not know.
- **The damaged index is a hint that checks itself.** It may be outdated, so a local row needs an intact head, and a pack's rows must add up to its size. The pack then keeps its verification.
- **A kill repeats the build.** A journal would double the writes, and the station saves data meanwhile.

## Results

`benchmark rebuild`, release builds of cf576d75 and 0.4.0 on an idle virtual machine of 32 cores, with payloads of 200 bytes. Each row is one run, beside one other row's. A robot
puts continuously, and a save is both stations' receipts at the robot.

| Case | Observations | First save | Whole after | Per second | Last restart | CPU | Memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Lost, 0.4.0 | 5.08 million | Not before it is whole | 457 s | 11,100 | | 359 s | 205 MB |
| Lost | 5.08 million | 16.1 s, 16.1 s | 33.2 s, 32.6 s | 153,000, 156,000 | 1.0 s | 82 s, 80 s | 735 MB |
| Lost | 50.8 million | 15.7 s | 388 s | 131,000 | 6.6 s | 855 s | 884 MB |
| 100 pages damaged | 5.08 million | 17.3 s | 41.9 s | 121,000 | 1.5 s | 95 s | 713 MB |
| Lost, two thirds in 5,000 packs on tmpfs | 7.6 million | 15.5 s | 53.0 s | 144,000 | 0.7 s | 115 s | 721 MB |
| Lost, payloads of 1 MB | 12,682 | | 8.8 s | **1,450** | | 14 s | 110 MB |
| The same, with 100 of about 1,500 pages damaged | 12,682 | | 10.0 s | **1,270** | | 23 s | 110 MB |

Later saves took at most 8 s. Only one robot was live; with 400, a receipt waits for a round of signing of up to two minutes, as always. Without an index to vouch for them, local
payloads are read at the disk's rate. So they were in the last row, most likely because the damage had hit pages that every lookup needs. With 3,116 such payloads, a development build on a
loaded host took 3.9 to 4.5 s for a lost index, 0.7 and 0.8 s for one damaged page, and 1.0 s twice for five. The disk had no room for two indexes of 50 million.

The upgrade from 0.4.0 took 0.65 s at 5.08 million, on an index that 0.4.0 had built and run on for 90 s. At 50.8 million it took 1.7 s from a cold cache. That index was rebuilt by this release, taken back to the schema
of 0.4.0 by hand, and run by 0.4.0 for 45 s, so it had few headers. The migration reads the headers' keys and the summaries, and no row of `payloads`.

One thread inserts every row, and sets the rate: 7.5 µs a row, of 16 in all. Its first version took 13.6 µs on a more loaded host. Computing the listing's summaries without SQL's sort, and
inserting 256 sorted rows a statement, were measured together; the sort was about a sixth of that thread's samples. Writing the B-trees' pages directly might give another factor of three.

## What was wrong at first

A review with real processes found these after the tests had passed.

- **A false claim.** With its control records intact, the interim station only named its lost payloads. That loss assumes that the recent headers are still in the table, so with the other holder dead, a robot's
  check passed without ten saved hazards. The interim station now counts as wiped. That alone did not help: it must also forget which states it had counted, or a third station seems to repair it. Our test had cut it off from every station, which stops claims for another reason.
- **A good copy freed for a corrupt one.** The merge preferred the old record of a payload that had arrived again. That was right until the hints let the builder list a record unread.
- `cairn archive verify` found no damage in an interim index's empty list of packs.
- A second damage counted a duplicate's bytes as missing. So did a repair in mid-rebuild, until the rebuild before a start counted a station's second records too, as the builder does.
  `a_repair_in_mid_rebuild_reports_only_records_that_are_missing` showed the false `records-missing`, and checks that a zeroed record beside a duplicate still warns.

By reading, we also found that the salvage looked up the payload of each header before the start, a random page for each of millions. It now reads `alias_words`.

## What remains

- These rebuild before the start, as slowly as before: `cairn repair`, a station that also lacks a segment file, and one without room for the build.
- If the archive is out during the rebuild, its packs are adopted later through the live index, which is several times slower.
- After a media error of the index, a start still reads all of it.
- With two stations, what the interim one missed in an outage stays unsaved; `station_that_rebuilds_its_index_gets_what_it_missed_in_an_outage` is expected to fail. The peer could push just its backlog, on a new flag in the digest.
  But with the receipts void, that backlog becomes the whole archive at the peer's next start, or once retired streams revive. That was only read, not built.
- A real object store was not timed. The mission's 780,000 packs of 64 rows need 1,560 reads a second, and there are 16 threads.
- A year's index would take about 70 minutes, in which the station serves nothing old. The third option above would shorten that for damage.

## Checks

Seeded histories with partial, deleted, repeated, corrupt and packed payloads give the same tables as the rebuild at a start. A kill or an error at each durable step loses nothing; a power loss was not tested.
Ten defects, planted together, failed each of the store's tests of the rebuild. Process tests cover saving, claims, packs and a new disk, and kill the migration from 0.4.0 at its writes and syncs.
