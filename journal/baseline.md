# The baseline

`baseline-v1` is commit `edd3ff675a2602632591e81878d72cf1b3e798ae`, the first that was shown to run the main job from
start to finish with all checks passing. Later versions are measured against it.

## Figures

Single runs on a shared 32-core virtual machine, at a load average of 30 to 130. All four are traced and kept every promise. An
independent scorer found no violation, and agreed with each figure within 0.0001.

| Scenario | Run | Entry recall | Saved share | Slowest first payload |
| --- | --- | --- | --- | --- |
| Five-node example | Simulator | 0.956 | 0.524 | 0.9 s |
| Five-node example | Real processes, speed 40 | 0.956 | 0.524 | 1.7 s |
| `small`, seed 1 | Simulator | 0.932 | 0.988 | 5.0 s |
| Real input | 91 real processes, real payload sizes, speed 25 | 0.723 | 0.912 | 18.6 s |

The real input is 8 robots, 3 stations and the 80 Iridium NEXT satellites over Arctic Alaska's watersheds for 4 hours, at half the
mission's capture rate to fit the disk. Of the items in its answers, 959 of 1,336 came from other robots. Origins released 2,262 of
the 2,297 saved observations.

`reference` (seeds 11 to 13) ran to the end a few commits earlier, with the same planner: recall 0.958 to 0.961, saved share 0.991 to 0.992, 22 to
24 CPU minutes.

## Candidates that failed

| Commit | Why not |
| --- | --- |
| `95db913` | An API test failed. On the real input, at a load average above 200, 7 links took over 20 s to start. |
| `cc7f9bb` | A core test failed, and 4 links took over 20 s. Robots then still tiled watersheds as a pass opened; they now do so while driving. |
| `b0439a2` | The demo and two cluster tests missed the 20 s limit on an overloaded machine, and the disk filled during the real-input run. |

Both of the first two predate prediction from heading, and gave 0.916 to 0.917 on `small`. Comparisons in docs/benchmarks.md that name
`95db913` were made while it was the candidate. So the baseline already contains most of the work on the planner and on speed.

## Commit `4e8cbf2` against the baseline

Recall, saved share and link share are unchanged. Queries are faster and need less memory, downloads start 0.04 s sooner, and the
simulator takes 0.59 to 0.79 of the wall time. Tail and hazard recall are slightly lower on all three seeds, the simulated p99 of the
first payload is 1.7 to 2 times as long, and the simulator uses more CPU time.

The two commits ran alternately, baseline first, without warm-up, on the new seeds 31, 32 and 33. Each cell lists the three runs in
that order, and no run was discarded. The machine was a 32-core AMD EPYC virtual machine with ext4 that ran nothing else.

    cargo build --release -p cairn --bin cairn --example passes --example benchmark
    export PATH=$PWD/target/release:$PWD/target/release/examples:$PATH
    taskset -c 0-7 /usr/bin/time cairn simulate REFERENCE_24_HOURS --output run-24 &
    taskset -c 8-15 /usr/bin/time cairn simulate REFERENCE --output run-48 &    # 4e8cbf2 only
    taskset -c 16-27 passes goodput --robots 12 --seed SEED
    taskset -c 16-27 benchmark queries

**The load was unequal.** Only `4e8cbf2` ran beside the 48-hour simulation and the independent scorer (cores 28 to 31). The host was
also contended: the virtual CPUs waited 0.3, 73 and 3 s in all during the baseline's runs, and 18, 214 and 145 s during the others.
Seed 31 is therefore the least disturbed pair of timings.

### Simulator

The independent generator's `reference`, with the default 4 threads, untraced. The independent scorer found no violation in the six
24-hour runs, and agreed with their entry recall and saved share within 0.0001. It did not score the 48-hour runs.

| Figure | Baseline, 24 hours | `4e8cbf2`, 24 hours | `4e8cbf2`, 48 hours |
| --- | --- | --- | --- |
| Entries | 695, 668, 718 | 695, 668, 718 | 1,555, 1,493, 1,566 |
| Entry recall | 0.9203, 0.9181, 0.9204 | 0.9213, 0.9181, 0.9208 | 0.9545, 0.9585, 0.9537 |
| Tail | 0.8221, 0.7966, 0.8084 | 0.8128, 0.7935, 0.8080 | 0.9099, 0.9109, 0.8972 |
| Without notice | 0.9028, 0.9097, 0.9153 | 0.9037, 0.9104, 0.9170 | 0.9448, 0.9566, 0.9395 |
| Hazards | 0.9691, 0.9668, 0.9617 | 0.9671, 0.9658, 0.9595 | 0.9823, 0.9820, 0.9842 |
| Saved share | 0.9847, 0.9832, 0.9849 | 0.9847, 0.9832, 0.9849 | 0.9916, 0.9907, 0.9915 |
| Save latency p50, s | 901, 896, 893 | 902, 897, 894 | 1,007, 1,004, 980 |
| Save latency p99, s | 7,614, 7,520, 7,542 | 7,616, 7,520, 7,543 | 8,293, 8,263, 8,012 |
| Duplicate share, per million | 0.8, 0.9, 0.4 | 1.7, 1.7, 1.4 | 1.2, 0.8, 0.9 |
| Goodput share | 0.9572, 0.9573, 0.9572 | 0.9573, 0.9573, 0.9573 | 0.9572, 0.9572, 0.9572 |
| First payload p99, s | 0.74, 0.77, 0.74 | 1.47, 1.47, 1.25 | 0.78, 0.77, 0.78 |
| First payload, worst, s | 4.99, 5.97, 4.99 | 5.97, 5.96, 4.99 | 5.47, 4.99, 4.99 |
| Promises; refused puts | All kept; 0 | All kept; 0 | All kept; 0 |
| Wall time, s | 252, 271, 246 | 149, 211, 195 | 360, 416, 394 |
| User CPU, s | 476, 530, 477 | 360, 501, 463 | 859, 997, 949 |
| System CPU, s | 36, 33, 28 | 164, 221, 208 | 394, 446, 422 |
| Peak memory, GB | 4.09, 4.15, 4.23 | 4.16, 4.22, 4.27 | 7.22, 7.14, 7.27 |

The 48-hour run **misses** its target of 300 s, and meets that of 16 GB. The kernel accounts for 31% of its CPU time, against 6 to 7% of
the baseline's 24-hour runs. These runs were not profiled, and the causes of the lower tail and the later first payload were not isolated.

### Passes

Real processes at speed 1 and payload scale 1: 12 backlogged robots under one satellite for 3 minutes, without loss. Every received
payload was verified, and the emulator had no unplanned drop.

| Figure | Baseline | `4e8cbf2` |
| --- | --- | --- |
| Goodput up, % | 94.78, 94.90, 94.83 | 94.78, 94.90, 94.83 |
| The same, worst pass | 92.78, 93.25, 93.16 | 92.78, 93.25, 93.16 |
| Goodput down, % | 95.52, 95.49, 95.52 | 95.54, 95.53, 95.53 |
| First payload up, median, s | 0.09, 0.09, 0.09 | 0.09, 0.08, 0.08 |
| The same, worst | 0.11, 0.10, 0.10 | 0.09, 0.09, 0.09 |
| First payload down, median, s | 0.18, 0.18, 0.17 | 0.14, 0.13, 0.13 |
| The same, worst | 0.19, 0.19, 0.18 | 0.14, 0.14, 0.14 |
| Satellite, cores | 0.23, 0.25, 0.21 | 0.22, 0.26, 0.25 |
| Satellite, peak MB | 48, 48, 48 | 52, 49, 50 |
| Largest robot, peak MB | 31, 31, 32 | 30, 32, 31 |

With every pass at the minimum of 3 minutes, both commits **miss** the upload target of 95%.

### Queries

Real processes, 200 queries per area during a pass, in milliseconds. This benchmark has a fixed seed, so its three runs use the same data.

| Area, observations listed | Baseline p50 | `4e8cbf2` p50 | Baseline p99 | `4e8cbf2` p99 | Target p99 |
| --- | --- | --- | --- | --- | --- |
| Valley, 290 | 1.40, 1.64, 1.34 | 1.15, 1.45, 1.15 | 2.05, 2.94, 2.31 | 1.75, 3.99, 2.21 | 5 |
| Valley, 1,040 | 4.93, 7.03, 5.78 | 2.97, 3.45, 2.57 | 8.11, 8.86, 7.67 | 4.22, 7.29, 4.05 | 5, **missed** once |
| Valley, 1,783 | 8.52, 10.33, 9.41 | 5.41, 6.83, 4.99 | 12.01, 14.32, 17.29 | 7.47, 10.63, 7.17 | 5, **missed** |
| Watershed, 2,964 | 13.1, 15.5, 12.8 | 6.9, 8.9, 8.5 | 18.1, 24.1, 17.8 | 9.4, 12.9, 11.2 | 100 |
| Watershed, 156 with radii of 1.5 to 5 km | 26.8, 31.4, 26.7 | 21.0, 24.1, 20.9 | 37.0, 37.8, 36.8 | 29.1, 31.8, 30.8 | 100 |
| Watershed, 26,689 | 106, 95, 89 | 81, 90, 80 | 137, 127, 115 | 106, 109, 106 | 100, **missed** |

The robot's peak memory fell from 67, 65 and 66 MB to 59, 62 and 60 MB, against a target of 64.

## Puts of commit `6d960b9` against `db0751a`

`benchmark puts --dtnd DTND`, alone on the same kind of machine, alternately, `db0751a` first. Real processes; rates are per second, and
each cell lists the three runs in order. Raw and dtn7 (acknowledgements of its faster store) are from the runs of `6d960b9`.

| Payload, clients | `db0751a` | `6d960b9` | Raw | dtn7 | Peak MB, `db0751a` | Peak MB, `6d960b9` |
| --- | --- | --- | --- | --- | --- | --- |
| 50 KB, 1 | 600, 849, 834 | 889, 1,036, 928 | 3,448, 3,923, 3,043 | 710, 845, 677 | 26, 26, 26 | 26, 26, 28 |
| 50 KB, 16 | 3,922, 5,787, 5,311 | 4,982, 5,976, 5,609 | 15,046, 17,726, 14,198 | 704, 775, 812 | 36, 35, 35 | 32, 32, 32 |
| 1 MB, 1 | 251, 358, 342 | 322, 332, 377 | 1,139, 1,378, 1,347 | 214, 220, 235 | 29, 30, 28 | 28, 27, 28 |
| 1 MB, 16 | 1,381, 1,305, 1,102 | 1,211, 1,258, 1,199 | 1,878, 1,753, 1,897 | 196, 218, 233 | 56, 58, 58 | 48, 47, 48 |

Only memory improved clearly. The first row's gain may be the disk's: its raw rate was 1,527 to 2,442 in the runs of `db0751a`.

## Commit `745fd9c` against the baseline

The simulator takes 0.37 to 0.39 of the wall time, with twice the default threads and 1.4 to 1.5 times the CPU time. Every query p99 is
lower, downloads start 0.03 to 0.04 s sooner, and entry recall is 0.0013 to 0.0014 higher. Link share is unchanged. Tail recall is lower on two
seeds, hazard recall on one, and saved share on all three, by less than 0.0001. The simulated p99 of the first payload is still twice
the baseline's.

The commands, the order and the kind of machine are those of `4e8cbf2` above, on the new seeds 41, 42 and 43. Each cell lists the three
runs in that order, and no run was discarded.

**The load was unequal.** The baseline's passes and queries ran beside a simulation with 4 threads, those of `745fd9c` beside one
with 8. Its 48-hour simulation followed the 24-hour one on cores 0 to 7, and the independent scorer ran on cores 28 to 31 for about
10 s of it. The host was not contended: the virtual CPUs waited 0.27 to 0.45 s in all per run.

### Simulator

The independent generator's `reference`, untraced, with the default threads. The independent scorer found no violation in the three
24-hour runs of `745fd9c`, and agreed with their four recall figures and saved share within 0.0001. It did not score the other runs.

| Figure | Baseline, 24 hours | `745fd9c`, 24 hours | `745fd9c`, 48 hours |
| --- | --- | --- | --- |
| Threads | 4 | 8 | 8 |
| Entries | 679, 717, 693 | 679, 717, 693 | 1,580, 1,588, 1,534 |
| Entry recall | 0.9143, 0.9275, 0.9143 | 0.9158, 0.9288, 0.9157 | 0.9599, 0.9587, 0.9524 |
| Tail | 0.7951, 0.8334, 0.7974 | 0.7962, 0.8287, 0.7961 | 0.9161, 0.9149, 0.9053 |
| Without notice | 0.9356, 0.9444, 0.9064 | 0.9362, 0.9461, 0.9078 | 0.9556, 0.9436, 0.9468 |
| Hazards | 0.9529, 0.9643, 0.9580 | 0.9529, 0.9648, 0.9568 | 0.9829, 0.9850, 0.9826 |
| Saved share | 0.98280, 0.98346, 0.98376 | 0.98277, 0.98340, 0.98370 | 0.99148, 0.99163, 0.99075 |
| Save latency p50, s | 899, 895, 897 | 901, 896, 897 | 1,015, 987, 1,012 |
| Save latency p99, s | 7,591, 7,599, 7,624 | 7,592, 7,599, 7,626 | 8,351, 8,125, 8,164 |
| Duplicate share, per million | 1.2, 1.2, 1.7 | 1.3, 2.7, 0.8 | 0.8, 1.0, 1.2 |
| Goodput share | 0.9572, 0.9572, 0.9572 | 0.9573, 0.9573, 0.9573 | 0.9572, 0.9572, 0.9572 |
| First payload p99, s | 0.72, 0.74, 0.75 | 1.47, 1.47, 1.42 | 0.78, 0.77, 0.78 |
| First payload, worst, s | 4.99, 4.99, 4.99 | 5.97, 5.47, 5.97 | 4.99, 4.99, 5.97 |
| Promises; refused puts | All kept; 0 | All kept; 0 | All kept; 0 |
| Wall time, s | 248, 249, 247 | 91, 95, 98 | 222, 202, 216 |
| User CPU, s | 477, 487, 481 | 432, 448, 459 | 1,020, 938, 1,001 |
| System CPU, s | 38, 28, 27 | 282, 297, 305 | 713, 638, 689 |
| Peak memory, GB | 4.17, 4.11, 4.22 | 4.09, 4.22, 4.32 | 7.70, 7.43, 7.79 |

The 48-hour run meets its targets of 300 s and 16 GB. The kernel accounts for 40 to 41% of its CPU time, against 5 to 7% of the
baseline's 24-hour runs. The baseline was not run with 8 threads, so the thread count's share of the gain was not isolated, and neither
was the cause of the later first payload. These runs were not profiled.

### Passes

Real processes, as above. Every received payload was verified, and the emulator had no unplanned drop.

| Figure | Baseline | `745fd9c` |
| --- | --- | --- |
| Goodput up, % | 94.71, 94.71, 94.74 | 94.71, 94.71, 94.74 |
| The same, worst pass | 93.97, 92.59, 93.24 | 93.97, 92.59, 93.24 |
| Goodput down, % | 95.50, 95.54, 95.54 | 95.51, 95.55, 95.55 |
| First payload up, median, s | 0.09, 0.09, 0.09 | 0.08, 0.08, 0.08 |
| The same, worst | 0.10, 0.10, 0.10 | 0.08, 0.09, 0.09 |
| First payload down, median, s | 0.17, 0.17, 0.17 | 0.13, 0.14, 0.14 |
| The same, worst | 0.19, 0.18, 0.18 | 0.14, 0.14, 0.14 |
| Satellite, cores | 0.24, 0.21, 0.21 | 0.20, 0.22, 0.22 |
| Satellite, peak MB | 49, 49, 49 | 55, 51, 53 |
| Largest robot, peak MB | 31, 31, 30 | 30, 30, 31 |

With every pass at the minimum of 3 minutes, both commits still **miss** the upload target of 95%. The satellite needs 2 to 6 MB more.

### Queries

Real processes, as above, in milliseconds, with the same data in all runs.

| Area, observations listed | Baseline p50 | `745fd9c` p50 | Baseline p99 | `745fd9c` p99 | Target p99 |
| --- | --- | --- | --- | --- | --- |
| Valley, 290 | 1.44, 1.26, 1.72 | 1.16, 1.31, 1.27 | 2.46, 2.49, 2.54 | 1.60, 1.67, 1.83 | 5 |
| Valley, 1,040 | 6.80, 5.99, 6.76 | 2.62, 2.86, 2.77 | 9.41, 8.32, 9.15 | 3.38, 3.88, 3.78 | 5 |
| Valley, 1,783 | 9.82, 9.38, 11.81 | 5.53, 5.41, 5.55 | 13.11, 15.27, 15.19 | 12.99, 7.63, 7.70 | 5, **missed** |
| Watershed, 2,964 | 15.5, 13.6, 17.1 | 7.2, 7.2, 6.4 | 18.9, 18.0, 23.7 | 10.3, 10.5, 8.7 | 100 |
| Watershed, 156 with radii of 1.5 to 5 km | 26.7, 27.5, 27.8 | 20.0, 19.8, 20.4 | 34.8, 36.1, 36.5 | 29.1, 28.6, 28.7 | 100 |
| Watershed, 26,689 | 95, 91, 100 | 62, 64, 67 | 122, 136, 135 | 84, 84, 83 | 100 |

The robot's peak memory fell from 65 MB in all three runs to 58, 58 and 59 MB, against a target of 64.
