# No clock changes an observation's age

## Problem

In 75d6e7e the first node to receive an observation stamped it with its own clock, and age counted from the earlier of stamp
and capture time. That caught an origin whose clock ran ahead, with two faults:

- A satellite whose clock was behind for one pass made correct observations old, for good and at every station.
- The origin never stamped. Its own future-dated notes kept age 0, and hid newer ones long after its clock was corrected.

Two nodes cannot tell "you are ahead" from "I am behind". A third opinion is needed.

## First design: a vote among peers (051559b, removed)

| Option | Result |
| --- | --- |
| Only stations stamp. | A station's clock can be wrong too, and what a satellite hands straight to another robot is never checked. |
| Each node stamps locally, and nothing travels. | A robot that receives a future-dated note a week later takes it for new. |
| Trust a clock if the plan has this contact now. | Schedules repeat, so an error of whole periods passes, and a long contact proves nothing. |
| A stamp is provisional until a second node agrees. | The first node has to rank the observation meanwhile, and an item's time is fixed once it is indexed. |
| Built: both ends of a link state their clocks, and only a time that a majority of the last 16 peers confirms is stamped. | One message of about 12 bytes per pass and direction. |

The vote needed four further mechanisms: no vote for clocks before 2025, votes discarded at every step, a plausible time stamped
with itself for the sake of older relays, and a durable list of corrections on the origin, provisional until peers confirmed it.
It still failed, in four ways:

- A station 30 days slow, with one robot as its only peer, stamped correct hazards as a month old, for good.
- A retraction by period compared the stamp, which no API shows, and so missed a robot that was 10 minutes fast.
- A robot that restarted in 1970 dated its whole store back, and answered a query with `since` with nothing.
- Corrections outlasted the wrong clock (search seeds 2121, 20475, 20486 and 706776).

The wrong guess was that errors are independent. A robot's peers are one constellation with one source of time.

## Chosen: only the signed time

Nothing derived from a clock is stored or sent with an observation. "In the future" is evaluated at each query, so correcting a
clock corrects every answer. The cost is that a capture dated a year ahead looks new a year later; only a retraction removes that.

| Question | Options | Choice |
| --- | --- | --- |
| The value of a future capture in an answer | Age 0 lets a wrong clock fill any `limit`. Value 0 drops the newest hazards of a robot that is 10 minutes fast. | Its lead counts as its age, up to one half-life. A node in 1970 then ranks by importance, and lists everything. |
| Its rank in the planner, whose index drops dominated candidates | Rebuilding the index when a capture time arrives would make a station reload 5 million candidates every few minutes while one robot is fast. | The index ranks it as four half-lives old, keeps it in a queue by capture time, and inserts it again when it is due. Only a step back of the node's own clock rebuilds the index. |
| Index rows that hold a stamp | A migration would rewrite every row of a station. | The row's key already has the capture time, and the reader takes it from there. |

## Positions

A put used to set the robot's position whatever its capture time. Now an older capture does not, nor does 0,0, nor a move of
over 1,000 km at over 300 m/s, which is what a wrong sign or swapped coordinates give. A tighter bound on speed would catch
more, but would ignore a robot's position after a flight, and a wrong position costs only prefetching.

## Stored times that outlast a step

| Time | Effect | State |
| --- | --- | --- |
| The start of a copy of headers that was being written | After a step back, a claim covered the payloads that arrived during the write. | It moves back with the clock. |
| A robot's mark or a satellite's claim from a time when all clocks were ahead | The latest one wins, so no correct claim replaced it, and `complete_through` stayed in the future. | A new claim removes those that lie in the future. |
| The limit of a station's claims after a change of kinds, if it has retired streams | It is the station's time. With a slow clock, `complete_since` covers retired observations whose headers were not copied. | The store lists the retired payloads within the retention, and their headers are copied like any others, so recent hazards of retired streams now travel too. The newest capture time as the limit would have let one fast robot void all claims. |
