# Some observations never reached a station while another stayed full

**Found** by the fault search, in the simulator: seed 420 of `--stressors permanent-faults,combined-faults`.

**How it showed.** Four stations have no terrestrial links, and the satellites hold 17 to 33 MB. One station's disk is full for good. At each of four run seeds, five or six of 240 saved observations missed their deadline at a healthy station, and at least one had not arrived 60 cycles later.
Without that fault, all are everywhere within 17 minutes of their save. Rule B did not report it, because it counts the copies for the full station as needed. The search's convergence rule did.

**Cause.** A full station counts as running, so the others keep loading the satellites with all that it lacks. Those copies never left, and outranked large observations that another station lacked.

**Fix.** As for [a dead station](dead-station-starves-intents.md), a satellite protects a copy only for a station that can take it. The free space in the station's last health record decides that, for each copy, so no threshold defines "full".
That alone left seed 7109666 failing: in each pass, the copies for the full station displaced a staged delivery within seconds. An offer of copies that no station can take therefore displaces only unreserved cache.

**Cost.** After a passing shortage, a satellite protects that station's copies again only once its next health record has arrived. The other entry has the measurement.

**Test.** `small_satellites_relay_to_the_other_stations_while_one_stays_full`, and the scenario 7109666-copies-for-a-full-station.
