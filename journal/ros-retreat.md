# What stays open when the ROS bridge's check fails

The rule of the track is superseded by [ros-track-needs-a-departure](ros-track-needs-a-departure.md).

**Problem.** Found by a model that used the bridge as a robot's engineer. Between passes, one path of 20 km closed every cell, including the verified ground under the robot. Nav2 publishes a path only after a successful search,
so no shorter one would follow. Any failed check also closed the ground on which the robot had just arrived.

## Verified ground

The surroundings and the route opened only if both passed. Now each opens by itself, and a refusal or timeout of the larger query fails only that check. In the reproduction, the open cells rose from 0 to 31,428.

That is not enough for the longest paths, whose cells can be larger than the surroundings, or reach from a nearby hazard to the robot. If the spanning mask closes the robot's cell and one around the robot alone does not, the bridge
publishes that. It moves with the robot, so the robot is never on ground that it omits. Always omitting an unverified path was rejected: the planner would lose the known hazards along it.

## The track

| Option | Result |
| --- | --- |
| Open a corridor around every recent fix | Rejected by reading. The corridor reaches ahead of the robot, which could advance into unverified ground for ever, by half a width at a time. |
| Record only on verified ground | A robot that is driven by hand, or with a low `unverified_cost`, would have no way back. |
| Record, except while only the track opens the robot's cell | Chosen |

A jump of the fix is not joined. The track needs the node's whole list of hazards, so it is closed while the node does not answer, or truncates its answer.

At first, any step of up to 10 m within 2 s was joined. A model that had not written the code then measured this on a real bridge, with fixes at 10 Hz:

| Fixes | Open at first | Now |
| --- | --- | --- |
| One outlier, 9 m from the track | A corridor to it, for an hour | Nothing: a step above the width must be slower than 5 m/s |
| A standing robot for 12 s, with a stated noise of 3 m | 179 m², up to 9.8 m away | Nothing: a stated deviation above half the width excludes the fix |
| The same with 1 m | 32 m², up to 3.8 m away | 39 m² and 4.3 m, in another run |

So noise still opens ground, more so if the receiver states none, and a robot with a poor receiver has no track unless it is wider.

**Cost and limits.** With a path, an update takes two queries instead of one, and up to four while checks fail. A fix that errs by more than half the width opens ground that the robot has not driven on. The track does not outlast a restart of the bridge.
No planner has been run on these masks.

**Tests.** In tests/test_ros.py: a path into unverified ground, a route whose extent times out, and the three of the track. That of the outlier fails without the limits above, and the others on 0.4.0. A first version of the route's test put an old hazard beside the route,
but a claim from before that put rightly verified the whole extent.
