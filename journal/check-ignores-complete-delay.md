# A check passed without a hazard that was twice as old as `max_age_s`

Found by a reviewer of the design, and shown on real processes by a tester. Both are models.

**Symptom.** One station had no terrestrial link, and nothing failed. 77 of 92 answers there passed without a saved hazard, under a claim that looked 30 s old.

**Cause.** A state counted until the plan could bring the next. The extension showed only in `complete_delay_s`, which no check read.

**Fix.** A horizon is the state's time. The plan's delay now only keeps the status and the alerts quiet between two states. Subtracting it in the clients would have left every deployed robot wrong.
`CairnClaimsStopped` also needs too many unheard stations, because old claims are now normal in such a fleet.

**Test.** The two tests in `simulator/claims.rs` whose states travel by satellite, now without any allowance. The tester's script: 0 of 91 false passes, and 14 true ones.

**Cost.** Without terrestrial links, no entry has a claim of the last hour. See [claims-without-guesses](claims-without-guesses.md).
