# Measuring 0.5.0 at full size

All figures are simulated, one run each, from the independent generator and scorer. Seeds 7301 to 7303 were not used in tuning. [docs/benchmarks.md](../docs/benchmarks.md#entry-recall) has the main table.

| Rows of that table | Commit |
| --- | --- |
| `ring` | 4c96ac1f |
| The other ground networks, `field` and `bent-pipe`; every `archive-only` but those below | 63f73a97, which precedes the [backup copies](backup-copies.md) and robots' reports |
| The beams and `no-backbone` | a89e2df6, which precedes the last changes of joint plans and exposed copies |
| `archive-only` of `field`, `no-backbone` and `bent-pipe`. The beams' guards use that of `field`; we ran none with a beam. | 0.4.0 |

| Saved share of `archive-only` | `field` | `ring` | `cut-station` | `degraded` | `degraded-mesh` | `crosslinks` |
| --- | --- | --- | --- | --- | --- | --- |
| Seed 7301 | 0.8793 | 0.8796 | 0.8851 | 0.8757 | 0.8472 | 0.8884 |
| Seed 7302 | 0.8569 | 0.8573 | | 0.8543 | | 0.8608 |

CPU minutes on a loaded machine: `field` 30, `degraded-mesh` 38, `cut-station` 50, `degraded` 51, `crosslinks` 69, `beam` 39, and chosen `beam` 46 to 50. Crosslinks carried 1.9 times the captured bytes.
Before the [joint plans](beam-joint-plans.md), seed 7303 gave `beam` 0.666 granted and 0.808 chosen, and both runs broke the beam's order. We did not repeat that seed.

## The headline rows, again

Seed 7301 once more, near the release. Every run kept all five promises, and the scorer found no violation. They replace the rows above in the manual; `degraded`, chosen, has no guard because `archive-only` was not run on that plan.

| Workload | Commit | Entry recall | Tail | Cleared share | Saved share | CPU minutes; GB |
| --- | --- | --- | --- | --- | --- | --- |
| `field` | 2b9c7a64 | 0.851 | 0.729 | 0.893 | 0.855 | 35; 4.9 |
| `field`, chosen | ac7f3717 | 0.954 | 0.901 | 0.991 | 0.872 | 45; 4.8 |
| `field`, by the baseline | edd3ff6 | 0.716 | 0.531 | | 0.876 | 23; 6.2 |
| `degraded` | 2b9c7a64 | 0.814 | 0.665 | 0.690 | 0.851 | 54; 6.4 |
| `degraded`, chosen | 2b9c7a64 | 0.948 | 0.889 | 0.968 | 0.864 | 66; 7.0 |
| `beam` | 6fc22b00 | 0.725 | 0.522 | 0.893 | 0.859 | 56; 4.6 |
| `beam`, chosen | 6fc22b00 | 0.869 | 0.765 | 0.987 | 0.872 | 62; 4.8 |

The beams precede the [share of first payloads](thousand-processes.md#urgent-messages-and-first-payloads) and the budget that survives a reconnection. Only the recall gate has checked those.

## Tenfold and backlog

Seed 7304. `tenfold` had a ring of 10 Gbit/s, the station faults of `degraded` and a multicast beam of 82 Mbit/s. **It did not finish.** On 0e2c4a62 it took 13 GB after 78 CPU minutes, 39 GB after 106 and 72 GB after 132, when we stopped it to keep the machine from running out of memory.
A profile of 6 s showed ordinary simulation, with receipts and relayed records among the first twenty functions. We suspect that after the wipe each of the 4,000 robots gets the whole fleet's receipts, which would be about 15 MB per robot, but have not shown that.

Without the wipe (2b9c7a64), it took 16 GB after 150 CPU minutes, which points to the wipe. `backlog` (0e2c4a62) took 19 GB after 360 CPU minutes, where 0.3.0 needed 200 in all. **We stopped both unfinished,** so neither has a verdict on the promises.
Both shared a loaded machine, and the simulator prints no progress. Only their small variants in the recall gate keep every promise.

## A dead station near the robots

In `degraded-mesh` of seed 7301, the dead station is the one in the western Arctic, which satellites meet just before the robots. The cleared share falls from 0.893 to 0.705, where seed 61 lost 0.015.
We first suspected the wipe and the restarts, but the loss is even over the whole second day. The share of entries that any claim could reach within the hour, over the contacts that worked, explains it:

| Route of the claim | `field` | `degraded-mesh` |
| --- | --- | --- |
| Measured: entries whose claim is under an hour old | 0.895 | 0.707 |
| Ceiling: station, satellite, robot | 0.906 | 0.738 |
| Ceiling: also from robots back to satellites | 0.961 | 0.952 |

Claims are a median 130 s older than the first ceiling allows, which is worth 0.01 to 0.03. So only claims that robots pass on can meet the aim of 0.03 below `field`.
A robot's claim covers only its own ground, so a few robots would have to carry the whole fleet's recent headers, about 1 MB per orbit. Joining their claim to a satellite's older one is
[unsound without the station's aliases](history-by-holdings.md#who-carries-the-history). We have not built it.

The same run misses the guard, with 0.966. Robots upload as much as in `field`, so the shortfall arises after the satellites; we did not trace it.

## Late copies without terrestrial links

`no-backbone` has 30 late observations on seed 7301, where 0.4.0 has 4; on seed 7302, 0.4.0 has 34. The three that the report names all had a route through robot-33 and satellite-48 to station-1, and were 13 to 140 s late. A [traced run](relay.md#a-window-that-outlasts-the-lag) of 0e2c4a62 has 54.

## The search of 10,000 seeds

On ac7f3717, five of the unused seeds 44000000 to 44009999 fail, as many as on 0.4.0 with other seeds. Each is now an expected failure in `tests/open_failures`; none is fixed. 2,498 saved observations ended without a copy.

| Seed | Violation | What we know |
| --- | --- | --- |
| 44002141 | A payload is overtaken on a beam for 2.9 s, against a limit of 2.3 s | Not traced |
| 44007150 | A pass carries 1.013 of its capacity | It is under a multicast beam, and slows to 0.43 of its rate halfway. Not traced. |
| 44007016, 44008383 | One observation is 4 s late, and one 15 s | Neither has terrestrial links, and both have small satellites. Not traced. |
| 44007036 | Two observations have no copy left, "although a route had room" | All three stations were wiped or rolled back within 1,100 s, or were down. The robot deleted its copy 6 s after the last station's loss, unwarned. The named route leaves station-2 at 12,593 s, after two wipes: the router lets every holder keep its copy while it has room, even a destroyed one. 0.4.0 fails the same rule in this scenario, for another observation. |

## Earlier failures

- **Fault search,** db4bb1c5: 3 of the 2,000 seeds from 39500000 fail. 39500726 has a first upload after 35 s. 39501970 and 39501977 exceed a contact's capacity, by 2% and 19%. The causes were [a restarted search of offers](retries-restart-offer-search.md) and [multicasts beyond the volume](multicast-overspends-contact.md).
- **`rebuilding_station_counts_as_unheard`** failed once in a full test run of 994e5133, and passed in the previous run and in 48 repeats alone. The robot had a new claim of the rebuilding station, which the test forbids.
  That answer listed all five hazards, so it was true. We suspected that their headers had reached the second station although the test had isolated it. It was [a wrong claim](first-start-looks-like-separation.md), which is now fixed.
