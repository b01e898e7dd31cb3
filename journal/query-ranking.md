# What a query lists, and how fast

## Which observations are "best"

Plain greedy selection by marginal value has a flaw as an answer. An older scan of three cells (0.5 each) is picked
before three fresh one-cell scans (1.0 each), which then supersede it in every cell. The robot would read a payload
that adds nothing to the final answer.

| Option | Full answer | With `limit` 2 in that example |
| --- | --- | --- |
| Greedy over all candidates | Lists the superseded scan | Value 2.0, all three cells covered |
| Greedy over the per-cell maxima only | Every entry is needed | Value 2.0, one cell uncovered; with `limit` 1, 1.0 against 1.5 |
| **The maxima if they all fit the limits, else all candidates** | Every entry is needed | As the first |

A property test checks the third against the definition of value: each `value` is the exact marginal, `truncated` is
true exactly when value was lost, and no entry of a full answer can be removed.

Decay underflows to zero after 1,074 half-lives, 537 days for a kind with a 12-hour half-life. The only observation of
a cell would then vanish from answers and coverage, so the value per cell has the smallest normal float as its floor.

## Polygons

Size is checked before tiling and before the self-intersection sweep: the area on an equal-area projection, and the
boundary length. Area alone is not enough, because the tiler traces the boundary, and a sliver 90° long has almost no
area. A bounding box would refuse long diagonal valleys. The largest of the 322 Arctic Alaska watersheds has 332,849
cells, so the limit is a million. All 322 are accepted, and for every eighth we compared the cell count with that of
the Python `h3` package: all 41 agree. Sent as `geometry` to a nearly empty node, the median query took 15 ms and the
largest 94 ms. Named areas are tiled once.

## Latency

The targets are a p99 of 5 ms for a valley and 100 ms for a watershed. Simulated answers on the `small` workload list
160 observations at the median and 1,062 at p99. A listed observation is several hundred bytes of JSON, so large answers
are bound by reading and encoding headers: in a profile of the valley rows, ranking took under 3% of the samples.

The first version built whole vectors of index rows, envelopes and features, and then one growing JSON buffer.
Zeroing fresh pages took 20% of the samples, and copying 5%. The second reads 128 headers at a time in alias order,
encodes each at once, and concatenates them as it sends. Three alternating runs, p50 in ms:

| Listed | First | Second |
| --- | --- | --- |
| 283 | 7.44, 1.95, 1.34 | 1.86, 1.16, 1.41 |
| 1,856 | 14.14, 9.29, 8.42 | 11.26, 7.33, 10.67 |

The machine's load average was 70 to 116 on 32 cores, and these runs show no gain beyond the noise. For about 26,000
listed, one run of each, minutes apart, gave 294 ms and 130 ms. The second version stays because it holds only the
encoded features in memory.

The valley target is not met in these runs: p99 was at least 7 ms with 283 listed. At 4 to 5 µs per listed observation,
even the median passes 5 ms near 1,200 listed, and 100 ms near 20,000. After page zeroing and copying, SQLite's
lookups led the profile. A cache of encoded features was rejected untried: it would speed up the benchmark's
repeated query, but a robot asks once per entry.

## Compact headers and runs of cells

A benchmark on a real process during a pass, with rows in random order, was slower than the one above: 6 to 10 µs per
listed observation on an idle machine. Three changes followed. Medians of three alternating runs, p50 in ms:

| Listed | Before | After |
| --- | --- | --- |
| 290 | 2.85 | 1.76 |
| 1,783 | 13.9 | 10.0 |
| 26,689 | 168 | 91 |
| 156 wide ones | 205 | 27 |

- Headers are read by row key instead of by alias, checked by one hash, kept in their binary form, and written as JSON
  without serde while the client reads.
- Ranking numbers its slots through one table per tile and kind, instead of a hash lookup per cell.
- Cells that do not fit an index row as deltas are stored as runs, and a row under several tiles is decoded once.

They were measured only together. Runs apply only to the last row, and that row lists too few for headers to matter.

We expected about 1.5 µs per observation and got 3.4 to 6, so the targets hold up to roughly 550 listed in a valley and
20,000 in a watershed. The profile is now flat: ranking, the kernel's copy of one 4 KB page per header, SQLite's
interpreter, BLAKE3 and float formatting each take 3 to 7% of the samples of the query's threads. Clustering headers by tile
would remove the page reads, but needs a new index layout. Mapping the index would count against a robot's 64 MB. Neither was built.

## Headers in the tile rows

A new layout was not needed after all: a tile row is a Protocol Buffers message, and a robot now adds a copy of the header where
the item's 640 bytes allow it. Older rows, and long headers, are read as before. Stations add none, because they list few of
the rows that they scan.

The first attempt gave each copy its own allocation and hashed it in rank order. It gained on valleys, but the large watershed
took 151 ms, as before: page reads had become cache misses. Copies are now hashed during the scan, packed into blocks, and
prefetched per batch of the response. Ranking compares items only on a tie, and sorts its first bounds instead of building a heap.

Medians of three alternating runs at a load average of 22 to 36, p50 in ms. The middle column is one run of the new code on
the old rows, so the last step is the gain of the copies by themselves.

| Listed | Before | Blocks and ranking | Also copies |
| --- | --- | --- | --- |
| 290 | 3.0 | 3.5 | 2.6 |
| 1,040 | 9.7 | 9.2 | 4.8 |
| 1,783 | 11.8 | 13.2 | 7.9 |
| 2,964 | 20.6 | 16.5 | 10.0 |
| 26,689 | 153 | 136 | 104 |
| 156 wide ones | 34 | 29 | 29 |

Of 8.7 ms for 1,783 listed, the scan of 2,975 items took 4.0, ranking 0.9, pinning 0.2, and JSON and HTTP the rest. Scanning
on two threads, and link-time optimization, were not tried.

The robot's peak memory fell from 65 to 67 MB to 63 with a 1 MiB cache for the index's writer, and to 60 or 61 with the same for
its readers. Making the allocator return memory at once saved 17 MB, but slowed the large watershed by a fifth.

## Less work per item

Robots with one more change each answered in turn, without a pass, at a load average near 20. Medians in milliseconds:

| | 1,783 listed | 26,689 listed | Peak MB |
| --- | --- | --- | --- |
| Before | 7.7 | 109 | 60 |
| JSON straight from the encoded header, with integer decimals | 7.5 | 99 | 61 |
| Rows decoded in place, one hash set, and only listed headers hashed | 7.0 | 100 | 63 |
| Candidates copy their fields, and are sorted in place | 6.9 | 83 | 65 |

Then the scan fed the ranking directly, without keeping items. In a later run, that left the valley at 5.0, took the watershed
from 97 to 75, and the peak from 67 MB to 61. On an idle machine during a pass, three alternating runs of all four gave:

| Listed | p50 before | After | p99 before | After |
| --- | --- | --- | --- | --- |
| 1,040 | 3.2, 2.9, 3.6 | 3.1, 2.9, 3.6 | 5.0, 4.2, 4.9 | 4.6, 4.1, 11.8 |
| 1,783 | 6.3, 6.0, 5.9 | 5.7, 4.8, 5.2 | 14.0, 14.9, 14.7 | 8.5, 7.2, 13.7 |
| 26,689 | 74, 84, 82 | 64, 69, 66 | 99, 109, 118 | 89, 96, 89 |

We expected half the time, and got 14 to 19% less. The valley's profile is flat: BLAKE3 and copying take 8% each, SQLite about
12%, decoding rows 10%, ranking 10%, and JSON with its sending 28%.

| Further option | Result |
| --- | --- |
| Reserve the scan's vectors | 2%; not kept |
| Encode JSON on three blocking threads | 9 to 12% faster, for 7 MB more than a robot can spare |
| Run the query on the connection's thread | No gain, and a peak of 74 MB |
| Scan on several threads | Not built: the profile promises a quarter, for a connection and a heap each |
| Keep verified headers in memory, by tile | Not built: about half, but 170 bytes per item would take a robot past 64 MB |
