# A passing read error on the index caused a rebuild

**Found** by the core tester, a model, on real processes. Release 0.3.0 has it too.

**Symptom.** Reads of a running robot's index failed for one second. It rebuilt the index, and so lost its pending hazards, its claim and its clients' cursors.

**Cause.** A running store marked the index as damaged for a media error too. A start waited only if the error reached the control records, and SQLite's integrity check
reports a page that it cannot read as a finding, which counted as damage.

**Fix.** After a media error the node restarts, and that start reads the whole index, whatever its size. A start rebuilds for any media error only once it has lasted for 5 minutes.
Running on without a restart was rejected: the state machine does not repeat a failed load of items.

**Cost.** A dead sector anywhere in the index keeps the node down for 5 minutes, unless the operator runs `cairn repair --rebuild-index`.

**Test.** `a_media_error_on_the_index_of_a_running_store_causes_a_restart_but_no_rebuild`, in `cairn-store/tests/store/read_errors.rs`, and `a_media_error_during_the_integrity_check_is_not_taken_for_damage`, in `cairn-store/src/index/vfs.rs`.
