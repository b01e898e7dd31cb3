# Links in the bundle brought another fleet's observations into an archive

**Found by** a tester of the fix for [hidden packs](mount-hides-packs-of-stopped-station.md), a model, on real processes.

**How it showed.** A machine had been a station of a trial fleet. With the real fleet's bundle copied over the old one, an empty data directory and a new archive,
it listed the trial's 5 observations, answered queries with them, and its peer counted them as missing.

**Cause.** The links of every other claim counted as packs beneath the mount, and were copied. A pack of the station's own archive is indexed without a check of its signatures.

**Fix.** The name of a directory of links starts with a hash of the fleet and the station. A start deletes the links of other owners, and copies none.

**Test.** `hidden_packs::the_links_in_a_reused_bundle_directory_bring_in_no_pack_of_another_fleet` in cairn-archive.

**Cost.** None.
