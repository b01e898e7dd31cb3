# A revised plan cleared or hid alerts

Found by the operator tester, a model, on real processes. A revision reset the age of a robot that had never reported from 5 h to 0. A robot that it omitted had no series, so nothing said that its passes had ended.

**Cause.** Both gauges came from the present plan, which drops past contacts.

**Fix.** A station keeps the start of each node's first contact in `first-contacts.json`, once that has begun. A contact that has not begun is not kept, so postponing a deployment raises no alert. A node that had passes, or a robot or satellite that has reported, has 0 s of plan left when the plan omits it. Keeping one past contact per node in the plan was rejected, because every reader of the plan would see it.

**Cost and limits.** A station with a new disk counts from its present plan, which can delay `CairnNodeSilent` by three hours for a node that has never reported.

**Test.** tests/cases/revision_clears_alerts.py
