use std::collections::BTreeMap;
use std::ops::Range;

use proptest::prelude::*;

use super::*;
use crate::alias::{Alias, StreamId};
use crate::grid::{Cell, Position, Resolution, compute_coverage};
use crate::value::{Kind, ValueModel};

const NOW: Timestamp = 1_800_000_000_000;
const HALF_LIFE_MS: i64 = 3_600_000;
const REGION_CELL_COUNT: usize = 12;

fn make_fleet() -> Fleet {
    let kinds = [("scan", 1.0), ("hole", 8.0)].map(|(name, weight)| Kind::new(name, weight, 3600.0));
    let model = ValueModel { resolution: Resolution::Ten, kinds: kinds.into() };
    Fleet {
        created_at: 0,
        cycle_ms: 1,
        nodes: vec![],
        model,
        areas: Default::default(),
        retractions: Default::default(),
    }
}

/// The region consists of the first [`REGION_CELL_COUNT`] of these.
fn list_cells() -> Vec<Cell> {
    compute_coverage(Position::default(), 400.0, Resolution::Ten).into_vec()
}

fn make_item(id: u32, cell_indexes: Range<usize>, half_life_count: i64) -> Item {
    Item {
        alias: Alias { stream: StreamId(0), sequence: id },
        id_prefix: id.into(),
        effective_at: NOW - half_life_count * HALF_LIFE_MS,
        kind: Some(KindId(0)),
        importance: 1.0,
        size_bytes: 100,
        position: Position::default(),
        cells: list_cells()[cell_indexes].into(),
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
        for cell in item.cells.iter().filter(|cell| **cell <= last_cell) {
            let maximum = maxima.entry((*cell, item.kind)).or_insert(0.0);
            *maximum = fleet.model.compute_value(item, NOW).max(*maximum);
        }
    }
    maxima.values().sum()
}

#[test]
fn superseded_item_is_listed_only_under_a_limit_or_on_request() {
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
    assert_eq!(run_query(&items, &fleet, all).items, [RankedItem { index: 1, value: 0.5 }]);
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

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn values_are_exact_marginals_and_the_answer_loses_nothing(
        rows in prop::collection::vec((0..14usize, 1..6usize, 0..4i64, 0..2u8, 0.01..1f32), 0..25),
        limit in prop::option::of(0..8usize),
    ) {
        let items: Vec<_> = (rows.into_iter().zip(0..))
            .map(|((start, length, age, kind, importance), id)| {
                Item { kind: Some(KindId(kind)), importance, ..make_item(id, start..start + length, age) }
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
