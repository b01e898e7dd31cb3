# The checker demanded what no node could have done

All three are simulated. The first was known from [the audit](audit.md), a developer, a model, found the second while diagnosing late relays, and the third came with faults that never end.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Seed 415337: no first payload for 3,448 s on a link between stations | Another station was sending the replica in ranges until the receiver was wiped. In hindsight nobody delivered it within a cycle, so the link counted as ready. | For a replica, each range that the receiver stores restarts the 20 s. A link that idles for 20 s while nothing arrives is still reported. |
| Seed 26073: rule B at every run seed | A rolled-back satellite was taken to know the receipts that it had heard before, so the 12 MB that it rightly took again counted as free space. | What a node could know, and pass on, ends at its wipe, or at a rollback to before the arrival. |
| "Not recovered" at a station whose reads never work again | It cannot detect corruption, so it cannot ask for a repair. | No recovery from corruption is due there after a permanent read fault has begun. |

**An earlier attempt** for the first counted only the receiver's running time. It also excused a link that idles for a cycle before its receiver stops, and was not merged.

**Test.** The regression `415337-replica-in-ranges`, `node_forgets_a_receipt_at_a_wipe_or_a_rollback_past_it_and_cannot_pass_it_on`, and the seeds with permanent faults. [A review](loosened-checks.md) added planted defects.
