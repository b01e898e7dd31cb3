# Benchmarks of releases 0.3.0 and 0.4.0

These tables were in the manual until 0.5.0, which keeps their main figures. They are of 0.3.0 unless they name another release; [0.3.0](measurements-0.3.0.md) and [0.4.0](measurements-0.4.0.md) have each run's commit.

## Entry recall

    cairn plan choose --windows windows.csv --sites sites.csv --robot-channels 180 --robot-duty-cycle 0.222 --slew-s 60 --output plan.csv
    cairn simulate SCENARIO --output run [--policy prefetch]

Simulated with default settings: 400 robots, 60 satellites and 12 stations for two days. The scenarios come from an independent generator
([equivalents](../docs/generator.md)), and an independent scorer confirmed the tables' recalls. Cells list seeds 51 to 53, unused in tuning.
A *granted* schedule assigns passes without regard to recall; a *chosen* plan is [Cairn's own](../docs/plans.md), within the same limits. Bold figures miss their target.

| Workload | Granted | Chosen | Target | Chosen, with day plans | Target |
| --- | --- | --- | --- | --- | --- |
| `field` | 0.841, 0.842, 0.821 | 0.953, 0.948, 0.941 | 0.94 | | |
| `reference` | 0.972, 0.969, 0.971 | 0.991, 0.989, 0.990 | 0.985 | | |
| `half-duplex` | n/a, 0.898, 0.886 | 0.927, 0.927, 0.917 | 0.87 | 0.931, 0.932, 0.922 | 0.90 |
| `field-half-duplex` | 0.557 | 0.640, 0.651, 0.616 | 0.56 | 0.677, 0.692, 0.666 | 0.65 |
| `budget` | 0.905, 0.905, n/a | 0.922, 0.921, 0.910 | 0.89 | 0.927, 0.929, 0.915 | 0.91 |
| `large-hazards` | 0.848, 0.845, 0.807 | 0.918, 0.912, 0.877 | 0.87 | | |

Every run kept all five promises. A day plan declares each entry 12 hours ahead, and one in five is wrong.

| Guard, on `field` | Granted | Chosen |
| --- | --- | --- |
| Tail recall; the target is 0.86 | 0.716, 0.697, 0.663 | 0.898, 0.888, 0.875 |
| Hazard recall | 0.98 | 0.99 |
| Saved share over that of `archive-only` on the granted schedule; at least 0.97 | 0.971, 0.974, 0.974 | 0.982, 0.987, 0.979 |
| Save latency p50, minutes | 47, 31, 28 | 18, 16, 15 |
| GB received per robot and day | 3.3 | 3.7 |

Release 0.4.0 costs little here. On the same files of `field`, seed 51, one run each:

| Schedule | Entry recall, 0.4.0 | 0.3.0 | Saved share, 0.4.0 | 0.3.0 |
| --- | --- | --- | --- | --- |
| Granted | 0.8408 | 0.8414 | 0.8385 | 0.8402 |
| Chosen | 0.9530 | 0.9529 | 0.8495 | 0.8498 |

On seed 51, the other workloads save at least 0.98 of `archive-only`, or 0.90 in half duplex; `budget` was not compared.

The aim is to miss at most half as much as `prefetch`, our strongest [baseline](../docs/planner.md#policies).

| `field` | Schedule's ceiling | Cairn | `prefetch` | Ratio of the misses |
| --- | --- | --- | --- | --- |
| Chosen, seed 51 | 0.992 | 0.953 | 0.902 | 0.43 |
| Chosen, seed 52 | 0.989 | 0.948 | 0.891 | 0.42 |
| Chosen, seed 53 | 0.991 | 0.941 | 0.880 | 0.45 |
| Granted, seed 51 | 0.978 | 0.841 | 0.693 | 0.48 |
| Granted, seed 52 | 0.977 | 0.842 | 0.687 | 0.47 |

On seed 51, a chosen `field` reaches 0.954 on Iridium's orbits, 0.947 with 100 channels, and 0.950 over a week of daily revisions, which the scorer did not check.
On granted schedules, `trickle` reaches 0.92 to 0.93, `encounters` and `outage` 0.90, `small-robots` 0.96 and `small-satellites` 0.95.
In `stranded`, which the generator cannot make, five of 100 robots lose their satellite radio and meet others now and then. The worst twentieth of the robots get 0.67, 0.56 and 0.52 of their bytes saved (seeds 61 to 63), against flow bounds of 0.76, 0.61 and 0.53.

## Ground networks

Simulated at full size on a development build of 0.5.0, on seed 61 of the same generator, one run each. Every run kept all five promises, and false clearances were 0.006.

| Workload | Entry recall | Cleared share | Saved share | CPU minutes |
| --- | --- | --- | --- | --- |
| `field` on 0.4.0 | 0.834 | 0.918 | 0.844 | 35 |
| `field` | 0.834 | 0.917 | 0.844 | 37 |
| `ring` | 0.833 | 0.917 | 0.845 | 38 |
| `degraded`: a ring with a dead station, a wiped one and restarts | 0.814 | 0.901 | 0.842 | 60 |

## Headers

These are the same runs, on granted schedules.

| Workload | Header recall | Error of `estimated_recall` | Error of the best constant | Estimates over 0.2 too high |
| --- | --- | --- | --- | --- |
| `reference` | 0.982 to 0.985 | 0.014 to 0.015 | 0.024 to 0.027 | 1% |
| `field` | 0.975 to 0.978 | 0.022 to 0.025 | 0.074 to 0.088 | 1 to 2% |
| `budget`, `half-duplex` | 0.982 to 0.985 | 0.013 to 0.014 | 0.059 to 0.066 | 1% |
| `trickle` | 0.981 to 0.984 | 0.013 to 0.015 | 0.044 to 0.051 | 1% |
| `outage` | 0.969 to 0.974 | 0.024 to 0.028 | 0.064 to 0.071 | 2 to 3% |

An intent's progress is less reliable (`--wait-at-entries`, seeds 61 to 63). Of the entries that were told of a gain of 0.1, 86% gained half of it on `budget`, 84% on `half-duplex`
and **75%** on `field`. Of those that gained 0.1, **49.7%**, 55% and **47%** were told.

## Replication over slow links

Simulated. "Late" is by [promise 5](../docs/checker.md#promise-5-two-cycles), and the target is none.

| Workload | Late observations |
| --- | --- |
| `no-backbone`, seed 90417, on a development build of 0.5.0 | None of 734,000. On 0.4.0 it has 13. |
| `slow-backbone` | None; unconfirmed without terrestrial links |

## Simulator

    /usr/bin/time cairn simulate SCENARIO --output run

| Workload | Cores | Wall minutes | CPU minutes | Peak GB |
| --- | --- | --- | --- | --- |
| `reference`, granted | 3 | 11 to 17 | 23 to 37 | 4.8 |
| `field`, chosen | 3 | 22 to 23 | 40 to 42 | 4.5 |
| `tenfold`, promises kept | 6 | 29 | 85 | 14.3 |
| `slow-backbone` | 5, shared | 27 | 46 | 4.8 |
| `backlog`, promises kept | 3 | 102 to 105 | 200 to 204 | 24.6 |

On `reference`, control traffic takes 86 to 101 KB per robot pass, both ways, and headers with summaries 1.8 MB per station pass.
`cairn plan choose` takes 9 to 11 s for 400 robots and eight days. For 4,000 robots it takes 48 s, or up to 7 minutes if channels run out.

## Queries and puts

    cargo build --release -p cairn --bin cairn --example benchmark --example passes
    export PATH=$PWD/target/release/examples:$PATH
    benchmark queries --filter dense    # also "largest discs" and "largest polygons"
    benchmark puts

Requests go through HTTP to a real robot; queries run during a pass. Answers are checked against the definition of value, and puts are read back after `kill -9`.
Release builds of 0.4.0 and 0.3.0 alternated on an idle machine, three times each. The cells span the three runs.

| Query | Listed | p99, ms | 0.3.0 | Target | Peak MB; the target is 80 |
| --- | --- | --- | --- | --- | --- |
| Valley | 2,180 | 9 to **16** | 9 to 16 | 10 | 61 |
| Watershed | 20,583 | 55 to 56 | 55 to 57 | 60 | 74 |
| Beside 3,000 of the largest discs | 2,011 | 42 to 50 | 38 to 71 | 100 | 73 |
| The same with polygons | 3,000 | 76 to 97 | 74 to 85 | 100 | 75 |

In 0.3.0 and without `--filter`, one robot holds all 34,000 observations and takes **98 MB**. A query that contains 3,000 nearly identical scans of the largest size takes 0.4 to 1.3 s.

A group of puts takes three syncs, and one in 0.3.0. For one client and 50 KB, a put takes 1.4 to 1.6 ms, against 1.0 ms.

| Put | Clients | Per second | 0.3.0 | Bare appends with a sync |
| --- | --- | --- | --- | --- |
| 50 KB | 1 | 638 to 716 | 1,020 to 1,038 | 2,519 to 3,744 |
| 50 KB | 16 | 4,180 to 4,740 | 5,333 to 5,391 | 14,428 to 17,696 |
| 1 MB | 1 | 386 to 421 | 440 to 482 | 1,016 to 1,291 |
| 1 MB | 16 | 1,040 to 1,261 | 1,098 to 1,216 | 818 to 1,967 |

## Object storage

    benchmark archive DIRECTORY s3://BUCKET --periods 10

A real station with MinIO, 8-byte payloads and a cached index. The small archive ran beside other work.

| Archived observations | 5 million | 50 million |
| --- | --- | --- |
| Start | 127 to 148 ms | 141 to 321 ms |
| Memory | 828 to 855 MB | 1,032 to 1,070 MB |
| Imports per second | 1,000 to 1,125 | 1,913 to 2,335 |
| A valley's last three days | 19 to 23 ms | 17 to 22 ms |

By extrapolation, a year's 550 million need an index of 280 GB.

## Restarts and corruption

    benchmark restarts DIR --days 365
    benchmark corruption DIR --payloads 200000

Real processes, one run each. With 400 robots that each start 50 times a day, a station starts in under 0.1 s with under 60 MB, after 30 days and after 365.
Its control bytes per pass stay at 845; those of the first pass after its own start grow from 650 to **1,006**. A station repairs 200,000 corrupt payloads in 105 s with 20 MB of control traffic.

## Clusters

    cairn cluster prepare SCENARIO --hosts HOSTS --payload-scale F --speed K --output hosts

[Real processes](../docs/cluster.md#several-hosts), one run each. Simulated figures are in brackets.
Control messages and processors do not scale, so these runs are harder than the real fleet.

| Scenario | Hosts; speed; scale | Entry recall | Saved share | Late first payloads |
| --- | --- | --- | --- | --- |
| `small`, 40 robots, 12 hours | 1 host; 12; 0.017 | 0.840 (0.844) | 0.959 (0.967) | 0 |
| `cluster-1000` | 4 hosts; 5; 0.01 | 0.475 (0.522) | 0.750 (0.723) | 0 of 8,571 |
| Chosen `field`, 100 robots, 12 hours, two hosts lost | 12 of 2 cores, some saturated; 12; 0.05 | **0.851** (0.928) | **0.75** (0.86) | **643** of 5,444 |
| The same, a sixth of the nodes lost | 1 host; 12; 0.017 | 0.903 (0.927) | 0.82 (0.86) | **107** of 6,132 |
| The same, generated again, on 0.4.0 | 1 host; 12; 0.017 | 0.874 | 0.81 | **1** of 6,494 |
| Two passes of 100 robots under one satellite, on a build between 0.3.0 and 0.4.0 | 1 host; 1; 1 | 0.850 | 0.48 | 0 of 402 |

In two runs of `field` with 60 robots, 75 entries and faults, every station's [own figure](../docs/monitoring.md#entries-and-passes) for each entry was within 0.001 of the measure. In the one where they were measured, reports took about 0.1% of a pass at scale 0.01.

With 100 real robots on one beam of 8.2 Mbit/s, at real speed and size and 1% loss, they get 0.79 payload bytes per byte of the beam (simulated: 0.78), or 21.7 with multicast (21.3), and each first payload within 2.8 s.
That is one run each, of `cargo test --test cluster hundred_robots -- --ignored --nocapture`.

No saved observation was lost. With lost hosts, one query failed just after a restart; that run predates [the fixes for crowded passes](crowded-passes.md).
