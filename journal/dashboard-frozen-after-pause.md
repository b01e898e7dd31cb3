# The dashboard showed a frozen answer as current

Found by the dashboard tester, a model, in Chromium against real nodes. After a pause of the node of 3.5 s, a new hazard was absent for up to 58 s, beside "known as of 0 s ago". The node table froze too.

**Cause.** The delay after a refresh was twenty times its duration, and a pause below the limit of 30 s counted as the cost of the query. A query that really is costly, or that followed a costly one, was just as old without saying so.

**Fix.** The cost is the shortest of the last three durations, and a new query forgets it. That alone leaves a costly answer up to a minute old, so the answer and the node table show their age once it exceeds 5 s. The age comes from the wall clock of the browser, which also runs while a laptop sleeps.

**Cost.** A costly query runs three times before the page backs off.

**Test.** In tests/test_dashboard_accuracy.py, and failing on 0.3.0: `test_a_pause_of_the_node_does_not_delay_later_refreshes` and `test_a_part_that_is_rarely_refreshed_shows_its_age`.
