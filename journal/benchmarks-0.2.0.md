# The benchmarks as of release 0.2.0

These figures come from many commits up to 051559b. [docs/benchmarks.md](../docs/benchmarks.md) has the current ones.

## Entry recall

    cairn simulate SCENARIO --output run [--policy P]

Simulated with default settings, on seed 21, or 21 to 23, which were not used for tuning. The scenarios come from an independent
generator; [generator.md](../docs/generator.md) has equivalents. `reference` is 400 robots, 60 satellites and 12 stations for two days,
and its schedule allows a recall of at most 0.98. `field` adds failed passes, roaming robots and a thin station uplink. An independent
scorer confirmed each recall. In brackets is the saved share relative to `archive-only`, which must be 0.97, or 0.90 in half duplex.

| Workload | Seeds | Entry recall | Target | Tail | Hazards | Headers | GB per robot and day | Saved share | Save p50, p99 min | Promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `field` | 3 | 0.807 to 0.824 | 0.80 | 0.650 to 0.698 | 0.98 | 0.979 | 3.2 to 3.3 | 0.839 to 0.866 (0.971) | 34, 666 at most | **Promise 4 broken** on two seeds |
| `encounters` | 1 | 0.889 | 0.88 | 0.771 | 0.990 | 0.987 | 4.81 | 0.852 | 29, 534 | kept |
| `budget` | 1 | 0.876 | 0.89, **missed** | 0.744 | 0.986 | 0.982 | 0.93 | 0.987 | 17, 143 | kept |
| `reference` | 1 | 0.965 | 0.96 | 0.929 | 0.987 | 0.982 | 4.05; the target of 4.0 is **missed** | 0.985 | 18, 147 | kept |
| `reference`, `--no-areas` | 1 | 0.954 | 0.94 | 0.912 | 0.987 | 0.982 | 4.28 | 0.982 | 18, 164 | kept |
| `half-duplex` | 1 | 0.860 | 0.90, **missed** | 0.722 | 0.983 | 0.982 | 0.94 | 0.902 (0.911) | 22, 298 | kept |
| `field` in half duplex | 1 | 0.519 | 0.55, **missed** | 0.270 | 0.971 | 0.980 | 0.45 | 0.780 (0.907) | 33, 854 | kept |
| `trickle` | 1 | 0.914 | 0.78 | 0.826 | 0.986 | 0.981 | 3.69 | 0.976 | 19, 155 | kept |
| `outage` | 1 | 0.886 | 0.70 | 0.759 | 0.973 | 0.968 | 3.76 | 0 | | kept |
| `large-hazards` | 1 | 0.780 | 0.85, **missed** | 0.587 | 0.958 | 0.983 | 4.37 | 0.975 | 19, 198 | kept |

On `field`, 3 of about 217,000 checked link directions sent their first payload after 20.3 to 36.3 s, each from a satellite to a robot
at the start of a pass. The cause is not known. Recall counts only with every promise kept, so the target is met on one seed of three.

The baselines are [our own](../docs/planner.md#policies). `prefetch` is the strongest. The target is to miss at most half as much of the ceiling.

| Workload, seed 21 | Ceiling | `utility` | `prefetch` | Ratio of the misses |
| --- | --- | --- | --- | --- |
| `reference` | 0.981 | 0.965 | 0.922 | 0.27 |
| `field` | 0.978 | 0.820 | 0.611 | 0.43 |

These figures are of earlier planners, and have not been measured again:

| Case | Robots | Entry recall |
| --- | --- | --- |
| `week`; `overload`; `thin-uplink`, seeds 21 to 23 | 400 | 0.965 to 0.968; 0.956 to 0.958; 0.871 to 0.885 |
| `no-backbone`, seeds 21 to 23 | 400 | 0.950 to 0.952, with [**promise 5 broken**](#replication-without-terrestrial-links) |
| `cgr` on `reference`, seeds 11 to 13 | 400 | 0.510 to 0.518. The target of twice that is **missed**, and lies above the ceiling. |
| `cgr`, `rapid`, `epidemic`, tuning seed 2 | 100 | 0.495, 0.319, 0.084 |

From the fifth day of `week` to its seventh, recall fell by 0.0004 to 0.003, where the target is no decline. In a week of 60 robots, with
satellites and station uplinks scaled to match, `epidemic` fills the satellites after 86 to 109 hours.

Real processes on one machine, with 40 robots for 9 hours of a workload like `field`, at speed 30 and payload scale 0.033, reached 0.654
where the simulator has 0.691, over only 39 entries. That run broke promise 4 78 times, all on slowed passes; control bytes do not
scale with the payloads. The confirmation on separate machines, within 0.03 on 100 robots, has not been run.

## Headers

    cairn simulate SCENARIO --output run [--tune use_headers=false --tune redundant_demand=0.0 --tune occupied_demand=0.0]

Simulated at 411fc84 with default settings, on seeds 21 to 23 unless stated. An independent scorer confirmed each header recall, and
audited the transfers of the second row. [compare.md](../docs/compare.md#the-analysis-of-a-run) defines the columns. The rows of 60 robots keep all 60
satellites and full station uplinks; the table above has 400 robots.

| Workload | Robots | Header recall | Target | Schedule ceiling | Delay p50, p99 |
| --- | --- | --- | --- | --- | --- |
| `reference`, seeds 22 and 23 | 400 | 0.986, 0.983 | Ceiling less 0.01 | 0.988, 0.985 | 1 s, 41 to 43 min |
| `reference`, seed 21, traced | 60 | 0.988 | Ceiling less 0.01 | 0.988 | 1 s, 40 min |
| `field` | 60 | 0.982 to 0.985 | 0.95 | 0.983 to 0.987 | 1 s, 40 to **50** min |
| `half-duplex` | 60 | 0.985 to 0.988 | 0.95 | 0.985 to 0.989 | 2 s, 36 to 40 min |
| `trickle` | 60 | 0.985 to 0.988 | 0.95 | 0.985 to 0.989 | 1 s, 33 to 40 min |
| `large-hazards` | 60 | 0.973 to 0.989 | 0.95 | 0.975 to 0.989 | 1 s, 40 to 41 min |
| `budget` | 60 | 0.985 to 0.988 | 0.95 | 0.985 to 0.989 | 1 s, 31 to 40 min |
| `outage` | 60 | 0.971 to 0.976 | 0.90 | 0.980 to 0.982 | 2 s, **80 to 98** min |

The delay's targets are 5 and 45 minutes, so the figures in bold **miss**. On `reference`, every announced entry has a
`complete_through` under two cycles old.

Against the same 400-robot runs with the three options above, whose header recall is 0.52 to 0.53:

| Cost | Measured | Limit |
| --- | --- | --- |
| Control bytes to a robot | 10 MB a day, or 0.25% of what it receives | 2% |
| Control bytes from a robot | 3 to 4 MB a day, or 0.1% of its captures | 1% |
| Entry recall | 0.0014 and 0.0016 | 0.003 |
| The simulator's processor time | 17 to 19% more | |

Real processes agree. With 40 robots that capture 1 GB a day, 30 satellites and 4 stations for 12 hours, traced, at speed 45 and payload
scale 0.015, header recall was 0.906 (simulated 0.908), the delay 25 s and 42 min, and every promise was kept. That build
had lower weights for requested payloads.

## Simulator

    /usr/bin/time cairn simulate SCENARIO --output run [--threads N] [--timing]

Release builds on a 32-core AMD EPYC virtual machine, loading and checking included. The table's CPU times are those of 0.1.0, whose
idle threads polled. They now sleep, which took 41% less CPU time and 17% more wall time on 400 robots for 2 hours.
A busy machine, with a load average of 25 to 60, runs about half as fast.
The table predates the header exchange and the present planner. With them, `reference` (seed 24) took 15.3 GB, 37 CPU minutes in user
mode, and 13 minutes on eight threads of a busy machine. It has not been timed on an idle one, so the target of 5 minutes is **not met** so far.

| Workload | Threads | Wall minutes | Target | CPU minutes | Peak GB | Machine |
| --- | --- | --- | --- | --- | --- | --- |
| `reference`, seeds 41 to 43 | 8 | 3.4 to 3.7 | 5 | 26 to 29 | 7.8, of 16 allowed | Beside two other benchmarks |
| `week`, seed 22 | 8 | 28.9 | 30 | 224 | 19 | Busy for two thirds of the run |
| `backlog`, seed 21 | 8 | 32 | | 247 | 26 | Busy |
| `overload`, seed 21 | 3 | 13 | | 38 | 11.4 | Beside a cluster |
| `tenfold` | 2 | 48 | | 78 | 20 | Busy, with an earlier scheduler |

The time goes to cache misses in the state machines, and the satellite over the fleet is serial
([profile](state-machine-speed.md)). Four threads take about 12% longer than eight, for 56% of the CPU time.

In `backlog`, all station links fail for a week, and then work for a day. This is one run, which an independent scorer confirmed.

| Figure | Result | Target |
| --- | --- | --- |
| Unsaved observations at the peak | 10.64 million | Over 10 million |
| Lost; refused | 0; 0 | None lost |
| Duplicate share, on each day | Below 0.01% | 2% |
| Slowest first payload, of 312,622 link directions | 5.9 s | 20 s |
| Saved share a day after the outage | 0.953 | |
| Slowest replication | 159 min | Two cycles, 200 min |
| Entry recall, mostly without any station | 0.631 | |

`tenfold` kept every promise, with a recall of 0.863 against a ceiling of 0.903 in its 12 hours. A robot's cost per pass, whose
target is at most twice that of `reference`:

| Robots | Control bytes up, over 12 hours | Down | All its processing, over 3 hours side by side |
| --- | --- | --- | --- |
| 400 | 19.6 KB | 8.9 KB | 6.0 ms |
| 4,000 | 20.5 KB | 9.3 KB | 7.7 ms |

## Replication without terrestrial links

    cairn simulate SCENARIO --output run

These are single simulated runs of shortened or scaled workloads; the whole workloads have not been run on this version. Scaling
divides the robots, the stations' link rates and the satellites' quota. "Late" is by [rules A and B](../docs/checker.md#promise-5-two-cycles), and
the target is none. The checker stops counting at 1,000.

| Workload | Size | Late, rule A | Late, rule B | Slowest first payload | Saved share |
| --- | --- | --- | --- | --- | --- |
| `no-backbone`, seed 51 | First 26 hours | 0 | Over 1,000, **missed** | 1.5 s | |
| `slow-backbone`, seed 1 | A quarter, 12 hours | Does not apply | Over 1,000, **missed** | 6.0 s | 0.915, none refused |
| The same without terrestrial links | The same | Does not apply | Over 1,000, **missed** | 1.0 s | 0.870, none refused |
| `backlog`, seed 1, `archive-only` | A tenth | 0; slowest 32 min | 0 | 13.0 s | 0.956 |
| `trickle`, seed 1 | 10 hours | 0 | 0 | 5.8 s | 0.938 |
| `small-satellites`, seed 1 | 8 hours | 0 | 0 | 6.0 s | 0.830 |

Slow links cost simulation time: the second row took 11 CPU minutes, and the third 4.

## Fault search

    cairn search-faults --seeds 0..4000

3,978 of these 4,000 seeds pass; the target is all of 10,000.

| Seeds | Rule | Cause |
| --- | --- | --- |
| 18, such as 128, 403 and 495 | Rule B of promise 5 | In those that were traced: small satellites, full of custody and other relayed copies. |
| 200 | An answer lists a retracted observation | Its origin's clock was decades behind during the upload. |
| 2121 | An answer omits a better observation on the disk | Not determined. |
| 882, 2002 | First payload after 20 s | Not determined. In 882, the sender's whole store was corrupt, and another link held the grant. |

## Stations

    cargo build --release -p cairn --bin cairn --example benchmark
    target/release/examples/benchmark prefill DIR --second-station    # 21 GB
    target/release/examples/benchmark stations DIR

Each station holds 10 million signed observations, a generated week of 399 robots, **prefilled with 200-byte payloads**
through the real store. Each then loses 15,000 random ones. The benchmark fetches every recovered payload, and checks the
answer after a restart against the definition of value. `--executable` measures another build.

These are two runs on a 32-core AMD EPYC virtual machine, with both stores on ext4 and a warm page cache. One ran beside
other work, and was stopped before the restarts. Bytes and CPU are sums over both stations.

| Figure | Result | Target | Roofline |
| --- | --- | --- | --- |
| Digests and inventories that find 30,000 differences | 101 KB | 200 KB | 41 KB, their entropy |
| All control bytes until they are repaired, with receipts and offers | 829 KB | | |
| CPU of the state machines until then | 0.46 to 0.63 s | 1 s | |
| CPU of the processes, which also transfer, verify and store the payloads | 21 to 30 s, in 5 to 8 s | | 1.4 s for the signatures |
| Control bytes when equal; all bytes on the wire, with the handshake | 2.1 KB; 8.0 KB | 10 KB | |
| From `kill -9` of an idle station to its first answer | 0.32 to 0.44 s | 2 s | |
| Peak memory; after a restart, without requests | 848 MB; 731 MB | 1.5 GB | |
| Peak memory after a restart 60 days later, with the same archive | 61 MB | | |

After a start, a station answers and replicates while it reloads the planner's candidates, which takes 58 s of CPU.

### Object storage

    cargo run --release -p cairn-archive --example archive_benchmark -- s3://BUCKET --size-bytes 1000000 --count 1100
    cargo run --release -p cairn-archive --example archive_benchmark -- s3://BUCKET --size-bytes 100 --count 400000

These are three runs each of the optimized development build, with MinIO on loopback and tmpfs, and the store on ext4. The
32-core machine had a load average of 70 to 160 from other work, so the absolute figures are low and vary.

| Figure | Result | Target |
| --- | --- | --- |
| Tiering 1 MB payloads, with the read back | 232 to 465 MB/s | 100 MB/s |
| The same, as a share of plain writes of 64 MiB objects | 0.33 to 0.41, **missed** | 0.7 |
| A cold payload of 1 MB or 100 bytes, against a plain ranged read | 1.02 to 1.15 times | 1.5 |
| Rebuild from packs of 20,000 payloads | 60,000 to 72,000 a second, **missed** | 100,000 |
| Rebuild from packs of 64 payloads of 1 MB; only 1,100 in all | 11,000 to 12,000 a second | |

A station on a 2 GB tmpfs imported 30 GB into MinIO while it was killed 20 times, and then served all 11,879 payloads
intact. Its last process peaked at 413 MB of memory.

Archives beyond 400,000 packed observations have not been measured. At the rebuild rates above,
a year's 550 million would take 2 to 14 hours, during which the station does not answer.

## Restarts and corruption

    target/release/examples/benchmark restarts DIR --days 365    # 11 GB
    target/release/examples/benchmark corruption DIR --payloads 200000

Both ran once, with real processes of the dev profile, on tmpfs, on a machine whose load was one to five times its 32 cores.
Times are therefore noisy.

In `restarts`, 400 robots each start 50 times a day and make one capture per start. The captures are **prefilled** a month at
a time into the fleet's only station, which signs and retires the streams itself. It is then killed and started three times.
The target is 1.5 times the figures of a new fleet.

| Age of the fleet | Streams | Start | Peak memory | Control bytes to a satellite |
| --- | --- | --- | --- | --- |
| 30 days | 600,000 | 63 to 84 ms | 58 to 64 MB | 595 |
| 120 days | 2.4 million | 78 to 104 ms | 60 to 64 MB | 643 to 659 |
| 240 days | 4.8 million | 99 to 122 ms | 60 to 61 MB | 727 to 743 |
| 330 days | 6.6 million | 95 to 129 ms | 60 to 61 MB | 808 |

The run has not been completed to 365 days. None of these rows has recent captures; with a month of them, a station peaked at
165 MB.

The 21 bytes a month are the station's own runs that signed something, of which its record keeps the last 64. A fleet with
recent captures also sends their headers, which count as control bytes, with or without restarts.

In `corruption`, every 200-byte payload of one of two stations is corrupt. A client reads them all, so the station finds the
damage while it repairs it. Bytes and CPU are sums over both stations.

| Corrupt payloads | Until the station is whole | Control bytes | CPU of the state machines |
| --- | --- | --- | --- |
| 50,000 | 33 s | 3.1 MB | 3.3 s |
| 100,000 | 64 s | 5.0 MB | 5.4 s |
| 200,000 | 84 s | 8.7 MB | 6.6 s |

## Queries

    target/release/examples/benchmark queries --filter dense    # also "largest discs" and "largest polygons"

Queries go through HTTP to a real robot that holds the row's observations in random order, and uploads and downloads at
2 Mbit/s. Each row is 200 queries. The last answer of each is checked against the definition of value, and for every
distinct observation; that of the polygons only for its length. Times are in milliseconds. The roofline is bare loopback TCP with
the same bytes, plus 0.22 µs per listed observation to compute its id.

The table has three runs (two of the polygons) on a 32-core AMD EPYC virtual machine: idle for the first two rows, and at a
**load average of 50 to 60** for the others. The processor time is that of the whole robot, its pass included.

| Query | Listed | Processor time | p50 | p99 | Target p99 | Roofline | Peak MB, target 80 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Valley, 1,220 cells | 2,002 | 5.6 to 6.6 | 5.4 to 6.6 | 8.5 to 13.4, **missed** in two runs | 10 | 0.7 | 53 to 55 |
| Watershed, 51,000 cells | 20,184 | 50 to 54 | 51 to 55 | 67 to 78, **missed** | 60 | 8 | 69 to 71 |
| A valley that the boundaries of 3,000 of the largest discs cross | 2,011 | 41 to 44 | 22 to 24 | 30 to 32 | 100 | 0.8 | 72 to 76 |
| The same with polygons of 64 vertices | 3,000 | 70 to 72 | 66 to 74 | 88 | 100 | 2.9 | 85, **missed** |

At a load average of 100, the p99 values were 18 to 24, 184 to 417, 100 to 136, and 336.
A query of 37,000 cells that contains 3,000 overlapping discs of the largest size takes 190 to 270 ms at a load of 50.
On a node with 30,000 observations of one valley from a year, a query with `since` of a day takes 1.2 to 1.7 ms. The
[journal](footprints.md#speed-and-memory) has the profile.

## Puts

    cargo install dtn7 --version 0.21.0 --locked
    target/release/examples/benchmark puts --dtnd ~/.cargo/bin/dtnd

These are three runs of real processes on 32-core AMD EPYC virtual machines with ext4. The puts ran alone, and dtn7 on another
such machine.

Puts go through HTTP to a robot, and every payload is read back after `kill -9`. "Raw" appends the same bytes to one file,
with one sync per round of clients. dtn7 0.21 runs on loopback with discovery off, and
acknowledges before it stores; the table has the acknowledgement rate of its faster persistent store. Rates are per second.

| Payload | Clients | Cairn | Raw | Share of raw | dtn7 | Target |
| --- | --- | --- | --- | --- | --- | --- |
| 50 KB | 16 | 5,087 to 5,795 | 16,138 to 16,870 | 31 to 36% | 635 to 808 | 2,000 |
| | 1 | 954 to 1,099 | 2,796 to 3,134 | 34 to 35% | 635 to 756 | **missed** |
| 1 MB | 16 | 1,166 to 1,282 | 1,795 to 1,969 | 64 to 65% | 207 to 225 | twice dtn7; 70% of raw, **missed** |
| | 1 | 453 to 538 | 1,212 to 1,524 | 35 to 42% | 207 to 234 | twice dtn7, in two runs; 70% of raw, **missed** |

The robot's peak memory is 40 MB in the puts. The journal has
[a put's profile](http-api.md#a-pipeline-and-three-ways-to-shorten-a-sync).

`cargo run --release -p cairn-store --example store_benchmark -- COMMAND` measures the store alone. At a load average of 40
to 100, `ingest` (400 receptions on one thread, evicting) stores 128 MB/s in 45 MB of memory, and after `fill 189000 1` on
tmpfs a satellite recovers from a crash and loads every item in 0.38 s. On the idle machine, `layouts` compares a station's
segments with one bare, synced file per payload. With 16 writers, the medians of three runs are 6,868 against 2,502 a second
for 50 KB, and 1,370 against 1,546 for 1 MB.

## Other commands

`benchmark stations` also times these, in milliseconds, on the same busy machine. Endpoints show the median of three
requests. The small station is one run on tmpfs after
`prefill --station-items 1000000 --satellite-items 0 --robot-items 0 --hours 17 --second-station`.

| Request | 1 million observations | 10 million |
| --- | --- | --- |
| Status, metrics, fleet, schedule, OpenAPI, STAC collections, one header, payload or explanation | at most 1.5 | at most 2.9 |
| 1,200 areas as GeoJSON | 19 | 27 |
| Coverage of all areas; the first request, which tiles them | 114; 880 | 355; 1,060 |
| Query of a valley | 9 | 12 to 13 |
| Listing page of 1,000 | 16 | 18 |
| The same, of the last two hours | 35 | 41 to 51 |
| The same, of one valley's box | 28 | Not measured |
| A listing that matches nothing | 5 | 30 |
| STAC search by box and time | 22 | Not measured |
| `cairn status`, `get`, `explain`, `query` | 9 to 24 | 7 to 157 |
| `cairn export --since`, per 1,000 rows | 18 | 20 to 24 |

Clients take longer than the node on large answers. For 26,689 listed observations, `cairn query` takes 0.45 s and the
Python client 1 to 2 s, most of it to build its models.

The scenario tools, in single runs on 4 cores:

| Command | `reference`, 3.0 million observations |
| --- | --- |
| `cairn scenario generate` | 2.1 s; `week`, with 10.7 million, takes 9.7 s and 1.2 GB |
| `cairn check`; `cairn compare --run` | 2.5 s; 2.8 s |
| `cairn simulate`: loading; evaluating and writing the run | 0.7 s; 12 to 13 s |

### Contact plans and packages

`cairn plan predict` for 400 robots, 12 stations, the 80 Iridium NEXT satellites and eight days writes 202,000 contacts
in 1 to 2 s (dev profile, on a busy machine with 32 cores).

| Change of `--sites` | Contacts that change |
| --- | --- |
| One robot moves 55 km, with `--fresh` | 0.23%, all of them that robot's |
| The same, with a signed plan | 0.11%, trimmed by seconds; none is removed |
| Every robot moves up to 45 km, with a signed plan | 4.2%; none is removed |

`scripts/check-packages` has run the tutorial with the ARM64 node build as both robots, under qemu's user-mode emulation,
against x86-64 satellites and stations. No ARM64 hardware has been tested.

## Links

    cargo build --release --bin cairn --example passes --example benchmark
    export PATH=$PWD/target/release/examples:$PATH

Real node processes behind the link emulator, at speed 1 and payload scale 1. They ran on AMD EPYC
virtual cores, and unless stated with stores in memory. A robot's link has 2 Mbit/s and 8 ms each way. Each command then verifies every
payload that robots and the satellite received, and fails if the emulator left its bounds.

### Backlogged passes

    passes goodput --robots 6 --max-pass-s 480 --cache-gb 1 --seed SEED --loss LOSS

Six passes of 3 to 8 minutes, with both directions full of generated captures of 50 KB to 5 MB. Goodput is new, complete
payload over what the link can carry in the whole pass. The roofline is what packet headers and loss leave.

| Loss, seeds | Up | Down | Target | Roofline |
| --- | --- | --- | --- | --- |
| None, 21 to 23 | 95.3 to 95.5% | 95.6 to 95.7% | 95% | 96.1% |
| 1%, 21 | 94.5% | 94.7% | 92% | 95.1% |

    passes goodput --robots 12 --cache-gb 1 --seed SEED --backlog-factor FACTOR

These are twelve lossless passes of 3 minutes, on seeds 21 to 23. Small items leave first, so a robot with a short backlog
has none left that fits in the last two seconds.

| Backlog, in passes | Up | Down | Target |
| --- | --- | --- | --- |
| 8 | 95.4 to 95.5% | 95.5 to 95.6% | 95% |
| 2, with seeds 41 to 43 too | 94.5 to 95.1%, **missed** in five of six runs | 95.5 to 95.6% | 95% |

### Links that differ from the plan

    passes goodput --robots 2 --cache-gb 0.5 --backlog-factor 4 --seed 21 OPTIONS

Passes of 3 minutes between a robot without an address and a satellite. Each figure is the payload that arrived, parts of
large items included, over the capacity after loss. The target is 0.85, and a first payload within 20 s. These are single
runs of an optimized development build, on a machine whose 32 cores were overloaded about threefold.

| Link | Options | Up | Down | Slowest first payload |
| --- | --- | --- | --- | --- |
| Opens a minute early | `--early-s 60` | 0.95 | 0.95 | 2.1 s |
| A NAT changes the port twice | `--rebind` | 0.95 | 0.94 | 0.1 s |
| MTU 1,400, round trip 600 ms | `--mtu-bytes 1400 --delay-ms 300` | 0.94 | 0.92 | 1.9 s |
| MTU 1,400, 64 kbit/s | `--mtu-bytes 1400 --rate-mbps 0.064 --cache-gb 0.2` | 0.91 | 0.92 | 1.7 s |
| Reordered by up to 100 ms | `--jitter-ms 100` | 0.94 | 0.92 | 1.0 s |
| 10% loss, and the round trip goes from 16 to 600 ms and back | `--loss 0.1 --changed-delay-ms 300` | 0.94 | 0.94 | 0.2 s |
| A tenth of the published rate | `--rate-factor 0.1 --cache-gb 0.3` | 0.92 | 0.93 | 2.9 s |

The faster links have `--robots 1`, and the satellite of the last two has too little to fill the downlink:

| Link | Options | Up | Down | Slowest first payload |
| --- | --- | --- | --- | --- |
| 20 Mbit/s, 600 ms | `--rate-mbps 20 --delay-ms 300 --pass-s 60 --cache-gb 1 --backlog-factor 2` | 0.93 | 0.93 | 1.9 s |
| 150 Mbit/s, 600 ms, 10% loss | `--rate-mbps 150 --delay-ms 300 --loss 0.1 --pass-s 90 --cache-gb 0.1 --backlog-factor 1.1` | 0.88 | | 2.8 s |
| A dock of 100 Mbit/s that is in no plan; the target is 0.8 | `--rate-mbps 100 --delay-ms 1 --unplanned --pass-s 60 --cache-gb 0.05 --backlog-factor 1.2` | 0.89 | | 2.5 s |

In the worst of three or four runs, with the machine overloaded fourfold, these three carried 0.90, 0.80 (**missed**) and 0.86 up.

### Discovery

Two robots without addresses or a plan ran in network namespaces, with one interface each in `link.discovery`. They were joined
through a bridge 15 times, at random moments. `tests/test_discovery.py` has the same setup, with a new interface each time.

| Figure | Measured | Target |
| --- | --- | --- |
| Time until the link is open: median, worst | 3.1, 4.0 s | 10 s |
| Idle traffic per interface or address | 900 probes an hour: 58 KB over IPv6, or 40 KB over IPv4 | |
| Idle wake-ups of the node's threads, with and without discovery, over 170 s | 8,400 and 8,500 an hour | |

Probes use a timer that runs anyway, so their wake-ups are within the noise.

### Peak pass

    TMPDIR=/dev/shm taskset -c 12-27 passes goodput --robots 400 --seed 21 --cache-gb 32 --filler-items 160000 \
        --evicting --backlog-factor 1.5 --loss 0.01 --satellite-cpus 28-31 --satellite-directory .

400 robots pass under one full satellite for 3 minutes. It syncs to ext4, and evicted 18,718 observations. Of its
194,000 observations, 160,000 have tiny payloads that no robot asks for. The robots' stores take about 45 GB of memory.
This is one run.

| Figure | Measured | Target | Roofline |
| --- | --- | --- | --- |
| Goodput up, of 800 Mbit/s | 93.0% | 90% | 95.1% |
| Goodput down | 94.4% | 90% | 95.1% |
| Satellite | 2.7 cores, 347 MB | 4 cores, 512 MB | |
| Largest robot | 36 MB | 64 MB | |

All links open in the same millisecond. The target for the first payload is a p99 of 0.5 s and a worst case of 2 s. A single
link takes 0.09 s up and 0.15 s down. The short passes use `--pass-s 15 --cache-gb 10 --filler-items 180000 --backlog-factor 3`,
with the satellite's store in memory.

| Run | Seconds up: median; p99; worst | Down |
| --- | --- | --- |
| The pass above | 0.17; 0.28; 0.35 | 0.30; 0.44; 0.60 |
| Short, seeds 1 to 3, on 32 otherwise idle cores | 0.17; 0.36 to 0.38; 0.47 | 0.27 to 0.30; 0.41 to 0.43; 0.50 |
| Short, seeds 21 to 23, beside builds and simulations; the emulator lagged by up to 42 to 169 ms | 0.18 to 0.25; 0.38 to 0.41; 0.61 | 0.30 to 0.44; 0.47 to 0.77, **missed** twice; 1.00 |

### Pass start and control bytes

    benchmark prefill week --unsaved-bytes 100000
    passes start week

A robot with 26,000 unsaved observations, a satellite with 190,000 and a station with 10 million, prefilled through the
real store. Archived payloads have 200 bytes. Both links open at once, and every pass is a first meeting. A restart is
`kill -9`, and the time counts from when the node runs again. These are the slowest seconds to the first payload in two
passes each, with the station link at 2 Mbit/s, and at 150 down and 10 up:

| Just restarted | Robot up | Robot down | Satellite to station | Station to satellite |
| --- | --- | --- | --- | --- |
| None | 0.23, 0.21 | 0.32, 0.32 | 0.18, 0.16 | 0.38, 0.20 |
| Robot | 0.24, 0.27 | 0.34, 0.36 | 0.20, 0.08 | 0.42, 0.14 |
| Satellite | 0.25, 0.22 | 0.36, 0.32 | 0.21, 0.09 | 0.48, 0.19 |
| Station | 0.22, 0.22 | 0.31, 0.31 | 0.15, 0.07 | 0.43, 0.28 |

In this one run on 4 cores, the median of the 64 starts is 0.22 s and the slowest 0.48 s. The targets are a p99 of 0.5 s and
a worst case of 2 s. The station has no terrestrial link here, so each pass also plans for eleven stations that lack everything.

| Over a whole 3-minute pass | Measured | Target |
| --- | --- | --- |
| Control bytes up | 38 KB, 0.08% of the pass | 1% |
| Control bytes down | 9 KB, 0.02% | 1% |
| Peak memory of the robot | 63 MB | 64 MB |

## Clusters

Single runs on AMD EPYC virtual machines, whose speeds differ by up to a factor of two. The generated scenarios have seed 21,
and an independent scorer confirmed their cluster runs.

### The whole fleet

    cairn cluster run SCENARIO --payload-scale 0.01 --speed 10 --state-directory /dev/shm --output run
    cairn cluster prepare SCENARIO --hosts HOSTS --payload-scale 0.01 --speed 5 --output hosts
    cairn simulate SCENARIO --output simulated

`cluster-472` has 400 robots, 60 satellites and 12 stations for 3 hours. `cluster-1000` has 928 robots and 300 Mbit/s
station downlinks for 2 hours. The first ran on 28 cores of one machine, and the second on
[four hosts](../docs/cluster.md#several-hosts) of 8 cores, 2 ms apart. The stores were in memory, so syncs cost nothing.

| Scenario | Run | Entry recall | Saved share | First payload p99, worst | Promises |
| --- | --- | --- | --- | --- | --- |
| `cluster-472` | Cluster, speed 10 | 0.631 | 0.844 | 9.1, 11.7 s | All kept |
| | Simulator | 0.636 | 0.860 | 2.0, 5.5 s | All kept |
| `cluster-1000` | Cluster, speed 5 | 0.517 | 0.679 | 9.1, 12.1 s | All kept |
| | Simulator | 0.530 | 0.701 | 2.0, 5.0 s | All kept |

Recall and saved share are within the target of 0.03 of the simulator's. At scale 0.01, a robot's link carries 2.5 KB per
scenario second, while handshakes, frames and control messages keep their size. Both scenarios are shorter than two
cycles, so no deadline of promise 5 falls inside them.

### Real input, and the emulator

Both ran on a shared machine of 32 cores. The first has real payload sizes, CelesTrak's Iridium NEXT orbits and 322
watersheds of Arctic Alaska, which the repository does not include: 8 robots, 80 satellites and 3 stations for 4 hours.
It took 8 minutes on 6 cores, with 21 GB of stores in memory, and kept every promise. Only six entries are scored.

    cairn scenario generate real --robots 8 --stations 3 --hours 4 --orbits iridium-NEXT.tle \
        --areas arctic-alaska-watersheds.geojson --gb-per-day 2 --robot-gb 0.4 --satellite-gb 0.15 \
        --station-gb 4 --station-antennas 3 --speed-m-per-s 3
    cairn cluster run real --output run --speed 30 --trace
    cairn simulate real --output simulated

| Scenario | Run | Entry recall | Saved share | Wire GB | Slowest first payload |
| --- | --- | --- | --- | --- | --- |
| Real input | Cluster | 0.726 | 0.912 | 31.66 | 3.9 s |
| | Simulator | 0.750 | 0.913 | 31.75 | 0.9 s |

`cluster up` starts 1,000 nodes in 12 s and stops them in 1 s.

The emulator alone, with 2 Mbit/s links to one satellite filled in both directions
(`cargo run --release -p cairn-testbed --example emulator_throughput -- LINKS SPEED BURST`):

| Links, speed, packets per burst | Mbit/s each way, of offered | Lag mean, max | Unplanned drops |
| --- | --- | --- | --- |
| 400, 1, 6 | 798 of 800 | 0.5 ms, 3 ms | 0 |
| The same on 2 cores, senders included | 794 of 800 | 8 ms, 27 ms | 0 |
| 400, 4, 6 | 3,193 of 3,200 | 1.1 ms, 14 ms | 0 |
| 100, 60, 10 | 11,628 of 12,000 | 2.0 ms, 22 ms | 30,170 bursts |

### Lost machines

All three ran at speed 10 ([details](multi-host-cluster.md)):

| Run | Result |
| --- | --- |
| 106 nodes on 6 hosts at scale 0.05, with 103 host power losses | Every promise kept; none of 11,565 acknowledged puts and no saved observation lost |
| The same fleet on one host, with 300 kills | Every promise kept; none of 12,451 acknowledged puts lost |
| `cluster-472` on 12 hosts of 4 cores, in two groups 40 ms apart; 3 hosts lost with their data at peaks of traffic | Every promise kept. Recall 0.612, saved share 0.792. Slowest first payloads 13.4, 12.5 and 12.5 s. Query p99 21 ms, slowest 31 ms. |

The last run ends before the recovery of its three wiped stations is due. Robots without links, under continuous puts, lost none of
60,975 acknowledged puts in 174 further power losses ([details](store-layout.md)).
