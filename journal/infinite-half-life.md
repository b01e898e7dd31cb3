# `half_life_s = inf` stopped `plan publish`

Found by the operator tester, a model, on real processes. The kinds file was accepted and published. Then `plan publish` and `status --fleet` failed, and `weight = 1e308` broke `cairn query`.

**Cause.** JSON has no infinity, so the node sent null for a required number.

**Fix.** A kind limits its half-life and weight to 10¹², and `max_age_s` to four times that. Refusing `inf` would have left fleets that have already published it broken, and "never ages" is a reasonable wish. A kinds file with a larger weight is refused, because limiting it would change the ratios between kinds.

**Test.** `a_kind_that_never_ages_has_numbers_that_json_can_hold` in cairn-operator, and `misspelled_keys_and_columns_are_refused` in cairn
