use std::collections::BTreeMap;
use std::ops::Range;

use proptest::prelude::*;

use super::*;
use crate::alias::{Alias, StreamId};
use crate::fleet::{NodeId, UnconfirmedSource};
use crate::grid::{Cell, Position, Resolution, compute_coverage};
use crate::value::{Kind, ValueModel};

const NOW: Timestamp = 1_800_000_000_000;
const HALF_LIFE_MS: i64 = 3_600_000;
const REGION_CELL_COUNT: usize = 12;

pub(crate) fn make_fleet() -> Fleet {
    let kinds = [("scan", 1.0), ("hole", 8.0)]
        .map(|(name, weight)| Kind::new(name, weight, 3600.0).with_overrides(Some(name == "hole"), None));
    let model = ValueModel { resolution: Resolution::Ten, kinds: kinds.into() };
    Fleet {
        created_at: 0,
        cycle_ms: 1,
        nodes: vec![],
        model,
        areas: Default::default(),
        retractions: Default::default(),
        header_format: 1,
        max_unheard_stations: 1,
        later_stations: Default::default(),
        manifest_number: 0,
        claim_blocker: None,
    }
}

/// The region consists of the first [`REGION_CELL_COUNT`] of these.
fn list_cells() -> Vec<Cell> {
    compute_coverage(Position::default(), 400.0, Resolution::Ten).iter().collect()
}

fn make_item(id: u32, cell_indexes: Range<usize>, half_life_count: i64) -> Item {
    Item {
        alias: Alias { stream: StreamId(0), sequence: id },
        id_prefix: id.into(),
        captured_at: NOW - half_life_count * HALF_LIFE_MS,
        kind: Some(KindId(0)),
        is_correction: false,
        radius_m: 0.0,
        outline: None,
        importance: 1.0,
        size_bytes: 100,
        position: Position::default(),
        cells: list_cells()[cell_indexes].iter().copied().collect(),
    }
}

fn run_query(items: &[Item], fleet: &Fleet, query: Query) -> Ranking {
    rank_items(items, &list_cells().into_iter().take(REGION_CELL_COUNT).collect(), fleet, &query, NOW)
}

#[track_caller]
fn check_ranking(items: &[Item], query: Query, expected: &[(usize, f64)], is_truncated: bool) {
    let ranking = run_query(items, &make_fleet(), query);
    let actual: Vec<_> = ranking.items.iter().map(|entry| (entry.index, entry.value)).collect();
    assert_eq!((&actual[..], ranking.is_truncated), (expected, is_truncated));
}

fn compute_set_value<'a>(items: impl IntoIterator<Item = &'a Item>) -> f64 {
    let (fleet, last_cell, mut maxima) = (make_fleet(), list_cells()[REGION_CELL_COUNT - 1], BTreeMap::new());
    for item in items {
        for cell in item.cells.iter().filter(|cell| *cell <= last_cell) {
            let maximum = maxima.entry((cell, item.kind)).or_insert(0.0);
            *maximum = fleet.model.compute_value(item, NOW).max(*maximum);
        }
    }
    maxima.values().sum()
}

#[test]
fn redundant_item_is_listed_only_under_a_limit_or_on_request() {
    let items = [make_item(0, 0..3, 1), make_item(3, 0..1, 0), make_item(2, 1..2, 0), make_item(1, 2..3, 0)];
    let all = Query { selection: Selection::All, ..Query::default() };
    check_ranking(&items, Query::default(), &[(1, 1.0), (2, 1.0), (3, 1.0)], false);
    check_ranking(&items, Query { limit: Some(3), ..Query::default() }, &[(1, 1.0), (2, 1.0), (3, 1.0)], false);
    check_ranking(&items, Query { limit: Some(2), ..Query::default() }, &[(0, 1.5), (1, 0.5)], true);
    check_ranking(&items, Query { limit: Some(0), ..Query::default() }, &[], true);
    check_ranking(&items, all.clone(), &[(1, 1.0), (2, 1.0), (3, 1.0), (0, 0.0)], false);
    check_ranking(&items, Query { limit: Some(3), ..all }, &[(1, 1.0), (2, 1.0), (3, 1.0)], true);
}

#[test]
fn max_bytes_skips_what_does_not_fit() {
    let items = [Item { size_bytes: 500, ..make_item(0, 0..4, 0) }, make_item(1, 0..2, 1), make_item(2, 5..6, 1)];
    check_ranking(&items, Query { max_bytes: Some(200), ..Query::default() }, &[(1, 1.0), (2, 0.5)], true);
}

#[test]
fn filters_exclude_items_before_ranking() {
    let with_kind = |kind, item| Item { kind, ..item };
    let items = [
        make_item(0, 0..1, 0),
        make_item(1, 0..1, 1),
        with_kind(Some(KindId(1)), make_item(2, 0..1, 2)),
        with_kind(None, make_item(3, 0..1, 0)),
        make_item(4, REGION_CELL_COUNT..15, 0),
    ];
    let all = Query { selection: Selection::All, ..Query::default() };
    check_ranking(&items, all.clone(), &[(2, 2.0), (0, 1.0), (1, 0.0), (3, 0.0)], false);
    check_ranking(&items, Query { kinds: Some(vec![KindId(1)]), ..all.clone() }, &[(2, 2.0)], false);
    check_ranking(&items, Query { since: Some(NOW), ..Query::default() }, &[(0, 1.0)], false);

    let mut fleet = make_fleet();
    fleet.retractions.id_prefixes.extend([0, 2, 3]);
    assert_eq!(run_query(&items, &fleet, all).items, [RankedItem { index: 1, value: 0.5, is_unconfirmed: false }]);
}

#[test]
fn two_aliases_of_one_id_are_listed_once() {
    let items = [make_item(0, 0..2, 0), Item { id_prefix: 0, ..make_item(1, 0..2, 1) }];
    check_ranking(&items, Query { selection: Selection::All, limit: Some(1), ..Query::default() }, &[(0, 2.0)], false);
}

#[test]
fn coverage_counts_very_old_items_and_lists_absent_kinds() {
    let ranking = run_query(&[make_item(0, 0..2, 1), make_item(1, 1..15, 5000)], &make_fleet(), Query::default());
    let [scans, holes] = &ranking.coverage[..] else { panic!("expected two kinds") };
    assert_eq!((scans.item_count, scans.covered_cell_count), (2, REGION_CELL_COUNT));
    assert_eq!((scans.newest_at, scans.oldest_at), (Some(NOW - HALF_LIFE_MS), Some(NOW - 5000 * HALF_LIFE_MS)));
    assert_eq!((holes.item_count, holes.covered_cell_count, holes.newest_at), (0, 0, None));
}

/// Holes are 11 m apart, so that none repeats another.
fn make_hole(id: u32, cell_indexes: Range<usize>, half_life_count: i64) -> Item {
    let position = Position { lat_e7: 1000 * id as i32, lon_e7: 0 };
    Item { kind: Some(KindId(1)), position, ..make_item(id, cell_indexes, half_life_count) }
}

/// Ranks `items`, and then `headers` under the following indexes. A correction is a predecessor's and a successor's id.
fn rank_with_corrections(items: &[Item], headers: &[Item], corrections: &[(u64, u64)], query: Query) -> Ranking {
    let fleet = make_fleet();
    let region = list_cells().into_iter().take(REGION_CELL_COUNT).collect();
    let mut candidates = Candidates::for_region(&region, &fleet, &query, NOW);
    let get_footprint = |item: &Item| Footprint { position: item.position, radius_m: 0.0, outline: None };
    items.iter().for_each(|item| candidates.add_item(item, get_footprint(item)));
    headers.iter().for_each(|item| candidates.add_header(item, get_footprint(item)));
    let corrections =
        corrections.iter().map(|&(predecessor, successor)| Correction { predecessor, successor: Some(successor) });
    rank_candidates(candidates, &corrections.collect::<Vec<_>>())
}

fn list_indexes(ranked: &[RankedItem]) -> Vec<usize> {
    ranked.iter().map(|entry| entry.index).collect()
}

/// Returns a fleet in which the nodes 1 and 2 are revoked, and the id 9 is confirmed.
fn make_fleet_with_revocations() -> Fleet {
    let mut fleet = make_fleet();
    let make_source = |node| UnconfirmedSource { node, contested_name: None, confirmed_id_prefixes: [9].into() };
    fleet.retractions.unconfirmed_sources = [NodeId(1), NodeId(2)].map(make_source).into();
    fleet
}

fn set_source(source: u16, item: Item) -> Item {
    Item { alias: Alias { stream: StreamId::new(NodeId(source), 1), ..item.alias }, ..item }
}

#[test]
fn unconfirmed_scans_hide_only_their_own_robots_scans_and_cover_nothing() {
    let mut items = vec![
        make_item(0, 0..2, 3),
        set_source(1, make_item(1, 0..6, 0)),
        set_source(1, make_item(2, 2..4, 1)),
        set_source(2, make_item(3, 2..4, 2)),
        set_source(2, make_item(4, 0..2, 4)),
    ];
    let fleet = make_fleet_with_revocations();
    assert_eq!(list_indexes(&run_query(&items, &make_fleet(), Query::default()).items), [1]);
    let Ranking { items: ranked, coverage, .. } = run_query(&items, &fleet, Query::default());
    assert_eq!(Vec::from_iter(ranked.iter().map(|item| (item.index, item.value))), [(0, 0.25), (1, 0.0), (3, 0.0)]);
    assert_eq!((coverage[0].item_count, coverage[0].covered_cell_count), (3, 2));
    items.push(set_source(1, make_item(9, 0..8, 0)));
    assert_eq!(list_indexes(&run_query(&items, &fleet, Query::default()).items), [5]);
}

#[test]
fn unconfirmed_hazards_take_no_share_of_a_limit_and_no_value_from_others() {
    let make_hazard = |id, half_life_count| Item { kind: Some(KindId(1)), ..make_item(id, 0..1, half_life_count) };
    let mut items: Vec<_> = (0..4).map(|id| make_hazard(id, 1 + i64::from(id))).collect();
    let query = Query { limit: Some(4), ..Query::default() };
    let expected = run_query(&items, &make_fleet(), query.clone()).items;
    items.extend((10..20).map(|id| set_source(1, make_hazard(id, 0))));
    let fleet = make_fleet_with_revocations();
    assert_eq!(run_query(&items, &fleet, query).items, expected);
    assert_eq!(run_query(&items, &fleet, Query::default()).items.len(), items.len());
}

#[test]
fn distinct_items_of_one_cell_are_all_listed() {
    let items = [make_hole(0, 0..1, 2), make_hole(1, 0..1, 0), make_hole(2, 0..1, 1), make_hole(3, 0..1, 5000)];
    let expected = [(1, 8.0), (2, 0.5), (0, 0.25), (3, f64::MIN_POSITIVE / 8.0)];
    check_ranking(&items, Query::default(), &expected, false);
    check_ranking(&items, Query { limit: Some(3), ..Query::default() }, &expected[..3], true);

    let mut fleet = make_fleet();
    fleet.model.kinds[1].weight = 0.0;
    assert_eq!(run_query(&items, &fleet, Query::default()).items.len(), 4);
}

#[test]
fn repeated_reports_of_one_hole_rank_below_much_older_holes_of_the_same_cell() {
    let build_report = |id: u32| {
        let position = Position { lat_e7: 12_000 + 5 * id as i32, lon_e7: 100 };
        Item { position, captured_at: NOW - i64::from(id), ..make_hole(id, 0..1, 0) }
    };
    let items: Vec<_> = (0..5).map(|id| make_hole(id, 0..1, 30)).chain((5..35).map(build_report)).collect();
    let query = Query { limit: Some(10), ..Query::default() };
    for listed in [
        rank_with_corrections(&items, &[], &[], query.clone()).items,
        rank_with_corrections(&[], &items, &[], query).pending,
    ] {
        assert_eq!((listed[0].index, listed[0].value), (5, make_fleet().model.compute_value(&items[5], NOW)));
        assert!((0..5).all(|index| list_indexes(&listed).contains(&index)), "{listed:?}");
    }
    assert_eq!(run_query(&items, &make_fleet(), Query::default()).items.len(), items.len());
}

#[test]
fn the_newest_report_of_some_ground_is_no_repeat() {
    let build_report =
        |id, age, importance| Item { position: Position::default(), importance, ..make_hole(id, 0..1, age) };
    let items: Vec<_> =
        [build_report(0, 0, 0.2)].into_iter().chain((1..30).map(|id| build_report(id, 1, 1.0))).collect();
    assert_eq!(run_query(&items, &make_fleet(), Query::default()).items[1].index, 0);
}

#[test]
fn a_superseded_report_makes_no_other_a_repeat() {
    let items =
        [(0, 0), (1, 2), (2, 1)].map(|(id, age)| Item { position: Position::default(), ..make_hole(id, 0..1, age) });
    let expected = rank_with_corrections(&items[..2], &[], &[], Query::default()).items;
    assert_eq!(rank_with_corrections(&items, &[], &[(2, 0)], Query::default()).items, expected);
}

#[test]
fn one_source_takes_at_most_half_of_a_limit_that_others_need() {
    let other_stream = StreamId(1 << 48);
    let build_other = |id| Item { alias: Alias { stream: other_stream, sequence: id }, ..make_hole(id, 0..1, 9) };
    let items: Vec<_> = (0..6).map(build_other).chain((6..100).map(|id| make_hole(id, 0..12, 0))).collect();
    for (limit, expected_other_count) in [(1, 0), (2, 1), (9, 4), (12, 6), (50, 6)] {
        let by_count = Query { limit: Some(limit), ..Query::default() };
        let by_bytes = Query { max_bytes: Some(100 * limit as u64), ..Query::default() };
        for listed in [
            rank_with_corrections(&items, &[], &[], by_count.clone()).items,
            rank_with_corrections(&items, &[], &[], by_bytes).items,
            rank_with_corrections(&[], &items, &[], by_count).pending,
        ] {
            let other_count = listed.iter().filter(|ranked| ranked.index < 6).count();
            assert_eq!((listed.len(), other_count), (limit, expected_other_count));
            assert!(listed.is_sorted_by(|first, second| first.value >= second.value));
        }
    }
}

#[test]
fn a_source_passes_half_of_max_bytes_only_with_what_others_leave_unused() {
    for (sizes, expected) in [
        ([&[490, 490, 490][..], &[240, 240]], [490, 480]),
        ([&[600], &[240, 240]], [0, 480]),
        ([&[600], &[600]], [600, 0]),
        ([&[300, 300, 300], &[300, 300, 300]], [600, 300]),
    ] {
        let sources = (0..).zip(sizes).flat_map(|(source, sizes)| sizes.iter().map(move |size| (source, *size)));
        let build_hole = |((source, size_bytes), id): ((u64, u32), u32)| {
            let alias = Alias { stream: StreamId(source << 48), sequence: id };
            Item { alias, size_bytes, ..make_hole(id, id as usize..id as usize + 1, source as i64) }
        };
        let items: Vec<_> = sources.zip(0..).map(build_hole).collect();
        let mut listed_bytes = [0; 2];
        for ranked in run_query(&items, &make_fleet(), Query { max_bytes: Some(1000), ..Query::default() }).items {
            listed_bytes[items[ranked.index].alias.stream.source().index()] += items[ranked.index].size_bytes;
        }
        assert_eq!(listed_bytes, expected, "{sizes:?}");
    }
}

#[test]
fn coverage_does_not_depend_on_the_limits() {
    let items = [make_item(0, 0..3, 0), make_item(1, 0..1, 1), make_hole(2, 0..1, 0), make_hole(3, 0..2, 1)];
    let headers = [make_hole(4, 5..6, 0), make_hole(5, 6..7, 0)];
    let expected = rank_with_corrections(&items, &headers, &[], Query::default()).coverage;
    let counts = expected.iter().map(|kind| (kind.item_count, kind.pending_count, kind.covered_cell_count));
    assert_eq!(counts.collect::<Vec<_>>(), [(1, 0, 3), (2, 2, 2)]);
    for query in [Query { limit: Some(1), ..Query::default() }, Query { max_bytes: Some(0), ..Query::default() }] {
        assert_eq!(rank_with_corrections(&items, &headers, &[], query).coverage, expected);
    }
}

#[test]
fn a_header_is_pending_only_without_its_payload() {
    let headers = [make_hole(0, 0..1, 0), make_hole(1, 0..1, 1), make_hole(2, 0..1, 0)];
    let ranking = rank_with_corrections(&headers[..1], &headers, &[], Query::default());
    assert_eq!((list_indexes(&ranking.items), list_indexes(&ranking.pending)), (vec![0], vec![3, 2]));
    let ranking = rank_with_corrections(&headers[..1], &headers, &[], Query { limit: Some(1), ..Query::default() });
    assert_eq!((list_indexes(&ranking.pending), ranking.is_truncated), (vec![3], true));
}

#[test]
fn an_item_that_covers_no_cell_of_the_region_is_listed_but_adds_no_coverage() {
    let position = Position::from_degrees(0.01, 0.0).unwrap();
    let items = [Item { position, ..make_item(0, REGION_CELL_COUNT..15, 0) }];
    let ranking = rank_with_corrections(&items, &[], &[], Query::default());
    assert_eq!(ranking.items, [RankedItem { index: 0, value: 1.0, is_unconfirmed: false }]);
    assert_eq!((ranking.coverage[0].item_count, ranking.coverage[0].covered_cell_count), (1, 0));
}

#[test]
fn a_corrected_item_leaves_only_if_its_successor_is_listed() {
    let chain = [make_hole(0, 0..5, 2), make_hole(1, 1..2, 1), Item { size_bytes: 500, ..make_hole(2, 2..3, 0) }];
    let corrections = [(0, 1), (1, 2)];
    let list = |items, headers, query| {
        let ranking = rank_with_corrections(items, headers, &corrections, query);
        (list_indexes(&ranking.items), list_indexes(&ranking.pending))
    };
    assert_eq!(list(&chain, &[], Query::default()), (vec![2], vec![]));
    assert_eq!(list(&chain, &[], Query { selection: Selection::All, ..Query::default() }), (vec![2, 1, 0], vec![]));
    assert_eq!(list(&chain, &[], Query { max_bytes: Some(200), ..Query::default() }), (vec![1], vec![]));
    assert_eq!(list(&chain[..1], &[], Query::default()), (vec![0], vec![]));
    assert_eq!(list(&chain[..1], &chain[1..2], Query::default()), (vec![0], vec![1]));
    assert_eq!(list(&chain[1..2], &chain[..1], Query::default()), (vec![0], vec![]));
}

#[test]
fn a_corrected_scan_hides_and_covers_nothing_while_its_correction_is_not_listed() {
    let items = [make_item(0, 0..3, 0), make_item(1, 0..2, 2)];
    let ranking = rank_with_corrections(&items, &[], &[(0, 9)], Query::default());
    assert_eq!(list_indexes(&ranking.items), [1, 0]);
    let KindCoverage { item_count, covered_cell_count, newest_at, .. } = ranking.coverage[0];
    assert_eq!((item_count, covered_cell_count, newest_at), (2, 2, Some(items[1].captured_at)));
    let first = rank_with_corrections(&items, &[], &[(0, 9)], Query { limit: Some(1), ..Query::default() });
    assert_eq!(list_indexes(&first.items), [1]);
}

#[test]
fn a_correction_of_a_scan_is_listed_even_if_it_is_redundant() {
    let items = [make_item(0, 0..2, 0), Item { is_correction: true, ..make_item(1, 0..1, 2) }, make_item(2, 0..1, 1)];
    assert_eq!(list_indexes(&rank_with_corrections(&items, &[], &[(0, 1)], Query::default()).items), [2, 1]);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn distinct_items_follow_the_greedy_order_of_their_gain_rule(
        rows in prop::collection::vec((0..12usize, 1..8usize, 0..4i64, 0.01..1f32), 0..25),
    ) {
        let items: Vec<_> = (rows.into_iter().zip(0..))
            .map(|((start, length, age, importance), id)| Item { importance, ..make_hole(id, start..start + length, age) })
            .collect();
        let fleet = make_fleet();
        let ranking = run_query(&items, &fleet, Query::default());
        prop_assert_eq!(ranking.items.len(), items.len());
        let mut held = BTreeMap::from_iter(list_cells().into_iter().take(REGION_CELL_COUNT).map(|cell| (cell, 0.0)));
        for (rank, entry) in ranking.items.iter().enumerate() {
            let compute_gain = |ranked: &RankedItem| {
                let value = fleet.model.compute_value(&items[ranked.index], NOW);
                let held_values = items[ranked.index].cells.iter().filter_map(|cell| held.get(&cell));
                held_values.map(|held_value| f64::max(value - held_value, value / 8.0)).sum::<f64>()
            };
            prop_assert!((entry.value - compute_gain(entry)).abs() < 1e-9);
            prop_assert!(ranking.items[rank..].iter().all(|later| compute_gain(later) < entry.value + 1e-9));
            let value = fleet.model.compute_value(&items[entry.index], NOW);
            for cell in items[entry.index].cells.iter() {
                held.entry(cell).and_modify(|held_value| *held_value = value.max(*held_value));
            }
        }
    }

    #[test]
    fn values_are_exact_marginals_and_the_answer_loses_nothing(
        rows in prop::collection::vec((0..14usize, 1..6usize, 0..4i64, 0.01..1f32), 0..25),
        limit in prop::option::of(0..8usize),
    ) {
        let items: Vec<_> = (rows.into_iter().zip(0..))
            .map(|((start, length, age, importance), id)| {
                Item { importance, ..make_item(id, start..start + length, age) }
            })
            .collect();
        let ranking = run_query(&items, &make_fleet(), Query { limit, ..Query::default() });
        let listed: Vec<_> = ranking.items.iter().map(|entry| &items[entry.index]).collect();
        prop_assert!(ranking.items.is_sorted_by(|first, second| first.value >= second.value));
        let mut total = 0.0;
        for (rank, entry) in ranking.items.iter().enumerate() {
            total += entry.value;
            prop_assert!((total - compute_set_value(listed[..=rank].iter().copied())).abs() < 1e-9);
        }
        prop_assert_eq!(ranking.is_truncated, total < compute_set_value(&items) - 1e-9);
        for omitted in listed.iter().filter(|_| !ranking.is_truncated) {
            prop_assert!(compute_set_value(listed.iter().copied().filter(|item| item != omitted)) < total - 1e-9);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    /// Each hole has a location, an age in hundredths of a half-life and a source. Source 0 reports most.
    #[test]
    fn a_limited_list_of_pending_items_follows_the_whole_one_within_the_quotas(
        holes in prop::collection::vec((0..12_i32, 0..900_i64, 0..40_u16), 0..300),
        (location_count, limit) in (1..12_i32, 0..8_usize),
    ) {
        let create_hole = |(id, &(location, age, source)): (u32, &(i32, i64, u16))| Item {
            alias: Alias { stream: StreamId::new(NodeId(source.saturating_sub(37)), 0), sequence: id },
            kind: Some(KindId(1)),
            captured_at: NOW - age * HALF_LIFE_MS / 100,
            importance: 1.0 / (1 + id % 7) as f32,
            position: Position { lat_e7: 9000 * (location % location_count), lon_e7: 0 },
            ..make_item(id, 0..1, 0)
        };
        let headers = Vec::from_iter((0..).zip(&holes).map(create_hole));
        let get_source = |ranked: &RankedItem| headers[ranked.index].alias.stream.source();
        let (whole, mut expected) = (rank_with_corrections(&[], &headers, &[], Query::default()).pending, Vec::new());
        for ranked in &whole {
            let own_count = 1 + expected.iter().filter(|other| get_source(other) == get_source(ranked)).count();
            let other_count = whole.iter().filter(|other| get_source(other) != get_source(ranked)).count();
            if expected.len() < limit && (own_count <= limit.div_ceil(2) || own_count + other_count <= limit) {
                expected.push(*ranked);
            }
        }
        let query = Query { limit: Some(limit), ..Query::default() };
        prop_assert_eq!(rank_with_corrections(&[], &headers, &[], query).pending, expected);
    }
}
