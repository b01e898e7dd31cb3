# A dialer closed a slow link whose confirmation was on its way

**Found** by a tester of the fix for slow passes, a model, on real processes.

**Symptom.** On half-duplex passes at 30 kbit/s, published at 2 Mbit/s with 2% loss, the first payload took 5 to 26 s, and over 20 s in 3 of 20 passes.

**Cause.** A packet trace showed the link opening after 1 s, and the dialer closing it 3 s later for lack of a confirmation. That was waiting behind the duplicated flights of the handshake. The next dial then added its own to the queue.

**Fix.** The dialer also waits for the air time of 24 packets, which it estimates from the excess of the measured round trip over the published one. Eight such passes took 5 to 8 s.

**Cost.** On such a link, a lost last flight is noticed later, or by the idle timeout.

**Test.** `dialer_waits_for_the_confirmation_on_a_link_that_its_handshake_has_filled`, in `cairn-testbed/tests/links/dialing.rs`.
