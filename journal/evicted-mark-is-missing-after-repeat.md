# A mark seemed lost among 2,000 evicted corrections

A tester of the clients, a model, compared a robot's `superseded_by` with a station's after 2,000 corrections had been evicted. One mark of 2,968 was missing. A second model traced it on real nodes. It is no bug.

**Cause.** The robot had evicted the corrected notes too, with their headers, and the script then put them again. A node keeps a mark only while it holds the corrected observation. The missing correction had left together with the notes.
The rows of the earlier ones were still there, because only the next deletion of headers removes them.

**Evidence.** In two runs, the notes were in no answer before the repeat, and the missing correction was among the 13 that the robot had held until their eviction. In two runs in which queries kept the notes longer than every correction, no mark was missing.

[answers.md](../docs/answers.md#corrections) states the condition.
