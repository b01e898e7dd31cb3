# One unreadable put made a robot's listing and export fail

Suspected by the author of [the fix for queries](unreadable-put-fails-all-queries.md), and reproduced on real processes by a tester of that fix, a model.

**How it showed.** A robot could not read one unsaved put with 900 bytes of properties. Its listing gave status 500, also with `partial=true`, so `cairn export` could copy none of the intact ones.

**Cause.** Only the record has a long header, and the listing failed with the read. `cairn export --payloads` also ended at the first payload that the disk could not read.

**Fix.** The listing takes such a header from the table of headers. If that lacks it, the page is partial: a request with `partial=true` gets the others, and any other gets status 503 with the cause.
Leaving it out silently was rejected, because an export would then succeed without the data. An export goes on after an unreadable payload, and ends with status 1.

**Tests.** `tests/cases/unreadable_put_fails_listing.py`, and `a_listing_takes_an_unreadable_header_from_the_table_or_is_partial` in `crates/cairn-store/tests/store/unreadable_headers.rs`. The fix has no cost.
