# A clash of enrolments withheld an unrelated retraction

Found by a tester of the fix for [superseded pages](superseded-page-does-not-spread.md), a model, on real processes. Release 0.3.0 relays no superseded page at all.

**How it showed.** The lost directory and the restored one each enrolled a spare robot. A robot that had missed a retraction still listed the note after five cycles on a link to a station that applied it.

**Cause.** A node relayed no superseded page if any of them gave an index to another node or kind than the highest version.

**Fix.** It withholds only the page that clashes. A page of retractions clashes if it has a period of 0.3.0, which names no source, for a contested index.

A page of a revocation had the fault that the withholding prevents. It has its own key, so it reaches every node, and it took the index from a node with another name. It only adds its node as a displaced one.

**Tests.** In `cairn-operator/tests/operator/backups.rs`: `clash_withholds_no_change_of_another_page`, `period_that_names_its_source_only_by_a_contested_index_is_not_relayed` and `page_of_a_revocation_takes_no_index_from_another_node`. On real processes: `tests/cases/index_clash_withholds_retraction.py`.

**Cost.** The other pages travel on every link until the operator has pulled and published.

**Superseded.** The withholding and its tests are gone: [every needed page is relayed](manifest-as-function-of-pages.md).
