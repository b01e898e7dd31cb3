# A divided index: a design, not yet built

A damaged index is rebuilt by one thread while the station is down, at 85 µs per observation, and it reads every local payload. The aim is to save new data within a minute,
to rebuild only the damaged part at 100,000 observations a second, and to migrate 50 million rows of 0.4.0 with under five minutes of downtime. Every figure below is an estimate.

## Parts

- The **head** is today's `index.sqlite`, with the entries, the header tables, `alias_words`, corrections, partial payloads and the newest payloads. It is the only file that a commit writes.
- A **part** is an immutable SQLite file with the rows of `payloads` and `tiles` for a range of arrivals, about 4 million, and its own [runs](query-runs.md).
  The head lists each part with its hash, its segments or packs, and the rows that were deleted or corrected since.
- Divide by arrival, not by capture time or tile. Late data then never touches an old part, a listing reads parts in order, and a part's rows come from one range of segments and packs.
- A lookup by id asks a filter per part, of about 10 bits per id. One by alias uses each part's ranges of sequence numbers.

The pruner takes any set of runs in which each id occurs once, so it needs no change. A repeated id must be marked when its part is sealed. Since parts are immutable, each thread can read
one on its own connection, which also removes the lock that a query's threads now share. A valley has runs in up to 140 parts a year, so small ones need merging into a file of their own.

## Sealing and migration

A background task copies the oldest range of the head into a new file in key order, syncs it, and then lists it and raises the head's lowest arrival in one commit. Rows below that bound are ignored,
and deleted in small commits. A kill leaves an unlisted file, which a start removes. An index of 0.4.0 is simply a large head, so its migration adds one empty table and needs no downtime.
`tiles` is not ordered by arrival, so a part's rows are looked up through `payloads.all_tiles`.

## Rebuild

A damaged part is marked, and the station says `catching_up`, refuses strict listings and makes no claims until it is back. Its receipts stand, because `alias_words` is in the head.
Packed rows come from the packs' GeoParquet indexes. Local ones need a table of heads for each sealed range, so that no payload is read; they count as unverified until the scrub has read them, as adopted packs do today.

A damaged head is rebuilt as today, but only from the addresses above the last part, and from the parts' aliases. For that to take a minute, the head must stay under a million rows, and the rebuild must first be three
times faster: verify records and compute spatial rows on all cores, and commit 65,536 rows at a time in place of 1,024. That is the smallest useful step. A failed verification must discard the records
that were found after it, because an incomplete record can hide a newer one.

100,000 a second then needs four parts or ranges in parallel, each at about 25 µs per row.
