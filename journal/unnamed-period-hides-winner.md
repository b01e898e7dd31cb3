# A period that 0.3.0 had retracted hid the hazards of the index's winner

Found by the developer of [the relaying of pages](manifest-as-function-of-pages.md), and reproduced by a tester, both models. Release 0.4.0 has it too.

**How it showed.** Release 0.2.0 enrolled `rover` in one copy of the operator's directory, and `scout` with the same index in another, which also retracted a period of `scout`.
Once the pages met, real processes listed 0 of the 5 hazards of `rover`. They now list 5.

**Cause.** Releases up to 0.3.0 name a period's source only by index, and nodes applied it to the index's owner. That was also wrong if such a release had enrolled only the loser.

**Fix.** Those releases cannot sign a manifest with a later entry, so the period belongs to a node without a state of publication. If the index has one such node, it gets the period.
If it has several, either copy could have signed the same bytes, and no node can tell. The period then retracts nothing, the index counts as unconfirmed so that its possibly false observations hide no other robot's, and the status warns.
A pull into the directory that has the period names it. So does a repeated `fleet retract --source`.

| Option | Why not |
| --- | --- |
| Apply it to both, and withhold the claims | It stops every robot until the operator acts. A false hazard stops only those near it. |
| Choose by the period's number and the versions of the pages of members | A page has the version of its last change, not of the enrolment, and both copies can be in use at once. |
| Also doubt the periods of a clash that 0.4.0 has pulled | The operator has published them as the owner's, and an upgrade would undo them. |

**A second bug.** A pull numbered its own changes before it took the station's pages. If those were ahead of the clock and of the directory, the undo of the unnamed period lost to the period.

**Tests.** The three that start with `period_without_a_name` or `period_that` in `cairn-operator/tests/operator/clashes.rs`.

**Cost.** While a period is ambiguous, its observations are listed, and those of the index's owner rank last. Nodes of 0.4.0 apply it to the owner.
