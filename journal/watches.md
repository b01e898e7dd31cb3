# Watches that equal a new query

## The problem

A watch listed the rows whose arrival number exceeded its cursor. Three things followed:

- A retraction, its undoing, an eviction, or a correction from outside the area changed the answer without an arrival
  there. A map built from watches kept retracted hazards, and never showed restored ones.
- The spatial index is clustered by capture time, so "arrived after" read the valley's whole history for each arrival.
- Watches ran within the limit on running queries, and computed their route's cells for every request.

## Options

| Option | Result |
| --- | --- |
| Keep each client's last answer, and compare it with a new one | Not built. It is exact, but each arrival costs a whole query, and 64 watches of 100,000 entries need 200 MB for their ids. |
| Report a superset: arrivals and removals, as with `select: all` | Not built. When a better scan is retracted, an older one enters the default answer without any event of its own. |
| A table of deletions in the index | Not built. It needs a migration, and writes to the disk just when eviction is trying to free it. |
| **Rank a closed subset twice**, as at the cursor and as now | Chosen |

The subset starts from what arrived, was deleted, or changed its retraction. It adds chains of corrections, and two rings of
overlapping scans: the first can enter or leave the answer, and the second decides whether it does. A scan of the second ring
may be ranked wrongly, because its own neighbours are missing, but it is equally wrong both times, so it never shows as a change.
The rules of membership thus stay in one place, the ranking.

Deletions and earlier manifests are kept in memory and bounded. A cursor that they do not reach gets the whole answer with
`reset`. That also covers a restart, where a crash can undo an unsynced arrival or eviction; the manual had listed this as a limit.

A random test of puts, corrections, retractions and their undoing checks that each reported id did change, and that
the result equals a new query, for four queries.

## A client that has gone away

The server allows half-closed connections, so it never read during a request, and a dead client's watch held one of 64
places for up to 50 s. Forbidding half-closed connections would have cancelled puts from `nc` and similar clients. The socket
wrapper now peeks for the end of input, and a waiting watch then returns early, which is harmless to a client that still reads.

## A wrong guess

An answer also depends on two things outside the index: the payloads whose eviction waits for a pin, and the time, which decides
what is dated in the future. We reasoned that ignoring both could only repeat a report. The audit showed otherwise: a payload that was
being evicted at the cursor, and was then downloaded again, looked held both times, and stayed pending in the watched view for good.
A comparison of two states is only right if the earlier state is exact, so the cursor now names both.

## Results

Real processes on an 8-core virtual machine, with 100,000 observations in one valley:

| | Before | After |
| --- | --- | --- |
| Processor time per put of a hole, with one watch | 35 ms | 7 ms |
| The same for a scan, where scans lie 28 deep | 30 ms | 41 ms |
| A query of empty ground beside 64 watches | 343 ms | 2 ms |
| The slowest query while 64 watches of 1,000 km routes start | 2.5 s | 0.03 s |

The scans first took 238 ms. Each ring had a margin of two cells, where one cell radius suffices, and each test of a
neighbour used trigonometry.

One run gave 44 ms for the holes. The same peak appeared without any watch: the robot copied the headers of the preceding
burst of puts only at its next tick. It now starts as soon as they fill one write.
