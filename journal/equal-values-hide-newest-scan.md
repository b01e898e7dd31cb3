# Equal values hid the newest scan

**Found** by four testers, all models. The answers tester saw watches that never reported a narrow scan inside a wide one, if both
were stamped "now". The second core tester saw a clock 1,024 weeks ahead omit the newest scan. The core tester and the operator
tester saw that a kind with weight 0 lists no scans at all.

**Cause.** The ranking compared values at the node's time. Those are equal when ages are clamped to zero, when the decay
underflows, and when the weight is zero. The wider scan won a tie, so the result changed with time, which a watch does not expect.
A scan without value could not be a maximum.

**Fix.** Within a kind, scans are ordered by `log2(importance) + captured_at / half_life`, which has no clock and no weight.
Values still decide the order of the answer.

**Test.** `the_newest_scan_is_listed_at_any_age_and_weight` in `crates/cairn/tests/api/consistency.rs`, which failed before the
fix.

**Cost.** A candidate takes 16 more bytes while its query runs.
