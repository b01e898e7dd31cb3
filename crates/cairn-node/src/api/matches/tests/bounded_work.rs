//! A limited query holds few of the matches, whatever the history is made of.

use super::*;

const OBSERVATION_COUNT: usize = 12_000;

fn create_sealed_history(mix: Mix) -> (History, QueryArea) {
    let mut history = History::new(1);
    (history.mix, history.min_compacted_count) = (mix, 256);
    history.add_payloads(OBSERVATION_COUNT);
    seal_all_runs(&mut RunSealer::new(history.store.clone(), RunLimits::default()));
    let ground = Polygon::new(draw_ring(&mut history, [0.0; 2], 2500.0), Vec::new());
    let area = QueryArea::from_geometry(&ground.into(), history.fleet.model.resolution);
    (history, area)
}

fn count_matches(ranked: &RankedArea) -> usize {
    ranked.amounts.iter().map(|amounts| amounts.known.observation_count).sum()
}

#[test]
fn corrections_and_wide_footprints_are_pruned_also_for_the_included_members() {
    for mix in [Mix { correction_share: 0.9, ..Mix::default() }, Mix { wide_share: 0.9, ..Mix::default() }] {
        let (history, area) = create_sealed_history(mix);
        let (query, excluded, meter) =
            (Query { limit: Some(20), ..Query::default() }, AliasSet::new(), WorkMeter::default());
        let input = create_input(&history, &area, &query, (&excluded, &meter));
        let ranked = pruned::rank_area(&input).ok().unwrap();
        let (match_count, row_count) = (count_matches(&ranked), ranked.scan.rows.len());
        assert!(match_count > 9000 && row_count < match_count / 4, "{row_count} of {match_count} with {mix:?}");

        let (RankingInput { store, fleet, filter, .. }, include) = (input, &[Include::Missing, Include::Cells]);
        let request =
            KnownRequest { store, fleet, area: &area, query: &query, include, filter, now: NOW, meter: &meter };
        let held_count = request.read_from_runs().ok().unwrap().iter_current().count();
        assert!(held_count < match_count / 8, "{held_count} of {match_count} with {mix:?}");
    }
}

#[test]
fn thin_lines_beyond_the_visible_limit_are_counted_and_change_nothing_else() {
    let (history, area) = create_sealed_history(Mix { thin_line_share: 1.0, ..Mix::default() });
    let query = Query { kinds: Some(vec![KindId(0)]), limit: Some(20), ..Query::default() };
    let (excluded, meter) = (AliasSet::new(), WorkMeter::default());
    let input = create_input(&history, &area, &query, (&excluded, &meter));
    let mut expected = exhaustive::rank_area(&input, None).ok().unwrap().unwrap();
    let (match_count, visible_count) = (count_matches(&expected), expected.ranking.coverage[0].item_count);
    let compacted_count = pruned::rank_area(&input).ok().unwrap().scan.rows.len();
    assert!(compacted_count < match_count * 9 / 10, "{compacted_count} of {match_count}, with {visible_count} visible");

    let pruning_limits = PruningLimits { max_visible_count: 100, ..input.pruning_limits };
    let actual = pruned::rank_area(&RankingInput { pruning_limits, ..input }).ok().unwrap();
    assert!(actual.scan.rows.len() < visible_count / 2, "{} of {visible_count}", actual.scan.rows.len());
    let (actual_coverage, expected_coverage) = (&actual.ranking.coverage[0], &mut expected.ranking.coverage[0]);
    assert!((visible_count..=match_count).contains(&actual_coverage.item_count), "{actual_coverage:?}");
    assert!(actual_coverage.oldest_at <= expected_coverage.oldest_at);
    (expected_coverage.item_count, expected_coverage.oldest_at) =
        (actual_coverage.item_count, actual_coverage.oldest_at);
    assert_equal_answers(&actual, &expected, "with an overflow");
}
