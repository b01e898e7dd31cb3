# A pull during a rollout deleted areas from the fleet

**Found by** the tester of the operator's tools, a model, on real processes.

**How it showed.** The operator published 600 areas at one station, and pulled from another whose link had ended after the first page. The next publication left 74 areas on every node.

**Cause.** A pull took the station's areas if their highest page version was at least the directory's. The first page makes them equal, so the pull signed the station's mixture of new and old pages as a later manifest.

**Fix.** The station's areas also need a page that is new to the directory.

**Rejected.** Taking the highest version of each page. For two directories with different areas, that gives a mixture which neither has signed.

**Test.** `rollouts::pull_from_a_station_with_some_pages_of_the_areas_keeps_all_of_them` in cairn-operator.

**Limit, by reading.** Pages have no ancestry. If a station has part of a second directory's later areas, and lacks pages of the earlier ones, a pull still takes its mixture, and prints the changes.
