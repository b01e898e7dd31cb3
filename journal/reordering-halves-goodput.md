# Reordering halved a link's goodput

Found by a developer, a model, on real processes, by rerunning a script that delays each packet by 0 to 100 ms.

**How it showed.** The goodput was 0.48 of that without reordering in two of three runs, and 0.76 in the third. With fresh random delays, 3 of 24 passes carried 0.26, 0.44 and 0.70 of the link, and the others 0.92 to 0.94.

**Cause.** A dialer sends its first 8 KB right behind the last flight of its handshake. The peer cannot decrypt the packets that overtake that flight, and drops them.
The rate estimator's first round thus lost over half of its few packets, which it takes for an overload. It set the rate to what that round had delivered, 12 to 27 KB/s of 250, and took up to 25 s to probe its way back.

**A wrong guess.** ae92d35 was suspected, since it changed the handling of lost packets. But the traces show no part of it, and one run before it had 0.74.

**Fix.** A dialer's estimator ignores the packets that leave before its first acknowledgement.

**Failed attempts.** Doing so at both ends moved the estimator's seeded tests below their limits, and an acceptor has no such packets.

**Cost.** A dialer finds a slow link up to one round trip later.

**Test.** `packets_that_overtake_the_handshake_do_not_lower_the_rate`, in `cairn-node/src/link/rate/tests.rs`. Without the fix, its link runs at 5% of its rate for 20 s.
