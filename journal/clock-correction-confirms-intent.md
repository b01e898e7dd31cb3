# A corrected clock confirmed an intent that no station had heard of

**Found** by the answers tester, a model, on real processes.

**Symptom.** A station confirmed a demand while the robot's clock was an hour ahead. The clock was corrected, and the robot declared another intent without any link.
After 2,993 s that intent had `is_known_to_station` true.

**Cause.** A station confirms a demand by repeating its `issued_at`, and the robot compared that with the intent's `declared_at`. Both are readings of a clock that had stepped between them.

**Fix.** The robot persists the `issued_at` of its last 256 demands, and for each intent the first that had it. The confirmed value must equal one of those.
Confirming by the record's version would have needed a new field, which stations of 0.3.0 do not send.

**Cost.** An entry of at most about 2 KB and the intents' names, on a robot with intents. After a crash or the upgrade, an intent can stay unconfirmed until a station confirms the next demand.

**Tests,** in `cairn-core/src/tests/status.rs`: `demand_from_a_fast_clock_confirms_no_later_intent` and `confirmed_demand_outlasts_any_number_of_later_ones`.
