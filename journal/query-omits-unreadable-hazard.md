# A station's query omitted unreadable hazards under a fresh claim

**Found** by the core tester, a model, on real processes. Release 0.3.0 has it too.

**Symptom.** Five old hazards had headers above 384 bytes, which only their records held. One query met a passing `EIO`, or a changed byte.
It listed none of them, with `catching_up` false and `complete_through` at the present.

**Cause.** The read removed each payload, and the query repeated its scan without them, as after an eviction. It took `catching_up` from a snapshot that preceded the removals.
A concurrent query had the same gap between a removal and the next snapshot.

**Fix.** The store counts each removal before it takes effect, and the driver acknowledges it once the snapshot shows it. A query, a listing or a STAC search on a station counts as
catching up unless every removal up to its end was acknowledged at its start. Asking the state machine after the read, as listings did, misses a payload that is back by then, and makes queries wait.
Robots and satellites need no such check: their claims concern the table of headers, whose entry replaces the payload as pending.

**Cost.** An answer that overlaps any removal on a station has no claim.

**Test.** `tests/cases/damaged_header_omits_hazard_under_claim.py`, and `cairn-store/tests/store/unreadable_headers.rs` for the count.
