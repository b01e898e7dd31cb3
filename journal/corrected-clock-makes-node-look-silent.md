# A corrected clock made a linked node look silent

**Found** by the reports tester, a model, on real processes.

**Symptom.** A satellite's clock was a day ahead, and was corrected during a link. For 600 s, stations gave its last report an age of a day, which is enough for `CairnNodeSilent`.

**Cause.** The step made a health record due at once. It had the new time, and the clock error that the daemon had last passed to the state machine. Stations subtract that error from the time.

**Fix.** The state machine takes the error from its own comparison of clocks when it builds the record. A step clears that comparison.

**Cost.** None.

**Test.** `health_has_no_clock_error_from_before_a_correction`, in `cairn-core/src/tests/status.rs`.
