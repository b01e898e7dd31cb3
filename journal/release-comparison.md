# 0.3.0 against 0.2.0 and the baseline

## 15365ee against 051559b (idle 32-core EPYC machine, alternately, each commit's own release profile, runs in order)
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
