# The check of an answer, and the ROS 2 package

## The check

The examples took a low `covered_share` of thaw holes for unknown ground. Holes cover almost no ground even where all
are known, and the members that do say so, `complete_through` and `lacks_history`, were read by no example.

- **In the clients, not the node.** Limits belong to the caller, and one answer can be checked against several. The cost is
  three implementations, which share one file of cases.
- **Not a list in Python.** A list of shortfalls is true when the answer is unsafe, so `if answer.check_limits(...)` would
  have driven exactly then. The result is true only when every limit is met.
- **A claim from the future fails.** On a robot that restarted in 1970, every claim has a negative age, which is below any
  `max_age_s`.
- **A misspelled kind, and a query without distinct kinds, fail.** Otherwise nothing would be checked.

httpx bounds each read, not a call. Shrinking that bound before each attempt still lets a slow response run over, so a call
with a timeout runs on its own thread.

## The keepout mask

The first plan was to publish -1, unknown, for stale ground. Nav2's `KeepoutFilter::process` skips such cells, so they would
read as clear. Unverified ground therefore has a cost, by default the lethal one, and the bridge publishes a closed mask as it stops.

A correction that withdraws a hazard has the hazard's kind and position, so it would close the same cells again. Treating
a correction of radius 0 as a withdrawal would erase a point hazard whose position was only corrected. The package requires the
explicit property `withdrawn`.

The bridge polls with queries and not watches. Freshness changes with time alone, and the mask's ground changes as the
robot moves; a query of that ground takes a few milliseconds.

The third-party `rclpy` wheels make every Python of their environment execute itself again with a new `LD_LIBRARY_PATH`,
which the browser and GDAL of the other tests would inherit. They have their own environment.
