# A missing segment file was written again once its payloads were back

**Found** by the core tester, a model, on real processes. Release 0.3.0 has it too.

**Symptom.** A robot started without the file that held five unsaved hazards, and downloaded them again. After its next restart it created that file anew for five puts.
Restoring the old file, as the manual allows, destroyed them.

**Cause.** A start reserves the segments of the absent records, and forgot a record once its payload was held again.

**Fix.** One such record remains for each segment while its file is missing or short, on every role. It raises no warning.

**Cost.** A file that never returns leaves its 16 GiB of addresses unused, which takes no disk space.

**Test.** `a_missing_segment_stays_reserved_after_its_payloads_are_held_again`, in `cairn-store/tests/store/read_errors.rs`.
