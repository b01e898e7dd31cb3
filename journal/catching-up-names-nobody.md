# A station stayed `catching_up`, and named nobody

**Found** by the custody tester, a model, on real processes. The core tester, a model, found two more triggers.

**Symptom.** A wiped station had compared state with both peers, and one of them went down while it was restoring retired streams. The other finished the job.
The station held 40 of 40 observations for ten cycles, with `missing_count` 0 and listings at 503. No warning said which station to repair or revoke.

**Cause.** The status named only the stations that had not been compared. The station also waits for one whose summary says that a restoration is unfinished,
or counts more observations than the station knows of. A summary of a station that is down can also name a signing round that is too old to be listed, which reads as an unfinished restoration.

**Fix.** The status names those stations too. It leaves out one that is restoring on an open link.

We did not end the wait when the counts agree, as the tester suggested. Equal counts do not show equal sets, and the station that is down may hold the only copy of a retired stream.

**Cost.** None. The wait itself is unchanged.

**Test.** `station_names_a_compared_station_whose_observations_it_still_awaits`, in `cairn-core/src/tests/combined_faults/restored_stations.rs`.
