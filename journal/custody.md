# Custody, leases and incarnations

## Problem

A robot may delete an observation on the word of two stations that it never meets. That word arrives late, through
satellites that can die, from stations that can lose their disks, and the uplink has room to send each byte about once.

## Receipts and release

A receipt is cumulative: one record per stream and station, replaced by its next version. The storage class of a payload is
not a history but a function, recomputed per stream from the receipts that are valid now. Release, revocation and restart
therefore share one code path (`update_custody`), and the receipts that justify a release are in the same transaction as the release.

## Which receipts are valid

| Rule | Result |
| --- | --- |
| First design: valid unless its incarnation is on the station's revoked list. | A wiped station can only revoke what it hears of. Its new record replaces the old one at a peer, possibly before it has fetched it, and robots never passed receipts back. A stale receipt on a robot could then count for ever. |
| Chosen: valid only while the station's newest record lists its incarnation. | The first record from an empty disk voids everything older. The revoked list remains, so that a rolled-back disk cannot revive an incarnation. It costs nothing, because incarnations already travel first. |
| Not built: revoke at every start. | It would also cover unnoticed rollbacks, but every clean restart would sign every stream again and return released data to custody on the robots that relied on that station. |

A rollback keeps the incarnation valid, so the station must see a receipt that it cannot back. In one search seed the only
such receipt was on a robot that cached the last copy of the observation, and made that robot believe the copy safe. Robots now
pass receipts back after a station restarts, and the station examines old receipts for 16 cycles, up from 2.

Versions were plain times. A station that signed under a clock that ran ahead, and then lost that receipt in a crash, would
sign "previous plus one" again with other content, and peers would keep the first. Custody claims now end in 16 random bits.

## Copies on other robots

If every station and the origin lose an observation, a copy may survive in another robot's cache. Returning such copies to
custody is the literal rule, and was rejected: during an outage of the ground a cache full of others' data would become
custody, and the robot would refuse its own puts. The robot instead asks for their receipts after a station restart, and
uploads what stays unreceipted in the spare class. The copy remains evictable meanwhile.

## Leases

An acknowledgement only postpones retransmission. A lease lapses when an upload made after its expiry is saved; without
that proof, overdue items use spare air time only. Clocks can make a lease too short, which costs a duplicate. Two paths made
one endless, and both are closed:

- A renewal kept the original grant time and took its expiry from a clock a year ahead. Only the grant time was tested for being in the future.
- A renewal with a version in the future was deleted at each maintenance and learned again from the next peer, renewing the lease each time.

A smaller step back can still delay a retransmission by up to 19 cycles, if the holder has also died.

### When a lease is void

In audit seed 913 a satellite was rolled back just after taking six uploads. The robots then stopped capturing, so no later upload proved anything, and
they waited 12 cycles to probe. In search seeds 2010572 and 2010730 the same wait, and then a rank among the first uploads, outlasted the origin's own disk.

| Option | Result |
| --- | --- |
| Offer every leased item again to its holder | No new field, but after a week's outage about 400 offers precede each pass's first payload. Not built. |
| A satellite says that the ground works, and overdue items then go as custody | "Works" needs two rules, one for idle and one for busy fleets, and 0.2.0 says nothing. Not built. |
| **The holder's `Hello` has an id that changes at each start and corruption** | Chosen. Five bytes a pass. After a mere crash the offers are answered "held". |
| **Probe as soon as all leases have expired, with the smallest item** | Chosen. The 12 cycles guarded against a storm that one upload per lease cannot cause. |
| **What has lapsed precedes first uploads, and is queued in the pass in which it lapses** | Chosen. A robot may never hear that an upload was saved and lost, so it cannot rank only those first. |

Both search seeds pass with the three together; we did not measure them apart. So did seed 913, but not as an upgrade: the holder ran 0.2.0, and its clock was
an hour slow, before the start of its plan, so it had promised a lease of over seven cycles. A holder whose clock differs now gets one cycle. A stranded robot offers an observation to the same carrier again after 3 cycles, not 16.

## Ranges on satellites

No receipt covers part of a payload, so a satellite kept a range in custody for ever once its origin was wiped. It now moves the range
to cache when a station answers "held". That equals the rule for whole items on a full satellite: one station has it, and so does the origin.
A satellite whose only station was revoked never got that answer (seeds 7401 and 5007809). Satellites now pass it back to those that offer them the range.

## Suspects that were sound

A satellite removes an item from `undelivered` when it polls the transfer, not when the transfer arrives. After a cut the
item stays in custody, and the next station's `Missing` asks for it one round trip later. A unit test now covers that.

## Not done

Sealed streams are not retired. Each robot restart leaves about 110 bytes per station at every station: 400 robots that restart
daily and 12 stations give 1.75 million records, 190 MB before in-memory overhead, per year (calculated). Passes no longer scan them when all stations
have terrestrial links, but digests between stations do, and so do announcements without a backbone.

## When a station stops catching up

It stopped after two cycles without progress, and then served an incomplete listing as complete. No timeout can tell a
destroyed holder from an unreachable one. It now waits while a valid receipt lists anything that it lacked at its start. That
blocks only its own listings: it still signs, replicates and answers queries. A holder that returns empty revokes its receipts, and the
operator revokes one that never returns. Ending at the revocation itself was the first version; but one corrupt payload also revokes
all of a station's receipts until it signs again, so the station waits a further cycle, and resumes if a receipt appears later.
