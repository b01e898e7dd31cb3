# A robot without an address linked late on a pass with a high unpublished loss

**Found** by a tester of [the fix of slow passes](handshake-jams-slow-pass.md), a model, on real processes. That fix caused it.

**Symptom.** At 45% loss, published as 2%, links opened up to 24 s after the start of the pass. Release 0.3.0 took at most 3 s, in 15 passes.

**Cause.** Dials turn short once one has failed although the peer was heard in its first 2.25 s. A peer sends no beacon to a robot without an address, and answers only that robot's own, which left every 4 s. So nearly all dials stayed long.

**Fix.** During a contact without a link, such a node sends a beacon once a second.

| 90 passes at 45% unpublished loss, one run each | Before | After |
| --- | --- | --- |
| Latest link, in seconds | 22 | 16 |
| Links after 13 s or more | 6 | 3 |
| First payloads after more than 20 s | 2 | 2 |

The late first payloads that remained were on links that had opened after 5 and 13 s, and had [another cause](lossy-link-stalls-after-opening.md).

**Cost.** 32 bytes a second each way until the link opens. At 4.8 kbit/s, and 9.6 kbit/s in half duplex, the first payload comes up to 1 s later.

**Test.** `robot_without_an_address_sends_a_beacon_a_second_while_it_dials`, in `cairn-testbed/tests/links/conditions.rs`.
