# A station that refilled its disk hid that nothing was saved

Found by the dashboard tester, a model, on real nodes whose scrapes promtool replayed. A capture waited for over 2 hours while a wiped station fetched old observations, and `CairnNothingSaved` stayed silent.

**Cause.** The rule took a rise of any station's count of saved observations as progress.

**Fix.** Only a rise of the highest count is progress, among the stations that can be scraped. Leaving out stations that are catching up would have missed one that only lags.

**Test.** Two cases in tests/alerts_test.yml: a refill, and a lagging station that outlives the leading one.

**Cost and limits.** The alert [can fire while stations that lag go on saving](cut-off-leader-raises-nothing-saved.md).
