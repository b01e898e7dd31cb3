# A last copy that arrived 17 cycles after the news was cached

Found by a tester (a model) on real processes of 0.5.0.

**How it showed.** The origin was off while both stations lost their disks. It returned after 17 cycles, handed its copy to a robot that knew of both losses, and was destroyed. That robot's captures evicted the copy.

**Cause.** An arrival joins a loss only for 16 cycles, or while the station recovers. Without such a limit, every download of old data would enter custody for ever after two losses.

**Fix.** The sender knows, so its offer marks each copy at risk, in 2 bytes. The receiver stores the mark, and takes the copy into custody when it is whole, or at once if it already has it. Two valid receipts end that as always.
Release 0.5.0 ignores the mark.

**Tests.** `copy_that_a_peer_offers_as_at_risk_is_in_custody_until_it_is_saved_however_old_the_loss` and `offer_marks_only_the_copies_at_risk`.
