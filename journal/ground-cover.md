# Footprints decide: redundancy, shares, repeats and wide footprints

Times are of real processes through HTTP, on an 8-core virtual machine whose host was busy.

## Scans that share a cell but not ground

Of 40 adjacent 30 m strips, an answer listed one per cell, 10, and reported `covered_share` 1.

| Option | Result |
| --- | --- |
| Finer cells, or a bitmap of the queried ground | Not built. No one size serves both a 20 m strip and a watershed, and the cost grows with a footprint's area. |
| Polygon differences with a geometry library | Not built. Discs become polygons, and a route of 20,000 crossing edges has a quadratic number of intersections. |
| Scan lines, exact from west to east | Not built. Strips that run from west to east fall between the lines. |
| **Recursive subdivision** (Warnock's algorithm) | Chosen. It needs only distances, and serves the share too. |

Only a scan that cells call redundant is examined, and it is left out only when that is proven. One whose proof needs over
1,024 squares is listed. With that bound alone, 3,000 nearly identical discs of the largest radius took 480 ms, and as polygons
760 ms, so the search also gives up below 1/512 of a footprint's size. We did not time that change by itself, and that
query remains the worst case, at 0.4 and 1.3 s: all 3,000 are listed, where cells listed 24, and the share then follows each boundary.

Answers grow: 2,180 in place of 2,002 in the benchmark's dense valley, and 10,750 in place of 4,309 of 100,000 scans of one valley.

The share uses one random point in each of 4,096 squares. A property test against brute force holds it to 0.02. Cells
had reported 0.154 for 3,000 holes that cover 0.035 of the ground.

## What it costs

We expected 1 µs per observation, and got 2 to 3. The benchmark's dense queries, p50 in ms:

| Step | Valley | Watershed |
| --- | --- | --- |
| Before | 7.6 | 71 |
| Subdivision down to single points, and repeats | 14.2 | 100 |
| 16 points of a leaf tested together; discs copied into the lists, without a branch | 12.6 | 97 |
| With the known amounts of `coverage`, which came at the same time | 14.6 | 116 |
| Not kept: shares and known amounts on a second thread. The peak memory rose from 78 to between 83 and 105 MB. | 13.9 to 14.8 | 91 to 111 |
| Not kept: that, with thin LTO and one codegen unit. The build took 5.7 minutes. | 13.1 to 13.9 | 99 |

The profile is flat apart from the subdivision, at 11 to 20%.

## Repeated reports

A distinct observation kept an eighth of its value in a cell with a better one, however many there were. So 30 reports of one hole
filled a `limit` of 20. Counting reports per cell would also have demoted a second hole 15 m away, so repeats are found by
bounding box. A constant ratio per repeat fails against old holes, which have a billionth of the value after two months; the
exponent is now quadratic. The newest report is exempt, because it may contradict the rest.

Repeats do not stop a faulty robot whose hazards are scattered, so a source gets at most half of a limit that others need.
Equal shares among all sources would have given 20 sources one entry each, whatever their value.

## Wide footprints

A put of the largest disc took 5.2 ms of processor time, and of a 64-gon 11.0, against 0.7 for a small hole. Nearly all of it was
H3 computing the centres of the cells in boundary tiles. Those centres are the central projection of a flat lattice, so 13 of a
tile's 343 give the rest, and its 6 neighbours show whether an edge of the icosahedron interferes. The puts now take 1.9 and 2.7 ms.
A cache of centres would have helped only a robot that stays in one place. The index also no longer computes cells that it cannot store.
Together, a reader beside 3,000 such hazards spent 4.4 s in place of 26. The remaining cost follows the perimeter.

## Route offsets

The offset was that of the point nearest to the position: past a wide hazard's edge, and on either leg of a route that
returns. It is now found by bisection with the same test that decides whether the footprint matches, so the two cannot disagree.
