# Distinct kinds, exact footprints, corrections and watches

## The problem

Tried as a robot engineer would, the first release gave unsafe answers, and said nothing of it.

| Trial | First release | Cause |
| --- | --- | --- |
| 48 thaw holes in clusters, 15 m apart | 12 listed | An answer had one maximum per cell and kind |
| A corridor of 20 m with 20 holes on its centre line | 4 listed | Only cells whose centres lay in the corridor counted |
| A scan of 1,000 by 20 m | Claimed 23.5% of a valley for a true 0.6% | It had to be put as a disc |
| `limit: 1` | No observations of the other kinds | Coverage counted what was listed |
| 3,000 observations of the largest radius | Seconds per query, 772 MB | 20,000 cells each, as lists, computed at every read |

## The value of a distinct observation

Listing hidden hazards last with value 0 would have kept the sum of the values equal to the value of the set. But under
any `limit`, a newer "impassable" of low importance would then rank below every scan. So the gain in a cell is
`max(value - held, value / 8)` for a distinct kind. It never grows with `held`, so lazy greedy selection stays exact, which
a property test checks against plain greedy. An eighth makes a second thaw hole rank like a scan of one new cell. It was
chosen by that reasoning, not measured.

An observation that intersects the ground but covers none of its cells counts by the cell of its position. Listing all
such scans instead would have listed every scan that ever touched a valley's boundary.

`observation_count` is what the query would list without limits, not every payload: `oldest_age_s` would otherwise be
that of a scan that a year of better ones has replaced.

## Geometry

| Option | Result |
| --- | --- |
| Edges as chords in three dimensions, in an R-tree | Not built. GeoJSON edges are straight in degrees, so each needs cutting into pieces of 400 m, and a tree per footprint was estimated at 40 µs: 120 ms for 3,000. |
| Project each pair and call `geo` | Not built for the node: the query's polygon would be projected once per observation. It is the oracle of the property test. |
| **Degrees, with bounds on the map's scale** | A flat distance at the poleward scale is a lower bound, and the ratio of the scales gives an upper one. Only points between them get a great-circle distance. |

Cells come from descending the H3 hierarchy to the tiles, and testing only the boundary's tiles cell by cell, in loops
without branches. The same code serves discs, lines, routes and polygons, and replaced the `h3o` tiler, which remains the
oracle for polygons. A query computes a wide footprint's cells only in its own tiles. Storing them was rejected: the
boundary of the largest disc needs about 400 bytes in each of up to three rows, and a polygon more. A cache would have
had a cliff at its capacity.

The property test passed on its first run, so we planted four faults: a search margin of a quarter, no crossing test, no
enclosure test, and no exact distance. It caught each. With a fifth, no shift across the antimeridian, it did not finish in
five minutes; that run was stopped.

A thin line passes between cell centres, so an observation has two sets of cells. It *covers* those whose centres it
contains, which is right on average and is what coverage reports. It *touches* those within one cell radius, and is
indexed, and if distinct delivered, by those. Using the touched cells for scans too would have let a strip hide the
ground beside it again.

Format 2 shares the first format's limit of 1,410 bytes. A larger header would have changed the bounds of frames and
records, and every node's quota accounting. That is the reason for 64 vertices and 16 ids. Its radius field holds a
bounding disc, so that a program that knows only discs errs on the safe side.

## Corrections

A predecessor leaves only when its successor is listed. Re-ranking until that holds could take one round per correction.
Instead, superseded items sit out the ranking, and those whose successors the limits excluded are appended afterwards.

## Watches

A long poll with a cursor was preferred to server-sent events, by reasoning: it passes proxies, reuses both clients'
retries, and needs no state on the node. Waking each watch to scan its area would cost a station the area's history
per commit, so a watch first reads only the keys of the arrivals since its cursor.

## `since`

| Option | Result |
| --- | --- |
| Skip arrivals by the listing's summaries | Not built: one capture with a future date spoils every later window, and the summaries grow with the archive. |
| A running maximum of time in each row | Not built: the same weakness, per tile. |
| **Order each tile's rows by capture time** | A valley with 30,000 observations of a year, with `since` of a day: 8.3 ms before, 1.2 to 1.7 after. The migration took 0.55 s. |

## Speed and memory

Real processes on a shared machine, at a load average of 10 to 25, so times vary by a fifth between runs.

| Change, by itself | Before | After |
| --- | --- | --- |
| Cells as one mask per tile, and computed only in the query's tiles: 500 of the largest discs | Seconds | Under 10 ms |
| Empty and full words of masks left out: a robot with 3,000 of the largest discs and 27,000 others | 79 MB | 56 MB |
| Serde in place of the JSON template, 20,173 listed, three alternating runs: p50 | 41, 46, 46 ms | 48, 62, 56 ms |
| The same, p99 | 53, 59, 60 ms | 73, 83, 80 ms |
| Successive queries on one thread, peak after 24 answers of 21,124, three alternating runs | 61, 57, 61 MB | 53, 53, 53 MB |

We expected serde with borrowed fields to match the template. It escapes the three hashes byte by byte, and formats seven
floats. The loss decides the target of 60 ms, so the template stays for the members that every feature has. The
hand-written row parser is gone: with a reused message, prost takes about 6% of a large query, or 0.13 µs per row.

The roofline of 20,000 listed is about 8 ms: 3.3 for 10 MB over loopback TCP, and 4.5 for one BLAKE3 hash per header,
which is its id. We are at 40 to 46. The profile is flat: after the hash (10%), copying, SQLite, decoding cells, building
candidates and the greedy selection take 4 to 8% each, and JSON with its sending 23%. Going further needs verified, ranked
headers in memory, which a robot's 80 MB do not allow.

### After the header exchange

The same robot, with 3,000 wide and 27,000 small observations, then peaked at 97 MB in place of 58. Counting page faults by
thread found three causes, each a transient allocation that the allocator kept.

| Change | Before | After |
| --- | --- | --- |
| Copy 512 headers per write, not 4,096; measured together with exact growth of the planner's vectors | 97 MB | 82 MB |
| The planner keeps dominated candidates in batches, without regrowing a vector: 3,000 wide thaw holes | 70 MB | 61 MB |
| Storing one footprint keeps the centres of 4 tiles, not 45: 3,000 of the largest polygons | 93 MB | 84 MB |

The polygons still miss 80 MB. About 18 MB of each figure is the program's code. The planner's index has one candidate of 48
bytes per tile, 13 MB for 3,000 wide items; one candidate per wide item, under coarse tiles, is the next step, and was not built.

### Extreme shapes

| Query or change | Before | After |
| --- | --- | --- |
| A thin east-west polygon of 20,000 vertices: edges east of a tile are merged | 3,505 ms | 230 ms |
| 4,000 small polygons: parts are first filtered by latitude | 799 ms | 192 ms |
| 37,000 cells around 3,000 of the largest scans, `limit` 20: discs are tested by chords | 424 ms | 264 ms |
| The same: the gain of a uniform word is counted at once, and flags are packed by a product | 261 ms | 191 ms |

The chords made each wide put slower, from 4.3 to 6 ms, because every boundary tile also computes unit vectors. These are
single runs, at load averages that rose from 20 to 50.

### Corrections of scans

A correction that was no more valuable than the scan that it corrects added nothing, so the planner had no reason to send it
to a robot that held the wrong one. A correction now has the distinct rule whatever its kind. Its header still does not
travel ahead, because the exchange and its completeness are organised by kind.
