# One old summary withheld the history of every kind

Found by the answers tester, a model. After a kind became distinct, a robot that had every hazard of its site said `lacks_history` for days.

**Cause.** A sender counted each summary of that kind in a declared zone as an omission, and any omission there removed the whole claim of history. Zones are larger than the tiles that a station copies, so nothing replaced those summaries.

**Fix.** Only a header that the receiver has declined removes the claim of history. Such a summary still raises `since` for its own kind. That is safe because
[a claim covers headers](summary-claim-counts-for-headers.md) of each kind that it names: the station has copied the header of every payload in those tiles.
Replacing all old summaries at the station would have left those on satellites.

**Test.** `an_old_summary_in_a_declared_zone_does_not_withhold_the_history`.

**Cost.** None.
