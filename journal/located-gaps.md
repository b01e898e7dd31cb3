# One robot's flood failed checks 3 km away

**Symptom.** 6,000 hazards in the west of a valley overflowed a small robot's table, and its check of the empty east said `lacks_history` until an operator retracted them.

**Cause.** A claim had one `since` per kind for all its ground, and any deletion raised it. Reading the code showed three more ways to the same failure:

- A full satellite or station raised the `since` of every robot that it served.
- A claim waited for an empty queue. A flood that outruns a link therefore stopped all claims across it, and a robot can upload faster than a station loads a satellite.
- A full table evicted by source alone, so the history of a neighbouring valley could displace that of the robot's own.

## The unit of a gap

| Option | Verdict |
| --- | --- |
| A `since` per zone | A zone is 7 km wide, and a query needs its neighbours too. It cannot tell 3 km. |
| A `since` per tile | A tile can be 3.4 km wide, and the core's index does not know tiles. |
| The deleted headers' cells | Exact, but it grows with the flood. |
| **A box per block of 64 aliases** | 16 bytes per block. A block is about 25 minutes of one robot's track. |

A gap is a box, kinds and a time. A query has it if the centre of one of its cells is in the box. A list of over 128 gaps is merged on a grid that is coarsened until 64 remain.
The key is the four corners, so a box never grows beyond its squares. Merging by centre and size would let it double at each merge.
With 20,000 headers in two places, ground 400 m away stays complete.

Claims first carried the whole list. A full satellite's control bytes then grew by over half between 12 and 48 periods of restarts, which failed `state_and_control_traffic_do_not_grow_with_restarts`. A claim now has at most 16 gaps.

A missing correction can matter wherever its zones are requested, so its gap has those zones' ground, and every kind. So has a block that 0.4.0 stored, for its own kinds.

Expiry is not a gap: expired blocks lie everywhere, and would only make the merged boxes wide.

## Claims with a queue

Whatever is still queued is a gap too. Sources take turns, so the small ones finish first. A sender claims once at most four are left, and 30 s have passed or the request cannot hold the rest.
Claiming at once was rejected: a satellite keeps one claim, and would trade an older complete one for a new one with gaps on all ground.

A small table ends a request after 5 KB and trims at nearly every batch, which voids the claims behind it. So there the claim goes first.

## Whose ground gives way

Evicting other ground first lets a flood in the robot's valley displace everything else. Evicting by source first lets other ground displace a valley that one robot has surveyed.
Until it overflows, a flood looks like such a valley. So other ground gives way first, down to 1/16 of the table. Once a source's headers of the next ground do not fit anyway, they count as other ground, and the other sources' limits are lifted.
A request has the next ground as eight boxes, and a third limit per source for it.

## Release 0.4.0

It would ignore gaps. A request says that it reads them; any other peer gets `since` raised by all gaps, and no history for a tile that one touches. Stored marks have a new version, which 0.4.0 drops.

## Tests

`headers/tests/history.rs` has a flood at each role's table and one that outruns the links. `claims_with_gaps_and_conditions_are_true_under_random_events_and_return_afterwards` checks every claim at sites 2 and 3 km apart.
`tests/cases/hazard_flood_fails_distant_check.py` is the original, on real processes.

Ten defects were planted one at a time, each of which drops one kind of gap or one condition. The random test found all ten, and the directed tests six. Without them, it passes 5,000 more seeds.
On real processes, robots and a satellite of 0.4.0 linked with new stations and satellites, and no claim covered a missing header.

## Limits

A flood that is spread over a valley fails checks in all of it, and a flood of corrections within about 240 km. So do more than four floods at once that outrun a link.
