# Each retry listed a whole queue to a full satellite

`state_and_control_traffic_do_not_grow_with_restarts` failed after a change of [last copies](last-copies-cost.md), which had only shifted the timing: 22,083 control bytes per period against a limit of 21,403 (simulated).

**Cause.** A log of every message showed one pass in which a station offered a full satellite the same 1,119 payloads every 8 s, 225 KB in all. A refusal defers the rest of a queue without an offer,
but a retry forgot the refusal and kept the offer length that the link had reached. On a fast link the window holds the whole queue. The fault is older than the change.

**Fix.** A retry after a refusal for lack of space starts again at 32 entries, and doubles with each round trip. A receiver that has made space thus costs up to six round trips more for 2,048 payloads.

**Test.** `retry_offers_a_full_peer_only_a_few_of_the_refused_payloads` failed before the fix. The first test passes with its limits unchanged.
