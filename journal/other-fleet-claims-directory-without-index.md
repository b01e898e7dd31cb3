# Another fleet claimed a directory without an index

**Found by** a tester of the fix for a store's identity, a model, on real processes.

**How it showed.** A robot of another fleet, with the same name, started on a directory of release 0.3.0 whose index was lost. It wrote its
fleet into `owner.json`, and the directory's own robot was refused from then on.

**Cause.** Without `owner.json`, only the manifest in the index told the fleet, and no manifest counted as a match.

**Fix.** With neither, the first 256 records tell. The directory is refused if one has this node's name as its source, and the fleet has signed
none. Records of other sources prove nothing, since the bundle's manifest may be older than they are. So a station or satellite still accepts
such a directory.

**Test.** `ownership::the_directory_of_another_fleet_is_refused` in cairn-store.

**Cost.** None for a directory with `owner.json` or a stored manifest.
