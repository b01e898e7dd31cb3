# A write error inside a payload was ignored

**Found** by the core tester, a model, on real processes. Release 0.3.0 has it too.

**Symptom.** A station's segment file refused writes for 1.5 s in the middle of an upload. Nothing was logged, the station was not catching up, and the open link offered the payload again only after 607 s.

**Cause.** A reception stores its verified prefix, and reported that as a success whatever had ended it. [The earlier fix](unwritten-payload-is-not-missing.md) saw only an error in the first chunk,
although a disk that fills usually fails in a later one.

**Fix.** On every role, the receiver reports the prefix and then the error, be it one of the disk or an invalid chunk. The next offer is granted only the rest.

**Test.** `tests/cases/write_error_inside_payload_is_ignored.py`. `FAULT=full` shows it with `ENOSPC`.
