# An import trusts an outdated index over zeroed segments (open)

Found by a tester of the fixes, a model, on real processes. It passes without its trigger.

**How it showed.** The import of a killed robot's directory without `index.sqlite-wal`, and with a zeroed segment, exited with 0 and 0 of 6 observations, in 2 of 2 runs; 0.3.0 does too. So did one after the robot had rebuilt a lost index.

**Cause, from the code.** The extraction compares the records with the bound in `generation` only if there is no index, and a rebuild overwrites that bound.

**Fix.** None has been tried. Comparing always should cover the first case.

**Test.** None yet.
