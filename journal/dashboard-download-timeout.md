# A slow download from the dashboard failed after a minute

Found by the dashboard tester, a model, in Chromium against real nodes. 20 MB at 2 Mbit/s never completed.

**Cause.** One timeout covered a request and its whole body.

**Fix.** Each chunk of the body restarts the timeout, for every request of the page.

**Test.** In tests/test_dashboard_accuracy.py, and failing on 0.3.0: `test_a_download_that_makes_progress_outlasts_the_timeout`. `test_a_download_without_progress_fails` keeps the timeout itself.
