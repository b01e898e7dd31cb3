# A satellite kept its space for relayed copies, and refused last copies

Found by the regression test of 141123, in the simulator, at run seed 5, right after uploads began to leave four fifths of a small satellite to needed copies (1b62110).

**How it showed.** Both stations were wiped. In two passes, a robot offered two last copies to satellites with 8 MB of custody and over 25 MB of capacity, and was refused. Then the robot was wiped too.

**Cause.** The share gave way to a last copy only if the satellite had a void receipt that listed it. It had none for these, although the robot knew.

**Wrong guesses.** The urgent announcement of losses, which had landed just before, and the withdrawal of replicated relays.

**Fix.** The share is gone. A flag in the offer, by which the robot marked its last copies, was written and dropped: a tester, a model, had meanwhile found that the share also [stops large uploads](needed-copies-stop-uploads.md),
and that needed a third exemption. Its only gain was less lateness on very small satellites.

**Test.** `silent_remaining_station_causes_no_violation_at_any_run_seed`, which failed with the share.

**Cost.** See [the change that added it](uploads-evict-small-needed-copies.md).
