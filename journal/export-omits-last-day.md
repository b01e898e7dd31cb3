# An export until a date left out that day

Found by a tester (a model) on real processes of 0.5.0.

**How it showed.** `cairn export --since DAY --until DAY` exited with 0, and omitted 24 of 24 observations, although its bounds are inclusive. `27-01-11` was the year 27, and `14:30:00` a duration.

**Cause.** A date was its first instant wherever it stood, and both parsers took more forms than were meant.

**Fix.** As the inclusive end of `export` and `entries`, a date is its last millisecond. A year needs four digits, and a duration has no colon. `fleet retract --until` is documented as exclusive, and is unchanged.

**Test.** `cairn/tests/operator/exports.rs`.

**Cost.** A script that passed the next day's date as `--until` now gets that day too.
