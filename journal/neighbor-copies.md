# Robots as each other's cache

## Problem

With a thin station uplink or none, the data that a robot lacks is often on a neighbour: the robot that captured it, or
one that prefetched it from other satellites. 75d6e7e re-uploaded blindly, in spare air time, and only where a station
had said that other robots were heading. `outage` scored 0.44 and `trickle` 0.71. satellite-placement.md has the method.

## Options

- **Better blind re-uploads.** The robot ranks what it holds by its own forecast, includes its unsaved data, and halves
  an item's score each time that it sends it.
- **Answering a neighbour's demand (chosen).** A robot has about one in eight of the passes over its region, and 15 or so
  neighbours, so in most passes some neighbour is linked to the same satellite. The satellite tells it what the robot
  lacks, net of the satellite's own cache. The demand is seconds old, where a station's is 90 minutes old.

| | `outage` | `trickle` | `field` | `reference` |
| --- | --- | --- | --- | --- |
| Neither (wide forecast, old staging) | 0.511 | 0.697 | 0.722 | 0.953 |
| Blind re-uploads | 0.731 | | | |
| **Neighbours' demands** | **0.894** | **0.906** | **0.779** | **0.965** |
| Both | 0.896 | | +0.000 | |

This was the largest gain of all, and was expected to be small: an earlier prototype had found at most 0.01 in more
re-uploading. Blind re-uploads, the old ones too, were removed. With placement, `field` goes from 0.747 to 0.798 on seed 1 and
from 0.762 to 0.815 on seed 2.

It needs a satellite that serves several robots of one region at once. Where a satellite has a single channel, or robots are
far apart, it does nothing, and nothing has replaced the blind re-uploads there.

## Who pays

A robot on `field` has no spare air time: failed and slow passes leave it a growing backlog. In spare air time alone the
gain is 0.005. So a valuable copy goes ahead of the robot's own uploads, in the class `requested`, within an allowance of
2% of what the robot has uploaded (download-prices.md). That is a real trade: the least
valuable uploads wait longer. The prototypes used 2.5 to 2.7%, and the saved share on `field` fell from 0.878 to 0.855. That
looked like 0.974, where the guard is 0.97, but `archive-only` saves 0.885: it sends no acknowledgements of downloads, and
ends its passes with smaller items. Hence 2%. `neighbor_allowance_share = 0` restores the old priority.

## What does not matter, on `field`

| Change | Difference |
| --- | --- |
| Sharing the first 2 or 10 targets in place of 4 | +0.001, 0. Four are shared. |
| Price at an empty allowance: 0.3 or 3 in place of 1 | +0.001, -0.001 |
| Moving a first upload that a neighbour needs to the front of its class | 0. Dropped. |
| Weighting for a resupply within 2,400 or 20,000 s in place of 7,200 | +0.001, -0.003 |

On half-duplex links a copy costs the allowances of two robots. At 2.5 times the download price, sharing gained 0.015 on
`field` in half duplex and lost 0.005 on `half-duplex`; at the same price it gained nothing and lost 0.02. It is not done there.
