# What makes new content a correction

New content at a stored path either corrects the old or is the next capture. The first rule, an equal capture time, [withdrew right observations](ingest-withdraws-earlier-capture.md).

| Evidence | Outcome |
| --- | --- |
| The chosen time | A sidecar or `--captured-at` outlasts the content, and a camera repeats its last fix. |
| The time, and ground within 50 m | Tried. It withdrew adjacent surveys, and skipped wide ones. A second scan of one site passes any test of the ground. |
| The sidecar was written since | Not built. Two cards with one date in their sidecars pass it, and timestamps do not survive a copy or a lost ledger. |
| **All times that the file states itself** | Chosen. Their hash is in the header, so it outlasts the ledger. Times that a sidecar overrides do not count: a stuck clock is one reason to write it. |
| **The old content is a prefix of the new, padded with zeros** | Chosen too: an interrupted copy needs no time. The ledger has the two sizes, and the test costs one more read of the file, only where it would be refused. |

Otherwise the file is refused. A refusal needs an answer for "it is a correction", and no existing member could say that without also applying to the next capture. So the sidecar's `replaces`
names the old content by its tag: a stale one matches nothing.

If the old content is still stored under another name, the new one is stored beside it, because renaming each capture is common. The path stays an owner of the old observations, so the question is asked once that copy is gone.

## What no rule can tell

- A new sidecar beside the old content is, byte for byte, a correction of that content. The manual gives the order in which to reuse a name.
- Two captures at one path whose own times are all equal count as one on the same ground. [On other ground](ingest-withdraws-other-site.md), most are refused, but not photos with a repeated GPS time and no `DateTimeOriginal`.
- A cleaned cloud that has lost its first point has a new time, and so is a new capture.

## Cost

500 photos, on real processes and a busy machine, alternately three times each: a first run took 6.2 to 6.4 CPU seconds before this and the related fixes, and 6.5 to 6.9 after. A repeat took 1.6, and 1.7 to 1.9.
A photo's `ingest_tag` grew by 11 bytes.
