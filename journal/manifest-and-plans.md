# The manifest and plans as self-contained pages

## Problem

The operator's documents travel as records of at most 1 MiB, over robot links of 250 KB/s that end without warning. A
newer record replaces the older one with the same key. A revocation must be cheap, and a node must be able to restart at
any point of an update.

## Options

Only the last was built; the first two were rejected on paper.

1. **One signed document.** With 1,000 nodes and 1,200 generated valleys it is 312 KB, all resent for each revocation.
   A week's plan (166,000 contacts at 9.5 bytes) does not fit in a record at all.
2. **One document cut into byte ranges, applied when complete.** The first new range overwrites part of the only complete
   copy. A node that restarts then has neither version, and would fall back to its bundle, forgetting revocations.
3. **Pages that decode alone.** Members (128 a page), settings, retractions, areas (64 KB a page) and plan slices. Only
   the manifest pages whose bytes changed are signed again.

The cost of option 3 is a rule for each mixture of versions. A member page waits until the one before it is full, because
node indexes are positional. An area on two pages is taken from the newer. A plan page of another version contributes
only later contacts. A test shuffles two rounds of updates and checks every intermediate state. An area that moves to
a page which has not arrived is missing until it does.

## Sizes

| Content | Bytes |
| --- | --- |
| 322 real watersheds (400,195 as GeoJSON), as varint deltas of 1e-7 degrees | 103,810 |
| 1,000 members without addresses | 47,902, so 6 KB a page |
| Two days, 47,771 contacts: the stations' slice | 455,777 |
| The same: one satellite, one robot | 7,506 and 1,273 |
| A node certificate | 248 |

Enrolling 1,000 nodes took 0.38, 0.41 and 0.69 s and 32 MB of disk on a shared 32-core machine. The manifest is
hard-linked into the bundles; copies would add 312 MB. Loading one bundle takes about 10 ms and 4 MB.

## Smaller decisions

- **Numbers follow the clock.** With a plain counter, an operator who restores a backup signs a revocation under a number
  that nodes already hold, and they ignore it silently. A stale backup can still reuse a node index; nothing detects that.
- **A cutoff retracts; it does not invalidate signatures.** If stations refused a revoked robot's later observations, a
  satellite that accepted them before it heard would hold them in custody for ever, and stations would disagree about
  the archive according to when each heard. The price: a thief can backdate captures until the revocation arrives.
- **A certified key that the manifest lacks opens links; a replaced key does not.** Requiring the manifest's current key
  would lock a rekeyed node out of every peer that has not heard yet.
- **A new plan keeps the old one's contacts until its start.** Plain replacement would cancel this week's passes as soon
  as next week's plan arrived.

## Wrong guesses

- The dry run first measured gaps between the robots' first and last contacts. A 12-hour plan with one satellite then
  looked like a plan of 3.5 hours whose longest gap was 96 minutes; after it, the robots had no pass for five hours. The
  period now spans all passes.
- We expected imports to shrink. HDTN's `100nodes.json` does, from 28,162 one-way contacts to 7,731 rows, but a Walker
  plan in ION syntax grows from 11,828 to 13,570, because a pair gets a new row wherever either direction starts or ends.
  For both files, a separate script confirmed that each directed pair's open time is the same before and after.
