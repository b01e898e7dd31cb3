# Generated scenarios that have something to score

## Problem

Entry recall counts only entries into ground that another robot has observed. A real watershed is about 750 km², and a
robot drives 14 km in four hours. A small scenario over 322 watersheds can easily have no such entry at all.

## Mechanisms, each measured by switching it off

| Mechanism | Measure | Without | With |
| --- | --- | --- | --- |
| Teams of four enter their first area in turn | Scored entries; 8 robots, 4 h, watersheds, seeds 1 to 5 | 3, 0, 0, 1, 0 | 5, 6, 4, 7, 4 |
| Trails start at junctions shared with neighbours, not at a random vertex | Entries; 40 robots, 24 h, watersheds, seeds 1 to 3 | 96, 77, 70 | 103, 142, 123 |
| Jitter in when a robot takes its next pass | Satellites that serve a robot, of 60; 40 robots, 3 h | 15 | 31 |

Teams make the first four hours more clustered than the rest, so short scenarios overstate how often robots follow each other.

## Contacts

Walker orbits are synthetic element sets, so one propagator (SGP4) and one scheduler serve generated scenarios, real
elements and `plan predict`. A robot's air time is a duty cycle, enforced by a running balance, so the uplink load follows
from the options: 4 GB a day over 22% of 2 Mbit/s is 0.84.

The first elevation mask, 17 degrees, gave a pass of 492 s, which the test for 3 to 8 minutes refused. At 19 degrees the
default scenario's 43,985 robot passes last 180 to 461 s (median 359), with gaps of at most 2,370 s (median 1,287).
A satellite waits a median of 34 minutes, and at most 159, between station passes.

## A small ground segment is limited by antennas, not rates

With 80 real satellites and three stations, the first simulation saved only 0.36 of the captures in four hours, at a
recall of 0.39, although 8 robots capture just 3 Mbit/s. Three antennas serve about 18 satellites an hour, so one round of
the constellation takes longer than the scenario. With `--station-antennas 4` and nothing else changed, the same
simulator saved 0.90, at a recall of 0.85 (seed 1, five entries, the planner's first version).
