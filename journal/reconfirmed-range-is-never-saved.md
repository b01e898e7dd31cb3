# A range that an undelivering satellite confirmed again was never saved

Found by the fault search, in the simulator, in its first 300 seeds with faults that never end (seed 25 of `--stressors permanent-faults`).

**How it showed.** A robot met a satellite with a dead downlink and a working one in every cycle. One observation of 1.3 MB was unsaved after 60 cycles.

**Cause.** The observation had gone up in ranges, and its first three chunks were only on the dead satellite. At every lapse of the lease, that one answered "held" for its chunks, and the robot
offered the working satellite only the rest, which it held too. The lease went to whichever confirmed the last range, so [the blame for a lapse](restarting-carrier-keeps-upload.md) fell on the wrong satellite.

**Fix.** A range that a satellite had before the offer counts only on that link. If the link confirms all the rest, a lease starts as before. Otherwise the next carrier is offered that range.

**Designs that were dropped, by reasoning.**
- Chunks per holder: a robot meets another satellite at almost every pass, so a large payload would start again each time.
- Ignoring "held" altogether: an item whose remaining ranges every carrier holds would get no lease, and so never lapse.

**Test.** `range_that_a_satellite_only_confirms_again_goes_to_the_next_unless_it_completes_the_upload`, and the regression `25-reconfirmed-range`.

**Cost.** By reading: a range whose acknowledgement was lost, or whose holder restarted, can be uploaded once more.
In 60 simulated fleets with one payload of 2 to 20 passes, 1 to 6 satellites, restarts, wipes and outages, every payload was saved. Six were saved 1 to 4 cycles later than before, each after the wipe of a satellite.
