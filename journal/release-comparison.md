# Releases timed alternately

## 0.5.0 (ac7f3717) against 0.4.0 (6ddc201)

An idle 32-core EPYC virtual machine ran each commit's own release executables alternately, 0.4.0 first, three times each and without a warm-up. The parts ran one at a time, and every part exited 0.
The cells list all runs in order. All figures are of real processes, except the simulated recall and shares. The later fix 6dcb93d6, for a station's lost index, is not in the timed build.

    benchmark puts
    benchmark queries --filter sparse
    benchmark queries --filter dense
    TMPDIR=/dev/shm passes goodput --robots 180 --pass-s 40 --loss 0.005 --seed 83 --satellite-cpus 30-31 --satellite-directory /var/tmp
    TMPDIR=/dev/shm passes goodput --robots 400 --pass-s 40 --loss 0.005 --seed 83 --satellite-cpus 31 --satellite-directory /var/tmp
    cairn simulate SCENARIO --output /dev/shm/run --threads 8

The scenario is eight hours of `field` with all 400 robots, from the independent generator, on the unused seed 8419. Its figures are the simulator's own, and are below those of two days. Goodput is "with ranges" over 0.995.

| | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| Puts/s, 50 KB, 1 client (raw synced writes) | 728, 705, 687 (2484, 3116, 3847) | 629, 740, 649 (3020, 3426, 3248) |
| 50 KB, 16 | 4679, 4735, 4358 (16771, 17156, 19252) | 4451, 4453, 4352 (15365, 18427, 15253) |
| 1 MB, 1 | 403, 425, 422 (1323, 1469, 1481) | 383, 410, 355 (1446, 1311, 1148) |
| 1 MB, 16 | 1206, 1298, 1275 (2020, 2090, 1989) | 1218, 1377, 1125 (1936, 1864, 1620) |
| Peak MB in puts: 50 KB, 1; 1 MB, 16 | 35, 36, 36; 51, 47, 47 | 39, 39, 39; 50, 48, 48 |
| Sparse valley, 300 listed: p50 ms; p99 ms | 1.87, 1.90, 2.04; 2.63, 2.92, 2.89 | 1.84, 1.97, 2.05; 2.58, 2.71, 2.79 |
| CPU ms per query; MB | 3.0, 3.1, 3.2; 46, 47, 47 | 3.0, 3.2, 3.4; 53, 54, 53 |
| Sparse watershed, 2,999 listed | 8.3, 8.5, 9.6; 11.8, 12.3, 12.6 | 8.8, 9.1, 9.6; 12.4, 12.5, 12.7 |
| CPU ms per query; MB | 14.1, 14.4, 16.2; 57, 58, 59 | 15.3, 15.6, 16.9; 62, 63, 63 |
| Dense valley, 2,180 listed | 7.0, 6.5, 7.7; 9.6, 10.5, 16.0 | 7.7, 6.5, 7.6; 9.6, 8.9, 9.9 |
| CPU ms per query; MB | 11.9, 11.2, 13.1; 60, 61, 60 | 13.6, 12.4, 14.4; 66, 64, 65 |
| Dense watershed, 20,583 listed | 41.5, 48.5, 54.2; 54.9, 60.5, 62.0 | 51.4, 46.6, 48.8; 60.9, 58.6, 60.6 |
| CPU ms per query; MB | 81, 92, 103; 74, 72, 71 | 101, 93, 99; 79, 78, 77 |
| 180 robots: satellite cores; MB | 1.31, 1.33, 1.26; 164, 168, 165 | 0.44, 0.46, 0.51; 144, 140, 143 |
| Goodput up | 0.935, 0.936, 0.936 | 0.936, 0.935, 0.936 |
| Goodput down | 0.932, 0.933, 0.933 | 0.931, 0.930, 0.931 |
| First upload, s: p99; maximum | 0.66, 0.75, 0.77; 2.35, 2.34, 2.34 | 1.22, 1.65, 0.81; 2.45, 2.44, 2.45 |
| First download, s: p99; maximum | 0.83, 0.84, 0.84; 2.47, 2.47, 2.44 | 1.27, 1.73, 0.86; 2.64, 2.64, 2.65 |
| Robot MB, p50 | 41, 41, 41 | 42, 42, 42 |
| 400 robots on one core: satellite cores; MB | 0.99, 0.99, 0.99; 298, 285, 288 | 0.97, 0.93, 0.96; 271, 261, 266 |
| Goodput up | 0.917, 0.919, 0.914 | 0.876, 0.905, 0.850 |
| Goodput down | 0.340, 0.346, 0.339 | 0.824, 0.887, 0.805 |
| First upload, s: p99; maximum | 1.94, 2.78, 2.73; 3.59, 4.36, 4.46 | 5.21, 4.75, 9.25; 5.88, 4.90, 9.84 |
| First download, s: p99; maximum | 2.66, 3.15, 3.05; 3.91, 4.58, 4.83 | 5.54, 4.88, 9.62; 5.99, 5.79, 10.13 |
| Robot MB, p50 | 38, 38, 38 | 46, 46, 46 |
| Emulator's largest lag in either pass, ms | 7, 7, 8 | 8, 12, 12 |
| Simulator: wall s; CPU s | 52, 47, 48; 199, 183, 185 | 64, 70, 64; 234, 255, 238 |
| Peak MB | 1052, 1071, 1070 | 1147, 1146, 1134 |
| Simulated entry recall; tail; saved share, the same in each run | 0.7259; 0.4185; 0.7885 | 0.7268; 0.4194; 0.7884 |
| vCPU wait for the host, s per run | 6, 1, 2 | 3, 2, 5 |

Comparing medians:

- **Better.** A satellite with 180 robots takes 35% of the CPU time and 22 MB less. It still misses the targets of 0.4 cores and 100 MB. With 400 robots on one core, it downloads 2.4 times as much, but misses the target of 0.9 both ways.
- **Worse, in every run.** The simulator takes 1.29 times the CPU time, 1.33 times the wall time and 7% more memory. With 400 robots, upload goodput falls from 0.92 to 0.88, and first payloads come about twice as late at p99, the last after 10 s.
  With 180, first payloads come 0.4 to 0.5 s later at p99, although one run is nearly equal. A robot that answers queries takes 5 to 6 MB more, and one in the pass of 400 takes 7 MB more.
- **Probably worse.** Puts are 4 to 9% slower, and queries take 6 to 15% more CPU time. The ranges overlap in each of these rows, and in three of the four rows of puts the raw writes were 8 to 11% slower too.
- **Unchanged.** Query latency, goodput with 180 robots, and simulated recall. An [earlier comparison](query-critical-path.md), with 150 samples instead of 400 and 16 codegen units, had the dense valley's p99 1 to 4 ms higher than 0.4.0's; this one does not show that.

We did not profile any of these differences.

## 0.3.0: 15365ee against 051559b (idle 32-core EPYC machine, alternately, each commit's own release profile, runs in order)
Real processes, except `simulate`. Every part exited 0. The simulation and the three query commands ran concurrently on 8 separate cores each; puts and the pass ran alone.
Queries: `--sample-count 200`. Pass: the comparison's command with `--seed 51 --satellite-cpus 28-31`, robots on tmpfs, satellite on disk. Simulation: `reference`, seed 51, 6 hours, 8 threads.

| | 051559b | 15365ee |
| --- | --- | --- |
| Dense valley: p99 ms; listed; MB | 13.1, 12.4, 12.7; 2002; 55, 55, 55 | 13.6, 13.4, 13.7; 2180; 52, 52, 53 |
| Dense watershed | 84.8, 79.3, 81.7; 20184; 69, 70, 70 | 96.6, 94.8, 89.0; 20583; 70, 68, 68 |
| Largest discs | 43.8, 37.2, 38.7; 2011; 76, 73, 72 | 49.5, 49.0, 50.0; 2011; 69, 71, 68 |
| Largest polygons | 103.5, 99.2, 99.6; 3000; 82, 81, 81 | 86.2, 77.0, 85.8; 3000; 69, 71, 69 |
| CPU ms per query: valley; watershed (051559b omits ended threads) | 7.7, 7.0, 7.7; 62, 61, 65 | 10.8, 11.5, 11.4; 102, 96, 99 |
| Puts/s, 50 KB, 1 client (raw) | 958, 1022, 956 (3237, 3267, 3362) | 1116, 1030, 1116 (3916, 3642, 3772) |
| 50 KB, 16 | 5316, 5640, 5109 (13577, 15994, 15120) | 5420, 5635, 5742 (19339, 17325, 18290) |
| 1 MB, 1 | 432, 492, 471 (1300, 1179, 1317) | 543, 566, 461 (1292, 1322, 1193) |
| 1 MB, 16 | 1174, 1139, 1133 (1665, 1800, 1788) | 1330, 1292, 1209 (1608, 1979, 1787) |
| Mean put ms, 1 client, as 1/rate (no quantiles are printed): 50 KB; 1 MB | 1.04, 0.98, 1.05; 2.31, 2.03, 2.12 | 0.90, 0.97, 0.90; 1.84, 1.77, 2.17 |
| 400 robots: first download p99 s | 1.69, 1.39, 1.72 | 0.67, 0.60, 0.82 |
| First download p50 s | 1.14, 0.83, 0.95 | 0.31, 0.28, 0.36 |
| First upload p99 s | 0.53, 0.49, 0.57 | 0.51, 0.47, 0.65 |
| Satellite cores; MB | 3.08, 2.80, 2.65; 391, 384, 385 | 2.84, 2.79, 2.57; 326, 341, 359 |
| Link % down: complete; with ranges | 89.3, 89.7, 89.4; 89.5, 90.0, 89.6 | 91.2, 91.0, 87.3; 91.7, 91.6, 87.7 |
| Link % up: complete; with ranges | 81.3, 81.4, 81.2; 92.8, 92.9, 92.9 | 81.5, 81.4, 81.4; 93.0, 93.1, 93.0 |
| Emulator max lag ms | 91, 59, 72 | 32, 39, 162 |
| Simulate: wall s; CPU s; peak GB | 52.6, 45.0, 50.9; 183, 164, 180; 2.18, 2.18, 2.17 | 34.5, 34.8, 32.8; 130, 131, 124; 1.10 each |
| Simulated entry recall; tail | 0.8186; 0.6185 | 0.8254; 0.6194 |
| vCPU wait for the host, s per run | 3, 7, 9 | 107, 328, 431 |

## 93b5950 against edd3ff6 (same method, another machine; every part exited 0)
edd3ff6 has no `--filter` and no largest discs or polygons. Its robot holds all areas at once, and its dense areas have other counts, so query rows compare only roughly.

| | edd3ff6 | 93b5950 |
| --- | --- | --- |
| Sparse valley: p99 ms; listed; MB | 2.2, 2.4, 2.1; 290; 48 | 6.6, 5.8, 4.5; 300; 44 |
| Dense valley | 8.3, 8.4, 8.0; 1040; 50, 50, 52 | 16.6, 16.5, 11.8; 2180; 52 |
| Saturated valley | 12.4, 19.8, 10.9; 1783; 51, 51, 52 | |
| Sparse watershed | 18.0, 18.4, 16.1; 2964; 58, 55, 56 | 28.1, 20.6, 17.3; 2999; 52 |
| Dense watershed | 109.0, 107.4, 118.7; 26689; 66, 65, 66 | 100.0, 88.2, 86.3; 20583; 68, 67, 69 |
| Puts/s, 50 KB, 1 client (raw) | 960, 908, 1027 (3104, 3401, 3441) | 963, 881, 983 (2707, 3061, 3078) |
| 50 KB, 16 | 5593, 5794, 5997 (15031, 16668, 16977) | 5739, 5272, 4669 (17129, 15850, 13004) |
| 1 MB, 1 | 369, 371, 341 (1294, 1336, 1384) | 494, 430, 439 (1190, 1085, 1349) |
| 1 MB, 16 | 1292, 1276, 1281 (2037, 2127, 1847) | 1302, 1321, 1102 (1841, 1713, 1512) |
| 400 robots: first download p99 s | 1.56, 0.99, 0.93 | 0.63, 0.55, 0.65 |
| First download p50 s | 1.08, 0.80, 0.74 | 0.28, 0.28, 0.28 |
| First upload p99 s | 1.04, 0.78, 0.73 | 0.50, 0.50, 0.50 |
| Satellite cores; MB | 3.12, 2.50, 2.52; 312, 314, 314 | 2.81, 2.72, 2.93; 333, 323, 328 |
| Robot MB p50 | 29 | 37 |
| Link % down: complete; with ranges | 90.9, 91.7, 91.9; 91.2, 92.0, 92.2 | 91.2, 91.2, 91.1; 91.8 each |
| Link % up: complete; with ranges | 80.1, 80.6, 80.6; 91.7, 92.0, 92.1 | 81.4, 81.4, 81.5; 93.1 each |
| Simulate: wall s; CPU s; peak GB | 37.3, 38.2, 36.3; 106, 109, 105; 1.18 each | 36.5, 39.3, 34.4; 137, 148, 130; 1.08, 1.10, 1.09 |
| Simulated entry recall; tail | 0.8075; 0.5536 | 0.8254; 0.6194 |
| vCPU wait for the host, s per run | 15, 1, 1 | 1, 2, 58 |
