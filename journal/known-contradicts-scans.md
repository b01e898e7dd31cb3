# `known` valued withdrawn scans, and missed those in a narrow polygon

**Found** by models: two leads of the testers of answers, and two more in reading the code for them.

| Wrong in `known`, and so in `estimated_recall` | Cause | Fix |
| --- | --- | --- |
| A superseded scan had value. A robot with it, and without the valid scan, had full recall. | Values were summed before corrections were read. | It counts without value. A query that has one reads its area a second time. |
| Most scans in a strip with one or two cell centres were missing. | A summary counts by the cells of the ground. | The ground of a narrow polygon has the cells that its boundary crosses, as that of a route does. |
| A held scan beside a route or small polygon counted as missing for ever. | Its summary covered a crossed cell, and its payload did not match. | A summary does not count if its held payload shows that it does not match. |

A scan at the edge of a wider area needed [a footprint in its summary](summary-without-footprint.md).

**Test.** `a_superseded_scan_adds_nothing_to_the_known_value` and `known_has_the_scans_in_a_narrow_polygon_and_not_the_held_ones_beside_it`
in `crates/cairn/tests/faults/answers.rs`.

**Cost.** A query keeps the summaries of missing payloads in memory, and looks up their corrections. It was not measured.
