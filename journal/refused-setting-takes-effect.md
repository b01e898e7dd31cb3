# A refused download budget or position took effect

**Found** by the core tester, a model, on real processes. Release 0.3.0 has it too.

**Symptom.** `PUT /v1/download-budget` got status 503 while syncs failed. The limit applied nevertheless, and survived a restart. `PUT /v1/position` did the same.

**Cause.** Both changed the state before the transaction, and a failed transaction is repeated.

**Fix.** A failed transaction undoes a change of the budget, as it does an intent. A reported position applies once it is durable, because the predictor cannot forget it.

**Cost.** A robot that cannot write keeps its last position.

**Test.** `refused_download_budget_changes_nothing` and `refused_position_changes_nothing`, in `cairn-core/src/tests/combined_faults/disk_errors.rs`.
