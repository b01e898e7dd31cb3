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

**Real processes,** about 125 on one loaded host, at payload scale 0.01: `field` with 60 robots for 9 hours, and the entries of the first 5. Besides its failed passes, stations restarted, one was wiped, and 13 robots
were killed, paused, cut off or given a wrong clock around an entry. `cairn cluster run` writes the stations' figures to `entries.json`. Every station had all 75 entries of each run.

| Seed; stations; speed; GB per robot and day | Independent scorer | Each station | Largest difference of an entry | Final 4 hours after the last entry |
| --- | --- | --- | --- | --- |
| 1; 6; 25; the default | 0.5099 | 0.5099 | 0.0006 | 36 or 37 |
| 2; 5; 30; 1.2 | 0.4215 | 0.4215 | Under 0.0001 | 68 |

Both runs broke promise 4, for 31 and 170 first payloads: 20 s was under a real second, at a load average near 100. Simulated at that scale, the second has 6 late ones with reports and without.

| What | Figure |
| --- | --- |
| A report after 7 hours, signed, in the second run | 494 to 712 bytes, in passes of about 1 MB at that scale and 100 MB at full size |
| Six workloads of the gate, simulated | All above their floors; `field` has a recall of 0.752 and a saved share of 0.801 |
| A station with 20,025 entries, which is a week of 400 robots | A file of 2.8 MB. 13 ms for the summary and 50 entries, 39 ms for 10,000, and 11 ms for `/metrics`. |
| A robot and a station of this release, with only a satellite and a station of 0.4.0 between them | The blind entry of the trial arrived, after a `kill -9` of the robot. No node rejected a record. |

## Wrong guesses, and what is left

- **Finality is far slower than accuracy.** A robot uploads its redundant scans last, and they change no value, so provisional figures were already exact. A station could rule out the captures whose headers or summaries
  it has, by their sequence numbers.
- The first version also showed the mean of the final entries alone. It was 0.37 beside the true 0.51, because the early entries and quiet valleys finish first. It is gone; `--until` selects a period that is final.
- The first alert fired for each robot with a blind entry. Both runs had 4 in 75, so a fleet of 400 would always have had about 18 alerts. It now goes by the share.
- A report leaves at the start of a pass, so its last pass showed nothing of its whole planned volume, and a dock's contact showed terabytes. The station now counts an open pass until the report.
- An evaluation reads every row of its area from the last ten half-lives, and not the pruned runs of a query. It takes at most a quarter of one core. Its time on a long history is not measured.

## A report at the end of a pass

The size of a report at first followed the *remaining* volume of its link. One that fell due in a pass's last second had 400 bytes, and replaced a full one at the stations, which then showed only the last 15 passes.
The process test of this entry failed on that in a loaded run. The size now follows the whole contact.
