# One unreadable put made every query of its area fail

**Found** by the core tester, a model, on real processes. Release 0.3.0 has it too.

**Symptom.** A robot had an unsaved put with a long header, whose record gave `EIO`. Every query of that area got status 500.
The same error failed each batch of header copies that included the put, so the robot's later headers stayed out of its table.

**Cause.** An unreadable sole copy stays in the index, and the readers of many headers passed the error of one on for all.

**Fix.** A query takes such a header from the table of headers. If that lacks it too, as for a scan, the answer leaves the observation out, and has no claim for its kind if that is distinct.
A watch adds it once a retry has read it. A batch of copies skips it, and the state machine schedules it again.

**Cost.** A listing that includes such a put still fails, since it could not otherwise say that it is incomplete.

**Test.** `cairn-store/tests/store/unreadable_headers.rs`, `header_of_an_unreadable_put_is_copied_again_later` in `cairn-core/src/tests/combined_faults/disk_errors.rs`, and `tests/cases/unreadable_put_fails_all_queries.py`.
