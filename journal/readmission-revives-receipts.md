# A readmission revived the receipts of a replaced disk

Suspected by the custody tester, a model, from reading 0.3.0, and shown in the state machine.

**How it showed.** A station's disk failed, and the operator revoked it. The operator then undid the revocation before the station had announced its new disk. An origin counted the old receipts again,
and released observations that one station held.

**Cause.** A receipt counted whenever its station was not revoked and its last known incarnations record allowed it. That record may date from before the revocation.

**Fix.** A station's incarnations record has the number of the manifest that last readmitted it. Its receipts count only under a record with that number. No clock is compared.
A record of 0.3.0 has no number, and counts as before, so that a fleet with such a station goes on saving.

**Test.** `receipts_of_a_readmitted_station_count_only_once_it_has_confirmed_its_disk` in `cairn-core/src/tests/manifest_order.rs`.

**Cost.** After `fleet revoke --undo`, the station's receipts count one round trip later.
