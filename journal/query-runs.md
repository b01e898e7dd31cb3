# A limited query of a long history

## The problem

A station's query with `limit: 20` read every row of its valley: 3 s and 0.9 GB at 2 million observations, and status 400 beyond.
Three such queries blocked all others. The target was 50 ms at p99 and 50 MB. **It is missed by a factor of two to three.**

The features need few observations. The rest of the answer seems to need all: exact counts for any polygon, `covered_share`, the number of
visible scans, and values that depend on repeated reports and on source quotas.

## Options

| Option | Why not |
| --- | --- |
| Read newest first, and stop | Ground that was never scanned never lets it stop, and it gives no counts |
| Cache an answer per area | The first query, and each new polygon or route, still takes seconds |
| Store each tile's dominant rows | They depend on `since`, half-lives, retractions and revocations, and a stale set is a wrong answer |
| Scan compact columns of everything | By calculation 50 to 130 MB per query, and linear in the history |
| **Columns with bounds, as a filter in front of the unchanged ranking** | Chosen. Each test only errs towards selecting, so one ranking decides every answer. |

Only the last was built. The roofline for it is about 10 ms: the index gives 2 GB/s with its checksums, and an exact count needs 16 bytes for
each observation near the boundary. That is a third of a narrow valley, and most of it for a route. So the cost still grows with the history, slowly.

## The design

A **run** (`cairn-model/src/item_run.rs`) has up to 65,536 observations of one tile and period, in buckets by kind and cell, at 64 bytes each.
The pruner selects the best of each slot, the scans that a depth buffer cannot prove hidden, and the oldest and newest. After a ranking it adds
whatever could be listed at some step, repeats a contender or claims a quota, and ranks again. That took one to three rounds.

Runs are derived data in the index (`cairn-store/src/runs/`). The migration creates empty tables, and a background task builds them: 2 million took under 16 s of CPU.
A late row is listed beside its run. A deletion or a correction makes the run stale, and a changed retraction invalidates it by a hash. Queries read such periods directly.
So a kill at any step leaves right answers, and each key's runs can move to a divided index by themselves.

A query moves to the two costly slots after 100,000 rows of work, or stops and waits for one.

## Steps

Development builds on three cores at a load average of 50 to 130, one run each, so only large differences count. Medians in ms:

| Step | Scans only, 200,000 | All kinds, 200,000 | Scans only, 2.1 million | Thaw holes, 2.1 million |
| --- | --- | --- | --- | --- |
| First version | 136 | 159 | | |
| Occlusions found at the build, bit masks of open squares, and buckets by kind; measured together | 55 | 93 | 112 | 64 |
| A thread per kind, and sample points counted without selecting their footprints | | | 93 | 28 |

We expected 20 ms of the first version. Half of its time went to scans beside never-scanned ground, each of which needed a test of 200 squares.
Skipping the summaries of held blocks, and a repeated search for contenders, were not timed by themselves.

## Results

`benchmark valley --seed 7301`, release builds of b81bc03a and 0.4.0 in turn on an idle machine of 32 cores, three runs each. Times in ms; an old row has 1 to 8 requests if it takes over 800.

| 2 million over 240 days | p50 | p99 | p50 of 0.4.0 |
| --- | --- | --- | --- |
| The valley | 103, 85, 80 | 147, 112, 106 | 2,945, 3,023, 3,822 |
| The same at 200,000 | 35, 39, 43 | 43, 53, 56 | 208, 199, 270 |
| Scans only | 48, 45, 46 | 65, 49, 50 | 2,018, 2,549, 2,541 |
| Thaw holes only | 15, 16, 16 | 18, 22, 24 | 802, 861, 811 |
| Since 120 days | 114, 74, 78 | 132, 106, 101 | 1,361, 1,679, 1,770 |
| Since 3 days | **73, 52, 48** | 87, 67, 62 | 38, 45, 46 |
| Random polygons | 55, 57, 49 | 121, 106, 95 | 1,121, 1,389, 2,034 |
| Random routes | 93, 80, 65 | 127, 108, 86 | 1,361, 1,265, 1,367 |
| An empty valley beside six unlimited queries | 0.6, 0.5, 0.5 | 1.3, 0.9, 0.9 | 6,747, 7,009, 7,623 |
| A watch after five arrivals | 64, 57, 40 | | 16,157, 16,098, 15,347 |
| Backdated imports per second, over 1 s | **7,155, 5,482, 6,505** | | 7,589, 7,085, 6,907 |

The valley's queries raised the memory by 49, 23 and 20 MB, against 870. Both releases gave the same counts, shares and ids. The empty and the quiet valley, listings, STAC searches and exports did not
change; a page takes 17 to 28 ms. Neither did a robot with 60,000 observations: 78 to 90 ms.

Three days were slower, because pruning began at 10,000 rows. It now begins at 45,000, by the two rows above; that was not timed on release builds.
The imports include all other changes since 0.4.0. Most likely the rebuilds for their late rows cost the 6 to 23%, but we did not separate that.

## What remains

The [next entry](query-links-and-wide-entries.md) has what became of these.

The profile is flat, with no function above 6%. All kinds together take 80 ms where scans take 46, so the notes, or the one connection that the threads share, are the longest stage.
Next: time those two, share the cells' rings between kinds, read pages outside the lock, and vectorize the boundary test.

These are not pruned, and cost what they did: corrections and what they correct, pending headers, footprints of over 300 m, thin lines of scans that differ from each other, and `include`.

## Checks

Seeded histories compare the pruned answer with the exhaustive one and with the definition of value, while runs are missing, stale, or change during their build.
Of 9,168 answers on the last 191 seeds, one differed: it listed one more scan, which a test of points shows to be redundant. The ranking lists a scan whose redundancy takes too long to prove, and that time depends on the
other candidates. So, rarely, a watch and a query can differ in such a scan. In theory the other sources' claim under `max_bytes` can differ too, since it counts only selected observations; no seed showed it.
The comparison has not been checked with planted defects.

A separate black-box comparison with a station of 0.4.0, of 430 limited queries on 20,000 footprints with corrections, retractions and an upgrade in place, differed only in the order of exact ties, as two nodes of 0.4.0 do.

The first migration gave every role the new tables. Their 16 KB broke the upgrade of a full robot, so only stations have them.
