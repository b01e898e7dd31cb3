# A station that restarts during two outages stays catching up

**Found by** a tester of the fixes for outages of the archive, a model, on real processes.

**How it showed.** The object stores of two stations were down, and one restarted. It refused listings until either worked, although it held every observation. Release 0.3.0 lists them.

**Cause.** A start waits until it has receipted what a peer holds and cannot sign, and it cannot sign what it cannot read.

**Resolution.** The refusal is right. The station cannot know that it holds everything: its disk may be a backup, and [its own archive may have newer packs](rollback-ignores-newer-packs.md).
So it waits for its own object store whatever the state of the other, and a record that lists unreadable payloads would not shorten that.

**Test.** `tests/cases/two_outages_prolong_catching_up.py` checks that the station refuses during its outage, and lists everything after it although the other store stays down.

The cause remains where both locations work, and [each refuses a pack](two-refused-packs-prolong-catching-up.md).
