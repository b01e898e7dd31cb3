# A published page that clashed with an old backup waited for a pull

Found by a developer, a model, while fixing [the other pages](clash-withholds-retraction.md). Release 0.3.0 relays no superseded page at all.

**How it showed.** The lost directory and the restored one each added a node or a kind. A node that had missed the first page never got it, nor the keys and values in it, until the operator pulled and published.

**Cause.** The lower version won a clash, and nothing told a page that was in force from that of an abandoned bundle. So nodes relayed neither.

**Fix.** Entries are [marked as pending or published](unpublished-robot-enrols-itself.md). A clashing page is relayed if its entry is published, or if exactly one of the two is pending, which then loses on every node.

**Not fixed.** The page still waits if both entries are pending, or if a release up to 0.3.0 added its entry and the other is not pending. The same two pages then result whichever of the two is in service, so relaying could lock that one out everywhere.
Relaying only its other changes, in a message that takes no index, has not been tried.

**Tests.** In `cairn-operator/tests/operator/backups.rs`: `node_gets_a_missed_kind_or_enrolment_whose_index_is_contested`, and `node_gets_a_missed_page_whose_contested_index_neither_copy_has_published`, which is expected to fail.

**Cost.** An abandoned bundle's page reaches the stations, which warn, and refuse the next publication until a pull.
