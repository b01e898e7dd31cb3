# Fault tests on real processes

The seeded search covers the state machine, but not sockets, SQLite, syncs or HTTP. `crates/cairn/tests/faults` has 34
tests, one failure each, on fleets of three to eight `cairn node` processes.

## Waiting for conditions, not playing a schedule

A scenario with `faults.csv` and the promise checker has two drawbacks here. It cannot say "after the first station has
signed", and the 20-second limit caps the speed. So the tests cut links by hand, poll for a state with a 90 s timeout,
and judge from the API and from stores read off the disk. At speed 100 a cycle takes 1.2 s. They do not check the deadlines
of promises 4 and 5; the `cluster` tests do.

| Machine | Three runs of all 34 |
| --- | --- |
| 2 idle cores | 92, 93 and 98 s |
| 2 cores shared with two busy loops | 98, 98 and 101 s |

The stalled put takes 30 s of that, because its timeout is in real time.

## Faults without hooks in the product

| Fault | Method | Not chosen |
| --- | --- | --- |
| Full disk | The node runs in a user namespace with a 16 MiB tmpfs, which the test fills through `/proc/PID/root`. | `RLIMIT_FSIZE` limits offsets, so freeing the ballast would not help. |
| Failed sync | A preloaded library returns EIO, for segments or for every file. | The store's own injector never reaches SQLite's sync. |
| Forged receipt or source | The test edits a stopped node's store, which the node trusts. | A second implementation of the protocol. |

The first forged receipts never left the satellite, because they named an unknown incarnation. The test therefore waits
for a rejection, and ends by showing that the same records with the right signatures do release.

## Defects found

All three came from reading the code to write the tests.

- **A listing cursor could skip observations.** It was a bare arrival number, valid after a wipe only if the clock was
  right, and accepted by any other node. It now carries a random id of the store's opening, and gets status 410 unless every
  later opening numbers its arrivals above it. Refusing every cursor after a restart was simpler, but would make clients list
  the archive again after each power loss.
- **A repeated put could be acknowledged for a cache copy.** A peer can return a wiped robot's own observation, which the
  state machine moves to custody one transaction later. The reply now waits for that. The test checks the outcome; it does
  not force a put into that window.
- **The status named a corrupt observation by its alias,** which no client knows. It now gives the id's first 16 digits.

## Each test can fail

Temporary breaks of the node, one at a time:

| Break | Tests that failed |
| --- | --- |
| Release after one receipt | The four catch-up tests; forged receipts |
| Never report catching up | The four catch-up tests |
| Never return cache to custody | Both revocation tests; repeated put |
| Ignore claims in the station's own name | Revocation after a rollback. After a wipe, the new incarnation list suffices. |
| Same random seed at every start | Robot rollback |
| Never resend leased items; never let a lease lapse | Dead satellite without traffic; under overload |
| Evict custody; reverse the send order | Full stores; also both top-ranked tests |
| Skip verification on reads | Corrupt observation; eviction race |
| Drop items that need ranges | Large observation; a tenth of the rate |
| Ignore failed syncs; keep the ballast | Both sync tests; full disk |
| Forget items at a start | Both backlog tests |
| Ignore beacons | Clock in 1970; expired plan. With a clock 11 minutes off, links still opened. |
| Refuse unscheduled links | Both tests with a clock 11 minutes off |
| Skip signatures; trust another CA; accept any cursor | Forged receipts and source; foreign certificate; cursor |

No break was tried for the tests of partition, loss, a frozen peer, tokens and the stalled put.

## A rollback hidden by a relayed copy

Once robots relayed spare copies, `rolled_back_station_revokes_its_receipts` failed in one of three runs: the station had its
observations back, and the robot never took custody. By reading, the copies had reached the station before its old receipt did, so
the receipt looked backed and the rollback went unnoticed. Other receipts of that incarnation might not have been backed. A receipt
of an earlier process is now compared with what the disk held at the start.

The test could still miss a custody that lasts milliseconds, when the revocation and the new receipt arrive in one pass. It now makes
the station's payload syncs fail until the robot has taken custody, and asserts the same three things as before.

## A removed file that kept its space

`a_full_file_system_shows_in_the_status_of_every_role_until_it_is_emptied` failed once on a loaded machine: a station
without payloads measured 0 available bytes after the filler file had been removed. Neither a deletion nor a failed write can
have held the capacity down on that node, so the file system itself was still full. The inferred cause, which was not
reproduced: the other tests of the same process fork, a child inherits the filler's descriptor until it calls `exec`, and an
unlinked file keeps its blocks while it is open. The tests now truncate the filler. Their assertions and timing are unchanged.
