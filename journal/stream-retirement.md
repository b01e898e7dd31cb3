# Retiring streams

## Problem

Every start of a robot begins a stream. In 75d6e7e each station kept, in memory and for good, a bitmap and one receipt per
station for every stream, read all of them at a start, and hashed all of them for each digest. 400 robots that restart 50
times a day make 7.3 million streams a year, and 88 million receipts at each of 12 stations.

## Options

None of the first four was built.

| Option | Why not |
| --- | --- |
| Continue a stream after a restart. | A robot cannot detect its own rollback, and would give one alias to two observations. |
| Keep retired streams in memory, packed. | About 10 bytes a stream, so 73 MB a year. It still grows, and a start still reads it. |
| A digest of the retired streams, which stations compare. | Stations retire a stream at different times, so the digests differ whenever anything retires, and a difference names a bucket of 30,000 streams. Without terrestrial links there is no link on which to narrow it down. |
| Numbered batches from one station, which the others apply. | It needs a leader, and a chain that survives the leader's wipe. |
| Chosen: each station pages streams out by itself, and pages them in on demand. | It needs no agreement. |

A stream retires when all stations have valid receipts for exactly what is held, and nothing has touched it for a cycle.
Its bitmap and the *signed receipts* move to one row of the index.

Dropping the receipts was the first plan, to save 1.3 KB a row. A revived stream would then have looked unreplicated, and
without terrestrial links its payloads would have been loaded on satellites again. Signing it again to find out would have
woken all other stations, at 132 messages a stream.

A station cannot answer an offer or an inventory without knowing what it holds. Treating a retired stream as unknown is
correct, since a duplicate is harmless, but would fetch every satellite's cache again. The message waits for a lookup
instead, so the code that handles it is unchanged. A lookup revives nothing: if it did, stations would list the stream in
their digests and keep it alive for each other for ever.

## Finding a loss without a digest

A station can lack a retired stream in four ways, and each is an event that somebody sees.

| Cause | Who sees it | Repair |
| --- | --- | --- |
| Corruption, or a missing file | Its own store, which marks the stream live in the same transaction | It signs a smaller receipt, and that revives the stream at the others. |
| A wipe or a rollback | The others: its record no longer lists the latest round that they heard | They revive their rows, newest first, 4,096 at a time. After a rollback they stop at the first row that its disk still has. |
| A new station | The others: they have no round of it | The same. |
| A rebuilt index | Itself: its count of retired observations exceeds the store's | It forgets its history, so the others treat it as wiped. |

After a rebuild, and at the first start after the upgrade, all streams are live until they retire again.

## What went wrong

- Seven of 1,900 search seeds ended with a station still catching up. An observation was lost everywhere, its stream had
  retired, and the review took "retired" for "some receipt lists it".
- A station that answered "held" for a retired payload marked it as in custody, because only payloads in memory counted as
  archived. That kept 36 streams live after a rollback.
- Foreseen, not observed: a station that was down while the others signed and retired a stream would never hear their
  receipts. It signs an idle stream again after 4, 8, 16 and more cycles, which revives it at the others.
- That was not enough. A satellite that waited for the missing receipt asked for it at each pass, so the stream was never
  idle, and the satellite kept custody for good (seed 51). A request now starts the same schedule.

- A rolled-back disk may have retired a stream that is being restored to it, under an incarnation that has since been revoked. Only a new receipt makes it
  sign again. Signing the last page again missed a restoration of several pages. Every page is now signed again, unless the disk had never signed: after a wipe
  that would repeat the whole archive's receipts. No test had more than one page, so the page size is now a parameter.

Nothing retires while any station runs 75d6e7e, which would offer every retired stream at each comparison.

## A station that is down or full

At first nothing retired meanwhile, so the others' memory grew by 20,000 streams a day. Such a station is now treated like a rolled-back one: saved streams retire
without it, and the restoration brings them later. With pages of 16 and 400 streams, at most 48 stay live, against 316 before.

Two conditions keep ordinary lag out of this: a stream must have outlasted its first probe, and more than a page must be waiting. A restoration
marks its target as catching up. Each new batch restarts it at the newest row, so it skips the rows that its target has receipted.

## Restoring through satellites

A page waited for the receipts of the previous one, which takes a round trip. In the simulator, with pages of 16, a station that only a satellite reaches
returned to a backlog of 400 streams that fitted in one pass, and 312 missed promise 5. A second scenario has a backlog of 30 passes, and keeps
rule B when nothing retires. Each row adds to those above it.

| Change | Result |
| --- | --- |
| Read ahead up to what the station's planned contacts carry in eight cycles, after which it counts as down. A row stores a lower bound of its size. | None is late in the first scenario. In the second, 41 are: the window takes the newest rows, and the oldest are due first. |
| Streams that the station never had do not count towards the window. | 4 are late. |
| A revived stream rejoins the replication backlog at its age. It had been in no group, which a relay sample takes last. | Still 4, so this guess at the cause was wrong. It stays for backlogs beyond a sample's pool of 64 passes, where we have not measured it. |
| The oldest page does not retire. The satellite had brought the newest page to the station's first pass. | None is late. |

The window still applies to a wiped or new station. Without it, a year's archive would put the receipts of 131,072 streams on links that carry the payloads of a few thousand.
That cap stays because tiny payloads make any window in bytes hold the whole archive, and an inventory may list only 262,144 streams. Beyond it the newest
rows go first, so older ones can be late. Any bounded memory has such a cap, unless relaying plans from the disk.

Two faults appeared on the way:

- A station counts as running for eight cycles after it has stopped, and what was read ahead meanwhile stayed live. It now retires when the window closes.
- Two stations that retired an overdue stream at different times revived it for each other without end, because each probed it again. 144 streams
  stayed live, against a limit of 48. The row now records that the stream has been probed.
