# A new disk never gets a hazard that has been pending for over 8 days (open)

Found by a tester of the fixes, a model, on real processes. It passes without its trigger.

**How it showed.** One station listed the hole. A wiped one ended its catching up without it, and passed `check_limits`, as did a robot behind it, in 2 of 2 runs. With 5 days it gets the hole. Under 0.3.0, every node omits it.

**Cause, from the code.** 3701603 keeps such a header, but stations exchange only the headers within their retention, and the receiver's own claim ignores that limit.

**Fix.** None has been tried.

**Test.** `tests/cases/old_pending_hazard_misses_other_nodes.py` is expected to fail.
