# A station that lost a segment file raised no alert

Found by the operator tester, a model, on real processes. A start removed 20 of 20 payloads and fetched them again, and `cairn_quarantined_total` stayed 0.

**Cause.** A start tells the state machine only of lost sole copies, and a station has none.

**Fix.** The store counts the rows that its opening removes, and the status adds them to `removals.quarantined`. The count lives in the store's configuration, because a start that adopts packs or new kinds opens the store twice, and the second opening finds nothing missing.

**Cost and limits.** The counter still restarts with the process. If the index is lost together with the segment, the store has no rows to count; the station then shows only `missing_count`.

**Test.** tests/cases/missing_segment_raises_no_alert.py
