# Retracting part of a gap failed a station's checks on all ground

Found by a tester (a model) on real processes, before any release had it.

**Symptom.** Three stations had a gap of two holes, and the operator retracted the first. One station and its robot then passed no check, 450 km away, and did not recover.

**Cause.** A state names its station's gaps. Two stations had both holes in one entry, which stayed a gap. The third had the first hole in an entry of its own, now retracted.
It counted only unretracted entries as known, so it lacked an alias of the other states that nobody could supply.

**Fix.** The aliases of retracted entries count as known too. If the retraction is undone, they are gaps again.

**Test.** `a_station_lacks_no_retracted_gap_that_another_lists_with_an_unretracted_one` in cairn-core.

**Cost.** One more set of the list's aliases in memory.
