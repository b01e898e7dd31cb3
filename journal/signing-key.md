# A signing key that the root key can replace

**Problem.** One key signed every weekly plan, was the fleet's CA, and could not be replaced. Its leak meant a new fleet, which could import nothing.

**Decision.** `cairn fleet delegate` signs a page that names a signing key. The rules are in `cairn-node/src/fleet/delegation.rs`. A fleet without that page signs and sends the same pages as before.

## What the signing key may sign

| Option | Result |
| --- | --- |
| Everything, as an intermediate CA | Rejected on paper. A thief could revoke every node or change every address, and so close the links over which the replacement must travel. A false station's receipts would make robots delete their only copies. Recovery would have to shrink the list of members and kinds, which every index assumes to grow. The CA's path length is 0, so every bundle would change. |
| Also revocations | Rejected for the first of those reasons. A thief could also readmit a stolen robot. |
| **Plans, retractions, areas and the root page** | Chosen. Each can be undone completely, and none decides a link or a deletion from custody. TLS is unchanged. |

The price: enrolments, revocations, addresses and settings need the root key, as a change of keys does in TUF.

## Very high versions

The highest version of a page wins, so a thief signs the highest.

| Option | Result |
| --- | --- |
| On a new delegation, drop what the old key has signed, as TUF does with its timestamp and snapshot | Rejected on paper. Until the new pages arrive, a robot would have no plan and no areas, and would list retracted hazards. Announcements would still compare against the thief's versions. |
| A generation beside the version | Not built. It changes the record and the announcement, which 0.4.0 must relay. |
| **A range of 10¹⁰ versions for each key** | Chosen. The exchange, the store, the archive's file names, the claims and the alert for rollouts all compare numbers as before. |

A range alone was not enough. These paths would have let a thief's change outlast the replacement:

| Path | Remedy |
| --- | --- |
| Nodes merge superseded pages of retractions, against old backups | A void page is never merged into its successor. |
| A second page of retractions, areas or the plan has no successor | The new root, or the plan's first page, removes it. Relays delete it, and nobody requests it. |
| A pulled retraction with change number 2⁶⁴−1 wins against every undo | `delegate` lowers the numbers. |
| A malformed page stops the decoding of the manifest, and with it revocations and `fleet publish` | Nodes ignore it. |
| A plan with missing pages, or a page with unknown fields, stops `fleet pull` for good | `--root-only` |
| A station refuses a manifest that lacks the thief's changes | Void pages do not count. The command lists them instead, because they may come from another copy of the directory. |
| A restart between the delegation and its pages finds pages of the old key on disk | The delegation lists the earlier keys, for files only. |

## Smaller decisions

- **The root key signs whenever it is present.** The pages of a delegation itself thus reach nodes of 0.4.0, and a forgotten one can be served until its upgrade.
- **No option names the root key's file.** A symbolic link to an unmounted medium is an absent key.
- **The root page can overtake its delegation on a link,** because it has the lowest key. It is then refused once and requested again, like any record whose author the manifest lacked.
- **Two copies can give one generation to different keys.** A station refuses the second. If they enter at two isolated stations, the later delegation wins, the other key's pages stay until the next one, and `delegate` repairs that.

## On real processes

Twelve nodes ran on a loaded host, and six robots put four observations a second each. A thief retracted a robot's whole history, undid a true retraction, moved the areas and replaced the plan.
One robot was unreachable from then on, and captured 30 observations. During the replacement, six nodes were killed, and a station got a new disk, the bundle of its enrolment, and an archive with the thief's manifest.
The robot returned with a bundle that the old key had signed afterwards.

| Three runs | |
| --- | --- |
| Acknowledged puts that all three stations listed | 634 of 634, 648 of 648, 630 of 630 |
| From the robot's start until all twelve had the operator's manifest | 0.3 s each |
| Until its answer had a new claim, and exactly the 25 true hazards | 4.8 to 5.5 s |

A fleet that 0.4.0 had created ran with a station, a satellite and a robot of that release, once. `delegate` listed those three and refused. After `--force` they took the delegation's pages, refused the signing key's, and went on saving and catching up.
A robot of 0.4.0 kept its claims after a new plan, and lost them after a retraction. A second delegation, which the root key signs, brought all three up to date, and so did their upgrade.

**Found on the way.** A link could open before the driver's first tick. The node's first health record then lacked the driver's part for ten minutes, and `delegate` took the node for an old release.

## A thief who does not use the commands

The claim that each delegable page "can be undone completely" assumed that nodes survive it. Only the operator's commands limited its values. An independent test signed over 20 kinds of page with the signing key, handed each to a station of five real nodes,
restarted them all, and then followed the manual. Four kinds stopped the fleet for good, because a node that fails at each start never receives the replacement:

| Page | Effect |
| --- | --- |
| `delay_ms` of 10²¹ | A panic in the arithmetic of `Duration` and `Instant`, in any build |
| Rates of 2⁶⁴−1; a start at −2⁶³ | A panic, in builds that check for overflow |
| An area of half the Earth | Each node with an observation in it reached the test's limit of 3 GB, and aborted |

| Option | Result |
| --- | --- |
| Saturate each use | Rejected: seven places failed first, and each new use would have to remember it. |
| Ignore the page as malformed | Rejected for plans, which `delegate` signs again: one from a release with wider limits would vanish. An area's cost depends on the resolution, which is in another page. |
| **Clamp a contact as it is decoded, and leave an oversized area out of the fleet** | Chosen. Each of those fleets then applied the replacement within 1 s. |

The areas' limits are three times those of the commands, because the cut at the antimeridian can double a boundary. A self-crossing ring hides its surface from that check, but its boundary bounds it: one of 14° cost a robot 90 MB.

Harmless from the start were: no contacts, the slowest and fastest values that the commands accept, NaN, negative durations, unknown node indexes, invalid positions, inverted periods, pages for the wrong audience, and 15,000 large areas far from any observation.

**What held.** In four runs, a thief retracted a robot's past and future, for up to 20 days, while it captured hazards. After the replacement, six random nodes were killed, wiped, rolled back, or wiped and given the thief's bundle.
No answer under the new manifest had a claim and lacked a hazard, a watch ended equal to a query, and both stations held every payload.
The manual's steps also worked from a directory of before the first delegation, and for the successor of a delegated fleet.

## Overlapping areas

A node divides every area around an observation into cells. `cairn-model/src/geometry/overlap.rs` limits them to the cost of 128 areas of the largest size. The commands refuse more, and a node leaves the excess out, so any stored manifest still opens.

| Option | Why not |
| --- | --- |
| A limit on all areas' cells together | Areas that tile Alaska have over 100 million, so the limit would still admit a stall. |
| A limit on the number that overlap | A hundred small corridors from one camp are harmless. |
| The cost per square degree | What is harmless there depends on the resolution. |
| **Each area's cost, with that of the larger ones whose bounds meet its own** | Chosen. With the largest first, a region is not charged for the valleys in it. |

With real processes, 0.4.0 signed 15,000 areas of about 750,000 cells around a robot's one observation, and the robot then met a satellite. One run each, at a load average of about 150:

| Robot | First upload | Slowest status | CPU | Memory |
| --- | --- | --- | --- | --- |
| 0e2c4a62, release build | None in 60 s | Over 60 s | 53 s, when stopped | 856 MB and rising |
| With the limit, dev profile | 7.7 s | 4.5 s | 4.3 s | 120 MB |

Beyond the limit, a node of 0.4.0 numbers the areas differently, as it does beside an oversized one. A node warns of the excess only when a manifest arrives, because a start reads its bundle before it logs.

## Limits

Until the replacement arrives, a thief can hide hazards, and can sign content that is large or costly. 15,000 areas of 750,000 cells each around two robots blocked their drivers for over a minute after each start, at 500 MB and rising, when we stopped them.
The stations took the replacement, and the robots took it at once from a new `manifest.records`. A [limit on overlap](#overlapping-areas) now bounds that. A node whose disk and `received.records` are both lost trusts the key of its bundle until its next link.
A backup from an earlier generation signs lower numbers, so in a pull its change of a value loses to any of a later generation, whichever came first.
Keys do not expire, because no check may read a clock.

**Tests.** `cairn-operator/tests/operator/delegation.rs` delivers a thief's and the operator's pages in random orders, with restarts. `cairn/tests/operator/signing_keys.rs` replaces a stolen key on five real processes.
