# No undo returned to the key before last

Found by the operator tester, a model, on real processes of 0.3.0.

**How it showed.** After two `fleet replace-key`, no number of `--undo` returned to the key that the robot still had, so it stayed cut off.

**Cause.** An undo exchanged the last two keys.

**Fix.** An undo moves the current key to the front, so each goes one key further back.

**Test.** `undos_return_to_each_earlier_key` in `cairn-operator/tests/operator/bundles.rs`.

**Cost.** With three or more keys, a second undo does not revert the first.
