# A claim about hazards did not cover their corrections of other kinds

Found by a developer, a model, who read what a node claims after it has [forgotten a correction](retracted-corrections-displace-mark.md).

**How it showed.** In the state machine's tests, a robot lacked a note that could correct a thaw hole, and its claim about holes reached back to the year 1.
It had deleted the note from a full table, or the note was past its kind's `max_age_s` and the ground was not declared. A query of holes would list the corrected one
as current, and pass `check_limits`.

**Cause.** Age limits and omissions applied by the header's own kind, but a correction can mark an observation of any kind.

**Fix.** A correction has the longest `max_age_s` of any kind, and its omission or deletion raises `complete_since` for every kind.
The index of headers does not say which are corrections, so this applies to every header of a coarse or the global zone.

**Cost.** A robot also gets the older headers of footprints over 930 m near it. That was not measured. One that it lacks limits the other kinds too.

**Tests.** `headers/tests/corrections.rs` in cairn-core.
