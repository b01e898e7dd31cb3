# A limited query differed from the exhaustive one

**Found by** a tester, a model, on real processes (the first), and by the seeded comparison of [the runs](query-runs.md) (the second). The third was known in theory, and a test now constructs it.

## An id was listed twice

A robot repeated 500 puts that it had evicted, and a limited query listed 503. The keys of a row depend on its length, which includes the alias, so two rows of one id could lie under keys of different levels. Runs removed repeats only within a key.
A header could likewise count as pending beside its payload.

A row now counts only if no payload of its id has a lower level. It stays outside the run, and so counts again if that payload is deleted. Only headers and rows under coarse keys need the search.
Choosing the keys without the alias was rejected, because stored rows keep theirs. The format of runs has changed, so a station builds them again after the upgrade.

## A redundant scan was listed by one path only

The proof that a scan is hidden gave up after 1,024 squares, and the scan then counted as visible. Hidden scans shorten the proofs of later ones, and only the exhaustive path has them all. 3 of the first 125 seeds differed.

Without any bound, the result depends on no hidden scan. But a parked robot with 50,000 scans would then test each along its whole boundary. So a square now costs a scan 8, plus 1 for each earlier scan in it, up to 512, of a budget of 2^19.
A scan with few rivals gets 60,000 squares, which cover the boundary of one that is 500 m wide, and one in a deep stack gets 1,024 as before. A budget for the whole query was rejected: a watch ranks only a neighbourhood, and would differ more often.

The tolerance is deleted from the comparison. All 192 seeds of each kind, 18,432 answers, were then equal, and so were 80 unused ones after the changes below.

## The share of a source under `max_bytes`

A source claims the bytes of its most valuable items that fit in half of the limit. An item that no answer lists can lower that claim, by displacing a larger one, and so make room for another source. The pruner now selects such items while a claim can bind.

## A held scan just before `since`

A tester saw a satellite count up to four more known observations than a station with the same data. A summary's time is rounded up, so the exhaustive path took a held scan from the second before `since` for a missing one.
It now leaves out such a summary if it has the payload, as the runs did. `rare_cases::a_held_scan_from_just_before_since_is_not_known_by_the_rounded_time_of_its_summary` shows it.

## Tests

In cairn-node, `rare_cases::a_repeated_put_under_keys_of_another_level_is_one_observation`, `an_unlisted_entry_that_lowers_the_bytes_that_its_source_claims_makes_room_for_another_source`,
and `runs_give_the_exhaustive_answer_on_many_histories`, which now runs in CI on the three seeds. In cairn-model, `cover::tests::a_hidden_footprint_does_not_change_the_result_of_a_later_one`.

## Cost, and what remains

CPU time of a query with `limit: 20` on a real station of the dev profile, in three rounds on a busy host:

| 30,000 scans | Before | Now | Scans that count, before and now |
| --- | --- | --- | --- |
| At random in a valley | 22, 19, 20 ms | 18, 14, 15 ms | 586, 586 |
| Of a parked robot, with 0.3 m of noise | 970, 910, 943 ms | 993, 927, 857 ms | 467, 93 |

The two paths can still differ in a redundant scan whose boundary almost coincides with those of hundreds of others, or of another that is over 500 m wide. No seed shows that; a test in `cover.rs`, which is expected to fail, shows the wide scan that counts as visible. Above 200,000 visible scans, counts still include some without proof, as the manual says.
