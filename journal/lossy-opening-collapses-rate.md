# A loss at the opening of a link collapsed its rate

Found by a developer, a model, in a packet trace of daemons in one process.

**How it showed.** At 40 to 45% loss, about one pass in 100 uploaded nothing in 30 s, on an open link of 2 Mbit/s that carried its downloads.

**Cause.** The dialer sends its first 7 KB at once, and the peer can read none of it while the last flight of the handshake is lost. One small packet of that round was acknowledged later, so the round counted as measured, and the rate fell to 467 bytes a second.
The ACKs for the downloads used all of that, so no further round could raise it.

**Fix.** A round of which no full packet has arrived counts as an outage, and leaves the rate.

**Test.** `round_of_which_only_small_packets_arrive_leaves_the_rate`, in `cairn-node/src/link/rate/tests.rs`.

**Cost.** A link that slows until it drops every full packet of a round is measured in a later round.
