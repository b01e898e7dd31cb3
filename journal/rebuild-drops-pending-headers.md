# Rebuilding every station's index dropped recent pending headers

Found by an auditor, a model, with one probe on real processes.

**Symptom.** Three holes were pending on both stations, and their origin was destroyed. After `cairn repair --rebuild-index` on both at once, the stations and a robot omitted them and passed `check_limits` (1 run on 0.4.0).

**Cause.** A rebuild derives the index from the records, and no record has a pending header. A station's summary lists only the old ones.

**Fix.** A station's salvage takes each readable block that has a pending header, with its signed groups, and the rebuild inserts them again. It copies rows and not batches, because a bundle's manifest can lack a kind.
All three nodes now list the holes (1 run).

| Rejected | Why |
| --- | --- |
| Listing every pending header in the summary at once | A million headers a day would change every summary continually. |
| Salvaging only a gap | The index has the header, and a gap whose origin is destroyed never ends. |

**Limits.** The salvage takes the newest 256 MiB, or a quarter of the free space if that is less. Headers that no station can read from its old index are lost as with all stations' disks, unless a satellite or robot has them.

**Test.** `a_rebuild_keeps_the_pending_headers_of_a_station_with_their_signatures`, in cairn-store.
