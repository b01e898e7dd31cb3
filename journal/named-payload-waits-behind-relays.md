# A named payload waits on a satellite that is full of relays (open)

Found by the answers tester, a model, on real processes: eleven robots with intents, two satellites of 12 MB, 40 MB to replicate, and no terrestrial link.

**How it showed.** In three further runs, named payloads arrived after 0.4 to 2.2 cycles, but one after 7.7. Most other intents waited for 9 to 11 cycles.

**Cause.** A copy that a station still needs outranks every delivery, in a satellite's store and on a link. While such copies fill a satellite, it takes nothing for robots.
Promise 4 skips items for which the receiver has no space, but the manual says that named payloads are fetched before any other.

**Why it stays open.** Any space for a named payload is taken from a needed copy. That delays promise 5, and after a station's loss that the satellite has not heard of, the copy may be a last one.
A reserved share of the satellite has lost last copies before. No other fix was tried.

**Test.** `named_payload_gets_space_on_a_satellite_that_is_full_of_relays`, in `cairn-core/src/tests/eviction/relays.rs`, is expected to fail.
