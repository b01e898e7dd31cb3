# A saved observation stayed under `lost`

**Found** by the storage tester, a model, on real processes.

**Symptom.** A robot found a sole copy corrupt, and its client repeated the put. Both stations signed for it. The id was `saved`, and was still under `lost`, with its warning, after a restart.

**Cause.** Only a receipt for the lost copy's alias ended the report. The repeated put has the same id and a new alias.

**Fix.** The report also ends when the robot stores that id under another alias, or holds it so at a start.

**Cost.** None. A report that 0.3.0 has left stays if the robot has evicted the repeated copy before the upgrade, or if the lost copy's id is unknown.

**Test.** `repeated_put_ends_the_report_of_its_loss`, in `cairn-core/src/tests/status.rs`.
