# A revocation from a backup reverted the areas

Found by the operator tester, a model, on real processes of 0.3.0.

**How it showed.** With areas of several pages, any change that was signed from a restored backup removed the areas that had been added since. An up-to-date station accepted it.

**Cause.** Decoding orders the pages of areas by version, so the next change encoded them in another order, and signed all of them with a new number. Stations and pulls judge areas by that number.

**Fix.** Pages of areas are signed only if the set of areas has changed. Decoding in the order of the pages was rejected: demands name areas by position, and nodes of 0.3.0 would number them differently.

**Test.** `change_from_a_backup_does_not_sign_its_old_areas_again` in `cairn-operator/tests/operator/backups.rs`.

**Cost.** None. A revocation resends no areas.
