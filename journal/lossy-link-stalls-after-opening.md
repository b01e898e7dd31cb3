# A link with a high loss stalled after it had opened

Found by a tester of the fixes, a model, on real processes, and traced by a developer, a model.

**How it showed.** At 45% unpublished loss, about one pass in 40 missed the 20 s, mostly on a link that had opened in time.

**Cause.** When an ACK is lost, the next one acknowledges an old packet, and quinn takes that for a round trip of seconds. It waits three of those before it probes, and twice as long after each lost probe.
So only the keep-alives, 2 s apart, revealed a lost offer or payload. [A collapse of the rate](lossy-opening-collapses-rate.md) caused the passes without any payload.

**Fix.** While data is unacknowledged, a node probes every four of the least round trips, and at most every 150 ms. The probe is a receive window that has grown by a byte, which every release acknowledges.

Passes over 20 s, with daemons in one process at speed 1, 120 robots on one satellite, 44 or 45% loss and a load average of 40 to 150:

| Code | Robots with an address | Without |
| --- | --- | --- |
| Before | 21 of 480 | 7 of 120 |
| With the probes | 1 of 240, a collapse of the rate | Not run |
| Also with that fix, and [the early end of a dial](long-dials-delay-lossy-pass.md) | 0 of 120 | 3 of 120, the worst at 26.7 s |

**Not fixed.** The handshake itself can take 15 s, because the first dial must not jam a slow link. Random loss also has no bound: enough lost packets delay any design.

**Tests.** `unacknowledged_data_is_probed_without_back_off`, in `cairn-testbed/tests/links/loss.rs`. `payload_flows_within_20_seconds_although_40_datagrams_of_dials_are_lost` shows the rest, and is expected to fail.

**Cost.** About 60 bytes each way per probe, which is at most an eighth of a link, and only while no ACK arrives. A pass that ends with data in flight wastes up to 2 KB.
