# A lost sole copy raised no alert if its record's head was destroyed

Found by the operator tester, a model, on real processes. The robot's status listed `unidentified-ADDRESS` under `lost`, while the station's gauge stayed 0. Nobody can read the status of a robot in the field.

**Cause.** The status adds the losses that only the store knows of. The report had only the state machine's.

**Fix.** The driver passes the store's count, and the report adds it to `lost_count`, so stations of 0.3.0 see it too. It is read before the first link can open, because a robot that restarts often signs only that report.

**Test.** tests/cases/lost_sole_copy_raises_no_alert.py
