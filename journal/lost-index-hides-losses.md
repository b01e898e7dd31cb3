# A robot without its index saw no loss in two wiped stations

Found by a tester (a model) on real processes of 0.5.0. The conflicting record was that tester's lead.

**How it showed.** A robot lost its index, and both stations then lost their disks and finished catching up. It never uploaded its copy on an idle link, and its captures evicted it.

**Cause.** A station's first record counted as a loss only while it said that it was recovering. That ends within seconds if no receipt survives. The tracker also kept only the record that arrived last, so a conflicting one hid the payloads that the other named as lost.

**Fix.** A first record that names any earlier disk or loss includes what the node holds, and so does the first later record that does. Later arrivals do not join, or every new robot would take its downloads into custody after two old wipes.
A start with others' payloads and no records counts as one loss, because the node may have forgotten one. So a robot asks for receipts and offers the copies in spare air time, and one more loss takes them into custody.
Counting it as two would refuse captures after every lost index. The tracker now merges all conflicting records of a station.

**Tests.** `repaired_wipes_include_what_a_node_without_records_holds_and_no_later_arrival`, `robot_without_records_offers_its_downloads_in_spare_air_time` and `named_loss_puts_a_copy_at_risk_also_after_a_conflicting_record`.

**A lead without a bug.** A record lists 64 incarnations, but losses are compared by `loss_id`, so more restarts neither hide nor invent one: `restarts_beyond_the_listed_incarnations_are_no_loss_and_hide_none`.
