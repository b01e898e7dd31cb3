# Every page that changes the manifest is relayed

**Problem.** Two copies of the operator's directory can give one index to different nodes or kinds. Nodes [withheld](published-page-waits-for-pull.md) such a superseded page unless its entry was published, and with it every
other change on that page, such as a replaced key or a kind's values. Nodes then answered under different manifests until the operator pulled and published.

**Invariant.** The manifest in force depends only on the set of pages that a node has received, and every page that changes it is relayed.

| Option | Result |
| --- | --- |
| Random node indexes | Not built. They make a clash rare (0.6% for twenty nodes in each copy), but the invariant must hold in a clash anyway, and for kinds. Release 0.4.0 refuses such nodes, so they need an enabling step, before which an existing fleet keeps the bug. |
| Relay a page's other changes, without its entry | Not built. Two nodes that have seen the same pages would disagree on the index, by who told them. |
| A published entry beats one of 0.3.0 | Not built at first. Nodes of 0.4.0 would pick another owner, and a period that 0.3.0 has retracted by index would move to the wrong robot. |
| **Relay every needed page** | Chosen. It deletes the filter, and keeps the winner of a clash as in 0.4.0. |

The filter kept an abandoned enrolment from displacing a node everywhere. It only delayed that: the nodes that had the page displaced it already, and the pull that their warning asks for made it final.

**Removing the filter was not enough.** A property test signs 16 random changes, pulls and publications in two or three copies, and delivers the pages one at a time in random orders.

- A page was dropped if it changed no *value*, though its change number was later. With a backup that had a retraction, and an undo and a second retraction in the other copy, the undo won. Numbers now count as changes.
- Seed 34 then failed. Members are folded from the highest version down, so a page that added nothing could still tip a clash that arrived later, after it had been dropped.
  Now an entry is left out of the fold only if one single earlier entry includes it, which no further page can change.

After that, 1 of 15,000 histories failed, and none of the 7,500 with two copies. It had three, and lost a change of an address. By reading, that takes a node that one pull has displaced and another has restored: a displaced entry keeps no address.
Displaced entries [now keep their values](regained-index-loses-values.md).

**Cost.** A node that was never published, or only [at an isolated station](published-backup-displaces-robot.md), now loses its links on all nodes to an earlier abandoned enrolment whose page enters the fleet.
Its observations stay valid, and it must be enrolled again. Two further costs have been removed: [published nodes lost to enrolments of 0.3.0](abandoned-enrolment-displaces-published-node.md), and [a period of the loser hid the winner's hazards](unnamed-period-hides-winner.md).

**Tests.** `cairn-operator/tests/operator/convergence.rs`, and `clash_withholds_no_change` and `node_gets_a_missed_kind_or_enrolment_whose_index_is_contested` in `backups.rs`.
They replace three tests that required the withholding or the order for 0.3.0.
