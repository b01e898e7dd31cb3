# A restarted station never compared through robots or a restarting satellite

**Found** by the tester of the core, a model, on real processes. The fix that makes every start [compare state](restored-station-lists-backup-as-whole.md) exposed it.

**Symptom.** Two stations had no terrestrial link, and one restarted. Their only carrier was a robot, or a satellite that restarted between passes. Observations crossed and were saved, but after 6 round trips the station still refused listings and gave its robots no claim.

**Cause.** The comparison needs each other station's archive summary. A satellite kept that only in memory, and no robot carried it.

**Fix.** Every node stores summaries, and robots carry them whenever they carry all receipts. A summary tells its reader that the author's receipts have preceded it. So a carrier drops it with them: 24 cycles after it was last announced, or when a restart makes one of those receipts expire early.

**Limit.** Robots carried no summary if they had a download budget, or if the receipts exceeded 1% of a pass; [that has its own entry](comparison-stops-at-limited-robot.md). A summary without the receipts could end the comparison of a station that lacks data.

**Cost.** One more stored record per station on each carrier.

**Tests.** `restarted_station_compares_through_any_carrier` and `carrier_drops_a_summary_with_the_receipts_that_precede_it`, in `cairn-core/src/tests/combined_faults/restored_stations.rs`.
