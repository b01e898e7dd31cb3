# A test of the cluster read a disk while a fault replaced it

Found by a tester of the dashboard, a model, on a busy machine.

**How it showed.** `each_fault_takes_effect_and_every_promise_holds` panicked with "data directory … was never initialised".

**Cause.** It counted payloads 0.8 real seconds after a rollback was due, and 1.8 s after a wipe, whether or not they had finished. Its counting also blocked the task that plays the faults.
With a `cp` that waits a second before it restores a snapshot, it failed in that count.

**Fix.** The launcher calls the test just before and just after it replaces the data, while the node is down. The faults, times and assertions are the same, and it passes with that `cp`.

**What remains.** These tests allow 0.8 real seconds for a first payload, so a machine that withholds its cores for that long still fails them.

**Not explained.** `full_stores_archive_the_most_valuable_observation_first_and_the_least_valuable_too` has failed once. It passed 46 more runs in which random nodes were frozen for up to 70 scenario seconds at a time.
Each link to a station gets the whole backlog in order, so two stations cannot explain it. The test prints the satellite's events if it fails again.
