# Two manifests with one number never met

A lead of a tester, a model, who saw two copies of the operator's directory sign the same number. Release 0.3.0 has it too.

**How it showed.** Each node kept the page that it had received first, with no warning. A retraction of one copy never reached the nodes that had the other's page.

**Cause.** A number is the time in seconds, or the previous number plus one. Two copies get the same one in one second, and always after a clock that ran ahead has signed their common manifest. Announcements compared only versions.

**Fix.** The first four bytes of the signature, the *fingerprint*, order the pages of members, settings, retractions and revocations that have one version. Announcements have it. The later page then spreads like a higher version, and the earlier is superseded.
Finer numbers were rejected: they help only while the clock leads, and scripts compare the numbers with the time.

**Tests.** `announcement_of_another_page_with_the_same_version_moves_the_later_one` and `later_page_with_the_same_version_is_stored_and_announced_on_open_links` in `cairn-core/src/tests/manifest_order.rs`.

**Cost.** Five bytes for each such page in an announcement. Nodes of 0.3.0 compare only versions.
