# A published page that clashed with an old backup waited for a pull

Found by a developer, a model, while fixing [the other pages](clash-withholds-retraction.md). Release 0.3.0 relays no superseded page at all.

**How it showed.** The lost directory and the restored one each added a node or a kind. A node that had missed the first page never got it, nor the keys and values in it, until the operator pulled and published.

**Cause.** The lower version won a clash, and nothing told a page that was in force from that of an abandoned bundle. So nodes relayed neither.

**Fix.** Entries are [marked as pending or published](unpublished-robot-enrols-itself.md). A clashing page is relayed if its entry is published, or if exactly one of the two is pending, which then loses on every node.

**Superseded.** The page still waited if both entries were pending. Now [every needed page is relayed](manifest-as-function-of-pages.md).

**Cost.** An abandoned bundle's page reaches the stations, which warn, and refuse the next publication until a pull.
