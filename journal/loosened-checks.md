# The checks that were loosened, judged again

By two independent reviewers, models. [The audit](audit.md) lists the changes. "Confirmed" means that the stricter form demands what no promise does, or what no node could do.
A verdict rests on reading unless it names a run or a test.

| Check | Verdict | Why |
| --- | --- | --- |
| The audit excused `complete_through` for good after a shared clock lead | **Tightened** | It did. The excuse needs a lead that the answering node still has, or a correction that a stopped node could miss. Seeds 34 and 710, on real processes, have no violation of it, and it finds 288 and 386 planted ones, against 42 and 81. |
| The checker did the same, for leads at any time of the run | **Tightened** | Likewise. Only the outage in which the correction falls can hide it: `shared_clock_lead_excuses_complete_through_only_until_a_node_could_notice_its_correction` and `only_the_outage_at_a_correction_can_hide_a_shared_clock_lead`. No false claim in 300 seeds with wrong clocks and restarts. |
| No recovery is due at a station whose reads fail for good | **Tightened** | That also excused a wipe, which needs no read. It applies only to a copy that may be corrupt without the station's knowledge: `station_that_cannot_read_need_not_repair_corruption_but_must_recover_from_a_wipe`. |
| A station may stay `catching_up` if a disabled one has an only copy | **Tightened** | A full station can still send. Only failing reads excuse it. None of 300 seeds with endless faults needs more. |
| The search leaves out disabled nodes | **Restored** | A full node is judged as a sender, an unreadable station as a receiver, and both by their status: `node_that_cannot_write_must_send_and_one_that_cannot_read_must_receive`. Only dead nodes and satellites without a downlink are left out. CI runs 40 seeds with endless faults, and accepts a starved intent only beside a killed station and a satellite that is smaller than the captures. |
| Each range that arrives restarts the 20 s for a replica | Confirmed | Sending it twice is waste. `arriving_ranges_excuse_an_idle_station_only_until_they_stop` plants a stalled sender, a slow one and an idle first station. |
| A wipe or rollback makes a node forget receipts | Confirmed | It cannot know them. The excuse ends when they could have arrived again. |
| c0a28ef: deliveries may take what pinned payloads gave up, down to a sixteenth | Confirmed | The old assertion fails today: it keeps nearly a third of that robot empty while a pass idles, against promise 4. A delivery still displaces nothing pinned, and a put displaces it. No promise bounds a put's time. |
| b546fea and cc72289: a recovering station's copies occupy a satellite | Confirmed | Promises 2 and 5 need them. The periods are rule B's, are disjoint, and leave out custody. The test has both sides of the receipt's arrival. |
| Copies occupy a satellite until two cycles after every station has them | **Restored** for dead stations | A station that has stopped for good needs none: `replicated_copy_occupies_a_satellite_again_only_while_a_station_recovers_it`. For the others, promise 5 allows those two cycles. The seeds of [starved intents](dead-station-starves-intents.md) still keep promise 4, for a reason that was not traced; the search's own rule reports them. |
| `ready_s`: incomplete downloads, copies from the first corruption, the connection of the first payload | Confirmed | The first take the space. Nothing records when the second went bad. The checker derives pending items for every working period anyway. |
| The 20 s count from `ready_s` | Confirmed | A link with nothing to send cannot start. With a backlog, it is the pass's start. |
| "No copy left" is waived if no news could reach the holder | Confirmed | That holder sees what it would see without the loss, and must be free to evict. Tests have both sides of the 20 s and of the second. |
| Rule A and recovery are excused under overload | **Tightened**, and otherwise confirmed | Data that every station had long held counted as load: `data_that_every_station_has_long_held_is_no_overload`. The rest is needed, because rule A ignores capacity and the search draws loads that no system could carry. Rule B and convergence still judge those runs, and `cairn simulate` has no such excuse. It cannot tell whether a better order would have met a deadline: an expected failure shows the scenarios 109483 and 5000369. |
| Rule B: a hop must fit in one contact | **Restored** | A payload that nodes send in ranges continues on the pair's next contacts: `hop_continues_in_whole_chunks_on_the_next_contact_of_its_pair`. The checker still does not split one payload among several relays. |
| Rule A uses no robot, and starts with the receipts; faults extend deadlines; counting stops near 1,000 | Confirmed | Rule B has robots and starts at the save. A route that a fault cuts is no path. One violation fails a run. |
| Send order rests on the sender's scores | Confirmed | They define the order. The planted `ReverseSendOrder` is caught. A wrong score shows only in recall. |
| A station may await dead, unrevoked stations | Confirmed | The guarantee requires it. Its disk must still hold every surviving observation. |
| 8761c36: 0.97 of the rate, not 0.996 | **Tightened** to 0.985 | At 20% unpublished loss, 0.996 fails at 2 of 10 seeds, and the worst case is 0.987. Rule B counts on 0.85. |
| 937cd94: `unknown` passes for `down` | **Restored** | The last puts during the fault must be `down`. |
| f11283c: the first transfer is skipped | **Restored** | It takes 1.301 s, of which 0.026 s are the 3,262 bytes of headers beside it. Without headers, and net of them, it meets the original 1.3 s: `first_transfer_takes_only_its_air_time_and_that_of_the_headers`. |
| 67c9f86: a cancelled put's space is awaited | Confirmed | The cancellation is asynchronous, and no promise bounds it. A leak still fails. |
| 216157a: a deletion is judged when issued | Confirmed | A node cannot know of a write that has not returned, and the store refuses the deletion. |
| 3c999e9: a gap of 0.08; the chooser's 16 satellites and 97% | Confirmed | They bound an analysis and a heuristic, not a promise. Fractional items alone cause a gap of 0.066. |
| The dashboard's pending hazard has `fill-opacity: 0.2`, not `fill: none` | Confirmed | The old value was the bug. Another test compares pixels. |
| The store's full-disk test, S3 and multicast do not run by default | Confirmed | `scripts/test` installs MinIO and, as root, runs all three. |
| The search skipped a query at which a fetch could fail | **Restored** | It is judged, and only what an unreadable payload displaces may be missing. |
| The search skipped the best observation under a wrong clock | **Restored** | Only captures that the robot's clock puts in the future are left out, because they rank lower on purpose. |
| The arithmetic of `run/loads.rs` | **Tightened** | In five traced runs, the loads towards stations equal the trace's new bytes, and no load exceeds them or is negative. One satellite's loads exceeded its capacity for 56 minutes: see [the bug](loads-count-deleted-copy.md). A store that turns over within an interval still counts both its old and its new contents. |
| The audit's `two_cycles` and `first_payload` | Confirmed | Clients see neither routes nor the send order, and the checker judges both on clusters. In seed 34 without terrestrial links, on real processes, they judge 3,079 and 84 cases, and find 165 and 76 planted defects. |
| The audit's `watches` and `budget_limit` | Confirmed | An entry that comes and goes between two requests has no defined state, and clients cannot see wire bytes. In that run they judge 1,441 and 1,377 cases, and find 717 and 1,114 planted defects. |
| The audit surveys one area of a satellite | Confirmed | Pins last three real seconds, which are 45 of its scenario's. At real speed they cannot cost the 20 s. |
| The half-duplex share is read from the controller | Confirmed | The old test also read the pacer's rate, in a model and within 0.7%. The new one is exact, and the same rate drives the model of `link/rate/tests.rs`. |
| No test that a link closes at the limit of unread messages | Confirmed by reading, and still **untested** | The limit is asserted. Its error goes straight to `remove_link`, in `Driver::perform_action`. |
| CI does not run the fuzzers | Confirmed | They are not repeatable, and need a nightly compiler. `scripts/lint` compiles them. Four minutes of each, 658,042 inputs of `formats` and 59,988 of `messages`, found nothing. |

With these changes the search reports no violation of the tightened rules in 2,800 seeds. Each named test that tightens the checker fails on the one before it.

## The failed sync of the index's log

87ab872b let `failed_sync_drops_index_log` repeat its commit until one failed. A reviewer, a model, counted three successful commits first, and those synced the import that the variant needs unsynced.
So the case still failed on 0.4.0, which needs no repetition, but no longer tested that trigger on the new code. Each attempt now imports further observations first.
Filling the log's file beforehand did not make the first commit fail, on either release.

The same review found that no test asserts that a station's dispatcher chooses the pruned ranking (a70af6ac). That is open.

## Before release 0.5.0

By a model that wrote none of these changes. A verdict rests on reading unless it names a run.

| Change | As strict? |
| --- | --- |
| ce993ac8: the API tests' restart waits for the data directory's lock. | Yes. No assertion changed, and a real node's exit ends that thread. |
| b34236a4: the first release's entries may be joined by the log of passes. | Yes. The test requires that entry, and still compares all other keys. |
| 81c92629: each case has its own mount namespace. | Yes. Only the isolation changed. |
| 92b0d79f: two fault tests isolate nodes before their first pass. | Yes. The assertions are the same, and the rover still meets the satellite both before and after the save. |
| 56d4c255: the simulator stops a later connection on a beam at its contact's volume. | **Looser, and right** after a restart: the satellite cannot know what it had spent, and the emulator drops the same bytes. It also hides overspending after a mere reconnection. First connections are judged as before. |
| f72606dd: two dashboard tests measure a shape again if a refresh has replaced it. | Yes. The limits are the same. |
| 38736d59: after a loss, the cursor test repeats a listing that gets 503, once per peer. | Looser, and right: a station may catch up again at any news of its loss. What a cursor must return is unchanged. |
| 2b9c7a64: the audit's `first_payload` excuses a satellite that is full of custody. Another model reviewed this one. | Looser, and right: promise 4 skips what the receiver has no space for. At the reviewer's request, it now needs a station's loss in the last two cycles, and under 437 KB free, not 900 KB. |
| 956f395e: two storage tests wait for the node to read a request, and to count a restored payload. | Yes. The expected values are the same, and the count is due by the existing deadline. |
| f3795c31: an event log's reader stops at an unterminated line. | Yes. A damaged whole line still fails. |
| ac7f3717: the ring test polls its metrics. | Slightly looser: a wrong count passes if the right one follows. The status must still name both stations, and no claim may be made. |
| 0349e659: the checker judges what an answer lists by the time at which the query was sent. | Yes. The old time was wrong for a late client. An observation that was stored after the reply still fails, as its test shows. |

## A last reading of the checker and the audit

Two models that wrote none of it read the changes since 0.4.0, for about two minutes each. They ran nothing, and read neither the specification nor the router. The next section settles their concerns.

| Change | Verdict |
| --- | --- |
| The checker, without beams | No rule is deliberately looser. Rule B's new bound assumes a rounding margin of 10 ms, and its tests omit reservations and lost copies. In `find_transfer_end`, an interval without air time or load gives NaN, which might hide a route; that was not shown to be reachable. |
| The fault search | A quarter of the seeds now have beams, and a quarter a history, so its failure rate is not on 0.4.0's scenarios. |
| c873a6f6, 30f36f4e, 2ea3a9e7 | As strict, or stricter. The audit no longer uses an unconfirmed archive. |
| 24b17f2e | One station's loss excuses a full satellite, although the docstring and the evidence have two. |
| 6fc22b00 | `list_retractions` excuses later manifests without evidence that they arrived. `check_saved_hazards` excuses one lost index with another holder's loss, although payloads survive a lost index. Neither is confirmed as right. |

## Those concerns, settled

A design review (a model) read the code in full, and a developer (a model) made the changes.

| Concern | Verdict |
| --- | --- |
| `list_retractions` excuses later manifests | **Too wide, and [fixed](audit-excuses.md).** With a stolen key, the thief's manifest excused a quarter of all hazards at nodes that never got it. |
| `check_saved_hazards` excuses a lost index | **Wrong, and fixed.** It excused exactly the bug of two losses. |
| One station's loss excuses a full satellite | **Right.** One loss can return copies to custody, and the excuse can hide only lateness. The docstring was wrong. |
| Rule B's margin of 10 ms | **Sound,** by reading. Rounding adds at most 1 ms a hop, and the margin only lowers the bound. Reservations and [destroyed copies](route-through-a-wiped-disk.md) only delay arrivals, and the fixed route uses no copy that is ever removed. |
| NaN in `find_transfer_end` | **Unreachable.** It needs a piece of a contact without air time, and outages are removed first. `build_offer` now asserts that. |

The six remaining expected failures of `open_failures.rs` accepted any violation of their rule. Each now needs its bug's signature, such as the size of the payload or of the delay, and the same run must keep the rule without the bug's trigger.
