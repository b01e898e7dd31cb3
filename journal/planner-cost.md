# The planner's cost

## Problem

In 0.2.0, placement took 17% of the simulator's CPU time and holder reports 10%. The candidate index took 27% of its heap, and
forecasts 11%. Real nodes run the same code.

## Changes

| Cost | Change | Rejected, by arithmetic |
| --- | --- | --- |
| A station decoded every demand and scored every tile at each of a contact's twelve plans. | It keeps both for the contact. A changed tile is scored again after a delay that is inverse to its weight, and at once if it is declared or the last plan was empty. | Fewer plans, which had cost 0.005 to 0.012 of recall (satellite-placement.md). Keeping all decoded demands: 1 GB in `tenfold`. |
| Each contact sent a satellite's whole inventory to every station, and each kept 60 of them. | Only the difference from the known bits travels, and only the bits are kept. A missed report is repaired at the station's own next contact. | Acknowledged deltas: state per peer, for data whose loss only costs duplicates. |
| A forecast was some 700 small messages, and 20 KB of it described named areas. | Predicted areas of up to 32 tiles travel as indexes. Levels are one buffer that is read in place. | Indexes for declared areas, which a different manifest would misread, and for watersheds, whose cells take 25 ms each to compute. |
| A candidate takes 48 bytes, on every node that holds its item. | A tile that nothing has read for an hour keeps only its 8-byte pointers. | Candidates without their alias: a third less memory, for a cache miss in every selection. |

## Result

The four changes were measured together, not one by one. Simulated, one run each.

| `reference` for 12 hours, one thread each, side by side | CPU s | Memory, GB | Recall |
| --- | --- | --- | --- |
| 0.2.0 | 466 | 3.9 | 0.883 |
| Just before these changes, with the new link scheduler | 570 | 3.9 | 0.883 |
| With them, and a first version of day-plans.md | 475 | 3.2 | 0.884 |
| fc02dd3, which also has the compact headers | 531 | 2.8 | 0.882 |

So they save 17% of the time and 18% of the memory, and other changes have spent that time again. Over 24 hours, memory is 5.8 GB against 7.7, and recall is 0.936 on both.
The planner's own functions now have 12% of the samples. The rest is flat, mostly alias sets and allocation for each transfer, so the goal of a quarter of the time
cannot be met in the planner.

The first measurement suggested that the time had halved. It was wrong: the runs were minutes apart, and the same virtual machine's speed varies twofold.

The fault search then found an older starvation. Placement charges each cell to its best observation, so an 11 MB scan that a 16 MB satellite never
took hid a small one for ever. A short load whose largest item exceeds the satellite's free space now also gets the best load of half that size.

## Scans that add only part of a cell

A forecast has one level per cell, so of 40 adjacent strips of 30 m only the best in each cell was sent. Sending every beaten scan of a declared area
would fill idle links with thousands of true duplicates, and keep them all in the index. Finer cells would multiply every forecast by seven. A footprint of under
1.5 cells is now a *patch*: a request by area selects it like a distinct observation, at an eighth of the score, unless a better patch has the same footprint to within 9 m.
All 40 strips arrive on real processes. Recall changed by under 0.001 on `budget` and `large-hazards`. A wider scan that is beaten in all of its cells is
still not sent, although its edge may add a sliver. [Delivery by footprints](scans-by-footprint.md) has since replaced patches.
