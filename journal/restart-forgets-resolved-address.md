# A restart forgets the address of a host name

A documented limit, confirmed on real processes. **Open:** no fix has been tried.

**Symptom.** A robot that restarted while a station's name could not be resolved did not reach it in 30 s. Without its restart, it did.

**Cause.** The resolver keeps its last answers in memory only.

**Test.** tests/cases/restart_forgets_resolved_address.py is expected to fail.
