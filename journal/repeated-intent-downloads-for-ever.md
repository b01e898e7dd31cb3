# A robot with a small cache downloaded the same payloads without end

**Found** by a tester of [the fix for evicted payloads](open-link-never-resends-evicted.md), a model, on real processes. That fix caused it; release 0.3.0 does not have it.

**Symptom.** A robot with a 24 MB store declared a valley of 80 payloads and 40 MB on a lasting link, and updated the intent's time every 12 s. It made 289 downloads in 300 s, at the link's full rate. Release 0.3.0 made 80.

**Cause.** Each demand made the sender forget what it had sent, and each new time made the robot forget what it had evicted. Every download then evicted the next one to be sent.

**Fix.** While a robot's demands name the same payloads and declared tiles in the same order, a link sends each payload at most twice in 10 minutes. The second time is for one that puts have evicted.

**Cost.** Under an unchanged demand, a payload that was evicted twice waits for the first demand after that period.

**Test.** `payload_is_sent_twice_at_most_in_a_period_in_which_only_the_times_of_demands_change`, in `cairn-core/src/link/tests.rs`.
