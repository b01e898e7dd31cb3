# A station that restarts during two outages stays catching up

**Found by** a tester of the fixes for outages of the archive, a model, on real processes. **Open.**

**How it shows.** The object stores of two stations are down, and one restarts. It refuses listings until either works, although it holds every observation. Release 0.3.0 lists them.

**Cause.** A start waits until it has receipted what a peer holds and cannot sign, and it cannot sign what it cannot read.

**Why it stays.** Its void receipts do not show what its present disk holds, so a fix needs a new record that lists unreadable payloads. Without the wait, a restored station lists its backup as whole.

**Test.** `tests/cases/two_outages_prolong_catching_up.py` is expected to fail.
