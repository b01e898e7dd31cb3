//! A limited query holds few of the matches, whatever the history is made of.

use cairn_model::fleet::Role;

use super::*;

const OBSERVATION_COUNT: usize = 12_000;

fn create_sealed_history(mix: Mix) -> (History, QueryArea) {
    let mut history = History::new(1);
    (history.mix, history.pruning_limits.min_compacted_count) = (mix, 256);
    history.add_payloads(OBSERVATION_COUNT);
    seal_all_runs(&mut RunSealer::new(history.store.clone(), RunLimits::default()));
    let area = draw_whole_area(&mut history);
    (history, area)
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

        let request = RankingInput { include: &[Include::Missing, Include::Cells], ..input }.get_known_request();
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

/// A robot has no runs. Its scans here are dense enough for the filter of discs, and its repeats for several tasks.
#[test]
fn a_robots_limited_query_copies_few_headers_and_gives_a_stations_answer() {
    let (station, area) = create_sealed_history(Mix::default());
    let mut robot = History::with_role(1, Role::Robot);
    robot.add_payloads(OBSERVATION_COUNT);
    let (query, excluded, meter) =
        (Query { limit: Some(20), ..Query::default() }, AliasSet::new(), WorkMeter::default());
    let mut actual = rank_area(&create_input(&robot, &area, &query, (&excluded, &meter))).ok().unwrap();
    let expected = pruned::rank_area(&create_input(&station, &area, &query, (&excluded, &meter))).ok().unwrap();
    assert_equal_answers(&actual, &expected, "on a robot");

    let indexes = Vec::from_iter(actual.ranking.items.iter().map(|ranked| ranked.index));
    assert_eq!(robot.store.load_headers(&mut actual.scan, &indexes).unwrap().iter().flatten().count(), 20);
    let (header_bytes, match_count) = (actual.scan.headers.get_allocated_bytes(), count_matches(&actual));
    assert!(match_count > 9000 && header_bytes < 100_000, "{header_bytes} bytes for {match_count} matches");
}
