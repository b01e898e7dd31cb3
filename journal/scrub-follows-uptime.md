# A robot that ran two hours a day was not scrubbed weekly

Found by the second storage tester, a model, on real processes. A wrong byte in 1.2 GB of unsaved data was not reported after 8 days.

**Cause.** Each minute of uptime read a fixed share of the store. The scrub's position was also saved only by other commits, so an idle robot read the same payloads after each start.

**Fix.** The node saves the time up to which the scrub has done its share, in `scrub-time`, after a commit of the position. Each step reads what is due since then, up to 256 MiB or twice the regular step. A cycle takes six days, because the share of a night is read only on the next day.

**Cost and limits.** The scrub of a full store reads a sixth more. A node with data syncs three times more per ten minutes. To keep the week, a store needs about a minute of uptime a day per 1.5 GB.

**Test.** `a_full_store_is_read_within_every_week_whatever_the_daily_uptime` in cairn-node
