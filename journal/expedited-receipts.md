# Receipts for a satellite that is short of space

## Problem

On a chosen plan, `small-satellites` saved 0.84 of the bytes, against 0.96 for `archive-only` on the granted schedule. We blamed the plan: a group of 100
uploads 7 GB in a pass, and the satellites hold 3 GB. With `--robot-channels 70` it saved 0.97. But the chooser is given no storage sizes, so that would have had to be the default.

## Options

Simulator, one run per figure.

| Option | Result |
| --- | --- |
| At most 70 robots on a satellite, by default | Groups are cut and use 16 to 27 satellites. At full size and without lost satellites, `field` falls from 0.948 to 0.937 on seed 1, and from 0.936 to 0.918 on seed 43. Rejected. |
| A storage column in the sites | Not built. It helps only those who fill it in. |
| **Prompt receipts** | Below |

**The wrong guess was the plan.** A flow model with ideal buffers saved 0.997 on the same plan with 2.8 GB, and 0.988 with 1.5 GB, because a station takes the
uploads during nearly every pass. A trace then showed a satellite that refused its robots for a minute, while at most 1.3 GB was still to be sent down. The rest
was at a station, and waited for a receipt: up to 120 s for the station's next round, and up to 120 s for its next announcement. Releasing custody on an acknowledgement would be simpler, but breaks invariant I4.

## The change

Whenever a satellite has delivered half of the free space that it stated, and at least 128 MB, the station signs those streams at its next tick and announces the receipts. A
satellite of 200 GB keeps 4 GB free, so it seldom triggers that. No message changed, so a satellite of the previous release gains too.

| Chosen `small-satellites`, seed 41 | Saved share | Save p99, min | Entry recall |
| --- | --- | --- | --- |
| Three hours, before | 0.848 | 69 | 0.864 |
| Three hours, after | 0.923 | 43 | 0.861 |
