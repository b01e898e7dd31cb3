# A cluster's report blamed the forecasts

**Found** by a tester (a model), who compared a large cluster with its simulation. The cluster charged much of its missed value to "demand not predicted", and the simulation to unlikely areas.

**Cause.** Only the simulator records forecasts. The analysis took their absence for a forecast that lacked the area.

**Fix.** A cluster states that it has none. What it missed for an area that was not yet declared has the cause `forecast_unknown`. The other causes do not depend on forecasts, and stay.
Logging each forecast would give the finer causes, but would add to every robot's event log for one figure of a test run.

**Test.** `run_without_recorded_forecasts_blames_no_forecast`.
