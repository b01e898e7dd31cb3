# On the slowest links, the first payload could lose a race against bulk messages

Found by a developer, a model, in a packet trace of daemons in one process.

**How it showed.** At 4.8 kbit/s, published as 2 Mbit/s, the first payload took 21.1 s in place of 16.4 s, in 5 of 90 passes.

**Cause.** One packet carried both the reply to the offer and the ACK that freed the [window of one packet](upload-buries-first-reply.md). If the sender woke before the payload had been read, bulk messages took the window.

**Fix.** Such a window stays closed for 250 ms after the ACK. None of 40 passes was late, and the worst took 16.9 s.

**Test.** `only_a_window_of_one_packet_pauses_after_an_acknowledgement`, in `cairn-node/src/link/congestion/opening.rs`.

**Cost.** About a tenth of such a link in its first 30 s.
