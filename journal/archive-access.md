# Export and STAC

Both sit on the store's listing in order of arrival, so that paging misses no late upload. docs/archive.md has the timings.

**No further index.** A filter scans about 4.6 million rows a second, and finds a valley's 2,833 observations among a
million in 0.3 s. An index on time and position would add writes to every reception, and was not built. At a year's
550 million, a scan without a match would take two minutes (extrapolated), so stations keep bounds of time and position
per block of arrivals, and skip blocks.

**Export speed** is 58,000 rows a second. The client uses 4 s of CPU in 17 s, and requests the next page while it writes,
so the limit is the node's one thread per page. Its profile is flat (page reads 8%, index lookups 6%,
allocation 5%, JSON strings 5%), and it was left alone. Payloads arrive at 430–550 MB/s.

**Retractions.** The listing first gave no sign that an observation was retracted, so a miscalibrated sensor's data would
have reached an analysis. Leaving them out would make an export differ from the archive. They are included and marked.

**What real clients needed.**

- pystac-client stops at the first empty page. `intersects` and `ids` filter after the page is read, so the search reads on
  until it has a match or reaches the end.
- pystac-client sends `collections=KIND` to that collection's own `items` path. Refusing it as redundant broke
  `Collection.get_items()`.
- The geojson crate's conversion panics on a position with fewer than two numbers. A test of bad input found it, and such
  a position is now refused first.
- Unsupported extensions are refused, not ignored: an ignored `filter` looks like a result.

**Formulas.** Quoting a CSV cell does not stop a spreadsheet from evaluating it, so text gets a leading apostrophe. Numbers
do not, or every western longitude would become text.
