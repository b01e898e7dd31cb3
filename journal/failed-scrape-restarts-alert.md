# One failed scrape restarted an alert's three hours

Found by the dashboard tester, a model, on real nodes whose scrapes promtool replayed. A station caught up for 4.5 hours and missed one scrape every 2 hours, and `CairnCatchUpStuck` never fired.

**Cause.** A failed scrape ends a station's series, and with them the rule's waiting time.

**Fix.** The three rules that wait on one station's series read the last value of 10 minutes.

**Test.** "a failed scrape restarts no waiting time" in tests/alerts_test.yml.
