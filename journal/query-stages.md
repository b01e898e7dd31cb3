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

## A station's whole history

A valley's whole history takes 8 times as long in an archive that is 10 times as old, and its answer is 8 times as large: 24 and 26 ms per MB. A default answer must list every
hazard, however old, so that work is needed. Only redundant scans are read without being listed. With `since`, the time does not depend on the archive's age.

## Nearly identical scans

A query that contains 3,000 nearly identical discs of the largest radius takes 0.35 s, with the client's parsing. Of its samples, 29% are the greedy order, which re-evaluates
400 words per scan, and 25% compute their cells. It was left so.
