# Loosened checks and unexplained failures, before 0.6.0

By a developer, a model, who wrote none of these checks. A verdict rests on reading unless it names a run. [The earlier verdicts](loosened-checks.md) have the checks themselves.

## Three failures that could have been the product's

**"Answered before received", after a disk stall of 19 s: a late client, by reading.** We had supposed that the event log's write was late. That cannot cause it, because the rule uses the arrival of a range's last byte.
But it compares that with the scenario's `entry_s`, while a real client sends its query only after the replies to its earlier puts. So a stalled disk delays the query, and a right answer lists what has arrived meanwhile.
The rule stays: such an answer overstates entry recall, so the run is invalid. `sent_s` and `latency_ms` in `answers.jsonl` tell this case from a wrong answer. The failed run's files are gone.

**Unidentified records in `quarantine/` after a rebuild: transfers that a kill cut off.** A record's head is written last. Without its index, a station cannot tell bytes without a head from a damaged record, so it keeps them.

| A station that receives 8 MB, on real processes | Runs with such a record |
| --- | --- |
| Killed during the transfer, and its index destroyed | 4 of 4, each about as large as the bytes received |
| Killed during the transfer | 0 of 4 |
| Killed after it, and its index destroyed | 0 of 4 |

Every run ended with every payload. The cost is a warning about a damaged record, on a station that has just lost its index.

**A satellite did not send the most valuable observation first: not explained.** The robot had sent it first. The test's filler scans repeat their cells after 2,025 seeds, so one could have hidden that observation;
with that forced in every round, 8 of 8 runs passed. What remains is that its transfer was lost, and its next offer declined by the full satellite, which granted a later one first. That would break no promise, and was not shown.
The test prints the satellite's events if it fails again.

## Other intermittent failures

| Failure | State |
| --- | --- |
| `faults` and `cluster` under load | `faults` now has a [budget of cores](core-budget-for-tests.md). `cluster` had one, and still needs an idle machine. |
| The archive's tests could give a robot a station's port | Fixed there too. |
| The count of packed payloads followed the download | A race of the test: see below. |
| Four assertions that failed once each under load | **Not settled.** Each depends on the host's speed, and passed in one run at a load average of 120. |
| One timeout of the ROS mask server's test | **Not settled.** The margin of 3 s is no synchronization. |
| The audit's seed 3302; 18 listed observations among 472 processes; 34 late first payloads under a beam; three payloads "sent before received" on 0.3.0 | **Not settled.** None was repeated or traced. |

## Checks

| Concern | Verdict |
| --- | --- |
| The search's failure rate compares other scenarios | True, and again since the trials of claims. Rates of different releases are not comparable. |
| The last review of the checker was brief | Replaced by [a full reading](loosened-checks.md#those-concerns-settled), which found two wrong excuses. |
| The simulator stops a restarted satellite at its contact's volume | Right: the emulator drops the same bytes. The overspending is a known issue, with the expected failure `uploads_continue_after_a_restart_in_a_pass_with_multicasts`. |
| The ring test polls its metric | Right: a running station is unheard while the host delays its state, so a higher count can be true for a moment. |
| The packed-copy test waits for its count, which a repair could satisfy | As strict. The robot is killed and the other station never starts, so no peer can repair it. |
| The recall gate ignores promise 5 for `slow-backbone` | **Too wide, and unchanged.** It accepts any lateness there, and does not fail once the known issue is fixed. |
| Workloads and seeds under overload have no rule A | Needed, because rule A ignores capacity. Rule B still judges them, but nothing shows whether another order would have met a deadline. |
| The losses after a wipe of every station have no expected failure | **Open.** `losses.rs` accepts 100 and 30 lost observations, so it guards against regressions and does not show that those are unavoidable. |
| No test shows that a link closes at the limit of unread messages | **Still untested.** Only the limit has a test. |
| `trickle`'s floor fell to 0.735 | The reason holds as recorded: 0.4.0 clears the same under the same charge. Not run again. |
| Beam order has no time limit on a full link; frequent faults extend rule B's deadline; the replaced tests of manifests and retractions; the seeds of starved intents and 7402446; partial payloads as free space, and 705774 | **Not examined.** |
