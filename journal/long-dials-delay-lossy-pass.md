# Longer dials delayed a fast link with a high loss

Found by a tester of the fixes, a model, on real processes. [The fix for jammed links](abandoned-dials-jam-slow-link.md) caused it.

**How it showed.** At 2 Mbit/s and 40% unpublished loss, after 18 to 29 s in which only one direction worked, 6 of 72 first payloads took over 20 s, and at most 68 s.

**Cause.** Five failed dials counted as a jam, so the next five lasted 20 s and doubled no datagram. A failure alone does not tell a full queue from a loss or an outage.

**Fix.** The socket watches what arrives for each dial. Dials are stretched only once two answers have arrived after their dials were abandoned, which no outage causes.
A small packet that precedes the answer shows that the answer was lost, so a long dial then ends after 0.3 s, and the next is short. An abandoned dial also stays silent after the peer's ACK has changed its destination id.

With daemons in one process at speed 1, and that outage: 10 of 120 passes were late at 40% loss before, and 0 of 120 at 42% after, the worst at 16.2 s. The second figure includes [the probes](lossy-link-stalls-after-opening.md).

**Failed attempts.** Stretching after one late answer, or repeating nothing in a stretched dial, did not open a pass under 3 kbit/s. The short dials have filled its queue by then, and so have the acceptor's repeats and its own dials.

**Tests.** `dials_stay_short_while_only_the_downlink_works` and `dial_whose_answer_is_lost_is_replaced_before_its_timeout`, in `cairn-testbed/tests/links/loss.rs`.

**Cost.** The socket decodes the header of each handshake datagram, and remembers 1,024 dials.
