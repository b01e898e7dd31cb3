# New uploads ended a comparison with a station in an outage

**Found by** a tester of the fixes for catching up, a model, by reading. The tester of object storage, a model, showed it on real processes.

**How it showed.** A station returned from downtime while the holder of the newer observations had an outage. New uploads made up the count in the holder's summary, and the station listed
20 of 30 saved observations as the whole archive. Unverified packs had the same effect.

**Cause.** A station learns what it lacks from receipts, and the holder could sign none.

**Fix.** The summary says that its author holds such payloads, and which stations have receipted all of them. A station that starts waits unless it is one of those.
A flag alone would have made every restart wait for the end of every outage.

**Test.** `archive_outages::new_uploads_do_not_stand_in_for_payloads_that_a_peer_holds_and_cannot_sign` in cairn-core.

**Cost.** Two fields in the summary. A station that starts while both it and a peer cannot read the same payloads catches up until one can. A peer on 0.3.0 sends neither field.
