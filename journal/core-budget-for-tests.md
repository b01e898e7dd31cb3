# Tests of real processes share a budget of cores, and hold their ports

By a developer, a model. All figures are from real processes on 32 cores that other work kept at a load average of 90 to 140.

## Problem

Four of five full runs had failed, each in another test, and two real bugs were first put down to the load. The suite `faults` started one fleet per core, although a pass lasts
0.6 real seconds, and had [failed 13 of 15 runs](intermittent-tests.md) on a busy machine. `tests/test_archive.py` released its ports before its nodes bound them.

## Options

| Option | Result |
| --- | --- |
| A network namespace for every test | Rejected by reading. It needs root or user namespaces, and Rust runs its tests as threads of one process. Only one test file lacked held ports. |
| Repeating a run in which the host stalled | Rejected: a retry can hide a rare bug of the product. |
| `--test-threads` in `scripts/test` | A plain `cargo test` would lack it, and some tests run three fleets. |
| A permit per fleet | A test with two fleets would wait for itself on two cores. |
| **A reservation per test thread, and file locks between pytest processes** | Chosen. `faults` takes 3 cores per fleet, `cluster` 4 as before, and `operator` 2. Each pytest process and each case takes 3. |

The archive's stations use a loopback address that contains the process id, and MinIO's port stays bound while it is stopped.

| Run | Result |
| --- | --- |
| `faults` on 12 shared cores, so four fleets at once | 81 of 81 in 141 s, and 161 CPU seconds |
| Nine of its tests on 2 shared cores | All passed, in 41 s |
| Two cases and another test in one pytest process on 2 cores | All passed |

Each is a single run. A fleet uses under half a core on average, so the budget is for its bursts. It cannot reserve cores against other programs, or the disk.

## The critical path

The Python tests ran in two stages, because of the released ports, and one process had most of the files. Now seven groups and the cases share the same ten reservations, in one stage. The installers run beside the build, not after it.
`scripts/test` prints the five slowest tests of each group. The gain was not measured separately.

## Single reads

Five listings in `faults` followed a status or a save, but a station catches up anew at each record of its loss. They now take the first listing that is not refused, and compare it as before.
A warning there, and four counters or warnings in `tests/test_archive.py`, are awaited. None of these had been seen to fail. About two thirds of `faults` and most of that file were read for this, and no other suite.

## Expected failures that passed without their bug

Two tests of a full disk passed when their mount failed, because the message of the skip contained the expected text, and one accepted any failed exit. They are now ignored unless `scripts/test` runs as root,
a failed mount fails them, and the station's needs the error of a full disk. With `CI` set, a failed mount fails the other tests of that file too.

The expected failure of the alerts accepted any failure of `promtool`. It concerned robots of 0.4.0, which no longer link, so it is deleted with their two recording rules and the tests of those.
One test of a split fleet had relied on these rules, and its robot now reports releases, as every robot since 0.5.0 does.

Two cases needed `strace`, which no script installed.
