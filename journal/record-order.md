# Ordering a station's records without a clock

## Problem

In 051559b the highest version of an incarnations record won, and a version is a time. A wiped station that restarted an hour slow
signed a lower version. An origin that had heard it kept the old record, counted a void receipt, and deleted its copy. A clock that
had been ahead before the wipe, and a rollback with either error, did the same.

After a wipe, nothing but a clock relates the old record to the new one. No total order can be right.

## Options

| Option | Result |
| --- | --- |
| A counter on the disk | A wipe resets it, and a rollback repeats it. |
| The last record to arrive wins. | Two relays with different records never converge. |
| One record key per disk | A rollback keeps the disk's id. Nodes of 051559b ignore the subject, and would apply the records in order of arrival. |
| The station publishes nothing until it has compared with every station. | Its revocation would then wait for the slowest station. |
| Chosen: a record names those that it replaces. Others conflict, and a receipt counts only if all of them count it. | Nodes fetch lower versions too, about 150 bytes per stale peer. The versions stay times, for 051559b. |

The list must be bounded. Treating every record beyond it as a conflict is safe, but a robot that wakes after a winter would then
void the receipts of all stations for a cycle, and full robots would refuse captures. A record therefore lists the last 16 of its
disk, and replaces all lower versions of that disk. Missing a rollback now takes a backup older than 16 records and a clock set back
as far. A wipe is never missed. A list of 64 adds 32 bytes a month in the restart benchmark, which projects to 1.8 times a new fleet's
control bytes after 330 days, against a target of 1.5. A loop of crashes before the restore exceeds either length.

A relay of 051559b carries only the highest version. A conflict that only a robot behind such relays holds lasts until it meets a
newer node.

## Other uses of clocks in custody

- A cache holder forgot a station's loss 16 cycles after hearing of it, so one clock step between two wipes left the last copy
  evictable. The record now says whether the station is still recovering.
- A receipt's version only decides which receipt a node keeps. A void one that hides a valid one delays a release, and causes none.

## Which stations a wiped one waits for

Two wiped stations compared with each other, knew of no third that had run, and listed an empty archive as whole. Counting the
manifest's stations only when no *informed* station is reachable would fix that case alone: an informed station that was cut off
can be just as ignorant of what the wiped one had signed. A wiped or rolled-back station therefore waits for every unrevoked
station. The price is that one dead station keeps a wiped one, or a new fleet, catching up until it is revoked; the status names it.
A station that knows exactly what it has lost needs no comparison until its next start.

Three more members of that kind were found by reading:

- A relay that has just started can forward a station's summary before its receipts. The summary now has a count that the reader must reach.
  The first version let a pending restoration count towards it. With two wiped stations in a chain, the holder revived its streams for
  the first and had none left to restore to the second, which listed 0 of 40 in 5 of 8 runs. Only receipts and payloads count now.
- A wiped station starts from the manifest of its enrolment. It now waits for the announced manifest pages, and requests again the
  records of authors that it had not known.
- A restored station ignored an own record of a start that its disk lacked, unless it also received a receipt of that start.

## A rollback that no peer reveals

A restored station that met only a satellite without its later records stopped catching up, and listed the backup as the whole archive.

| Option | Result |
| --- | --- |
| Every start waits for another station. | No clock is involved. But without terrestrial links each crash refuses listings and stops header claims for a round trip. |
| Chosen for 0.3.0: a start waits for one if the disk's last write is a cycle or more from the clock. | A backup younger than a cycle lacks less than ordinary replication lag does. A long outage is treated alike. A clock that is set back to the backup's time still hides it. |

That choice gave [wrong answers](restored-station-lists-backup-as-whole.md), so every start now waits for every station.

## What a station's own starts cost

The restart benchmark's control bytes grew from 650 to 1,022 in a year. The robots' restarts add nothing. The benchmark measures the first pass after a start of the *station*,
which carries its incarnations record, and starts it four times a month. Each start that signs adds 21 bytes, up to 64 of them, and each of the last 16 records adds 8.
The benchmark now also measures a later pass, after a restart of the satellite. Real processes, one run on a loaded machine:

| Days | First pass after the station's start | A later pass |
| --- | --- | --- |
| 30 | 627, 635, 670 | 844 |
| 330 | 987, 964, 1,210 | 846 |
| 365 | 1,006 three times | 846 |

The occasional 1,528 matches that pass with a second copy of the record. A link remembered one version per key, so a peer's announcement of the previous record made
the station announce its own again. It now remembers each version. We have not traced the one sample of 1,210.

We did not shorten the lists. To tell an ancestor from the record of a restored backup, a record needs some random bits of each ancestor, so any bounded list
misses a backup that is old enough. A shorter `earlier` returns old cached copies to custody sooner, and a shorter `valid` lets a rollback undo a revocation.

## A longer ancestry, built and not merged

This is the state at 0.3.0. [A later version](old-backup-with-slow-clock.md) is merged.

A restored disk with its clock set back signs a record that differs from a true ancestor only in its random bits. Telling the two apart among n ancestors takes about
n log2(1/e) bits for an error rate e. So beyond some age, a bounded record either takes a restored backup for an ancestor, or an ancestor for a restored backup.
Today's record errs in the first way, which is the unsafe one.

We built the second: 32-bit fingerprints of the last 64 incarnations that signed and of 1,024 others, and a conflict beyond them. In the state machine's tests, an origin then retakes
custody after up to 1,100 starts. On real processes, the first pass after a start took 587 bytes after 30 days and 998 after 365, against 625 and 1,004.

It is not merged. Its smaller record shifts the timing of the regression scenario 141123, which then loses an observation.

**That scenario passes only by chance.** Without the change it breaks promise 2 at 18 of the run seeds 1 to 20 (177d7d2). Both stations are wiped, and the robot has 14.5 MB of their data before its own disk is corrupted.
Its last two passes carry 10 MB, and in the one before them the satellite is full. With ten times that satellite's storage, four of four run seeds lose nothing.
We guessed that the robot should plan again when the news of a loss arrives during a pass. That made it worse, 21 of 21 against 19, probably because the repeated uploads fill the satellite sooner.
