# Revising a contact plan

**Problem.** `plan predict` drew every robot's jitter from one random sequence, and ranked satellites by how long their
channels had been idle. Both couple all robots. Moving one of 400 robots by 55 km changed 89.9% of 201,126 contacts
(80 Iridium satellites, 12 stations, eight days). A robot hears of a new plan hours late, and meanwhile follows the old one.

| Change, each by itself on top of the previous | Contacts changed after moving one robot |
| --- | --- |
| None | 180,867 (89.9%) |
| A random sequence per site, seeded by its name, and no idle time while channels cannot run out | 470 (0.23%), all that robot's |
| Keeping the signed plan's contacts that still work | 232 trimmed by seconds, none removed |

With every robot moved by up to 45 km, 4.2% of the contacts are trimmed and none is removed. Each robot's air time stays
at 0.219 to 0.221 of the time, for a target of 0.22. Trimming lengthened the longest gap from 2,400 to 2,406 s. The
prediction takes 1.0 s without a previous plan and 1.5 s with one (dev profile, on a loaded machine).

**Cost.** The satellites' shares of the air time vary more: a coefficient of variation of 0.24 against 0.18. A wider
random factor (0 to 1 in place of 1 to 2) left that at 0.24, and made 2% more, shorter contacts. Generated scenarios keep
the coupled allocation, so that a seed still gives the scenario that the published figures were measured on.

**Wrong guess.** Trimming alone looked harmless. A robot moved by 550 km kept 82% of its contacts but only 0.187 of air
time, which at the mission's load is a backlog that never drains. Trimmed time now accumulates, and is replaced as soon
as it is worth a contact.

## With chosen passes

The allocation above was replaced by the chooser of plan-choice.md, in which robots depend on each other by design. Clustering anew at each revision
was not tried, because one flipped border would move dozens of robots. The previous groups are read from the passes that robots
share, so no state is stored, and a robot moves only to a group to which it has twice the affinity.

| Revision one day later; 400 robots, Iridium, 178,478 coming contacts | Changed | Removed |
| --- | --- | --- |
| Nothing has moved | 66 | 81 |
| Every robot has moved by up to 45 km | 11,209 (6.3%) | 695 |
| Four satellites are lost | 66 | 8,943 (5.0%) |

**A fault found by a week of daily revisions.** Up to 45% of the contacts changed in a day. The rest of a plan can exceed the duty cycle by
a few minutes, and trimming took that evenly, a second from each contact. It now shortens as few kept contacts as it can: at most 1% change, and
at most 2.4% are removed.

## Splicing revisions

The duty cycle held for each plan, but seven revisions spliced together exceeded it by up to 93 s in a week. There were two causes.

- A plan may be ahead of its duty cycle at any moment, and a revision started from zero. The debt is now read from the *rest* of the previous plan, which
  lacks it. Summing the past would forget all but the last revision, because a file need not have older contacts. The limit on six hours counts the past too.
- An open contact with under 180 s left was dropped, so its air time and its antenna were booked again. The first fix missed that; the independent checker
  then refused a week because one station had two contacts at once. Windows now open only after such a contact.

A week of daily revisions now passes that checker. [A later fix](revision-overbooks-antenna.md) covers several antennas, and channels.

## Re-entry

After a re-entry, SGP4 reports no error: its drag polynomial raises the orbit again, and the satellite appeared to hang
over the pole for eight days. Checking positions within the plan's period therefore finds nothing if the re-entry was
before it. The search starts at the elements' epoch.
