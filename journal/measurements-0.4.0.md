# Measuring release 0.4.0, and its open failures

[docs/benchmarks.md](../docs/benchmarks.md) has the figures. The base is 0.3.0, at 4119570. Only the puts and queries used release builds of 0.4.0; the rest used the optimized dev profile, on a loaded machine.

| Figures | Commit |
| --- | --- |
| `field`, `no-backbone`, search seeds 7400000 to 7409999, puts, and the queries of a valley and a watershed | 2584b0a |
| The queries beside large discs and polygons | 9055d0d |
| The accelerated cluster of 100 robots | 962c046 |
| Two passes of 100 robots at real speed | [An earlier run](accelerated-cluster-misses-first-payloads.md) |

After 2584b0a, only a satellite's treatment of [silent stations](dead-station-starves-intents.md) and the sync of linked files changed.
The runs of `field` were not timed against each other, since the simulator's results do not depend on the host.

On 3,000 written scenarios of the search, 193 saved observations end without a copy, against 240 (paired standard error 17). Robots refuse 9,366 captures, against 9,421, and 18,073 accepted ones are never saved, against 17,971 (standard error 49).
Scenario 141123 keeps promise 2 at run seeds 1 to 40, of which 0.3.0 breaks it at 38.

## Rule B on `no-backbone` (open)

We had reported generator seed 90417 as keeping rule B, but had generated it with `cairn scenario generate`. The failing scenario came from the independent generator, whose seeds give other files.
On those, 0.3.0 has 9 late observations and 0.4.0 has 13; the three that each report shows are late by about five minutes. Seeds 880011 and 880012 have 23 each, and were not run on 0.3.0.
The satellites of 90417 are full from the second day on. The cause was not traced, and no fix was tried on these files: a run takes 25 CPU minutes. The expected failure of `late-relays` shows the same rule on small fleets.

## Search seeds (open)

Found by the fault search, in the simulator. None was traced. Each but the last row has an expected failure in `open_failures.rs`.

| Seed | Failure |
| --- | --- |
| 7400000 | Two stations cannot read and one satellite is dead, for good. The other has 36 MB. Two saved observations never reach two stations. |
| 7402446 | One station is dead and one satellite has no downlink. An intent lacks an archived observation, although all stores are large. |
| 7409233 | A robot of 28 MB gets its first payload of a pass after 61 s. |
| 7401924, 7402197 | Rule B, as in `late-relays` |

## Histories on real processes

Ten runs of 2584b0a under load and faults were checked against the promises by an independent checker, and eight had no violation.
In one, a station had only the revocation page of a manifest, and kept an undone retraction for 17 s under [the newest number](partial-manifest-counts-as-rolled-out.md).
In the other, a paused robot died of SIGHUP, probably because the shell that had started the run exited.
Of three audits, the one with object storage and a chain of stations had one late first upload of 79, which was not traced.
