# A route's map before the payloads of its hazards

## Problem

In a valley with 160 clouds and 300 holes, a default intent had none of a route's map 30 s into a pass of 2 Mbit/s; [the target is 0.9](terrain-map.md#one-pass). The tiles need 7 s.
A hole scores 80 to 800 per MB, and a tile about 77. Yet the robot already had the holes' headers, which let it avoid them, whereas it cannot drive on ground without a tile.

## Options

| Option | Result |
| --- | --- |
| Less weight for the margin of 200 m around a route | Not built. By calculation, the 27 holes on the route itself fill the 30 s. |
| No priority for a hazard whose header is on board | Not built. It would hold for nearly every hazard, and [costs hazard recall](day-plans.md). |
| Tiles get the weight and the priority of a hole | Built, and dropped. On simulated `field` with a tile for each scan, the recall of holes fell from 0.848 to **0.762**, and that of tiles rose only from 0.930 to 0.937. Slightly newer tiles of ground that a robot might enter took the stations' uplinks. |
| In the robot's own pass, any scan of declared ground that it has no scan of counts like a hazard | The gate's `field-half-duplex` fell to **0.488**: clouds took the scarce air time. Under a beam, `beam-unicast` fell from 0.634 to 0.609. |
| **The same, only for compact scans** | Chosen. `field-half-duplex` is 0.513. |

I had expected the weight to be the answer, because it needs no new rule. But the first tile of some ground is worth far more than a newer one, and a weight cannot say that.

A scan is compact at up to 5 bytes per m², which every tile of 1 m is, even without compression. The rule changes only the order of the last hop: stations, neighbours and a budget's price use the plain gain.
So a hazard's payload waits for at most the unmapped tiles, and only those that are smaller per cell go ahead of it. Tiles that replace older ones follow the hazards.

## Result

`tests/measure_ingest_to_map.py`, on real processes, in one run on three cores of a busy host. Each figure is the share of a route's mapped ground that is on board after 30 s.

| | Default intent | Only `terrain_tile` |
| --- | --- | --- |
| Before | 0, 0, 0 | 0.888, 0.934, 0.956 |
| With this and [delivery by footprints](scans-by-footprint.md) | **1.000, 1.000, 0.987** | 1.000, 1.000, 1.000 |

The second column is the gain of footprints alone. The run preceded the bitmap of that entry. There, too, are the costs in recall, of both changes together.

## Scaled payloads

The limit of a compact scan ignored `payload_scale`, which shrinks sizes and not footprints. In an accelerated cluster every point cloud was then compact and overtook the hazards:
`simulator_and_cluster_agree` had a recall of 0.78 against 0.82 simulated. We first blamed the host's load, without looking at the emulator's lag. Sizes are now divided by the scale.
