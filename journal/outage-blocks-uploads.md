# A station in an outage kept an origin from uploading to others

Found by a tester of the fix for receipts in an outage, a model, on real processes. That fix had caused it.

**How it showed.** One station had 10 observations only in packs, and its archive was unmounted. The origin had open links to it and to two healthy stations, which
had received nothing after 1,500 s. Release 0.3.0 saved them in 4 s.

**Cause.** A robot skips an upload that the peer of another open link holds. The void receipt had turned spare copies, which are exempt, into repeated uploads.
The first guess, that the station's own failing offers reserved the payloads at its peers, was wrong: it returns those grants at once.

**Fix.** A station's copy does not replace a repeated upload, or one that a station has named.

**Test.** `station_that_holds_an_upload_under_a_void_receipt_does_not_keep_it_from_other_links` in `crates/cairn-core/src/tests/custody.rs`.

**Cost.** A robot that has a link to a station and another at once may send such an upload on both.
