# Retracted pending headers on every role

**Problem.** [The earlier fix](undo-loses-pending-hazard.md) kept retracted headers only in each station's own index, and published no entry for them. If the stations lost their indexes or disks in turn during
a retraction, an undo restored neither the header nor a gap. A header that only satellites or robots had was gone too. With its origin destroyed, `check_limits` then passed without the hazard.

**Decision.** Three changes, each with its own gain in the state machine's tests:

| Change | What it ends |
| --- | --- |
| Stations publish retracted entries, and readers count them as gaps only after an undo | The wrong answer after stations' losses. Release 0.4.0 already reads such entries correctly. |
| Every role keeps retracted blocks in 1/32 of its table | The gap: a satellite or robot returns the header. |
| For one retention after an undo, restored headers do not expire, and go to satellites and stations at any age | The loss after a retraction of over 8 days, when no station knows of the header and so none asks for it. A satellite extends that to the old headers that a robot sends it. |

On real processes, with two stations rebuilt or wiped in turn, both stations and a robot now list the hole and pass the check (1 run each).

| Rejected | Why |
| --- | --- |
| Sending retracted headers to the stations during the retraction | A retraction must end a flood's traffic. |
| An entry without aliases for the retracted part of an oversized list | Readers take it for a gap even while it is retracted. That part is now published only after the undo. |

**Cost.** Up to 1/32 of each table, and the retracted entries in each station's summary until their payloads arrive. Robots and satellites cannot tell which headers are archived, so they keep those too.

**Limit.** A header that no station has stored, and that exceeds the share of every node that has it, is dropped without a gap. No claim has covered it, and keeping it would let a flood keep its space.

**Tests.** `stations_that_lose_their_tables_in_turn_during_a_retraction_have_a_gap_after_its_undoing` and `an_undone_retraction_restores_a_pending_header_that_no_station_has_had`.
Two older tests required that satellites and robots keep no retracted header. They now require the share, and that no such header travels.
