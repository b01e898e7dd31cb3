# An accelerated cluster of 100 robots missed the 20 s

**Found** by [a run of twelve hours](crowded-passes.md#twelve-hours-on-one-host): 107 of 6,132 first payloads were late, nearly all of them downloads on slow passes. A developer, a model, repeated it.

**Cause.** At a payload scale of 0.017, a slow pass carries 10 to 20 kbit/s, and handshakes keep their size. So these were the bugs of real slow links:
[repeated handshake datagrams](handshake-jams-slow-pass.md), and [a reply that waited behind uploads](upload-buries-first-reply.md). Their fixes were measured here only together.

The original files were not kept, so the scenario was generated again, with the options of [`field`](../docs/generator.md#named-workloads) and `--robots 100 --hours 12 --seed 61 --choose-passes --robot-channels 180 --robot-duty-cycle 0.222 --slew-s 60`.
At 32,900 s, a twelfth of the nodes was killed for 15 minutes, and another twelfth wiped for 20. The runs of two hours have `--hours 2`, and neither fault.

One run each, with the dev profile and the nodes' data in memory, on 32 cores that other work overloaded. A *raised* CPU weight is a nice value of -10 for the run's scheduling group.

| Run | Fixes | CPU weight | Load average | Emulator's lag: mean, worst | Late first payloads | Worst |
| --- | --- | --- | --- | --- | --- | --- |
| 2 hours, speed 12 | None | Normal | Up to about 160 | 11.5, 954 ms; invalid | 445 of 1,522 | 102 s |
| The same | None | Raised | 90 to 191 | 2.1, 269 ms | 5 of 1,514 | 27.2 s |
| The same | An earlier form | Raised | 54 to 123 | 1.5, 188 ms | 0 of 1,516 | 18.6 s |
| 12 hours, speed 12 | Both | Raised | 37 to 260 | 1.3, 228 ms | **5** of 6,489 | 24.0 s |
| Two passes of 100 robots, speed 1, scale 1, at 0.2 to 1 of their rate | Both | Normal | 62 to 124 | 2.3, 506 ms | 0 of 402 | 3.9 s |

The first two rows differ only in the host. In the second, downloads on passes at up to 0.35 of their rate took a median of 17.7 s; in the twelve hours, 8.8 s. Promises 1, 2, 3 and 5 held in every run.

**What remained.** The five late ones were downloads at 0.3 to 0.55 of the rate, and were not traced. The host cannot be ruled out, since 228 ms are 2.7 s at this speed. Nor can a lost packet of the handshake, which costs up to 6.6 s.

A developer, a model, then found one deterministic cause on such a link, with daemons in one process: 34 kbit/s published, and a quarter of that real. The opening demand holds only part of a large intent.
If the satellite has nothing in that part, it needs the whole demand, of about 7 KB, which shares the uplink with an upload. It ranked the download after 22 s, and the payload arrived after 26.8 s; with captures elsewhere, after 12.6 s.
Whether the five had this cause is unknown.

**Fix of that cause,** in three steps. One run each on that link, except for the last two rows, which three runs repeated:

| Change | First download | First upload |
| --- | --- | --- |
| None | 26.8 s | |
| Once the first upload's first byte has left, the first demand goes ahead of the rest | 21.2 s | |
| On a link with an opening window, uploads then pause for two round trips. The reply to the first offer had waited behind them for up to 5 s. | 19.3 s | 11.2 s |
| No MTU probe on a link that is published at under 64 kbit/s | 17.5 s | 9.5 s |

At 0.3 of the rate the download starts after 13.4 s, and at 0.22 after 19.6 s. Sending replies in packets of their own gained nothing, since the queue was ahead of them.

**Still open.** The twelve hours ran again on 962c046, with these fixes, a raised CPU weight and a load average of up to about 120. The emulator's worst lag was 49 ms.
One of 6,494 first payloads was late, a download after 21.5 s, and it was not traced. The scenario was generated once more, so this is not the same run as the one above.

**Cost.** A pass's first upload stalls after its first byte until the demand has left. A link that is far slower than published idles for about one round trip. Links under 64 kbit/s carry about 0.7% less.
The simulator has neither rule.

**Test.** `payloads_flow_both_ways_within_20_seconds_of_a_crowded_pass`, in `cairn/tests/cluster/crowd.rs`, keeps the promise tested at real speed and size. `download_starts_beside_an_upload_on_a_link_at_a_quarter_of_34_kbps`, in `cairn-testbed/tests/links/dialing.rs`, shows the last cause.
