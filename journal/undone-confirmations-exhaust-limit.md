# Undone confirmations used up the limit of 1,024 ids

Found by a tester (a model) on real processes of 0.5.0.

**How it showed.** After a wrong list of 1,024 ids was confirmed and undone, no id could be confirmed again, and the error advised confirming the whole stolen robot.

**Cause.** The limit counted undone entries, which stay so that no old backup revives them.

**Fix.** It counts the ids that are confirmed at present. Undone entries are bounded only by the size of the page of settings, at over 10,000, and that error names them.

One entry for "all earlier confirmations of this robot are undone" would remove the bound. Release 0.5.0 would ignore it, and go on trusting a thief's observations.

**Test.** `undone_confirmations_do_not_count_towards_the_limit` in `cairn-operator/tests/operator/backups.rs`.

**Cost.** Each undone id adds about 60 bytes to the page of settings, up to 900 KB.
