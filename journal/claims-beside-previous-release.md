# Claims during an upgrade from 0.4.0

**Problem.** Stations of 0.4.0 publish no [states](claim-horizons.md), and counted as silent. An upgraded station claimed only once all but one were upgraded, so an operator could not check one before restarting the next.

**Decision.** Receipts list all that a station has saved, so they stand for its state. They have no period, and get their time from the order of records on a link:
what the station had signed arrives before its next health record, and before its reply to a request. Its incarnations record supplies the loss, and its summary the retired streams. A new field of the health record tells the releases apart.

| Option | Result |
| --- | --- |
| Count a station of 0.4.0 as heard, without evidence | Not built. A cut-off station would claim the present again, for as long as an upgrade lasts. |
| Health records alone | Not built. They are 10 minutes apart, which every claim would lose. |
| **Also a request per period on each link** | Chosen. It costs one summary per period and link, until the peer is upgraded. |

**Results.** A model upgraded one station after another on real processes, at a cycle of 200 s, once per network, and put a hazard after each step.

| Terrestrial links | From the restart to a claim | Robots' checks that passed | Their `max_age_s` |
| --- | --- | --- | --- |
| A mesh of 4 | 3 to 22 s | All | 400 |
| A ring of 6 | 13 to 564 s | All | 3,600 |
| None, 4 stations | 791 to 1,449 s, also for the last station | All | 3,600 |

**Cost.** Beside an unlinked station of 0.4.0, a claim is up to 10 minutes older, and a silent station is reported that much later. One that cannot read some payloads counts as silent.
A satellite can bring a health record without its author's newest receipts, if that station presumes all others connected. So without terrestrial routes this evidence is weaker than a state.

**Tests.** `cairn-core/src/tests/previous_release.rs`.
