# A plan of 2,400 bit/s delayed its own correction

**Found** by the links tester, a model, on real processes.

**Symptom.** A forced plan stated 2,400 bit/s for half-duplex passes. A satellite's link to a station that had the correction closed and reopened every 5 s. The correction took 50 s at speed 1, and had not arrived after four passes at speed 5.

**Cause.** QUIC uses the shorter of the two idle timeouts, which was the station's 5 s. The satellite derived its keep-alive interval from its own, 85 s, and its pacer was silent for longer than 5 s.

**Fix.** A dialer sends a keep-alive after at most 4 s, whatever its plan says. The correction then arrives in the first pass, after about 40 s at the stated rate.

**Cost.** On an idle link with a round trip above 0.6 s, up to 120 bytes every 4 s.

**Test.** `link_stays_open_while_only_the_dialer_takes_it_for_very_slow`, in `cairn-testbed/tests/links/conditions.rs`.
