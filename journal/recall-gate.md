# The recall gate

## Problem

In 0.4.0, a ring of terrestrial links cut the entry recall of full-size `field` from 0.84 to 0.28, and one dead station cut the cleared share to 0.18.
Every promise was kept, so no test failed. The only floors in CI were of two fleets on a full mesh without faults, and the report had no cleared share.

## Options

| Option | Cost | Result |
| --- | --- | --- |
| The scaled variants: 60 robots for 24 hours | 2 to 5 CPU minutes each, about 100 in all | Not run in CI: too slow beside its other 20 minutes |
| Fewer captures per robot, with slower links | | Not built. Control messages do not shrink, so they would fill the stations' uplinks, as with `--payload-scale`. |
| Fewer satellites and stations | | Not built. A ring needs six stations to have three hops, and the gaps between passes would change. |
| **32 robots for 14 hours, with all 60 satellites and 12 stations** | 38 CPU minutes for 30 workloads on 0.4.0; the slowest takes 3 | Chosen |

`workloads.toml` has each workload's options at full size. The test scales the shared links and the satellites' stores with the robot count, and robots' stores, outages
and restart intervals with the duration. `tenfold` and `cluster-472` then equal `reference`, so they use other seeds. The generator has no beams yet.

## Does so small a fleet show the failures?

Simulated, on 0.4.0. The full-size figures are from another generator.

| Workload | Entry recall: gate | Full size | Cleared share: gate | Full size |
| --- | --- | --- | --- | --- |
| `field` | 0.750 | 0.841 | 0.81 | 0.87 |
| `field`, chosen | 0.933 | 0.954 | 0.99 | 0.99 |
| `ring` | 0.237 | 0.276 | 0.81 | 0.86 |
| `degraded` | 0.556 | 0.663 | 0.33 | 0.18 |
| `degraded-mesh` | 0.691 | 0.807 | 0.33 | 0.18 |
| `cut-station` | 0.594 | Unfinished | 0.81 | |

The report's cleared share equals an independent scorer's on the gate's `field`: 0.8095 of 84 entries.

## Margins

A change of the core reorders events, as another run seed does. Over run seeds 1 to 4, the gate's `field` has an entry recall of 0.7481 to 0.7507, a saved share of 0.8005
to 0.8009, and the same cleared share. I had expected ten times that noise, and began with a margin of 0.02 for recall. Later changes of the core moved `slow-feeders` by 0.006. The floors are now 0.015 below
the measured recall, 0.01 below the saved share, and 0.025 below the cleared share, which is one entry of the smallest workload.

The gate also fails on a broken promise, because recall counts only in a run that keeps them. The exception is promise 5 in `slow-backbone`, which 0.4.0 breaks at this size.

## Changes of the floors

| Workload | Figure | From | To | Reason |
| --- | --- | --- | --- | --- |
| `ring` | Entry recall | 0.237 | 0.750 | Relaying by terrestrial routes |
| `degraded`, `degraded-mesh`, `cut-station` | Entry recall | 0.556, 0.691, 0.594 | 0.722, 0.730, 0.726 | The same |
| `degraded`, `degraded-mesh` | Cleared share | 0.333 | 0.810 | Claims by horizons |
| `no-backbone` | Cleared share | 0.551 | 0.714 | The same, presumably |
| `trickle` | Cleared share | 0.796 | **0.735** | A truer simulator: see below |
| `small-satellites` | Cleared share | 0.857 | **0.796** | [Deleted headers are gaps](#small-satellites-in-060) |

The gate's first find was `trickle`, whose stations send 20 kbit/s. I blamed the stations' new state records, but none of them crosses a satellite's link there. The simulator had left the footprint out of each scan's summary,
which real nodes of 0.4.0 always send, and 5dad871d began to charge for it: 333 MB of control bytes on the uplinks, in place of 322. The core of 0.4.0 with only that change also clears 0.7347, so the product is no worse, and the floor is lower.

### `small-satellites` in 0.6.0

Its floor of cleared share fell from 0.81 to 0.77. These satellites' tables are full, and delete hazards' headers that no station has yet. 0.5.0 passed checks as if those had not existed; now [each is a gap](full-satellite-drops-pending-hazard.md).
A gap covers the ground of a whole block, so it also fails entries whose own hazards are all listed. Simulated, with the gate's options and 49 entries:

| Build | Run seeds | Cleared share | Recall |
| --- | --- | --- | --- |
| 0.5.0 | 1 to 6 | 0.837 to 0.878 | 0.851 to 0.855 |
| 0.6.0 | 1 to 6 | 0.735 to 0.796 | 0.848 to 0.856 |
| 0.6.0 without the satellite's list | 1 to 4 | 0.837 to 0.857 | 0.845 to 0.855 |
| 0.6.0 with separate entries for hazards and other kinds | 1 to 4 | As 0.6.0 | As 0.6.0 |

The list stays, because a wrong pass is worse than a failed check. A second reader, a model, agreed that the old floor was wrong, and rejected a first choice of 0.73: the margin is 0.025 below the gate's own figure, 0.796. No other workload's cleared share fell with it.
Not tried: a satellite that deletes the headers which came from a station before those that have reached none. That should recover most of the loss.
