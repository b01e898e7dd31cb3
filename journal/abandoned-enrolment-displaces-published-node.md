# An abandoned enrolment of 0.3.0 locked out a published robot

Found by a tester of [the relaying of pages](manifest-as-function-of-pages.md), a model, on real processes. That change caused it.

**How it showed.** Release 0.2.0 enrolled `spare`, one robot got a bundle with that page, and the directory was lost. `scout` got the index from the backup, was published, and saved.
When the robot with the page linked, the stations refused `scout`, and its next put was not saved. Under 0.4.0 it was. A robot can hold such a page for years, so its upgrade alone would do this.

**Cause.** An entry without a state won by its lower version, and only the withholding had kept its page from the fleet.

**Fix.** It yields to a published entry. `fleet publish` also marks the nodes without a state, so that those in service keep their indexes against both kinds of rival.
The mark is a new field. Release 0.4.0 would read a new state as none, find the merged entry changed, and warn of an old backup. And the missing state [tells whose a period is](unnamed-period-hides-winner.md).

**Not fixed.** A node that was never published still loses to an earlier abandoned enrolment on all nodes, where under 0.4.0 it lost only on those that had the page. A node in service and an old backup result in the same two pages, and there the earlier one must win.
Nodes of 0.4.0 that get the relayed page keep their order until a pull and a publication.

**Tests.** `published_node_keeps_its_index_against_an_abandoned_enrolment_of_an_early_release` in `cairn-operator/tests/operator/clashes.rs`. The one after it is expected to fail.

**Cost.** Two bytes per node of an early release, whose pages the first publication sends again. Until that publication, such a node loses to a backup that was published at a station which lacked it.
