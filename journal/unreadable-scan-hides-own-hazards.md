# An unreadable scan hid a robot's own hazards

Found by a tester of the fix for [contested periods](retraction-hides-displaced-robot.md), a model, on real processes.

**How it showed.** A period of a displaced robot was retracted. The owner of its index had unsaved scans that its disk could not read, and listed 1 of its own 8 hazards.

**Cause.** The first read error ended the search for the sources of that index's streams. A stream without a source counts as retracted, so all streams after the unreadable one did.
A first attempt to show it on a station failed, because a station removes an unreadable record and reports no error.

**Fix.** The search goes on after an error, and is repeated until no stream fails.

**Test.** `tests/cases/unreadable_scan_hides_own_hazards.py`.

**Cost.** Each repeat reads one record of every unreadable stream. Such a stream has no hazard's header, and its captures in that period stay hidden until the record is readable.
