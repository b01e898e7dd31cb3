# A holder that knew of one loss evicted the last copy

Found by a tester (a model) on real processes of 0.5.0, for robots and for satellites.

**How it showed.** Two stations' disks were destroyed, and one was replaced first. A robot heard of that from the wiped station, and its next 29 captures evicted the only copy of a saved observation. A satellite lost 10 of 27.

**Cause.** Holders have no receipts for most of their cache, and such a copy was at risk only after two announced losses. A destroyed station announces nothing.

**Options.** Only the last was built.

| Option | Why not |
| --- | --- |
| An eviction tier for suspects | Captures and uploads still take them |
| Custody after any one loss | One replaced disk of twelve would put the caches of 460 nodes in custody, and upload them ahead of new captures |
| The same, while the station recovers | A large archive takes many cycles, although all other stations answer within seconds |
| The holder reads the stations' health records | Robots have none, and they would arrive after the news |
| A station says that it does not hear from some other (kept) | |

**Fix.** A station's incarnations record has `has_unheard_station`. It is set while the station recovers and has not compared with every other, or while another is silent during its recovery or within 16 cycles of a revocation.
A holder then counts one loss as two. The flag is in the same record as the news of a wipe, so nothing can come between them. A recovering station of 0.5.0 counts as having set it.
A payload that a station names as lost is at risk at once: that proves as much as a receipt.

**Limit.** A station without a planned terrestrial link counts as silent only after eight cycles. Until then, its destruction beside a revocation is not news.

**Tests.** `cached_copy_enters_custody_after_one_wipe_while_the_other_station_is_down`, and `cairn-core/src/tests/eviction/last_copies/hidden_losses.rs`.

**Cost.** [Measured with the other fixes](last-copies-cost.md).
