# Seven races in the tests of real processes

Found by a developer, a model, who looped every suite but the simulations. All figures are from real processes.

## Problem

About every second full test run failed, in a different test each time. We looped the suites for 90 minutes on 32 cores that other work
kept at a load average of 100 to 400, and kept every failure's output. No idle machine was available, so the rates below overstate those of CI.

## Races

Each needs only a short delay, which an idle machine can have too. No limit, workload or expected value has changed.

| Test | Failed | Cause | Fix | Evidence |
| --- | --- | --- | --- | --- |
| `test_small_hazards_stand_out_…` | 3 of 6 | A refresh replaced the shape between Playwright's lookup and its measurement, so its width was 0. | `measure_box`, which other tests already used | 30 of 2,150 measurements met a detached shape. 20 of 20 runs pass. |
| `recall_is_final_once_…` | 2 of 8 | The blind robot was isolated after its first pass had begun, and had linked. | It starts after its isolation. | It also failed with a delay before the isolation. 24 of 24 such runs pass. |
| `a_header_arrives_alone_…` | 1 of 8 | The test cut the stations' terrestrial link. They asked for relays, and the satellite rightly gave the payloads to the rover. | The rover meets the satellite only while no station can need a relay. | The event log shows transfers of the class `Spare`. 24 of 24 delayed runs pass. |
| `copied_directory_is_not_synced` | 1 of 9 | A case beside it created a mount namespace, whose copy of the mount kept the shut-down ext4 alive. The next mount returned EIO. | Each case has its own mount namespace. | Beside a loop of `unshare`, 3 of 3 failed before, and 0 of 3 after. |
| `a_running_node_of_any_role_serves_…` | 2 of 21 | It read the status once, just after the store had served the restored payloads. | It waits for the same count, within its deadline. | With delayed writes and syncs, 4 of 4 failed before, and 0 of 24 after. |
| `a_put_takes_the_space_of_a_slow_upload` | 1 of 21 | Megabytes of the slow upload were still in socket buffers when the node measured it, so it looked fast. | It waits until both sockets' queues are empty. | The same runs |
| `transfers_that_wait_for_a_commit_are_bounded`, and any test that polls an event log | 1 of 57 | **A bug of the product.** `read_lines` met the end of the file inside a write, read on, and failed on the rest of that line. | It stops at a line without a terminator. | A unit test with a growing file |

The loops also reproduced the failures of `rebuilding_station_counts_as_unheard` and `listing_cursor_skips_nothing_or_is_refused`, once each, before ea4c3966 and 38736d59.

## Runs

Whole suites with their default thread counts, mostly of 0e2c4a62 and 0349e659. The last one or two runs of most are of 66560b75 with these fixes.

| Suite | Runs | Failed |
| --- | --- | --- |
| `links` | 57 | 1 |
| `api`; `operator`; `node_process`; `compare` | 37; 19; 13; 3 | 0 |
| `storage` | 21 | 2 |
| `archive`; `store`; the node's unit tests | 16; 10; 16 | 0 |
| Each other Rust target | 4 to 8 | 0 |
| `faults` | 15 | 13, mostly from starvation |
| `cluster` | 11 | 8, from starvation |
| `test_cases.py` | 9 | 1 |
| The dashboard | 6 | 3 |
| `test_archive.py`; `test_ros.py`; the other Python tests | 9; 5; 8 | 0 |

`cargo test --workspace --lib` took 90 s for 845 tests, once built, at a load average of 180 to 310.

## A departure between two polls

`test_the_server_publishes_from_a_new_participant_after_each_departure` timed out once in a full run under load, and passed 16 repeats. Its second subscriber left as soon as it had the mask, and the server polls for subscribers every 0.2 s.
With that interval raised to 2.5 s, the test failed 3 of 3 times in the same way. Its subscriber now stays for seven heartbeats, and it then passed 3 of 3. That is a margin of 3 s, not a synchronization, and the original failure was not traced.
A reviewer, a model, found it as strict as before. The race is harmless to users, because the replacement serves subscribers that were dropped after 20 s.

## A count that follows the download

`test_the_first_download_of_a_damaged_local_copy_gets_the_packed_one` got the right bytes, and then read a `packed_count` of 0, once, in a full run beside 1,000 other processes.
By reading, the status has a counter that follows the commit which the download already sees. The test now waits for the count. We did not reproduce the failure. A reviewer, a model, confirmed the race by reading, and found the test slightly weaker: a later repair could now satisfy the count. The download itself is still asserted once.

## A released port

`tests/test_archive.py` finds free UDP ports for its stations, and releases them before the stations start. In one full run of 12191208, the kernel gave the robot, which starts first on port 0, the port of the station: both logs name 49242.
That has a chance of 1 in 28,232 per socket. All other tests passed, and so did that file afterwards. It is [fixed](core-budget-for-tests.md) in 0.6.0.

## Starvation, which remains

- **`faults`.** A pass lasts 0.6 real seconds. With round trips of hundreds of milliseconds it carries no payload, and up to 20 tests reach their timeout of 90 s.
  In three Unix process sessions of five threads each, which get more of the processors, all tests passed in 2 of 2 runs on the same busy machine.
- **`cluster`.** Its runs are invalid once 1% of the packets are 100 ms late, and a first payload has a real second or less. In four process sessions, the five
  affected tests passed, and the longest lag that they printed was 33 ms.
- **Four assertions failed once each, in runs with a stalled disk or mass timeouts.** Their causes are inferred. `chain_of_six_stations_…` relayed, as a station must once 0.3 real seconds of data wait.
  The puts of `uploads_of_a_dead_satellite_are_saved_under_overload` were too slow to overload. The scrub found the payload of `corrupt_top_ranked_observation_…` before the upload did.
  One query beside a frozen peer took 2.5 s.
- **After a stall of the disk of 19 s,** the checker reported "answered before received". We supposed that the event log's write blocked after the commit, [wrongly](open-checks-and-failures.md).

## Method, and wrong guesses

- Plain repetition was slow. Random delays at a test's waits, and a preloaded library that delays `fsync` and `pwrite`, made four of the races frequent.
- We expected reused ports and unseeded property tests. No failure of the repeated runs involved a port, and every property test has a fixed seed.
- A tmpfs did not help `faults` or `cluster`: they lacked processor time, not only a fast disk.
