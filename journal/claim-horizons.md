# Claims through the horizon of all stations but one

## Problem

Release 0.4.0 gave claims exactly while a station was not catching up. Testers, all models, showed on real processes that this was wrong in both directions.

| Fault | 0.4.0 | Now |
| --- | --- | --- |
| A station returns after 20 days | A robot passed its check with 108 of 600 saved hazards | No pass without all 600 |
| A station hears no other for three days | Its robots passed without a saved hazard | Their checks fail |
| One of four stations is dead, and the others restart | 0.00 of checks pass | 1.00 |
| A robot's stations are full | 0.00 | 1.00 |
| Satellites restart between their passes | 0 of 10 | 10 of 10 |

[claims.md](../docs/claims.md) has the rules. The cost is that two silent stations stop all claims.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| How a station learns what another holds | Claims between stations, hop by hop. Stations skip headers that a neighbour forwards, so each sender's comparison would repeat them on every link. Receipts do not say which observations are old, and can outrun their headers. | A signed state, which any node relays, and which the reader checks against its own table |
| What a state lists | The aliases of distinct kinds: about half of each stream, scattered, so an estimated 750 KB for 8 days | All aliases, which form runs. A summary shows that one is not distinct. |
| Old headers | Fetching only the tiles that robots declare scales to a year's archive, but needs claims between stations | Fetching by alias, while both tables are under half full. Copies count as new in the sender's table, and would otherwise displace its recent headers. A larger archive says `lacks_history` until its payloads arrive. |
| Wrong clocks | The author's time alone makes a slow station unheard | The later of that time and the reader's own newest state that the author echoes |
| A new disk | Counting it as heard lets two wiped stations confirm each other | It is a loss. A new fleet therefore claims only once every station has run. |
| `complete_through` | The latest permitted time always names the station whose state happens to be oldest | Up to two states earlier, if that names fewer |

A higher `max_unheard_stations` excuses only silence: of the running stations, at most one may have headers that the claim lacks.

## What failed

- **Zero delay wherever the plan has a terrestrial route.** A cut-off station hears the others through satellites, so its claims were too old: 0.49 of entries were cleared on scaled `cut-station`, against 0.73 on `field`.
  States now name the stations that their author is connected to, and the delay is that of the route without the cut links.
- **Restored stations confirmed each other,** in three ways. Each repaired its loss with the other's state from before that one knew of its own rollback. So a repair is provisional for a cycle, and repairs nobody else meanwhile.
  That cycle first counted from the comparison, and now counts from the news of the rollback. And a station claimed between the other's incarnations record and its next state: 4 of 18 runs of the test on real processes failed, and 0 of 42 after the fix.
- **A state every 10 s, with every stream of the retention.** An idle link carried 51 bytes a second, against a limit of 40, and control traffic grew 2.8 times with the robots' restarts. The period is now 30 to 60 s at the default cycle, and retired streams are listed only while a station may lack them.
- **Unlisted packs as a loss.** Restarts during an outage of a shared object store would have stopped every claim.
- **Any station without a loss as a repair,** and **0.4.0 as silent.** See [wiped holders](wiped-holder-escapes-claim.md) and [upgrades](claims-beside-previous-release.md).

## Cleared share

Simulated, on scaled workloads of one seed, with 190 entries, or 29 for `no-backbone` and 131 for `bent-pipe`. The ceiling is that of the working contacts.

| Workload | 0.4.0 | Now | Ceiling | False clearances |
| --- | --- | --- | --- | --- |
| `field` | 0.732 | 0.726 | 0.911 | 0 |
| `ring` | | 0.726 | 0.911 | 0 |
| `degraded`, `degraded-mesh` | | 0.368 | 0.563 | 0 |
| `cut-station` | | 0.695 | 0.911 | 0 |
| `no-backbone` | 0.897 | 0.897 | 0.966 | 1 entry, as on 0.4.0 |
| `bent-pipe` | 1.000 | 1.000 | 1.000 | 0 |

On this seed, a third of the entries have no route within the hour from any station but the dead one. On the recall gate's seed, `degraded` rose from 0.333 to 0.810, and `cut-station` has 0.810; both equal `field`.

The gate's `trickle` fell from 0.796 to 0.735, and states were a wrong guess: none crosses an uplink there. With this change alone, two seeds give 0.776 and 0.796, against 0.755 and 0.796, and the uplinks carry the same 322 MB of control traffic.
That rose to 333 MB later, in the commits among which the simulator began to charge for summaries' footprints.

## Kept for stored data

`Ancestry::known_through`, and the ending of incarnations in `check_receipt` and `check_record`, began as support for older releases. Stored records still need the first, and the second also makes a rolled-back station sign again.

## Tests

`tests/simulator/claims.rs` (cairn-testbed) compares every claim with the saved hazards. Nine of its first ten tests failed before the change; that of two lost disks passed, because a restarted station then never claimed.
`tests/faults/claims.rs` (cairn) has the ring of six, the return and the two losses on real processes.
Another model ran those with the executable of 0.4.0. The ring times out without a claim, and the cut-off station claims on. The two losses pass there, and so guard only the new rules.
