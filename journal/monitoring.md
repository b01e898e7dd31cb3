# Watching a fleet from its stations

A station's `/metrics` described only that station, so nothing could tell that a robot had gone silent.

**Ages, not timestamps.** The usual advice is to export a timestamp and subtract it from `time()`. We export ages on the station's clock instead:
the rules then work on a cluster whose clock is accelerated, and a report's time is corrected once, in one place, for the API, the dashboard and
the metrics. A report counts as no newer than its arrival, or a robot whose clock is a day ahead could never look silent.

**Free space.** Reports had only `used_bytes`, and a healthy robot's cache keeps that near 100%. The alert needs what eviction cannot free, so
reports now carry the cache's size.

**The save rate.** The growth of a station's archive looked like enough, but a lone station keeps ingesting while nothing is saved. The robots'
release counters are true, but arrive an hour late, and stop when the robots go silent. The count comes from the receipts that the station holds.

**Replication lag.** The age of the oldest unreplicated observation needs the time at which each was saved, which no node keeps, and capture times
would count a robot's backlog as lag. Each scrape instead intersects the unreplicated set with the one that it remembers, and starts anew when
that is empty. The result is a lower bound, which is the right side for an alert. It costs one bitmap.

**Missed passes** are counted by the node itself. A station could infer them from the plan only for passes that carried an upload.

**Testing the real rules on real nodes.** A real Prometheus would need hours, or rules with other durations than those that we ship. The test
scrapes a cluster at 1,500 times real speed for four of its hours, and replays the scrapes through `promtool` at the nodes' own times. It takes 11 s,
and asserts the exact set of alerts, so a rule that fires for a healthy node fails it too.
