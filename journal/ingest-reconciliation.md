# What is current follows from the file and the node

[Six bugs](ingest-correction-leaves-wrong-observation.md) had one cause: only the ledger knew which observations were a file's. The aim is that after status 0, a file's current observations
are those of a first ingest of it. All figures are from real processes.

## Where the knowledge is

| Option | Outcome |
| --- | --- |
| Keep the ledger's rows after status 410 | Fixes the rebuild, but not a lost ledger. Kept as a part: the rows become unconfirmed. |
| Only the node | A robot evicts saved observations |
| `file_name` and the capture time | The two cameras of a stereo pair would withdraw each other's photos |
| A hash of the settings in each header | A GIS writes an `.aux.xml` file when it opens a raster, which would upload the source again |
| **Hashes of the content, the path and the outcome in each header, and a ledger that follows the listing** | Chosen |

The settings now only select a cached result. When they change, the file is read again, equal observations are kept, and the others are superseded. So a corrected unit replaces
the tiles and not the source, and an upgrade is one more change of settings. Hazards carry no hashes, so their ids are those of 0.5.0.

## Where it refuses

Replacing would meet the aim in each of these cases, but could silently destroy a right observation. Status 1 meets it too.

- **Another option.** `--captured-at` with each day's date, over a growing directory, would redate all old files.
- **A deleted sidecar.** A move that takes the sidecar first would bring back the flat tiles that it had withdrawn. 0.5.0 called the file a repeat, with status 0.
- **One path, and one time that is not the files' own.** Two memory cards with the same file names would withdraw each other's surveys. [What identifies a capture](ingest-capture-identity.md).

## What the seeded test found

Its oracle is a first ingest on a second robot. In 200 sequences of 14 steps, no state with status 0 differed from it. In one, the first ingest itself wrongly refused a copy with a world file of its own as one that had lost its sidecar; that is fixed.
Three failed a further check, that a lost ledger causes no put:
a header names one path, so an observation that had passed to a copy was withdrawn and put again. That check was then narrowed to exclude copies, which was wrong. It is restored, and the cause was [a bug](ingest-copy-hides-correction.md).

Two watches with contradicting options and a ledger each replace each other's tiles, because each now sees the other's. One gives up after five rounds.

## Limit

If the ledger is lost and the node has evicted an observation, nothing on the robot has its id, so a correction leaves it current. Only a station could tell, and ingest must not wait for a link.
A test shows this as an expected failure.

## Cost

Old and new ran alternately, three times each, on a busy 32-core machine. Times are CPU seconds, with about 1.2 for the start. The new figures for four files include the changes to the tiles.

| | 0.5.0 | Now |
| --- | --- | --- |
| A cloud, a raster, a photo and a recording: first run | 2.2 to 2.4 | 2.7 |
| The same, repeated | 1.0 to 1.4 | 1.4 to 1.6 |
| 2,000 photos: first run | 15.1 to 17.1 | 18.4 to 19.3 |
| The same, repeated | 2.0 to 2.7 | 2.8 to 4.0 |
| The same, after a lost ledger | 14.4 to 16.4 | 7.3 to 9.9 |

`ingest_tag` takes 80 bytes of a header, and with the hashes of times and options about 10 more, plus 6 for each option that fills a gap. The first run after the upgrade derives all tiles again. With the old ledger it keeps the sources, unless their position or time changes.
After an upgrade of eight files, three of them real, the current observations equalled those of a first ingest, with the old ledger and without it.
