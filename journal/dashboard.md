# The dashboard

An operator needs to see 472 nodes and 1,200 areas from a station that may have no internet. Times are from a busy
32-core VM.

## No framework and no map library

`cargo install` must not need Node.js, and there are no map tiles offline. So the page is plain modules that are embedded
as they are, with types in JSDoc, and the map is one SVG with a transform. A bundled library was not tried.

Against a cluster of 472 processes, the page was complete after 1.2 s (3.3 s on the station's first view), a zoom step
took 9 ms, and sorting the node table 117 ms. The timeline is a column of that table, with one path per node and class of
contact, so that a robot's backlog and its next pass are on one line.

## Coverage age

Colouring the map needs the newest observation of every area.

| Option | Cost | |
| --- | --- | --- |
| Query each area | Reads the whole index at every refresh | Not built |
| Keep a table of ages | A write on the ingest path, and a rebuild after each change of areas or retraction | Not built |
| Read the last four arrivals of each index tile | 27 ms with 5,453 observations; 118–143 ms with 1,000,000 | Chosen |

Arrival order is not capture order, so the result can be too old, which is the safe direction. After two hours of the
472-node scenario with one capture in eight, it was older than the exact query in 16 of 230 covered areas, by at most 857 s.
A long backlog will make that worse, and was not measured.

The first request computes every area's cells: 1.4 s for the valleys, but about 15 s for 322 real watersheds. During that time
every area was grey, which reads as "never observed", so the legend now says that coverage is loading.

## What is unsurveyed

A valley with one new scan of 0.1% of its ground had the freshest colour. The default colour is now the scanned share, and a table has every area.

| Source of the shares | |
| --- | --- |
| The page queries each area | 1,200 requests a sweep, which compete with robots' queries for their slots. Not built. |
| A table of shares in the index | A write on the ingest path, and a second definition of coverage. Not built. |
| **The node runs the query's own code with `limit: 0`, for 250 ms a request** | It counts as a listing, and cannot disagree with a query. Chosen. |

We considered one colour for both, with the share as its opacity. But with the whole survey in view an area is only its outline, so the two are a choice.
An area whose share has not arrived is hollow, because the colour of its age would be the same fault.

At 1280 by 720 the coverage of nine default kinds filled the answer's panel. Kinds of scans of which nothing is known now share a line, and an open answer takes both rows of a low screen.
That hides two columns of the nodes, and a reload now keeps the query, so the answer needed a button that closes it.
Footprints are targets of the pointer only during a click, so that they hide no tooltip. The schedule had only 2.5 hours of the plan; it now adds each node's first later pass, and not a week of contacts.

## What the screenshots showed

- With the whole survey in view, a valley is about four pixels long, and a robot's marker hid exactly the valleys that had
  fresh data. Covered areas now get a wide outline at low zoom, and a click passes through markers.
- A label above an area's bounding box landed on the neighbour of a slanted valley. Labels are now centred, and overlapping
  ones dropped.
- Storage as a percentage read "0%" on every node. It now shows bytes.

## The token

A query parameter would reach logs, and a cookie would need protection from cross-site requests. The fragment reaches no
server, and the page moves it to session storage. With `trusted-types 'none'` the browser refuses `innerHTML`, so a later
edit cannot turn a name into markup unnoticed.

## Refreshing without rebuilding

Every refresh replaced the rows, so tooltips vanished, the focus was lost, and so was a click that spanned a refresh.

| Option | |
| --- | --- |
| A rendering library | It would have to be committed as a bundle, because `cargo install` cannot run npm. Those that use templates also need a Trusted Types policy. Not built. |
| Pause refreshes while the pointer is over the table | A frozen table that looks live is the fault that we were fixing. Not built. |
| Build the elements as before, and patch the page to match | 60 lines, and the views stayed pure functions. Chosen. |

A patch that moves a row with `insertBefore` still blurs it, so the siblings of the focused row move instead. A tooltip whose text
changes also closes, so an area's now has the time of its newest observation, not the age.

An open query is polled, not watched. A watch reports neither retractions nor evictions, and the ages would need their own timer.
The delay is 20 times the query's duration, as for the fleet. That made a frozen node look live for up to a minute, so the status,
which is cheap, has its own loop with a limit of 4 s.

A robot's page said "0 B unsaved" with 75 MB on board, because it summed health records, and a robot writes its own only when a link
opens. The node's own entry in `/v1/fleet` now comes from its status, and a missing report is "unknown" everywhere.

At 390 px, the first attempt let the answer's columns wrap. The screenshot showed `thaw_hole` on three lines, and the test for
clipped elements failed. Rows are now blocks of labelled values there.
