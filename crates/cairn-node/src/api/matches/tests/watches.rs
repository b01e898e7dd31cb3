//! The changes that a watch finds in a long history, against the difference of two exhaustive answers.

use std::collections::BTreeSet;

use cairn_store::{ChangeCandidate, ChangeRequest, ChangeScan, WatchedArea};

use super::*;

/// Returns the id prefixes of `features`, and the cursor.
fn list_features(history: &History, area: &QueryArea, query: &Query) -> (BTreeSet<u64>, u64) {
    let (excluded, meter) = (AliasSet::new(), WorkMeter::default());
    let input = create_input(history, area, query, (&excluded, &meter));
    let RankedArea { listed, scan, .. } = exhaustive::rank_area(&input, None).ok().unwrap().unwrap();
    let ids = listed.iter().map(|alias| history.stored[alias.sequence as usize].envelope.id().to_prefix());
    (ids.collect(), scan.last_arrival)
}

#[test]
fn a_watch_finds_every_change_of_a_long_history_from_few_of_its_scans() {
    let (mut changed_count, mut candidate_count, mut check_count) = (0, 0, 0);
    for seed in 0..4 {
        let mut history = History::new(seed);
        let mut sealer =
            RunSealer::new(history.store.clone(), RunLimits { max_direct_row_count: 4, max_run_row_count: 600 });
        history.add_payloads(4000);
        let ground = Polygon::new(draw_ring(&mut history, [0.0; 2], 2000.0), Vec::new());
        let watched = WatchedArea::new(QueryArea::from_geometry(&ground.into(), history.fleet.model.resolution));
        let query = Query { kinds: Some(vec![KindId(0)]), ..Query::default() };
        let (mut earlier_ids, mut cursor) = list_features(&history, &watched.area, &query);
        for round in 0..12 {
            let earlier_fleet = history.fleet.clone();
            change_history(&mut history);
            // The changes may be in runs already, and occlude other scans there.
            seal_all_runs(&mut sealer);
            let (ids, next_cursor) = list_features(&history, &watched.area, &query);
            let request = ChangeRequest {
                watched: &watched,
                query: &query,
                fleet: &history.fleet,
                cursor,
                earlier_retractions: Some(&earlier_fleet.retractions),
                deleted_payloads: &AliasSet::new(),
                earlier_deleted_payloads: &AliasSet::new(),
                times: [NOW; 2],
                includes_unchanged: false,
            };
            if earlier_fleet.model == history.fleet.model {
                let ChangeScan { scan, candidates, earlier_corrections } =
                    history.store.scan_changes(request).unwrap().unwrap();
                let rank_state = |fleet, get_holding: fn(&ChangeCandidate) -> Option<Holding>, corrections| {
                    let mut ranked = Candidates::for_area(&watched.area, fleet, &query, NOW);
                    for candidate in &candidates {
                        match get_holding(candidate) {
                            Some(Holding::Payload) => ranked.add_item(&candidate.item, candidate.get_footprint()),
                            _ => ranked.skip_index(),
                        }
                    }
                    let ranking = cairn_model::ranking::rank_candidates(ranked, &convert_corrections(corrections));
                    BTreeSet::from_iter(ranking.items.iter().map(|ranked| candidates[ranked.index].item.id_prefix))
                };
                let before = rank_state(&earlier_fleet, |candidate| candidate.earlier_holding, &earlier_corrections);
                let after = rank_state(&history.fleet, |candidate| candidate.holding, &scan.corrections);
                let expected = (&ids - &earlier_ids, &earlier_ids - &ids);
                assert_eq!((&after - &before, &before - &after), expected, "seed {seed}, round {round}");
                if earlier_fleet.retractions == history.fleet.retractions && !candidates.is_empty() {
                    changed_count += expected.0.len() + expected.1.len();
                    (candidate_count, check_count) = (candidate_count + candidates.len(), check_count + 1);
                }
            }
            (earlier_ids, cursor) = (ids, next_cursor);
        }
    }
    assert!(changed_count > 30, "only {changed_count} entries have changed");
    assert!(
        candidate_count / check_count < 700,
        "{check_count} checks have ranked {candidate_count} of 1,500 scans each"
    );
}
