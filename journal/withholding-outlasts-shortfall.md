# Answers listed payloads as pending that were on board and stayed there

Found by a tester of the fix for [listed payloads over the quota](headers-displace-listed-payloads.md), a model, on real processes. That fix caused it.

**Symptom.** A nearly full robot was queried without pause while 800 headers and their small payloads arrived. For 165 s its answers had 6 of its 70 thaw holes
in `pending`. None of them was evicted. In another run, downloads displaced three of them, because they had lost their pins.

**Cause.** The headers and the granted downloads together exceeded the capacity for a moment, so the robot withheld pinned payloads from queries.
Evicting the downloads ended the shortfall, but only a timer ended the withholding.

**Fix.** The first tick without a shortfall ends it.

**Test.** `queries_list_withheld_payloads_again_once_the_headers_fit` in `cairn-core/src/tests/backlog/header_quota.rs`.

**Cost.** A shortfall that returns waits for new pins to expire.
