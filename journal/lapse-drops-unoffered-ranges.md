# An upload stopped after its first ranges, in every pass

**Found** by the fault search, in the simulator: seed 7100210.

**How it showed.** An observation of 1.7 MB was never saved, although its robot passed a working satellite in every cycle. A second satellite, whose downlink was dead, held it and confirmed it at each pass.
The working one was offered two or three ranges each time, and then the link idled.

**Cause.** The dead satellite's lease expired before each pass of the other, so the robot queued the observation as a probe when that link opened. It then also counted as newly lapsed.
`repeat_uploads` withdrew its unoffered ranges, to queue it again at the priority of a lapsed upload. The ranges that were already offered made it count as queued, so nothing replaced the withdrawn ones.

**Wrong guesses.** That the working satellite renewed a lease for the ranges that it had, and that it refused the rest. A trace of its decisions showed that the rest was never offered.

**Fix.** `repeat_uploads` gives the queued ranges their new priority, and withdraws nothing. No other withdrawal is followed by a submission of the same payloads to the same link. It has no cost.

**Test.** `lapse_keeps_the_unoffered_ranges_of_an_upload_in_progress`. Without the fix, 2.3 of its 60 MB are offered.
