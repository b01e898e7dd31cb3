# What captures had evicted was downloaded in every cycle, or never again

**Found** twice on real processes: the repeats by [the sixth audit](audit.md), and the refusal by the answers tester, a model. Release 0.3.0 has both.

**Symptom.** A robot of 20 MB that queried and captured 3 MB in each cycle downloaded 34 of its intent's 80 payloads again in each.
Another robot filled up with captures out of contact. After those were saved, it declined all 8 payloads of its intent for good, even when the intent named them.

**Cause.** Free space alone decided whether a robot declined what it had evicted. The headroom that a put makes after a query counted as free,
although the next captures take it. Saved captures did not count, although any download may displace them. Only the names and times of intents were compared.

**Fix.** The robot notes the most space that custody has needed in the last cycle, and the best score that custody has displaced. It takes the evicted payloads
again once free space and payloads of under half that score exceed this need by an eighth of its capacity. Within a cycle of an expected entry the need does not count,
and an entry that comes that near, or a change of ground, kinds or ids, ends all refusals. It never declines a named payload that custody has displaced.

**A wrong guess.** Scores of different rankings are hard to compare. The noted score therefore decays with its kind's half-life, and the approach of an entry,
which raises the weight of its ground, is handled apart.

**Tests.** `cairn-core/src/tests/eviction/captures.rs`.

**Cost and limits.** After a backlog, the payloads of a distant entry return one cycle later. A robot that is offered a declined payload ranks its cache, at most every 30 s.
A restart, or a new `expected_at`, still lets the robot download them once more.
