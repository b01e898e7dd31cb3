# A relayed page of an abandoned directory locked a robot out of a node of 0.3.0

Found by a tester of the fix for [unpublished robots](unpublished-robot-enrols-itself.md), a model, on real processes. That fix caused it.

**How it showed.** A station's bundle had the page of an enrolment that was never published, and the backup gave that index to `scout`. A satellite of 0.3.0 that had missed both pages linked with a station, and refused `scout` from then on.

**Cause.** The superseded page was sent ahead of the announcement. Release 0.3.0 ignores it only if it has the current page already. Otherwise it keeps both, knows no marks, and lets the lower version win.

**Fix.** A page with an entry that yields its index is sent behind its current version.

**Test.** `page_with_a_yielding_entry_is_relayed_behind_its_current_version` in `cairn-operator/tests/operator/backups.rs`.

**Cost.** Up to 9 KB more per such page and link, until the operator has pulled and published.

**Superseded.** The order and its test are gone, because nodes no longer link with 0.3.0.
