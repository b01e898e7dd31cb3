# A comparison waited for a retired receipt

Found by the core tester, a model, on real processes of 0.3.0.

**How it showed.** A restarted station stayed `catching_up` for as long as its link to another station lasted.

**Cause.** The peer retired a stream between announcing its receipt and receiving the request. It sends nothing for a record that it lacks, so the receipt stayed awaited.

**Fix.** If no awaited record arrives for 30 s, the station starts another comparison. An announcement between stations lists everything that differs, so each replaces what the last one made it await.
A negative reply would be quicker, but a peer of 0.3.0 sends none.

**Test.** `comparison_is_repeated_and_ends_if_the_peer_has_retired_an_announced_receipt` in `cairn-core/src/tests/manifest_order.rs`.

**Cost.** Up to a minute of `catching_up`, and one more digest.
