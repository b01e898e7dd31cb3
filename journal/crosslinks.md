# Deliveries over crosslinks

All figures are simulated, one run each: `crosslinks` with 60 robots for 24 hours and 0.15 of the rates, on seed 1.

## Problem

A satellite's plan has only its own contacts, so it found no pass for which to load a neighbour. Crosslinks filled with spare copies instead, whatever their rate, and those raised recall by chance.
Custody crossed in the direction that the first `Hello` had shown, for as long as the link lasted.

## Design

A satellite states its passes of the next half cycle ten times per cycle, with its next station. Its neighbours rank their caches for those robots with the stations' placement, at most 50 times per cycle, because ranking at every change
had cost 3.5 to 7 times the CPU time of a run without crosslinks in an earlier prototype. The passes' volume is a credit, so deliveries are bounded by twice what robots can download, whatever the crosslink's rate.
Spare copies cross only while a relay request names a target.

We rejected giving satellites the whole plan: it is 60 times their slice, on the thinnest link.

| | Entry recall | Crosslinks' bytes over captured bytes | Save p50, min | CPU, s |
| --- | --- | --- | --- | --- |
| `field` | 0.746 | | 22.4 | 158 |
| 0.4.0 | 0.824 | 3.67 | | 420, optimized build |
| Deliveries only | 0.852 | 0.98 | 21.9 | 270 |
| And custody, if the peer is 15 minutes earlier | 0.851 | 1.05 | 21.3 | 275 |
| **And custody, if the peer is no later** | 0.851 | 1.54 | 20.8 | 285 |
| That, at 100 Mbit/s in place of 1.5 | 0.865 | 3.52 | 20.0 | 376 |

Custody gains a minute and no recall. We kept it without a margin because it is the only route of a satellite whose stations are down. The horizon, the period and the credit were not tuned.

## Test

`crosslink_carries_custody_and_only_the_copies_that_a_robot_needs` runs real processes. With the executable of 0.4.0, all ten observations cross before any robot asks for them.
