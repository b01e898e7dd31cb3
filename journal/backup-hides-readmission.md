# An old backup hid the number of a readmission

Found by a tester of the fix for [revived receipts](readmission-revives-receipts.md), a model, by reading. It was shown in a test of the merge, and not on real processes.

**How it showed.** A station was revoked and readmitted, and a manifest from before both got the highest version. The merged manifest had no readmission, so a node would count the station's receipts without its confirmation.

**Cause.** The merge took the number of a change only together with a different value, and both entries said "not revoked".

**Fix.** If neither entry is revoked, the merge keeps the higher number.

**Test.** `backup_from_before_a_revocation_does_not_hide_the_readmission`.
