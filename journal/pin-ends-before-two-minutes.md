# A download displaced a listed payload before two minutes

**Found** by the core tester, a model, from a lead of the answers tester: after 113 to 115 s.

**Cause.** Pins within 15 s share a group, which expired with the first of them.

**Fix.** A group lasts 15 s longer.

**Test.** `a_pin_that_joins_a_group_lasts_its_whole_time` in `admission/eviction.rs`.

**Cost.** A pin lasts up to 135 s.
