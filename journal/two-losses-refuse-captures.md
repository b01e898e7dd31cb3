# A full robot refuses captures after two losses, until receipts arrive (partly open)

Found by a tester of the [fix for evicted last copies](capture-evicts-last-copy.md), a model, on real processes. That fix caused it; 0.3.0 does not have it.

**How it showed.** Two of four stations had been revoked 30 cycles earlier, and the other two held everything.

| Robot | Puts accepted | Before that fix | Fixed |
| --- | --- | --- | --- |
| New; it prefetches from a neighbour | 0 of 12, in a race | 12 of 12 | 12 of 12 |
| Full, and upgraded from 0.3.0 out of contact | 2 of 20 | 14 of 20 | 20 of 20 |

**Cause.** A node dated a loss by its news, and has no receipts for most of its cache. So a new or upgraded node took the fleet's whole history of revocations for one event, which included every capture.
The limit on downloads counted only those that had arrived, so one offer could pass it. It also ignored the robot's own backlog: with half of the store unsaved, downloads could take all the rest.

**Fix.** A node dates a revocation by [its records](early-cutoff-exposes-last-copies.md) if it was not watching when that arrived: at its first start under this release, or while it holds no copy of another node's.
Such a revocation includes no capture from over 16 cycles after that date. Earlier captures are protected as before, however old the revocation is.
After two losses, grants count towards the limit on downloads, which is half of the space that other custody leaves.

**Rejected.** Dating every revocation by its cutoff, which an operator may set far back: a robot with last copies would then evict them.
The time of the manifest's page changes at every enrolment. Dates from peers would spread one wrong clock to the fleet, and an upgraded fleet has none.

**Tests.** In `tests/eviction/last_copies/captures.rs` of cairn-core: `new_robot_dates_revocations_by_their_times_also_after_a_restart`, `upgraded_robot_dates_revocations_by_their_times_and_not_by_an_early_cutoff`,
`offers_after_the_news_leave_half_of_the_space_outside_custody_to_captures`, and `early_cutoff_of_a_new_revocation_exposes_no_cached_copy` for the other direction.

**Cost.** The date was at first the cutoff, and an early one exposed last copies. The stored losses have two more fields, and every robot and satellite writes them once.

**What stays open.** A robot whose whole cache precedes two losses, and that hears of both at once, refuses puts until [one receipt](one-receipt-leaves-store-in-custody.md) arrives.
Until then its state is the same whether a third station holds those copies or none does. A put needs their space, so any rule that admits it in the first case evicts a last copy in the second.
A refusal tells the caller, who still has the data; an eviction tells nobody. `full_robot_admits_a_put_between_the_news_of_two_losses_and_the_first_receipt` is expected to fail.
