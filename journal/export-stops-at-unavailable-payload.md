# One payload with status 503 cost a whole export

**Found by** a tester (a model), on real processes. No release had it.

**How it showed.** With one corrupt local copy during an outage of the archive, `cairn export --payloads` wrote no file. Release 0.5.0 wrote all 30 rows.

**Cause.** That download [now gets 503](unchecked-pack-gets-404.md), and the export went on only after 404 and 500.

**Fix.** A 503 that outlasts the retries leaves a row without `payload_path`. Each takes 4 s, eight at a time, so more than 64 in succession end the export.

**Test.** `test_an_unavailable_payload_costs_no_row` in `tests/test_export.py`.

**Cost.** An export of packed payloads during an outage takes about half a minute to fail.
