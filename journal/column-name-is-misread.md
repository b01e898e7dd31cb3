# Losses in percent were read as shares, and similar columns were ignored

Found by the dashboard tester, a model, on real processes. 0.3 under `Loss (%)` was signed as 30%. `halfDuplex`, `latencyMs` and `packetLoss` were ignored, and a robot with `download_mb_per_day` got no budget.

**Cause.** Names are compared by their letters and digits alone. The check for similar names split only at punctuation, and did not cover the budget.

**Fix.** A column that is read is refused if its name has `%`. The check also splits at capitals, and covers the budget.

**Test.** `a_column_in_percent_or_under_a_similar_name_is_rejected` in cairn-operator.
