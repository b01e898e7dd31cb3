# A lasting link never reloaded what a satellite had evicted

**Found** by the links tester, a model, on real processes.

**Symptom.** A wiped station behind such a satellite had 24 of 30 observations after 12 cycles. A robot's intent got 0 of 6 payloads in 8 cycles, without any fault. Interrupting the link ended both.

**Cause.** The satellite repeats its inventory every half cycle, but the station added each to the earlier ones.

**Fix.** Each inventory after the first replaces what is known. What it omits counts as unstored, so the next plan may load it again. The station then recovered in 1.7 cycles, and the intent was served in 0.1.

**Cost.** A payload that is on the air while the inventory is made is offered once more.

**Test.** `station_reloads_what_a_linked_satellite_no_longer_lists`, in `cairn-core/src/link/lasting_tests.rs`.
