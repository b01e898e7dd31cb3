# Every start began under the manifest of the enrolment

Found by the operator tester and both core testers, all models, on real processes of 0.3.0.

**How it showed.**

- A restarted robot counted a revoked station's receipt, and released another robot's last copy.
- Restarts deleted claims after any revocation. With a bundle from the time of an undone revocation, they deleted pending hazards, and a station then made claims without them.
- A station's restart made every station that was enrolled later catch up.
- The upgrade from 0.2.0 left the headers of later kinds in no block, so stations never sent them, and claimed completeness.

**Cause.** The store and the state machine were built from the bundle's manifest. The newer pages in the index were applied only as the state machine's first actions, after its start had reviewed custody and headers.

**Fix.** The daemon applies the pages of the index and of the archive before it builds the state machine. It verifies them, and ignores those of another fleet. If they change the kinds, it opens the store a second time.
A migration indexes every stored header again, which repairs directories that 0.3.0 has migrated. If the manifest lacks some of their kinds, each opening with more kinds repeats that. A table of those kinds was tried first, and its page made a migration fail on a full disk.

Reading the index before the store opens would save the second opening. It was rejected because that read has no lock, no correction of pages and no salvage, so a damaged index would again start under the old manifest.

**Tests.** `start_releases_nothing_on_the_receipt_of_a_station_that_was_revoked_since_the_enrolment` in `cairn/tests/operator/restarts.rs`, and
`headers_that_a_migration_could_not_index_are_indexed_once_the_manifest_has_their_kinds` in `cairn/tests/storage/upgrade.rs`.

**Cost.** The upgrade reads all stored headers once. A start opens the store twice if only the index has a change of the kinds.
