# A robot that restarted often never saved some of its puts

Found by the custody tester and the answers tester, both models, on real processes of 0.3.0.

**How it showed.** A robot without a satellite that restarted every 0.8 cycles handed nothing to a carrier in ten cycles. One that restarted between passes sent
73 MB of a 14 MB payload, and no station got it. One that had entered a polygon and deleted the intent stopped getting its hazards after a restart.

**Cause.** The time of the last connection, the acknowledged chunks and the regions of withdrawn intents were in memory only.
Reading every field of the robot found more: the handovers, the interrupted uploads, the probe, and the time of the last save. Without the last,
each start looked like the end of an outage and extended every overdue lease, so no lease of such a robot lapsed.

**Fix.** All of these are stored. Of the withdrawn regions, those that contain the robot are forgotten last; four further withdrawals used to displace the entered one.

**Tests.** In cairn-core: `tests/custody/progress.rs`, and `robot_demands_the_ground_that_it_has_entered_after_further_withdrawals_and_a_restart`.

**Cost.** One write at the first start, one at the end of each link to a robot, and one per 5 minutes of a link. Chunks are written as leases are, at the end of a pass or
after 5 minutes, so a crash in mid-pass repeats that pass's ranges.
