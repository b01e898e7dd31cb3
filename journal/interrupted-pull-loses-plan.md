# A pull whose output failed lost the directory's plan

Found by the operator tester, a model, on real processes of 0.3.0.

**How it showed.** With a full or closed standard output, `fleet pull` replaced the directory's plan, and wrote no `unpublished-plan-NUMBER.csv`.

**Cause.** The command wrote that file after the replacement and after its report.

**Fix.** The pull writes and syncs the file before it replaces the plan, and prints its warnings first.

**Test.** `pull_itself_writes_the_plan_that_it_replaces` in `cairn-operator/tests/operator/backups.rs`.

**Cost.** None.
