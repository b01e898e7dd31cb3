# A deleted pack, or damage before a restart, raised no alert

Found by the dashboard tester, a model, on real nodes whose scrapes promtool replayed. `archive verify` found a deleted pack whose payloads were still local, and `CairnPayloadsDamaged` stayed silent. So it did when a station restarted between finding a corrupt payload and the next scrape.

**Cause.** The rule read only the count of removed payloads, which is in memory.

**Fix.** It also reads two durable figures: `cairn_archive_damaged_objects_total` and `cairn_quarantine_files`.

**Test.** "damage raises an alert for a day also if it removes no payload, or a restart follows it" in tests/alerts_test.yml.
