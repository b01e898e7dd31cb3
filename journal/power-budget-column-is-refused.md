# An extra column for a power budget was refused

Found by a tester of the fix, a model, with `cairn fleet add --from`. `Power budget (W)` was refused as a misspelt `download_bytes_per_day`, which 0.3.0 ignored. So was `pathLossDb` in a plan.

**Cause.** [The check for similar names](column-name-is-misread.md) acts on one word.

**Fix.** A name that also has a word of another quantity, such as `power` or `dB`, is ignored. Any other stays refused, because an ignored budget does more harm than a message.

**Test.** `a_column_of_another_quantity_is_ignored` in cairn-operator.
