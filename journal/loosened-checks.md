# The checks that were loosened, judged again

By an independent reviewer, a model. [The audit](audit.md) lists the changes. "Confirmed" means that the stricter form demands what no promise does, or what no node could do.
A verdict rests on reading unless it names a run or a test.

| Check | Verdict | Why |
| --- | --- | --- |
| The audit excused `complete_through` for good after a shared clock lead | **Tightened** | It did. The excuse needs a lead that the answering node still has, or a correction that a stopped node could miss. Seeds 34 and 710, on real processes, have no violation of it, and it finds 288 and 386 planted ones, against 42 and 81. |
| The checker did the same, for leads at any time of the run | **Tightened** | Likewise: `shared_clock_lead_excuses_complete_through_only_until_a_node_could_notice_its_correction`. No false claim in 200 seeds with wrong clocks. |
| No recovery is due at a station whose reads fail for good | **Tightened** | That also excused a wipe, which needs no read. It applies only beside corruption: `station_that_cannot_read_need_not_repair_corruption_but_must_recover_from_a_wipe`. |
| A station may stay `catching_up` if a disabled one has an only copy | **Tightened** | A full station can still send. Only failing reads excuse it. None of 300 seeds with endless faults needs more. |
| The search leaves out disabled nodes | Tightened, and otherwise **looser** | A satellite without any fault could count as disabled. Rules A and B still judge a full station as a sender and an unreadable one as a receiver, but nothing judges their status. CI ran no seed with endless faults; it runs 40. |
| Each range that arrives restarts the 20 s for a replica | Confirmed | Sending it twice is waste. `arriving_ranges_excuse_an_idle_station_only_until_they_stop` plants a stalled sender, a slow one and an idle first station. |
| A wipe or rollback makes a node forget receipts | Confirmed | It cannot know them. The excuse ends when they could have arrived again. |
| c0a28ef: deliveries may take what pinned payloads gave up, down to a sixteenth | Confirmed | The old assertion fails today: it keeps nearly a third of that robot empty while a pass idles, against promise 4. A delivery still displaces nothing pinned, and a put displaces it. No promise bounds a put's time. |
| b546fea and cc72289: a recovering station's copies occupy a satellite | Confirmed | Promises 2 and 5 need them. The periods are rule B's, are disjoint, and leave out custody. The test has both sides of the receipt's arrival. |
| Copies occupy a satellite until two cycles after every station has them | **Looser** | With a dead station that is for ever, and it hides [starved intents](dead-station-starves-intents.md). |
| `ready_s`: incomplete downloads, copies from the first corruption, the connection of the first payload | Confirmed | The first take the space. Nothing records when the second went bad. The checker derives pending items for every working period anyway. |
| The 20 s count from `ready_s` | Confirmed | A link with nothing to send cannot start. With a backlog, it is the pass's start. |
| "No copy left" is waived if no news could reach the holder | Confirmed | That holder sees what it would see without the loss, and must be free to evict. Tests have both sides of the 20 s and of the second. |
| Rule A and recovery are excused under overload | **Looser** | `cairn simulate` has no such excuse, and the scenarios 109483 and 5000369 fail there. An expected failure shows them. |
| Rule B: a hop must fit in one contact | **Looser** | Nodes send ranges, so they could do more. Only rule A and convergence judge such payloads. |
| Rule A uses no robot, and starts with the receipts; faults extend deadlines; counting stops near 1,000 | Confirmed | Rule B has robots and starts at the save. A route that a fault cuts is no path. One violation fails a run. |
| Send order rests on the sender's scores | Confirmed | They define the order. The planted `ReverseSendOrder` is caught. A wrong score shows only in recall. |
| A station may await dead, unrevoked stations | Confirmed | The guarantee requires it. Its disk must still hold every surviving observation. |
| 8761c36: 0.97 of the rate, not 0.996 | **Tightened** to 0.985 | At 20% unpublished loss, 0.996 fails at 2 of 10 seeds, and the worst case is 0.987. Rule B counts on 0.85. |
| 937cd94: `unknown` passes for `down` | **Restored** | The last puts during the fault must be `down`. |
| f11283c: the first transfer is skipped | **Restored** | It has its own upper bound, for the headers beside it. |
| 67c9f86: a cancelled put's space is awaited | Confirmed | The cancellation is asynchronous, and no promise bounds it. A leak still fails. |
| 216157a: a deletion is judged when issued | Confirmed | A node cannot know of a write that has not returned, and the store refuses the deletion. |
| 3c999e9: a gap of 0.08; the chooser's 16 satellites and 97% | Confirmed | They bound an analysis and a heuristic, not a promise. Fractional items alone cause a gap of 0.066. |
| The dashboard's pending hazard has `fill-opacity: 0.2`, not `fill: none` | Confirmed | The old value was the bug. Another test compares pixels. |
| The store's full-disk test, S3 and multicast do not run by default | Confirmed | `scripts/test` installs MinIO and, as root, runs all three. |

**Not reached.** The audit's `two_cycles`, `first_payload`, `watches`, `budget_limit` and its survey of one area of a satellite; the search's skipped queries after a failed fetch or under a wrong clock;
the half-duplex share that is read from the controller; a test that a link closes at the limit of unread messages; the fuzzers, which CI does not run; and the arithmetic of `run/loads.rs`.
