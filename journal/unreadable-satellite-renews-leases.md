# A satellite whose reads failed kept uploads from other carriers

Found by a reviewer of the fault search, a model, in the simulator: seeds 109 and 115 of `--stressors permanent-faults,restarts-between-passes,lasting-links`, and 236 and 272 of `permanent-faults,combined-faults`.

**How it showed.** A robot met a working satellite in every cycle, but what it had uploaded to one that could write and not read was unsaved 23 cycles later, at the end of the run.

**Cause.** A failed transfer left the payload undelivered, so the satellite renewed its lease at every station, for the full 16 cycles.

**Fix.** A satellite renews no lease of a payload that it has once failed to read. It still keeps and offers it.

**Test.** The regression `115-unreadable-satellite-renews`.

**Cost.** By reading: after a passing read error, a payload that then waits on the satellite can be uploaded twice.
