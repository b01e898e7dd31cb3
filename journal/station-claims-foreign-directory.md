# A station or satellite accepted another fleet's directory

**Found by** a tester of the fix for read errors, a model, by reading. A test of the store reproduced it.

**How it showed.** A directory of 0.3.0 without its index was indexed by the station or satellite of the same name in another fleet.

**Cause.** Only records whose source is the node itself counted as evidence, and only a robot has those.

**Fix.** Every record counts whose source has the name or the index of a member. The directory is refused if there is one, and none of the first 256 has a valid signature.

**Test.** `ownership::a_station_or_satellite_refuses_the_records_of_another_fleet_without_an_index` in cairn-store.

**Cost.** The node's own directory is refused if it has neither `owner.json` nor an index, and all those records have keys that are newer than the bundle. The error says to copy the current manifest.
