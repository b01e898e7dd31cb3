# Replication without terrestrial links

## Problem

Stations that only satellites connect learn what the others hold one to three cycles late. Each must still pass on
everything within two cycles of the earliest route, on passes of about 15 GB in the `no-backbone` workload.

## Design

For each remote station, a passing satellite gets what that station has not receipted, unless another satellite gets there
half a cycle sooner or is already booked. Routes through several stations need no planning, because every station must hold
everything and applies the same rule. On top of that, the first 1,024 unreceipted items go to *every* satellite in the spare class,
and from satellite to satellite. That part needs no plan, clock or booking, and it is what carries small fleets through faults.
With it, recall on `no-backbone` seed 1 went from 0.9336 to 0.9324 and the saved share from 0.9551 to 0.9552 (with other fixes of the same commits).

## What was tried

A full run takes 17 CPU minutes, so these used its first day with 1/100 of the observations, feeder rates, satellite quota and
spare limit: 3,521 saved observations. "Late" counts routes among stations and satellites.

| Change | Late |
| --- | --- |
| Bookings published at each plan, every 150 s | 70 |
| Oldest first, in place of the archive score | 196 |
| Choose carriers against the multi-hop earliest arrival | 81 |
| Trust bookings for 3 cycles, and presume stations alive for 12 | 81 |
| No limit on spare copies | 73 |
| **Also book the whole load when the pass ends** | **8** |
| That, with oldest first and multi-hop choice | 26 |
| That, deferring to carriers up to a cycle later, in place of half | 13 |
| **That, deferring only up to a tenth of a cycle** | **6** |
| That, with priority for stations whose route is about to close | 7 |
| Chosen: the two bold rows, and spare copies are not booked, which ended a livelock | 10 |
| That, offering new items at once, with the later planner | 7 |

The guess was that single-hop booking was the fault. It was bookkeeping: the last 150 s of each pass were never booked, so
the next satellite took the same items again.

The rest looks like capacity. In the one case traced, the deadline came from a pass that carried 135 MB in 142 MB of wire time, all
of it new to the late station. The deadline ignores volume, and no order of sending fixes that. Promise 5 is therefore still missed
for about 0.2% of observations on this schedule.

## Routes through robots

The checker's earliest arrival lets any node relay. Stations at different longitudes can share no orbital plane for hours,
while some robot always joins two planes: from one station at 30,000 s, all others are reachable in 8,760 s through robots and in 26,840 s without.
With 1/200 of the load and every satellite flooded, 606 of 3,684 saved observations missed the deadline through robots, and none
missed the other.

Meeting it would take a second upload of at least 16% of all bytes, in bursts, on uplinks that are 89% full. That would delay
unsaved data in order to hasten the third copy of saved data, so robots do not relay. The checker keeps the rule, under its own name.
