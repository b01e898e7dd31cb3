# Some observations never reach a station while another stays full

**Open.** Found by the fault search, in the simulator: seed 420 of `--stressors permanent-faults,combined-faults`.

**How it showed.** Four stations have no terrestrial links, and the satellites hold 17 to 33 MB. One station's disk is full for good. At each of four run seeds, five or six of 240 saved observations miss their deadline at a healthy station, and at least one has not arrived 60 cycles later.
Without that fault, all are everywhere within 17 minutes of their save. Rule B does not report it, because it counts the copies for the full station as needed. The search's convergence rule does.

**Cause,** by reading only. A full station counts as running, so the others keep loading the satellites with all that it lacks. Those copies never leave, and outrank large observations that another station lacks.

**Not tried.** Treating a station whose health record says that it is full as silent. After a passing shortage, that would delay its copies until its next record arrives, against promise 5.

**Test.** `small_satellites_relay_to_the_other_stations_while_one_stays_full`, which is expected to fail.
