# `node --check` refused a full robot that could start

**Found by** a tester of upgrades, a model. The tester of the operator's tools, a model, repeated it on real processes.

**How it showed.** A robot of 0.3.0 had filled a disk of 200 MB with 3,245 unsaved observations. The check asked for 7.7 MB, with 1.3 MB free. The start succeeded.

**Cause.** The check assumed that a migration rewrites every page. Those since 0.3.0 write only new tables, single rows and the blocks of headers.

**Fix.** For an index of 0.3.0, the check and the eviction at a start count on 0.24 MB and three pages per block of 64 headers.

**Failed attempt.** Twice the size of the tables of headers still refused that robot.

**Test.** `the_check_asks_a_robot_of_the_previous_release_only_for_the_space_that_its_start_needs`. In 33 runs with 0 to 3 MB free, every node that passed the check started.

**Cost.** The figure remains an upper bound: with 3,000 headers it is 0.82 MB, and the start worked with 0.23 MB.
