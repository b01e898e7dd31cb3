# Overlapping the stages of a query

## The problem

Footprints and known amounts had taken the dense watershed, with 20,583 listed, from 81 to 131 ms at p99, against a target of 60.
All times are of real processes through HTTP during a pass (`benchmark queries`), on 4-core virtual machines whose speed changed by up to a half between runs.

## The roofline

On such a machine, the answer's 13 MB take 5 to 7 ms over bare TCP, and one BLAKE3 hash per header takes 5 ms. SQLite needs about 12 ms to step through the
35,000 rows and to copy their pages. With a core for each stage, the floor is therefore about 20 ms: reading, and then sending. On one core it is 25.

## What was tried

Mean milliseconds per stage of the watershed, two runs each:

| | Scan | Membership | Order, coverage, hashes | Pins | JSON | p50 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | | | | | | 106, 117 |
| Less work per item, on one thread | 47, 44 | 24, 23 | 22, 20 | 2 | 18 | 114, 110 |
| Also summaries, coverage and hashes on helper threads | 43, 46 | 14, 16 | 10, 10 | 2 | 19, 17 | 89, 92 |
| **Also the candidates built while the index is read** | 32, 35 | 14, 15 | 10, 10 | 2 | 19, 19 | 76, 86 |
| Also JSON on blocking threads; not kept | 32, 31 | 14, 14 | 10, 9 | 2 | 22, 18 | 79, 75 |

We expected a third from the work per item, and for small discs it is lost in the noise. Its parts:

- The subdivision took 18 ns per disc and square. We blamed stores that wait for a comparison, and split the loop in two, which gained nothing. The cause was
  that `if gap > 0 { gap } else { 0 }` had been compiled to a branch. With `(gap + |gap|) / 2`, its samples fell by about half.
- A polygon's edge is tested only against the centres in its range of latitudes, and its vertices are written as integers. With the threads, the 3,000 largest polygons
  went from 68 to 52 ms, in one run each.
- Masks are built in registers, the matcher keeps its last tile, and a repeated row is decoded only up to its id.

JSON on other threads gains nothing, because their caches must first fetch the headers, and it took 12 MB.

Not built: a second connection for the table of headers, a third of the scan. It would read another snapshot, and a claim must describe the same one as the payloads.

## Memory

One watershed query touches 21 MB. But repeated ones took the robot from 41 to 88 MB, 10 more than on one thread, because freed ranges stay resident
and the next query uses others.

| Option | Peak MB | Cost |
| --- | --- | --- |
| A new thread per stage; permanent helper threads | 83; 88 | The permanent ones avoid four thread starts per query; not timed by itself |
| Those, and vectors that start at 32,768 items | 82 to 83 | None |
| Purging after 5 to 100 ms in place of 1 s | 82 to 87 | None |
| Purging at once | 52 to 55 | A third more time |
| Purging at once above 200; 400 KiB | 65; 67 | 13 ms of CPU time |
| **Above 512 KiB, on robots only** | 73 | 9 ms of CPU time |

A robot that asks once per entry pays for those page faults in any case. Our first trials of that threshold all gave 55 MB, because the environment variable is in bytes.

## A second round

Summaries and known amounts had since raised p99 to 12 to 17 ms for the dense valley, and 86 to 100 for the watershed. The profile was flat, with no function above 5%. The
thread that read the index was the longest stage. The kernel had a quarter of all samples, and one watershed query faulted in 13 MB.

Three alternating runs of `benchmark queries` on six cores of a loaded host, with thin LTO; times in ms:

| | p99 before | After | CPU before | After | Peak MB before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Dense valley | 13.1, 8.2, 10.1 | 8.0, 6.8, 7.3 | 12.7, 9.3, 10.7 | 9.6, 10.2, 10.1 | 52, 54, 52 | 56, 56, 57 |
| Dense watershed | 94, 88, 82 | 52, 46, 49 | 106, 97, 90 | 74, 79, 72 | 67, 69, 67 | 77, 75, 72 |
| Largest discs | 40, 37, 33 | 34, 31, 29 | 34, 36, 31 | 35, 33, 32 | 69, 68, 67 | 73, 72, 72 |
| Largest polygons | 89, 96, 100 | 87, 85, 84 | 91, 102, 107 | 108, 106, 103 | 69, 69, 69 | 72, 77, 76 |

The watershed's p50 fell from 55 to 68 ms to 34 to 38, against the floor of 20. Only the watershed takes less CPU time; the others gain by overlap alone, and need the cores for it.
With a frozen clock, 66 answers were identical but for their cursors, with outlines, corrections, a route and each kind of limit.

The host's speed changed twofold within minutes. So for each step below, the old and the new process took turns every four queries, without a pass. Medians in ms:

| Step | Valley | Watershed |
| --- | --- | --- |
| Less work, as listed below, with maxima and repeats on two threads; the parts were not timed by themselves | 10.3 to 8.8 | 90 to 65 |
| SQLite on one thread, and decoding and matching on another | 8.8 to 7.9 | 65 to 54 |
| Maxima and repeats while the headers are read, and again only if a correction affects them | 7.8 to 7.3 | 53.5 to 49.6 |
| Decimals without calls, and three loads per prefetched header | 7.6 to 7.3 | 51 to 47 |

- A row is decoded in the order in which it was written. The general decoder, which allocates for each byte field, remains for other rows.
- Candidates stay in the order of the scan, so coverage reads neighbouring figures. Only slots that several items cover store a value.
- The subdivision tests a disc against all four quarters at once, and enters only those near an undecided footprint.
- Summaries are read in the order of their pages. In the order of the index, most cost a page read each.
- The purge threshold of 512 KiB also includes the allocator's pages for medium objects, which have exactly that size. Blocks of headers are now small enough to avoid them.
  That saves 500 of 2,700 page faults, for about 4 MB. A helper frees the large vectors.

| Not kept | Result |
| --- | --- |
| A purge threshold of 513 KiB | No clear gain, for 11 MB |
| A page cache of 128 KiB for readers | 0 to 2% |
| JSON on the helpers, three batches ahead | 4% of the watershed's median, for a sixth more CPU time and a worse p99 |
| JSON in batches of 48 or 384 features | No gain |
| The index read on a helper, so that the ranking finds its candidates in the cache | No gain |
| A new thread per scan for SQLite | The valley's scan rose from 2.6 to 4.5 ms on busy cores |

A query still decodes the summaries of wide scans in the neighbouring coarse zones. With 3,000 of the largest 80 km away, that was a tenth of its samples.
**Without `--filter`, the targets are missed.** That robot holds 34,000 observations, answers each area in turn, and peaks at 98 MB before and after. In one run each, at a time when
the host was slower, p99 went from 49 to 19 ms for the valley, from 192 to 97 for the watershed, and from 111 to 113 for the polygons. We did not separate the host's share of that.

## A station's whole history

A valley's whole history takes 8 times as long in an archive that is 10 times as old, and its answer is 8 times as large: 24 and 26 ms per MB. A default answer must list every
hazard, however old, so that work is needed. Only redundant scans are read without being listed. With `since`, the time does not depend on the archive's age.

## Nearly identical scans

A query that contains 3,000 nearly identical discs of the largest radius takes 0.35 s, with the client's parsing. Of its samples, 29% are the greedy order, which re-evaluates
400 words per scan, and 25% compute their cells. It was left so.
