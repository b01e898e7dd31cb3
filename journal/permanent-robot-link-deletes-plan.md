# A docked robot's link deleted this week's plan

Found by a tester of the fix for [next week's plan](plan-start-deletes-passes.md), a model, on real processes. Release 0.3.0 has it too.

**How it showed.** Next week's file had ISO times, and listed the permanent link of a docked robot with its real start date. Published without `--start`, it deleted every remaining pass of the running plan, and needed no `--force`.

**Cause.** The file applied from its first pass, and every contact but one between stations counted as a pass.

**Fix.** A contact of over a day starts the file only if the file has no shorter one. Like a link between stations, it replaces only its own pair's earlier contacts.

**Test.** `permanent_link_of_a_robot_does_not_start_a_future_plan`.
