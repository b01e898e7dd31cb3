# `node --check` passed an archive that the start refused

Found by the operator tester, a model, on real processes. With a new `[archive]` whose directory did not exist, the check said "can run".

**Cause.** The check only parsed the location.

**Fix.** For a location that the station has not used, it makes the start's checks that need no write: the directory exists and is writable, the bucket exists, the claim is this station's, and no other packs lie there. An object store that does not answer gives a warning, as it prevents no start.

**Cost and limits.** The check reads from a new location. It cannot tell whether credentials permit writing to a bucket.

**Test.** `the_check_refuses_an_archive_location_that_a_start_would_refuse` in cairn
