# Entry recall in the field

## The problem

Entry recall existed only in the simulator. In an operator's trial of 0.4.0, a robot entered a valley with none of its 20 hazards, and none of the station's 14
metrics for it changed. A dead robot raised no warning for six planned passes. Nothing said what a pass had carried.

The constraints: no change to the robot's software, under 1% of its uplink, nothing on station uplinks or beams, bounded state, and nodes of 0.4.0 on the way.

## What a robot says it had

Recall is `(V(answer) - V(own)) / (V(all) - V(own))`. Only `V(answer)` needs the robot.

| Option | Bytes per entry | Outcome |
| --- | --- | --- |
| The aliases on board | Estimated 1 to 5 KB for a valley of some thousand observations, and unbounded | Not built. It would allow a list of what was missing, and a new evaluation after a change of the manifest. |
| Each cell's level, as in a demand | The same order | Not built. Levels are quantized. |
| **The value itself** | About 80 | Chosen. It is exact, because both ends run `EntryMeter`, which wraps the queries' `KnownCoverage`. |

The value is comparable only under the same kinds and cells, so an entry has a hash of those, and is `incomparable` otherwise. That affects entries that are not final when the
manifest adds a kind or redraws their area.

An answer's own `on_board_value` would have been free, but it depends on the query's `kinds` and `since`, and it counts hazards that touch the ground without covering a cell, which the measure does not.
So the robot reads the area again, after the answer has left.

## What an entry is

| Option | Fault |
| --- | --- |
| Every query | The ROS bridge queries two or three polygons every few seconds, and a planner may ask about every area. |
| The position crosses into an area | Robots cross areas on their way. Positions come from captures, so they are late, and a fleet may have no named areas. |
| An intent is withdrawn | Three entries in ten of `field` have none, and abandoned plans are withdrawn too. |
| **A series of queries of near or declared ground** | Chosen; `detector.rs` has the rules. A robot that asks, fails its check and turns away still counts, and so does an operator's `cairn query` on the robot. |

## How reports travel

| Option | Outcome |
| --- | --- |
| In the health record | A station gives all its records to a satellite that has crosslinks or relays, so 400 reports would take its uplink. |
| One record per entry | Stations of 0.4.0 keep unknown kinds for ever, and compare all records, so keys must be bounded. |
| Acknowledged deltas | They need a record towards each robot, and a wiped station gets no history. |
| **One record per robot, which repeats its last day** | Chosen. 0.4.0 relays it as a record of an unknown kind. The existing confirmation of a demand shortens the repetition. |

The only bytes towards a robot are the request for its report, about 25 per pass. A station of 0.4.0 does put reports on its uplink where it gives a satellite all records.

## When a figure is final

A station cannot know of captures that are still on a robot. Each report has the time of the robot's oldest unsaved capture, and a rectangle around the positions of all of them. An entry
keeps the set of robots that it still awaits, which only shrinks. One time for the whole fleet would have waited for its slowest upload anywhere.
A dead robot is awaited until it is revoked, so an entry also ends a day after its arrival, and then names the robots that it lacks.

## Missed passes

"No report for three planned passes" would be true of a working robot too often: in `field` a pass yields no news about three times in ten, because its satellite is dead, or the weather closes
the station. A pass therefore counts only once its satellite's own health, signed after the pass, has arrived. That leaves the one pass in ten that really fails.

## Measurements

**Real processes,** 126 on one loaded host, at speed 25 and payload scale 0.01: `field` with 60 robots and 6 stations for 9 hours, and the entries of the first 5. Besides its failed passes, stations restarted, one was wiped, and 13 robots
were killed, paused, cut off or given a wrong clock around an entry. All six stations had all 75 entries. Their mean was 0.5099, as was the independent scorer's, and no entry differed by over 0.0006.
