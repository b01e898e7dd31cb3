# The independent audit

The simulator, the launcher and the promise checker share types and assumptions with the product. `tools/audit` sees only
what clients see. It was written from the mission and the manual, and computes ids from `docs/formats.md`.

## Promises

| Promise | Check |
| --- | --- |
| Saved means two stations, and the origin keeps it until then | `two_copies`: every station is asked as soon as the origin says `saved` or 404. One that was down since the put does not count. |
| Nothing acknowledged or saved is lost; stations never delete | `final_archive`, `stations_retain` |
| Payloads are whole, unaltered and named by their hash; a put can be repeated | `payload_bytes`, `put_responses` |
| Answers have the true capture time and source, and never wait for a link | `headers`, `queries_answer` |
| Transfer begins within 20 s | `first_payload`, for uploads only: the satellite lists a whole one by then |
| Every station has it within two cycles, also after losing it | `two_cycles`. A fault stops its clock unless a holder's terrestrial link is unaffected, so without those links it is looser than `cairn check`. |
| A station that is catching up answers 503, and cursors skip nothing | `complete_listings` |
| Listed observations are pinned; intents are durable | `listed_payloads`, `pinned_payloads` (a whole answer, 2.4 s later), `intents_persist` |
| A full robot answers 507 and later recovers; all custody ends | `put_responses`, `refusals` (by the figures that the node states), `full_robots_recover`, `final_status` |
| `pending` entries are real, and `coverage` counts both lists | `headers`, `answer_counts` |
| `complete_through` is true, and advances | `complete_through`, against what the named station had listed by then; `final_completeness` |
| A watch reports every change | `watches`: an answer with all later watches applied equals the queries before and after |
| No other node's clock changes an age, and a future capture has none | `ages`, exactly, on every node |
| A partial listing has all that the station holds, and says that it is partial | `partial_listings` |
| A download budget holds, and survives kills | `budget_persists`; `budget_limit`, on payload bytes only, because clients cannot see the wire |
| An archive in an object store changes nothing but 503 during its outage | All of these, with `--object-storage` |
| Releases mix, and are upgraded one node at a time | All of these, with `--previous-executable` |
| A claim lists every hazard that two stations held, whichever one is unheard | `saved_hazards` |
| One dead station stops neither saving nor claims, also during an upgrade | `saving_continues` and `claims_continue`, with `--dead-station` |
| The operator's documented steps succeed, and every node gets the last manifest | `commands`, with `--previous-executable` or `--replace-keys` |
| An answer obeys the retractions of its `manifest_number`; a thief's changes end with the key's replacement | `retractions`, `stolen_key` and both checks of claims, with `--replace-keys` |
| A beam and multicast change no other promise, and deliver whole payloads | All of these and `multicast_payloads`, with `--beam` |
| A lost index loses no payload; a rebuilding station serves new data, and answers 503, not 404 | All of these and `background_rebuild`, with `--lose-indexes` |

Not audited: send order, the start of transfers other than uploads, syncs under power loss, full stations, half duplex,
quotas on disk, damaged packs, footprints, routes, corrections, authentication, a beam's rate and order, and recall.

## Method

Four robots, three satellites and three stations run for 14 cycles at speed 15, with all, two or no terrestrial links. A run
has about 1,850 puts, 80,000 requests, 35 scheduled faults and 55 flipped bytes. The launcher applies the scheduled faults.
Each check must also detect a defect planted in a copy of the record.

## First audit

Commit b0439a2, seeds 1 to 3, at a load average of 150 to 190. The five promises held. The host's disk also filled for
about 13 s, unplanned, and no observation was lost.

| Finding | Evidence | After the fix |
| --- | --- | --- |
| **A wiped station served an incomplete listing with status 200.** Two cycles on its clock without progress ended `catching_up`, so a clock step or an outage sufficed. | Found by reading. A step during a fast recovery missed it (seeds 4, 5). With a slow link, 152 saved observations were omitted (seed 6); with an outage, 189. | None in either. Only half cycles with an open link count, and a step counts as one. |
| **A query listed payloads whose eviction was being committed,** so the fetch got 404. | 1 of 14,503 fetches. With syncs delayed by 400 ms, 54 of 339. | 0 of 285. Queries skip pending deletions. |
| **A full disk joined two lines of the event log,** which its reader refuses. | The unplanned fault; repeated with a file size limit. | The truncated line is terminated. |
| `cluster up` restarts a node killed by hand at its next scheduled fault. | Tried by hand. | The manual now says so. |

Two of the audit's own parts were wrong. It expected intents to be listed while the robot's clock was past their expiry; it
now skips that time and requires them afterwards. And the first planted defect for listings removed the same ids before and
after the wipe, so nothing could detect it.

## Second audit

Commit 521b97d, with new seeds. All 14 checks passed in each run, and each detected its planted defect.

| Seed | Terrestrial links | Puts accepted, refused | Releases checked | Queries | Payloads verified | Pass starts |
| --- | --- | --- | --- | --- | --- | --- |
| 101 | All | 1,965, 53 | 1,826 | 5,259 | 30,518 | 89 |
| 102 | Two | 1,883, 130 | 1,800 | 5,284 | 31,012 | 83 |
| 103 | None | 1,887, 122 | 1,773 | 5,264 | 30,050 | 87 |

Between the two audits, with the fixes, seeds 4, 5, 8, 9 and 10 passed, and seed 6 failed as described above.

## Third audit

A review of the changes since db0751a found nothing that loses acknowledged data or gives a wrong answer. The audit gained
`pinned_payloads`, which db0751a fails in 51 of 7,912 fetches, `refusals`, and rolling upgrades. The first two findings passed
every check, and showed only in the record's latencies and error texts. All three have unit tests.

| Finding | Evidence | After the fix |
| --- | --- | --- |
| **Deliveries took the space for which a put was waiting,** so it waited again or was refused. | A put took 5.9 s (seed 200, on a busier host). | Offers wait behind puts. The longest put took 3.4 s. |
| **Deliveries took the headroom that listed payloads had given up for puts.** | Seeds 200 and 203: 18 of 39 refusals were due to downloads; none of 157 at db0751a. On the 7 MB robot, 18 to 23 puts a run took over 1 s. | For two minutes, only a link's first payload may use it. Seeds 203 and 311 to 313: 1 of 86, and 2 to 7 puts. |
| A satellite recorded partial payloads as delivered, so after a restart it offered them only on request. | Found by reading. | Only whole ones are recorded. |

The second fix took three attempts. Reserving the headroom alone left the eviction's surplus to deliveries. Reserving all of it
broke promise 4 on seed 1112 of the fault search, hence the exemption.

Commit 9adfd63, with new seeds, four runs on six shared cores. All 16 checks passed, and each detected its planted defect.

| Seed | Terrestrial links | Puts accepted, refused | Releases checked | Queries | Payloads verified | Pass starts |
| --- | --- | --- | --- | --- | --- | --- |
| 311 | All | 1,326, 46 | 1,231 | 4,386 | 25,499 | 88 |
| 312 | Two | 1,393, 2 | 1,320 | 4,384 | 25,816 | 95 |
| 313 | None | 1,354, 18 | 1,301 | 4,382 | 25,075 | 85 |
| 203 again, upgrading from db0751a | Two | 1,321, 29 | 1,258 | 4,381 | 25,193 | 78 |

After one further refactoring, at 6d960b9, seeds 321 to 323 passed too, with all, two and no terrestrial links.
Of two earlier rolling upgrades, seed 201 passed. Seed 202 failed `listed_payloads` once, on a robot that still ran db0751a.

**Data directories.** Each release was killed under load, and copies of its ten directories were opened by both. Listings, cursors,
states, storage classes, backlogs, intents and the order of answers were equal, every payload matched its hash, and none of the
434 and 606 accepted puts was missing.

It left two findings, since fixed ([http-api.md](http-api.md)): a download in progress could make a robot refuse a put, and an
intent waited up to 6.05 s behind pins. Seed 501 then passed with a rolling upgrade.

## Fourth audit

A review of the store, the daemon and the state machine since b7a55a7 found nothing that loses data, hangs or lists a wrong
observation. One error text was wrong: beyond 2,000,000 matches, a query counted an item once per tile. It now states only the limit.

Those two fixes are new promises. `intents_answer` allows a change to an intent 1.5 s. `refusals` trusted the node's figure for
puts in progress, so a node that counted downloads there passed; it now allows that figure only after a put that timed out.

Commit 48be32e, six runs on eight shared cores. All 17 checks passed, and each detected its planted defect.

| Seed | Terrestrial links | Puts accepted, refused | Releases checked | Queries | Payloads verified | Pass starts | Longest put, intent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 611 | All | 1,577, 106 | 1,457 | 5,020 | 31,306 | 79 | 3.2 s, 0.43 s |
| 612 | Two | 1,620, 80 | 1,569 | 5,056 | 32,240 | 86 | 2.0 s, 0.28 s |
| 613 | None | 1,594, 120 | 1,480 | 5,080 | 31,908 | 90 | 2.6 s, 0.28 s |
| 614, upgrading from b7a55a7 | Two | 1,563, 101 | 1,395 | 5,010 | 31,838 | 60 | 2.9 s, 0.64 s |
| 604 again, upgrading from b7a55a7 | None | 1,532, 150 | 1,449 | 5,055 | 31,157 | 77 | 0.6 s, 0.51 s |
| 620, robots of 4 to 6 MB, 8% of puts 300 to 900 KB | All | 1,440, 151 | 1,381 | 5,138 | 31,158 | 73 | 4.5 s, 0.31 s |

At 9011d9d, seeds 601 to 603 had passed too. Two runs failed, both through faults of the audit:

- Seed 604 had no violation, but its 92 refusals all preceded the upgrade, so `refusals` examined nothing. An upgrade run now
  ends with a further outage of the small robot, and the same seed examines 68.
- Seed 621 ran with robots of 3 MB and 30% of puts at 150 to 330 KB. One repeated put got 201, not 200. The audit had flipped a byte of
  the first copy meanwhile, so storing it again was right. `put_responses` now expects that, and the same record passes.
  On that workload b7a55a7 fails `refusals` in 2 of 420 cases and `intents_answer` in 64 of 230; 48be32e in none of 427 and 415.

**Data directories.** A robot on b7a55a7 took 500 puts and was killed; 9011d9d opened its directory, took 500 more and was killed;
b7a55a7 opened it again. The puts had quotes, backslashes and non-ASCII text, coordinates around zero, times from the year 1, radii
up to 3 km and sizes drawn up to 9 MiB. At each change, 200 random queries and four listings had the same features in the same order,
values agreed within 1e-6 (the clock ran), and every payload matched its hash.

Still open:

- No run logged a discarded transfer, so only `put_displaces_a_download_in_progress` cancels one in mid-flight on real processes.
- The audit's stations never go two cycles with a link and without progress. Only a unit test shows that they then keep catching up.
- Its archives are too small for the summaries that narrow a filtered listing.

## Fifth audit

It covers the changes since the release, 75d6e7e, and added the eight checks of `answer_checks.py`. The host's load average was
70 to 170 on 32 cores, and the builds were of the dev profile.

| Finding | Evidence | After the fix |
| --- | --- | --- |
| **A watch never reported a new hazard whose payload was marked for eviction.** It skipped the payload as deleted, and the header because a payload row existed. | b4fb88e, seeds 703 and 704: 5 of 2,115 watches, all on the 7 MB robot. | The scan treats such a payload as absent. None since. |
| **Two nodes that both dialed closed each other's connection, again and again,** for up to a whole pass. | c156cae, upgrading with seed 701: 10 of 73 passes had no upload in 20 s, and one had 50 connections. The old launcher omits a node from its own `emulation.peers`, so upgraded nodes took themselves for dialers. Two manifests that disagree on an address could do the same. | b5acb71 keeps one link. The audit also completes that table, and then the same seed and build had 0 of 73. |
| **A robot spent a small budget on payloads, and then heard of no hazard that day.** Since ef35d6d, headers had to leave more of a budget below about 130 MB than payloads did. | f37fa95, seeds 708 and 709, with 8 MB: `complete_through` stopped after 5 and 30 minutes. | Payloads leave twice what headers must. Both seeds pass. Budgets over 267 MB are unaffected. |
| **Open: a station kept reporting `newest_age_s` 0.** | 2032094, upgrading with seed 710: 13 answers of one station and area, to the end of the run. A robot on 75d6e7e had put a hazard there that was dated a day ahead, while a satellite and two other stations had wrong clocks. Presumably the station had no confirmed time at the arrival, and corrects nothing later. | Not fixed then. Since 0.3.0, an observation has only its signed time, and one in the future has no age. |
| **One equally wrong peer ages a robot's whole store for good.** A step discards the votes, so the next peer makes a majority of two. | 680d161, seed 702: a robot and a satellite were both 400 days behind. The robot's right captures stayed 400 days old after both clocks were corrected. | It is within the manual's limit on clocks, which `ages` now follows. |

Three parts of the audit were wrong, and each was corrected against the recorded runs.

- `watches` first expected payloads that were being evicted, headers that a full table had deleted again, and what a rollback
  restored. It now expects only what the following answer still has. The finding above survived that change. In 2 of 2,230
  later watches, a kill undid an eviction that waited for its pins, so a payload came back unreported. The manual now states that
  limit, and the check excuses payloads, never a distinct observation, in the 4 s before a kill.
- `complete_through` excused a station for any lead that its clock had ever had. Claims name the last station of an orbit, so on
  seed 704 it excused nearly all and missed its planted defect. Now a satellite's clock must have been ahead at the same time, and it
  detects the defect in 217 answers.
- The new unlimited queries pinned every payload of a satellite, and at 075f65e 11 of 180 uploads started after 24 to 42 s (seeds
  703 and 705). Each began within 0.5 s of a deletion that had waited for its pins. Those last 3 real seconds, which is 45 s at
  speed 15. At speed 1, a full satellite that was queried whole every 50 ms had its first 400 KB upload after 4.9 s. The limit
  stays at 20 s, and the audit now surveys one area of a satellite. **Nobody else has reviewed this change of workload yet.**

After those changes, all 25 checks pass in these runs, and each detects its planted defect. In an upgrade in the documented order, one
robot and one satellite keep 75d6e7e.

| Commit | Seed | Terrestrial links, and variant | Puts accepted, refused | Longest put |
| --- | --- | --- | --- | --- |
| 7d481d1 | 703 again | All | 1,832, 66 | 2.7 s |
| 7d481d1 | 705 again | None | 1,778, 65 | 3.2 s |
| 7d481d1 | 707 | None; upgrading | 1,737, 161 | 3.0 s |
| 86f692e with 055cb3f | 708 again | Two; object storage | 1,885, 100 | 3.0 s |
| 86f692e with 055cb3f | 709 again | All; upgrading every node in a random order | 1,820, 161 | 2.8 s |
| 2032094 | 711 | None | 1,832, 143 | 2.3 s |
| 2032094 | 712 | All; object storage | 1,872, 80 | 3.0 s |

**Seed 710 failed at 2032094,** upgrading with two terrestrial links. It has the open finding above, and the five promises held. In it,
`complete_through` also missed its planted defect: a station and a satellite were once 400 days ahead together, and the check excuses
that station's claims from then on. That excuse should end with the station's next claim. The planted defect of `partial_listings` now
removes ids. The first one cleared `partial`, and showed nothing on seed 706, which had object storage.

**The released clients.** The Python tests of 75d6e7e (client, example, STAC, export), with its client, ran against b4fb88e: 64 of 65
pass. The other asserts that the client knows every member of each schema, and answers have gained `cursor` and `pending`. Its Python
example, its Rust example compiled against today's crate, and its `put`, `query`, `status` and `intent` commands also worked on the
directories of an upgraded fleet.

**The limits of the guarantees.** Ten simulations in `tests/simulator/caveats.rs` test them: a destroyed origin, before, during and
after an upload; one reachable station; a receipt voided on its way; a destroyed holder, revoked or not; a full station; a wrong
majority of clocks; streams kept for a dead station; a budget of one byte. All passed as first written.

### Rules A and B of promise 5, and the rule for a final loss

0e990f1 replaced the deadline over routes through robots, and the search's excuse for it. The rules were read against their
specification, and two further broken histories were tried. **Both passed the checker,** and are now tests.

| History | Why it passed | Now |
| --- | --- | --- |
| A pass carries 8 MB of a copy that its station never completes, and another observation is late. | Every range to a station was subtracted as a first copy, so wasted air time excused lateness. | Only if the station goes on to hold it whole. |
| One station is wiped, the other holds the last copy for over two cycles without repairing it, and is then wiped too. | The rule looked only at robots and satellites. That left the recovery deadline, which the search excuses under overload. | A station's copy counts too, from each other station's loss. None of 1,300 trials fails it. |

| Reading | Verdict |
| --- | --- |
| An origin's custody takes space until its release; a station's fetch after a loss is a first copy | Right: no correct node could do otherwise. |
| A node offers its quota less the reserve for its index | Right: the quota includes the index. |
| Loads are summed per hundredth of a cycle | Looser by at most one interval per stay. |
| A hop must fit in one contact | **Looser.** An observation larger than any pass's residue gets no deadline from rule B, although the product sends ranges. Rule A still applies to it. |
| Rule A uses no contact of a robot, the origin's included | As at 75d6e7e. Rule B covers those. |
| A fault extends a deadline from the moment that it begins, also after the earliest arrival | As at 75d6e7e, and needed: a station that fails at that moment cannot receive. |

In `cairn check`, rule B is looser than the rule that it replaces, which ignored capacity and which no system could meet. In the
search it is stricter: a robot is excused only if it cannot hold one observation, not all that was captured.

## Tests and checks that changed after failing

Judged from the diffs and the journal. A change made before a test's first commit is visible only if the journal records it.

| Commit | Change | As strict? |
| --- | --- | --- |
| 46293fd | Custody invariants were counted, and no longer ended a simulation. | **No.** Only the search read the count, so `cairn simulate` passed such runs. Restored. |
| 46293fd, bfa78ed | The search ignores deadlines over routes through robots. | **No.** It hid a real miss of promise 5. Restored by 4d90229, with the excuse below. |
| bfa78ed | Seeds with small satellites, a quarter, skip the recovery deadline as well as the replication deadline. | **No.** Only convergence remained. Restored by 4d90229, with the excuse below. |
| bfa78ed | Overlapping `link_slow` factors stay at 0.04 or more. | **No:** the workload changed. At 300 bit/s no handshake fits in 20 s, but exempting only that rule would have kept the other checks. Restored in that way by 4d90229. |
| bbd9fbd | When no copy survives, evicted and robots' copies set no recovery deadline. | **No.** A saved observation can be lost although a cache outlived every station's copy. Restored by 4d90229. |
| 512c868 | A station with a replication backlog counts as having no room. | Looser there, as its admission rule requires; stricter for deliveries. |
| bbd9fbd, 216157a | Corruption extends a deadline from its detection. | Looser, and right: nothing can react earlier. The deadline does not bound detection. |
| 216157a | A deletion of custody is judged when issued. | Slightly looser: a race with a write in flight is no longer reported. The store still refuses it. |
| bbd9fbd, 216157a, c3ead0d | Copies restored by a rollback count; rounding of 0.5 ms is allowed. | Yes. The record was wrong. |
| 937cd94 | The multi-host test waits for a first put before the kill, and matches the end of the status sequence. | Nearly. It still catches a killed node that accepts puts, over a longer window, but no longer requires `down` rather than `unknown` for it. |
| 67c9f86 | A cancelled put's space is awaited, not asserted at once. | Yes for a leak; it no longer bounds the delay tightly. |
| 31431d6 | The backlog tests send 16 puts at a time, not 300; filling stops at 200 puts. | Same assertions, with less concurrency. |
| 3c999e9 | The volume ceiling's mean gap may be 0.08, not 0.06. | Looser than a guess that the relaxation cannot meet (0.066). Validity is asserted per case, and 0.103 without the descent fails. |
| b0439a2 | An item in the forecast test grew from 9 to 60 MB. | Yes for exclusion, its subject. The expectation was wrong: 1,474 cells in 9 MB beat 1 cell in 10 KB. Keeping 9 MB and expecting the other order would have bounded the scores within 1.6 times, not 4. |
| 6185663, 1ae87fb, 285f327, 0503179, de16559 | A measured constant, the scope of a read-only POST, a type, a payload scale, the order of two starts. | Yes. |
| e42953a | Crash images also lose the index's unsynced writes. | Stricter. |
| 4d90229 | The search excuses a time limit on a route that cannot store or carry everything captured so far, and on a link too slow for a handshake. | Stricter than the exemptions that it replaces, but **looser than the promise**: the load includes data that was delivered long before, so a small satellite soon sets no deadline. It excuses 305 of 30,000 seeds ([fault-search.md](fault-search.md)); a recount found 3 of the first 150. `cairn check` has no such excuse. |
| fe44f66 | `ready_s` comes from the connection that carried the first payload. | Yes, where the checker derives pending items itself, which it still does for every working period. For other items, an earlier connection that sent nothing no longer counts. |
| 85b655b | A copy that a wipe erased and a rollback restored counts as lost in between. | Yes. The record was wrong. |
| 579b42a | `check_revocation` fails the station's payload syncs until the robot has taken custody. | Same three assertions. It now excludes the race that made it fail, which was a bug; that is fixed, and a unit test forces the order. |
| 4fc5d98 | A robot's store returns headers of payloads deleted since the scan. | Yes. The satellite's case is unchanged, and the query now checks for deletions itself, which `pinned_payloads` covers. |
| 1a6b8e9 | A new test of a satellite's crash expected 2 repeats of 130 deliveries, and now none of 128. | Yes. The expectation was wrong: the entry is encoded after the whole reply, so 130 also gives none. It fails with a batch of 129. |
| de03ff0 | The feature writer is compared with serde as JSON values, not as text. | For clients, yes. It no longer fixes the order of members or the spelling of numbers; a new test covers decimals. |
| 2edea33 | Not after a failure: regression seeds and cluster tests run in parallel, and Clippy and the command line build unoptimized. | Yes: the same seeds, limits, assertions and lints. |
| 49893c6 | Not after a failure: ready times skip a backlog when the receiver has no free byte. | Yes. None of it passed the test of size before. |
| 48be32e | The audit's upgrade runs gain a later outage, because `refusals` examined nothing. | Yes, by the review of someone other than the auditor: it only adds a fault. |
| 217d6f5 | The audit expects 201 for a repeated put whose first copy it had corrupted. | Yes, by the same review. It applies only to that id, and accepts either status only while the fault overlaps the put. |
| 0e990f1 | The search's tests ignored violations of rule B (`OPEN_RULE`), while the product failed it. | **No.** 75d6e7e enforced routes through robots there. Replaced by the next row. |
| c27bb0a | They allow one in 15 trials with small satellites to break rule B, the regression scenarios included. | **No.** About one in 70 does, so the product misses the rule there, and a fourfold regression would pass. Replaced by the next row. |
| 7176dea | They name the two trials that break rule B, seed 128 and scenario 12756, and allow no other violation. | As strict for every other trial. For those two the product misses the rule, and the manual says so. |
| c414948 | The 37 regression seeds became scenario directories, and the 300 seeds run without stressors. | Yes. All 37 equal what 75d6e7e writes for their seeds, and so do 8 sampled of the 300, but for new optional fields. Trials gained checks of answers. |
| f340329 | The five planted defects moved from the state machine to the simulator's driver. | Yes: the same 20 seeds and expected rules. Two now act on the store's transactions, where the invariants look too. The daemon no longer contains them. |
| c0a28ef | A station with a replication backlog has room, and grants every offer. | Stricter. The old assertions described the bug. |
| c0a28ef | `wiped_station_without_its_terrestrial_link_stays_catching_up` also ends the robots' passes. | Yes. Robots now return the data, so the old workload no longer left the station incomplete. The assertion is unchanged, and still requires that. |
| c0a28ef | Deliveries may take the space that pinned payloads gave up for puts, down to a sixteenth of the capacity. Before, only a link's first payload could. | **No:** the behaviour is weaker, and the test follows it. On the 7 MB robot, 3 to 10 puts a run took over 1 s, against 2 to 7 in the third audit, and no refusal was due to a download. |
| 680d161 | A stalled put no longer makes a second one fail, and 128 stalled puts no longer cause 429. | Yes. Those assertions described the bug. The timeout and the return of space are still asserted, another test has the preemption, and 200 stalled puts must now all finish. |
| b144429 | A satellite's wrong clock no longer moves a stamp; a later stamp replaces an earlier one; a plausible capture time is its own stamp (1603a75); restarts take 0 bytes, not 8. | Yes, or stricter. The first described the bug, and its replacement tries four offsets. |
| b144429 | The forged receipts have a round and the real entry key; a sign of loss is a receipt of a later round. | Yes. The forgery test still ends by showing that the same receipts, rightly signed, release the observation. |
| 11175d1 | A revocation is two records below 400 bytes, not one. | Yes. Every other assertion is unchanged. |
| 8761c36 | Random loss must leave 0.97 of the published rate, not 0.996. The half-duplex share is read from the controller, not measured in a model. | **Looser** in both. The first has ten seeds, and adds delay and jitter. |
| f11283c | `transfers_take_their_air_time_one_after_another` skips the first of over 70 transfers, which shares the link with headers. | Slightly looser. The bounds on the others are unchanged. |
| f11283c | The intent that gets 409 goes to a satellite, because stations now take intents. | Yes. |
| 099d02a | After packs are deleted, the archive's test requires a quarantine, not a 404. | Yes. A repair can precede the fetch, and every payload must still come back. |
| 37c6125 | Region reads are compared with the scan only inside the region. | Yes, for the new contract of clipped items. |
| 78d067c | Promise 4 for a robot with a download budget rests on the sender's own report. | Only such robots, which are new. It leaves their deliveries without an independent check. |
| Others | Renames, moves between crates, new fields, error texts, the dashboard's selectors, a sixth policy, and the replaced planner's unit tests. | Yes. The frozen encodings changed only in their imports. |

## Without the clock excuses

The check of ages had excused every node with a wrong clock, and any time after two equal errors, which hid the faults of the
[clock vote](clocks.md). It is now exact on every node. The first runs after that found one further fault: a listing that was read in
the milliseconds after a quarantine lacked the payload and was not `partial`, because the flag came from a snapshot taken before the
read. A listing now asks the state machine after it has read its page.

## Sixth audit

It covers the changes from 0.2.0 (051559b) to 0.3.0, on real processes. No audit run lost or altered an observation, or released one early.
One run of the last build failed: see [Runs](#runs). Of the product's six faults below, the random audit found one, and directed tests the others.

| Finding | Evidence | State |
| --- | --- | --- |
| **A rebuild ignored a payload's intact record** if its damaged pack had the later modification time, as after copying an archive. | One payload was damaged and repaired at each of two stations, and both were then wiped. It got 404 at both, with no warning. | Fixed by 4ac2d8b: a rebuild scans the packs that are marked as damaged. |
| **A watch left a payload in `pending` for good,** if its eviction was waiting for a pin at the cursor, and it was then downloaded again. It also reported evictions seconds after a query showed them. | 42c90e3: 24 to 238 watches in each of six runs | Fixed by 7a9a8a7 |
| **A robot that restarted in a camp got no link.** Its four slots went to idle links, which it could not displace for 20 minutes. | Camps of 6 and 10: its new hazard reached nobody in 60 s. A camp of 7 passed. | Fixed by a9e4630: under 1 s |
| **Carrying for a stranded robot stopped** after a restart of the carrier, once it held a payload larger than its pass, or for a payload that an encounter's end had cut off. | Saving took 19 cycles in place of 2.4, or did not end in 26. | Gone at f62b1d3 |
| A repeated request replaced a satellite's claim with one that lacked the history of declared ground. | With cycles of 60 s, `lacks_history` in 9 of 10 passes; with 600 s, in none | Gone at 4ac2d8b |
| The new `cairn watch` got status 400 from nodes of 0.2.0, although operators upgrade first. | It sent `"select": null`. | Fixed by f103a01 |
| The audit itself could not run an upgrade. | It sent `select` to 0.2.0: 501 violations. | Fixed by 4a12bdc |

These remain. None loses data or gives a wrong answer.

| Limit | Evidence |
| --- | --- |
| A stranded robot waits 16 cycles before it hands over again what a carrier has lost. One encounter can fill most of a carrier's cache. | Saved after 18.4 cycles, after a wipe or corruption; 27 of 30 MB |
| An archive stays in an outage, with its alert, until `cairn archive declare-lost` in two cases. The station has filled the empty mount point, after losing its disk and its bundle's `archive.json`. Or a restored disk lists only packs that are gone, and the claim is gone too. | 45 and 8 payloads got 503. Changing archives by itself would let a flapping mount void every receipt. |
| A full robot downloads again what it has just evicted for its own captures. 0.2.0 does too. | 107 of 128 downloads in one pass; 46 of 47 on 0.2.0 |
| A robot whose table of headers is full downloads the trimmed ones again at each change of an intent. | 48 KB per change with 1,500 hazards, and 190 KB from a satellite of 0.2.0 |

### Upgrade

A fleet of ten was enrolled by 0.2.0's command line, behind a UDP switch that shares no code with the launcher. Four robots captured throughout. Three
stations, one with an archive, then one of two satellites, then three of five robots, one of them full, were upgraded; a station was then wiped.

| Checked | Result |
| --- | --- |
| At each of six stages, every robot lists every other's new hazards (small, wide and corrections), and gets a new manifest, plan and retraction | Yes, over all four pairs of releases |
| Each upgraded node lists all that it did before | Yes, including the full robot's 375 unsaved observations |
| Saving continues, and each station returns every payload | 1,308 of 1,308; the slowest save took 2.7 cycles |
| `complete_through` | Stops on any path through a link between releases, as the manual says |
| The Python tests of 0.2.0, with its client and its Python and C++ examples, but without the dashboard's | 100 of 103. The others assert what changed on purpose: `/readyz` beside a station that never ran, `passed_at`, and the list of an answer's members. |
| Its Rust example against the new crate; 16 commands of each release against the other's nodes | All work, apart from the watch above. |

### Directed tests that passed

| Mechanism | Faults |
| --- | --- |
| Ancestry, comparison and packs | 32 runs of up to seven rounds. In each, one or two tiered stations had two or three of: wipe, rollback, lost index, altered or deleted packs and indexes, deleted claim, old bucket, unmounted archive, wrong clock, 20 kills, an isolated peer. A quarter began on 0.2.0, and 17 had retired streams. No listing with status 200 omitted a saved observation. One run ended in the outage above. |
| Receipts across releases | Seven mixes of a wipe or rollback, a slow clock, an upgrade, and relays on 0.2.0: saving resumed in each. |
| Index migration | A kill at eight delays; 200 random bytes at eight places in the index or its log; 0 to 10 MB free |
| Shares of headers | Floods of 5,000 that were current, dated 400 days ahead, 30 days old, or corrections: all 20 real hazards stayed listed, also with a limit of 50. |
| Claims and watches | Nine seeds of 16 random steps: retractions and their undoing, revocations, replaced keys, changed kinds and areas, kills, wipes and rollbacks |

Not tested: S3, power loss, half duplex, upgrades of a running fleet from 0.1.0, and the send order. The link scheduler was only read.

### Runs

Seeds 901 to 906 have no, all and two terrestrial links; 902 has object storage, and 903 and 904 upgrade from 0.2.0.

| Build | Host | Result |
| --- | --- | --- |
| Near 1cffbda, seeds 901 to 903 | Load average 100 on 32 cores | Failed `watches`. Five queries took over 5 s, on nodes of both releases, six intents took over 1.5 s, and three uploads were seen late. `refusals` examined nothing in two runs. |
| 42c90e3 | Two runs per 8 otherwise idle cores, as below | All six failed `watches`, and nothing else. |
| 4ac2d8b | | Four passed. 903 and 904 had three wrong watches, attributed to the check. |
| 396f087 | | All six passed. |
| 3a959f6, new seeds 911 to 916 | | Five passed. **913, an upgrade, failed `final_archive` and `final_status`:** see also the [seventh audit](#seventh-audit). |

In 913, a satellite was rolled back just after it had taken six uploads, one cycle before the robots stopped capturing. Six cycles later they were still `in_transit`
at their origins, and at no station. By the code, a lease lapses only once a later upload is saved, full satellites refuse spare copies, and an idle robot
probes only after 12 cycles (`PROBE_CYCLES`). So saving is presumably delayed, not stopped, but the run ended before it could show that.
The same seed leaves 7 unsaved on 0.2.0 alone and 10 on 3a959f6 alone, so it is neither a regression nor caused by the upgrade.

At 3a959f6, 46 of the 47 reproductions of earlier faults pass. In a camp of 30 robots, goodput was just under the limit of 25%, with 56 deliveries; 42c90e3 had 62.
That figure varies widely: two further runs gave 31% and 43%, and two of 396f087, before the fix for restarts in a camp, 22% and 49%.

`watches` was replaced twice. The old check started each watch from the cursor of a query, so it took an eviction between the two for a
missed arrival, and it ignored removals. The first replacement compares a client's map with the queries around each watch. But a full table stores
a batch of headers and trims it within milliseconds, which fits all three cases at 4ac2d8b. In a test of such bursts, 9 watches saw entries flip in that way, and all 1,379 maps that
had the index generation of a query equalled it. The check now watches twice, and an entry must be wrong after both. It still finds 151 violations at 42c90e3.
By a second review it is stricter than the old one, except that it misses a change which the very next watch reports.

### Tests and checks that changed

| Change | As strict? |
| --- | --- |
| The audit and the search have no excuse for ages under wrong clocks, CI no longer exempts seeds 128 and 12756, and `ready_s` covers budgets, encounters and loading. | Stricter. The search still skips "a better observation is on the disk" while the robot's own clock is wrong. |
| The regression scenarios of seeds 1728 and 7401 were added, and removed again because they fail. | **No.** That exempts two seeds: one breaks rule B by 39 s, and in the other a satellite keeps a range in custody for good. Both faults are open. |
| Rules A and B of promise 5 start from what a node could know, and subtract needed copies. | Looser, and as specified. The loads of `run/loads.rs` were judged only by their tests. |
| `released.rs` let a superseded observation be unlisted. | **No:** the query has `select: all`. d11eb7e restores it, and also requires the mark. |
| The recovery deadline skips observations with no copy left. | Yes. The rule for final losses judges them, without any excuse for overload. |
| A station may end catching up if it awaits only dead, unrevoked stations; `test_alerts.py` follows. | Looser, and required: such a station may be the only holder. It trusts the station's own list, and could hide a second cause in those trials. |
| `ready_s` ignores a copy from the first corruption that could have hit it. | Slightly looser, and only for copies that were later found corrupt. |
| `ready_s` counts a robot's incomplete downloads, and a satellite's copies until two cycles after their replication, as occupied. | The first is slightly looser, and right. The second affects only the new rule for loading, but counts every recent copy, needed or not, so small satellites are seldom judged. |
| A claim need not cover a header that was once retracted, if the station had no payload. | Slightly looser, and right: the retraction deletes it. |
| Clean restarts may grow a station's record for the first 20, to under 640 bytes. | Yes: 300 more add nothing. |
| Two tests of relaying no longer expect copies to be withheld; a postdated lease gives an offer in the archive class. | Yes. The old assertions described the faults. |
| The tests of bulk messages' share and of unread messages moved to the lanes and the outbox. | Nearly. The limit is asserted, but no longer that the link then closes. |
| The allowance test bounds bytes, not headers; the valley of 100,000 headers gets 400 s before its pass, not 30. | Yes. The pass is still 240 s. |
| Route offsets, a point's `covered_share`, `reset` after a restart, future captures, and the frozen `header_format`. | Yes: exact values for the new contracts. |
| The tests of `plan predict` moved to the chooser. Its groups may then use 16 satellites, not 13, and keep 97% of contacts, not 98%. | Looser in those two, for a measured retuning. Save latency is bounded twice as tightly. |

## Seventh audit

It covers the 78 commits from 6772d39 to f34c7dc. No run on real processes lost or altered an observation, or released one early. Each fix has a test that fails without it.

| Finding | Evidence | State |
| --- | --- | --- |
| **`complete_through` covered a hazard that the answer lacked.** A payload waits up to 135 s for its header's group. If the station's fast clock was corrected meanwhile, the arrival lay in the future, and no longer limited the claim. | Found by reading; reproduced in the state machine with a step of 100 s | Fixed by 83bd827: stored times move back with the clock, to within one tick. |
| **A rolled-back station stayed catching up for over six cycles, with every payload on its disk.** Its restored disk had retired two streams under an incarnation that a later corruption had revoked. Its peer waited for new receipts, which only the probe after four cycles asked for. | Seed 1005; reproduced in the simulator | Fixed by 85bf78e: a restoration signs its last page of streams again at once. Signing every page would repeat the whole archive's receipts after each wipe, so earlier pages still rely on the probe. |
| **A robot's restart forgot its last copies,** so they went to one carrier, not two. | Found by reading; reproduced in the state machine | Fixed by 7606643 |
| **Seed 913 still fails at times, between two nodes of 0.2.0.** The robot that keeps that release uploads to the satellite that keeps it, whose clock is an hour slow and which is then rolled back. | Two of three runs ended with one or two observations unsaved. | **Open until the robot is upgraded.** The lease and the probe after 12 cycles are 0.2.0's code. The seed passes when every node is upgraded. The audit has no excuse for it. |

Read without a finding: `SequenceSet`, the ledger's summaries, expedited receipts, satellite eviction and endangered copies, cancelled downloads, threaded queries, zones,
the coding of holdings, and lagging terrestrial links. One risk was only read: since 882cbf1, a station leaves a stray mount point for its larger archive by itself.
If every holder of an observation does so at once, its packs stay hidden under the mounts until an operator imports them.

### Runs

| Build | Seed | Terrestrial links, variant | Result |
| --- | --- | --- | --- |
| f34c7dc, beside five other fleets; the load average reached 105 on 32 cores | 913; 1001 to 1005 | Two, upgrade; all; two; none; all, object storage; none, upgrade | All six failed: within about 25 s of the peak load, eight changes of intents took over 1.5 s, and one query 5.4 s. 1005 also failed `final_status`, as above. |
| f34c7dc | 1011, 1012, 1013 | All; two; none | Passed |
| | 1014 | None, object storage | No violation, but `complete_listings` examined nothing: see below. |
| | 913 | Two, upgrade | Failed, as above |
| 93b5950 | 1005, 1021 | None; all; both upgrades | Passed |
| | 913 | Two, upgrade of every node | Passed |
| | 1022 | Two, object storage | Passed |
| 8389fd7 | 1031 to 1035 | All; none; two; all, upgrade; all, object storage | Passed |
| | 913 | Two, upgrade | Failed: two observations at no station, and custody left on the robot of 0.2.0 |

**Four of 3,000 new seeds of the fault search fail** at 93b5950 (9100000 to 9102999, simulated), and at f34c7dc too. They are open. 9100127, 9100920 and 9101725 break rule B.
In 9100987 a saved observation ends with no copy. Its origin and all three stations were wiped. Another robot held it for 2.5 more cycles, in which other uploads
filled its two contacts with a station, and was then wiped too.

All 47 reproductions of earlier faults pass at f34c7dc and 8389fd7. The 25 of them that concern faults of 0.2.0 in receipts, recovery, resources, clocks, operations and answers all fail on 051559b.
The Python tests of 0.2.0, with its client and its Python and C++ examples, pass 97 of 100 against 93b5950. The other three are those of the sixth audit. Its dashboard's tests and three on S3 were not run.

### Tests and checks that changed

| Change | As strict? |
| --- | --- |
| c080ae5: a last copy's deadline is waived if no news of the loss could reach its holder. | Looser than before, and than "only losing every copy at once". It is as strict as `docs/guarantees.md`. News counts over every node and from a contact's first second, where rule B excludes the first 20 s. |
| 6aee4ca: the same for deleted copies, and a contact must have worked for a second. | Looser, and right: no handshake fits in less. On a cluster the limit is a quarter of a real second. It had no test; 93b5950 tests 0.9 s and 1.1 s. |
| 86e7ac3: rule B judges a transfer by its real start. 9222d4d: custody counts once in `ready_s`. | Stricter |
| An outage costs one probe per expired lease, not only spare air time. | Yes: exact values for the new rule. |
| 649f445: the restart benchmark has no recent captures. | A changed workload: it measures age alone. |
| The ceilings on control bytes fell by half; 15 more seeds of random header faults; more regression scenarios, and none removed | Stricter |
| The audit's `two_cycles` stopped its clock for a fault at any station, which the promise does not allow. | Tightened: it also counts each terrestrial path alone, and judges up to 9% more fetches. |
| The audit's `complete_listings` ran only after status 410, but a cursor rightly survives a rollback. | Tightened: a cursor's pages must have all that the station serves in the end. Seed 1014 then has 5,298 cases, and no violation. |

The audit is still looser than the promises in two places. Without terrestrial links, any fault of a station or satellite stops the clock of `two_cycles`.
`first_payload` judges only uploads, and not their order. `cairn check` covers both.

## Eighth audit

It covers the changes from 8389fd7 to 66fc376. No run on real processes lost or altered an observation, or released one early. Two simulated scenarios lose saved observations.

| Finding | Evidence | State |
| --- | --- | --- |
| **A station on an old backup presented its archive as whole after it met a wiped station.** Any one station ended the distrust of an old disk, although a wiped one knows nothing of the time since the backup. | Found by reading; reproduced in the state machine, where it lacked an observation that it had signed for | Fixed by f7a00eb: it needs a station without a loss, or all stations. |
| **The regression scenario of seed 141123 passes by its timing.** Both stations are wiped repeatedly, and one stays down. The origin holds the last copies for three more cycles, and then loses its own disk. | With `cairn simulate --seed` 1 to 20, 19 runs break promise 2 at f7a00eb, by 1 to 10 observations each, and 18 at 66fc376. | **Open.** See below. |
| **Seed 329626 loses a saved observation,** after all four stations are wiped in turn. | Found by the fault search. It fails at 66fc376 and passes at c55766c, but its scenario keeps promise 2 at run seeds 1 to 20 on both, so it need not be a regression. | **Open,** and not diagnosed |
| Two stations that are restored from old backups together end each other's distrust. | Read only. They look like two stations that were shut down together, and a test requires those to need only each other. | Now stated in `docs/guarantees.md` |

In 141123, the origin's uplink is idle for over half of a pass while it holds such copies. Satellite space decides the result: with stores 100 times as large, none of the 20 runs fails.
The satellite of that pass held only 11 MB of whole payloads in 27 MB, and we did not find out what took the rest. Two guesses were wrong: without the robots' clock skew 19 runs still fail,
and without the limit of one pass on postponed copies, 20 do. The other 84 regression scenarios keep promises 1 to 4 and rule B at run seeds 1 and 2.

Read without a finding: retirement without an absent station and the read-ahead of its restoration, the listing of retired payloads' headers, claims after a clock steps back, acknowledged ranges,
cancelled grants, the rank of needed copies, copies that a loss returns to custody, reports of new payloads over slow links, and the faster forms of `SequenceSet`, encoded runs, header requests and index rows. The other changes to queries were not read.

### Runs

The host's load average was 73 to 83 on 32 cores. Three runs at a time shared 8 cores with the reproductions of earlier faults, and with tests or simulations. Upgrades start from 0.2.0.

| Build | Seed | Terrestrial links, variant | Result |
| --- | --- | --- | --- |
| f7a00eb | 1041, 1042, 1043, 1045, 1046 | All, upgrade; two, object storage; none; all; two, upgrade of every node | Passed |
| | 1044 | None, upgrade | **Failed `intents_answer`:** one change of an intent took 1.8 s, against a limit of 1.5 s. Requests to eight nodes, of both releases, stalled at the same time, so we attribute it to the host. It was not repeated. |
| 66fc376 | 1047, 1048, 1049 | Two, upgrade; all, object storage; none, upgrade | Passed |

All 47 reproductions of earlier faults pass at f7a00eb and 66fc376. At the latter, one first failed to bind its fixed port beside other scripts, before it had started a node, and was then run alone.
Not tested: S3, power loss, the clients of 0.2.0, and seed 913 of the seventh audit.

### Tests and checks that changed

| Change | As strict? |
| --- | --- |
| b546fea: `ready_s` counts a satellite's copies as occupied while a station recovers them (seed 307862). | The old check was wrong: it required evicting what promises 2 and 5 need. The new one was too loose, by two cycles after each recovery and by the time between two losses. cc72289 also requires that the copy is *needed*, as in rule B. That tightening had no second review. |
| Proposed: only the receiver's running time counts towards "nobody else delivers within a cycle" (seed 415337). | **No, so it is not merged, and the seed still fails.** The old check is wrong there, since another station was sending the payload. But the new one also excuses a link that idles for up to a cycle while nobody sends, if the receiver then stops. An exact rule would require a transfer in progress. |
| 57a8a11: the test of displacement among relayed copies has the new rank's values, and a refused copy for a neighbour is followed by a delivery, not a spare copy. | Yes: exact values for the new rule, under which a spare copy may still displace another. |
| e8a9183: the test of an intent's progress asks between passes. | Nearly. The limits are the same, and 54c0462 tests the remaining capacity during a pass, though not the gain. |
| The unit test of first copies follows the satellite's own list of deliveries. | Yes: exact values for the new rule. |
| The checker's logs are kept in a temporary file, and arrivals in one list per node. | Unchanged rules |
| Encoded runs are compared with the encoding of earlier releases; a rollback is tested with small pages, also without a terrestrial link; more regression scenarios, and none changed or removed | Stricter |

## Ninth audit

A model ran 8f0af5fc (dev profile) on real processes, each seed once, on 4 shared cores at a load average of 100 to 165. No run lost or altered an observation, or gave a wrong answer.

| Workload | Seed | Result |
| --- | --- | --- |
| `tools.audit`, upgrade from 0.4.0 | 5101 | Passed all 25 checks |
| `tools.audit --object-storage` | 5102 | **Failed** `stations_retain`, `listed_payloads` and `two_cycles`, in 154 cases, all of them status 503 |
| A load script outside this repository, with operator changes: all faults; no terrestrial links; overlapping losses with small stores | 5103 to 5105 | 2,198 puts and 55 manifests. Two of its checks were outdated. |

**An archive's outage outlasted its cause by up to 10 s.** After a failed connection, reads fail without a request until the next attempt, whose backoff reaches `MAX_RETRY_DELAY`. The volume returned after 14 s, just after the attempt at 12.6 s,
and reads resumed at 22.8 s. Release 0.4.0 fails the same seed in 171 cases. It is [fixed](archive-outage-outlasts-cause.md).

**The outdated checks.** One expected a revoked robot's unconfirmed corrections to mark other robots' observations (979 cases); with the documented rule, none remains. The other took `manifest_number` for the newest page's,
and so reported one observation that an undo had restored 0.1 s before its manifest was complete.

**Claims.** Both checkers compare a claim only with what its own station held. A further check of the load script's records required every hazard that any two stations held `complete_delay_s` before `complete_through`: 17,582 claims, and no omission.
`tools.audit` has since got it as `check_saved_hazards`.

**A root without its pages.** A retraction, by id and by period, was undone, and the new manifest reached the nodes in stages: only its root, then a satellite and a robot, then one station, then all. No answer with the new number passed its check without the hazard.
Answers with the old number pass without it for as long as the page is missing, and only the status warns.

## Tenth audit

A model that wrote the changes of [the wiped holder](wiped-holder-escapes-claim.md) ran `tools.audit` on development builds with them, each seed once, on 3 shared cores. Both runs passed all 26 checks.

| Workload | Seed | Claims compared with what any two stations held |
| --- | --- | --- |
| `--object-storage` | 5102, which had failed | 824 |
| Upgrade from 0.4.0, `--backbone chain` | 6101 | 463 |

## Eleventh audit

A model that wrote none of the code ran `tools.audit` on 472350d6 (dev profile), each seed once, on 10 shared cores at a load average of 27 to 89. No run lost or altered an observation, or gave a wrong answer.
Later commits, among them further changes to the rebuild, exposed copies and the receive window, were not run. The audit has no beam, multicast or signing key.

| Workload | Seed | Result |
| --- | --- | --- |
| Upgrade from 0.4.0 | 3301 | Passed all 26 checks |
| `--object-storage --backbone chain` | 3302 | **Failed `check_first_payload`** in 2 of 89 passes |
| `--backbone none` | 3303 | Passed all 26 checks |

**Deferred deletions stopped a full satellite's uploads.** Satellite-1 took no upload from 2,000 to 2,029 s, while it sent downloads and answered requests, so the host was not the cause. Queries had listed 101 of its payloads
until 1,980.8 s, and omitted them from 1,986.9 s: a station's load had evicted them. The driver defers the deletion of listed payloads for up to 3.2 s of *real* time, which is 48 s at the audit's speed of 15, and offers wait for pending deletions.
All 101 were deleted at 2,029.2 s, and the four robots' uploads started within 0.4 s. At real speed the wait is at most 3.2 s; that follows from the constant, and was not run. Release 0.4.0 has the same deferral.
The check is unchanged. A first upload now [evicts unlisted cache](deferred-deletions-stop-uploads.md) in place of deferred deletions.

### Tests and checks that changed

| Change | As strict? |
| --- | --- |
| 87ab872b: the case of a failed sync repeats its commit until one fails. | **No.** Three commits succeeded first, and synced those that had to be unsynced. 8fb4d779 restores that: the case passes, and both its variants fail on 0.4.0. |
| a70af6ac: the test of a limited query's work calls the pruned ranking directly, and the long history has 50,000 observations. | **No.** No test asserts that a station chooses pruning, and before 45,000 rows are sealed both compared answers can be exhaustive. |
| c826463f: a simulated link that is full is excused across a beam. | Stricter for idle and half-duplex links. A full link has no time limit, even if its bytes rank lower, and the divider under test decides that it is full. Only a directed test guards a long payload that holds a slow link. |
| c826463f: rule B treats a beam as one channel. | Stricter on a quiet beam. Looser where other links exceed an equal share, and at a contact's edges, where a whole interval's load counts against a part of it. |
| cb36934c: a lower transfer counts only until the overtaken one starts. | Looser, and right: it cannot delay that start by more. |
| 10f8094c: corrections are compared only for listed observations. | Looser, but an answer uses no others. |
| 250baf20 removes a test with its function. The operator tests' start accepts any node name. | Negligible |
| 954b8a94, 01940bd7, 6309cc11, and the beam's floor of 0.54 | As strict or stricter |

## Twelfth audit

A model that wrote none of the product added five variants to `tools.audit`, and ran each seed once, on real processes. The host's load average was 90 to 400 on 32 cores.

| Variant | What it does |
| --- | --- |
| `--beam` | Each satellite's four robots share 800 kbit/s by multicast. The robots' event logs say which payloads came that way. |
| `--replace-keys` | The operator delegates and retracts. A thief undoes that and retracts all of one robot, the operator delegates again, and the thief tries again. Then one node of each role gets a new key. |
| `--lose-indexes` | One node of each role loses its index, or 30% of its pages. A file in place of the build's directory keeps the station on its interim index for 15 real seconds. |
| `--dead-station` | In place of the random faults, one of three stations is dead for 8.5 cycles, so every save needs both others. |
| `--s3-endpoint` | One station's archive is a bucket, here of MinIO. |

An upgrade now also runs the changelog's commands: `fleet confirm` of a robot that 0.4.0 has revoked, `fleet publish`, `node --check`, `archive confirm` and `fleet update --kinds`.

| Finding | Evidence | State |
| --- | --- | --- |
| **A rebuilding station answered 404 for payloads that it held.** | Seed 44001: 75 fetches | [Fixed](rebuild-denies-payload.md) by 62281b1c; none in seeds 44008 and 44010 |
| The upgrade steps did not say what a dead station costs. | Seeds 44004 and 44006: both upgraded stations refused listings until it returned. The first one's claims stayed at the dead one's last report, for which they wait 630 s. | The changelog now says both. |

| Build | Seed | Variant | Result |
| --- | --- | --- | --- |
| 0e2c4a62 | 44001 | Beam, keys, indexes | **Failed,** as above; one late intent |
| | 44003 | Beam, keys, no terrestrial links | **Failed** on time only: 21 late intents, and 2 of 75 first payloads |
| | 44004, 44006 | Upgrade, dead station, S3 | **Failed** by the new checks' own faults, below. 44006 also had 4 late queries, 2 late intents and 1 late first payload. |
| 62281b1c, dev profile | 44007 | The same | **Failed** on time only: 4 late intents. The slowed client filled no robot after its upgrade, so `refusals` examined nothing. |
| | 44008 | Beam, indexes, object storage, chain | **Failed** on time only, once the audit allowed the restart below: 7 late intents |
| | 44009 | Upgrade, S3, chain; on tmpfs | **Failed** on time only: 1 late intent |
| | 44010 | Beam, keys, indexes, object storage; on tmpfs | Passed |
| 6fc22b00, dev profile | 44012 | Keys, indexes, no terrestrial links; on tmpfs | **Failed:** 1 late query, and 4 first payloads, below. Repeated to read the satellite's status, it had 1 late intent. |

No run lost or altered an observation, released one early, or made a false claim. Where we looked (44001, 44003, 44006, 44009), other nodes' requests were late at the same moment, so we attribute the late ones to the host. The limits are unchanged.
With one station dead and the fleet being upgraded, the longest time from a put to `saved` was 487 s, two cycles, outside the robot's own outages (seed 44004).

**The new checks were wrong at first,** in five ways. They expected a sole copy that the audit had corrupted to be saved; 503 for a copy that it had just corrupted; `unheard_stations` in a claim that a satellite of 0.4.0 had relayed;
a claim within 120 s of a station's upgrade, although another had died 5 minutes before; and no restart when an archive returns to a station that lost its index in the outage.

**A satellite rightly took no upload for a whole pass** (seed 44012). One station was rebuilding its index when another was rolled back, so 76 of the satellite's 78 MB returned to custody as possible last copies.
`first_payload` now excuses that, by the satellite's status: see [its review](loosened-checks.md#before-release-050).

**Outside `tools.audit`,** each once, with scripts that are not in this repository:

| Test | Build | Result |
| --- | --- | --- |
| `cairn-ingest --watch` stored 27 rasters under the audit's faults. It was killed 13 times, and its robot wiped and rolled back. | 0e2c4a62 | Each station ended with exactly the 65 ids of a run without faults. |
| `build_map` meanwhile, on another robot and a station | 0e2c4a62 | 79 maps passed their check. Every drawn cell equalled that of the run without faults, and all 5,548 judgements of a saved hazard found its cell closed. The last maps were whole. |
| The earlier load script, with 60 faults and 25 manifests (seed 44011) | 62281b1c | 56 of 57 checks passed. That of `lacks_history` predates `max_history_s`, and passes with it. |
| 214 reproductions of earlier faults | 62281b1c | 213 pass, 13 of them once their set-up confirms the archive's directory. The other needs an unconfirmed one to be freed into; `tests/cases/mount_hides_unconfirmed_packs.py` replaces it. Those that need 0.1.0 or 0.2.0 were not run. |
| The Python and C++ clients' tests of 0.4.0, with its command line, against 0.5.0 nodes | 0e2c4a62 | 103 of 104. The other requires the client's models to have every member of the schemas. |
| 78 commands of 0.4.0, the operator's among them, against 0.5.0 nodes | 0e2c4a62 | All succeeded. |

The fixtures of `crates/cairn/tests/released` cover all four releases, each with an operator's directory and every role, and from 0.2.0 on an archive.

Seed 3302 of the eleventh audit, at 24b17f2e, kept all 80 first payloads. It had 9 late intents, and its slowed client never reached the download budget, so that check missed its planted defect.

### After the last fix

Commit ac7f3717 (dev profile), on real processes with their data on tmpfs, two runs at a time, each unused seed once. The host's load average was 55 to 145 on 32 cores.
**No run lost or altered an observation, released one early, or made a false claim. Three of seven passed every check; the other four failed only limits of time.**

| Seed | Terrestrial links, variant | Result |
| --- | --- | --- |
| 44101 | All; beam, keys, indexes, object storage | Passed |
| 44102 | All; upgrade from 0.4.0, dead station, S3 | Passed |
| 44103 | None; beam, keys | **Failed:** 1 late intent, and 1 listed payload of 3,205 got 404. Its query's reply took 4.8 real seconds, as did requests to other nodes, and the payload was deleted after its pin of 3 s. |
| 44104 | Two; object storage, indexes | **Failed:** 7 late queries and 3 late intents. At the three times that we examined, requests to all ten nodes were late. |
| 44105 | Two; upgrade from 0.4.0 | **Failed:** 1 first payload of 80 came after 21.6 s. The satellite was the one left on 0.4.0, and the upload followed its [deferred deletions](deferred-deletions-stop-uploads.md) within a second. |
| 44107 | None; beam, keys, indexes | **Failed:** 1 first payload of 87 was not listed in 20 s. By the event log it began after 8.6 s and was stored after 14.3 s, so the promise held. Why the listing took a further half of a real second was not traced. |
| 44108 | Two; beam, indexes, object storage | Passed |

Stalls of all ten nodes' requests at once may be the audit's own process, not only the host. Seeds 44107 and 44108 ran without Python's garbage collector, and had no late query or intent; two runs do not establish that cause.

On the same commit, ingest and the map under faults (seed 44106) ended with exactly the 69 expected ids on each station. None of 88 verified maps had a wrong cell or an open hazard, in 8,049 judgements. The 78 commands of 0.4.0 succeeded again.
Its Python tests and the 214 reproductions were not repeated.
