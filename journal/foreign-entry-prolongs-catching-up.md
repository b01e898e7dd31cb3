# A file server's own directory kept a station catching up

**Found by** a tester of the fix for [unchecked packs](restart-skips-unchecked-packs.md), a model, on real processes.

**How it showed.** `packs/` had a `.snapshot` that the station could not read, or a dangling link. After a restart the station refused listings, although it could read every pack. 0.3.0 lists.

**Cause.** Each start waits for a complete listing, and the listing of a directory descended into every entry.

**Fix.** Below their prefixes, the names of all objects are numbers or hashes up to the first dot. The listing skips other entries, which can hold no object.

**Test.** `rollbacks::an_unreadable_entry_that_can_hold_no_object_leaves_the_listing_complete` in cairn-archive.
The test of an incomplete listing had used such an entry, and uses an unreadable `packs/00` in its place.

**Cost.** None.
