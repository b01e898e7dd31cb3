# A bucket's listing ended early, timed out, or failed for one key

**Found by** a model, with a mock of S3.

**How it showed.** A server sent `IsTruncated` without a continuation token, and `cairn import` exited with 0 after 20 of 40 observations. A rebuild and a catch-up used the same listing.
Short, slow pages shared one timeout of 15 s, and the key `packs//` failed every listing.

**Cause.** `object_store` 0.14.3 does not parse `IsTruncated`, hides the pages in one stream, and fails a page for one key that is no path.

**Fix.** Cairn requests each page itself, with its own timeout, and ends only when a request that starts after the last key finds no other. If the server ignores `start-after`,
a request for one key shows whether it gives tokens; otherwise the listing is incomplete. It halves a page with an invalid key until that key is alone, and continues after it.

**Rejected.** Listing each of the 256 prefixes costs 256 requests, and still trusts each end. Rewriting the responses needs an HTTP client and an XML parser of our own.

**Test.** `paged_listing::tests` runs 160 combinations of server and keys: each is complete or fails. `listings.rs` covers a rebuild and a catch-up.
`bucket_listing_is_incomplete` in `tests/cases` fails on 0.4.0 for each of the three causes.

**Cost.** One more request per listing, and about 20 per invalid key. A server with neither tokens nor `start-after` no longer works, even for an archive of one page.
