# A robot of 0.3.0 gets the summaries of thin scans at each request (open)

Found by a tester of the fix for [scans at the edge of an area](summary-without-footprint.md), a model, by reading and then on real processes. That fix caused it.

**Symptom.** A robot scanned 400 lines without width, each over 3 km long, about 45 km from another robot's intent. That robot ran 0.3.0, and received 3.8 KB more than
an upgraded one at each request. With 1,000 polygons of 1,250 by 330 m, there was no difference.

**Cause.** A sender files a summary under the zone of the cells that it touches. Release 0.3.0 drops the footprint and uses the covered cells, of which a thin line has few.
If that gives a smaller zone, which the robot does not request, it omits the summary from its list of what it has. By the code, an upgraded robot does the same
with a summary that it got through such a node, until that expires.

**Why it stays open.** A sender would have to file each summary under both zones, and choose by the receiver's release. That was judged from the code, and not built.
Undoing the fix would make `known` wrong for good, whereas the repeats end with the upgrade.

**Test.** `the_summary_of_a_thin_line_has_one_zone_with_and_without_its_footprint` in `cairn-model/src/header_codec/tests.rs` is expected to fail.
