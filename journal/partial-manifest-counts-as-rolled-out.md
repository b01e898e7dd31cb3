# A node with some pages of a manifest counted as up to date

**Found by** two testers, both models, by reading and once in a run. The tester of the operator's tools, a model, repeated it on real processes.

**How it showed.** A station with 74 of 600 areas reported the newest `manifest_number`, so `CairnRolloutStalled` could not fire. `plan_number` had the same flaw.

**Cause.** Both were the highest version of any page. A manifest signs only its changed pages, so a node cannot tell what it lacks.

**Fix.** A report has the sum of the versions of the manifest's pages, which each new page raises, and the alert compares it with the stations' highest.
A plan states its number of pages, so `plan_number` is 1 less until all have arrived.

**Rejected.** A signed list of the pages. The operator's `cairn` of 0.3.0 refuses a directory with an unknown section.

**Tests.** `manifest_number_changes_with_the_last_page_and_the_version_sum_with_each`, `node_reports_the_number_of_a_plan_only_with_its_last_page`, and a case in `tests/alerts_test.yml`.

**Cost.** About 7 bytes per report. Nodes of 0.3.0 are judged only by their numbers. `manifest_number` itself still rises with the first page.

**Superseded.** The core's tester, a model, saw a robot list a retracted id for 3 s under the newest number. A [signed root](manifest-root.md) now lists the pages, and the sum serves only nodes of 0.4.0.
