# A carrier that could not deliver kept an upload for ever

Found by the custody, history and second core testers, all models, on real processes of 0.3.0.

**How it showed.** Five acknowledged puts reached no station in 20 to 29 cycles, while later captures were saved through another carrier.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A satellite's downlink is dead | The overdue repeat went to that satellite first, whose `Held` started a new lease. | A second confirmation extends nothing. Once a holder's lease has lapsed, its later leases keep the observation from no other carrier. |
| A satellite meets only a full station | It renewed its leases at every pass. | Renewals end 16 cycles after the upload. |
| A robot carrier cannot deliver | Each `Held` restarted the 16 cycles. | They count from that carrier's first handover. |
| A satellite is destroyed, and the robot stranded | Handovers left out everything with a lease, however old. | They leave out only what is not overdue. |
| A full carrier has evicted what it took | It declined the offer, which the origin reads as `Held`. | A robot declines no upload. |
| A link is replaced in mid-upload | The new link acknowledged the prefix, which the store keeps as cache. | The satellite takes that prefix into custody. |

The first version counted an outage of all stations towards those 16 cycles. After one of 36 hours, 72 leases lapsed in place of 4, and the test `backlog` saved 0.793 in place of 0.823
(simulated). The time that the first saved upload has waited is therefore left out. We expected that to leave the limit in force for a robot that saves rarely, and [were wrong](rare-passes-renew-lease.md).

**Rejected.** Sending every overdue upload to another carrier ahead of new ones: in an outage of all stations, that would copy the backlog to every satellite.
A holder counts as failed only after a later upload has been saved, or for the one observation of a probe.

**Tests.** In cairn-core: `tests/custody/progress.rs`, and `full_carrier_takes_again_what_it_has_evicted`.

**Cost.** A satellite that is merely slow cannot cancel a lapsed lease by renewing it, so that observation goes up once more.
