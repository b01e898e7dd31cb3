//! The ranking from runs, against the exhaustive one and against the definition of value.

mod bounded_work;
mod dispatch;
mod history;
mod late_rows;
mod rare_cases;
mod watches;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::f64::consts::TAU;

use cairn_model::executor::SerialExecutor;
use cairn_model::fleet::Area;
use cairn_model::grid::Cell;
use cairn_model::item::Item;
use cairn_model::known_coverage::Amount;
use cairn_model::observation::Metadata;
use cairn_model::ranking::{RankedItem, Selection};
use cairn_model::route::Route;
use cairn_model::shape::{METRES_PER_DEGREE, Rasterizer};
use cairn_model::value::KindId;
use cairn_store::{RunLimits, RunSealer, SealerProgress};
use geo::{Coord, LineString, MultiPolygon, Polygon};
use rand::prelude::*;

use self::history::{History, Mix, NOW, STATION};
use super::*;
use crate::api::query_threads::Helpers;

fn draw_ring(history: &mut History, centre_m: [f64; 2], radius_m: f64) -> LineString {
    let vertex_count = *[4, 7, 40].choose(&mut history.rng).unwrap();
    let draw_vertex = |index| {
        let (angle, distance_m) =
            (TAU * f64::from(index) / f64::from(vertex_count), history.rng.random_range(0.6..1.0) * radius_m);
        history.to_coord([centre_m[0] + distance_m * angle.cos(), centre_m[1] + distance_m * angle.sin()])
    };
    (0..vertex_count).map(draw_vertex).collect()
}

/// Returns a named area, a polygon with a hole, two overlapping polygons or a route.
fn draw_area(history: &mut History) -> QueryArea {
    let (resolution, radius_m) =
        (history.fleet.model.resolution, *[25.0, 150.0, 500.0, 2500.0].choose(&mut history.rng).unwrap());
    let hotspot_m = history.draw_hotspot_centre();
    let centre_m = history.draw_point(hotspot_m, 300.0);
    let exterior = draw_ring(history, centre_m, radius_m);
    match history.rng.random_range(0..4) {
        0 => QueryArea::from_area(
            &Area::new("valley".into(), Polygon::new(exterior, Vec::new()).into(), resolution),
            resolution,
        ),
        1 => {
            let hole = draw_ring(history, centre_m, 0.4 * radius_m);
            QueryArea::from_geometry(&Polygon::new(exterior, vec![hole]).into(), resolution)
        }
        2 => {
            let rings = [exterior, draw_ring(history, hotspot_m, 100.0)];
            QueryArea::from_geometry(
                &MultiPolygon::from_iter(rings.map(|ring| Polygon::new(ring, Vec::new()))),
                resolution,
            )
        }
        _ => {
            let line = [(); 4].map(|()| history.draw_point(centre_m, radius_m)).map(|point| history.to_coord(point));
            let buffer_m = *[0.0, 10.0, 300.0].choose(&mut history.rng).unwrap();
            QueryArea::from_route(
                &Route::new(line.into_iter().collect(), buffer_m, None, resolution).unwrap(),
                resolution,
            )
        }
    }
}

fn draw_query(history: &mut History) -> Query {
    let (rng, kinds) = (&mut history.rng, (0..history.fleet.model.kinds.len() as u8).map(KindId));
    let kind_count = rng.random_range(1..3);
    Query {
        kinds: rng.random_ratio(1, 2).then(|| kinds.sample(rng, kind_count)),
        since: rng.random_ratio(1, 3).then(|| NOW - rng.random_range(0..history.span_ms)),
        limit: Some(*[0, 1, 2, 5, 20, 20, 20, 100, MAX_FEATURE_COUNT].choose(rng).unwrap()),
        max_bytes: rng.random_ratio(1, 5).then(|| 1 << rng.random_range(3..16)),
        selection: if rng.random_ratio(1, 5) { Selection::All } else { Selection::Best },
    }
}

fn create_input<'a>(
    history: &'a History,
    area: &'a QueryArea,
    query: &'a Query,
    (excluded, meter): (&'a AliasSet, &'a WorkMeter),
) -> RankingInput<'a> {
    let (store, fleet, upload_gap) = (&history.store, &history.fleet, UploadGap::default());
    let filter = build_filter(fleet, query, excluded);
    let (include, pruning_limits) = (&[], history.pruning_limits);
    RankingInput {
        store,
        node: STATION,
        fleet,
        area,
        query,
        include,
        now: NOW,
        upload_gap,
        filter,
        meter,
        pruning_limits,
    }
}

#[track_caller]
fn assert_close(actual: f64, expected: f64, tolerance: f64, context: &str) {
    // `known` has the smallest single-precision value in place of less.
    assert!((actual - expected).abs() <= tolerance * expected + 1e-30, "{actual} differs from {expected}: {context}");
}

fn assert_equal_amounts(actual: Amount, expected: Amount, context: &str) {
    assert_eq!(Amount { value: 0.0, ..actual }, Amount { value: 0.0, ..expected }, "{context}");
    assert_close(actual.value, expected.value, 1e-6, context);
}

fn assert_equal_answers(actual: &RankedArea, expected: &RankedArea, context: &str) {
    let list_entries = |ranked: &RankedArea, entries: &[RankedItem]| {
        Vec::from_iter(entries.iter().map(|entry| (ranked.scan.rows[entry.index].alias, entry.is_unconfirmed)))
    };
    let [actual_lists, expected_lists] =
        [actual, expected].map(|ranked| [&ranked.ranking.items, &ranked.ranking.pending]);
    for (actual_list, expected_list) in actual_lists.into_iter().zip(expected_lists) {
        assert_eq!(list_entries(actual, actual_list), list_entries(expected, expected_list), "{context}");
        for (actual_entry, expected_entry) in actual_list.iter().zip(expected_list) {
            assert_close(actual_entry.value, expected_entry.value, 1e-12, context);
        }
    }
    assert_eq!(actual.ranking.is_truncated, expected.ranking.is_truncated, "{context}");
    assert_eq!(actual.ranking.coverage, expected.ranking.coverage, "{context}");
    let [actual_corrections, expected_corrections] = [actual, expected].map(|RankedArea { ranking, scan, .. }| {
        let ids = HashSet::<_>::from_iter(
            ranking.items.iter().chain(&ranking.pending).map(|it| scan.rows[it.index].id_prefix),
        );
        Vec::from_iter(scan.corrections.iter().filter(|correction| ids.contains(&correction.predecessor_prefix)))
    });
    assert_eq!((&actual.listed, actual_corrections), (&expected.listed, expected_corrections), "{context}");
    for (actual_amounts, expected_amounts) in actual.amounts.iter().zip(&expected.amounts) {
        assert_equal_amounts(actual_amounts.known, expected_amounts.known, context);
        assert_equal_amounts(actual_amounts.on_board, expected_amounts.on_board, context);
    }
}

/// Checks the payloads' totals, and each listed value, from the generated observations alone and cell by cell.
fn assert_defined_values(history: &History, input: &RankingInput, actual: &RankedArea, context: &str) {
    let (fleet, area) = (input.fleet, input.area);
    let (mut rasterizer, mut matches) = (Rasterizer::new(fleet.model.resolution), BTreeMap::new());
    for envelope in history.stored.iter().filter(|stored| stored.is_held).map(|stored| &stored.envelope) {
        let (item, footprint) = (envelope.to_item(fleet), envelope.header().metadata.get_footprint());
        let cells = footprint.compute_covered_cells(&mut rasterizer);
        if input.query.matches_item(&item)
            && !fleet.retractions.contains(&item)
            && !input.filter.deleted_payloads.unwrap().contains(item.alias)
            && (cells.overlaps(area.inner_region()) || area.shape().intersects(&footprint.to_shape()))
        {
            let cells: Vec<_> = cells.iter().filter(|cell| area.region().contains(*cell)).collect();
            matches.insert(item.id_prefix, (item, cells));
        }
    }
    for (kind, amounts) in (0..).map(|index| Some(KindId(index))).zip(&actual.amounts) {
        let sizes =
            Vec::from_iter(matches.values().filter(|(item, _)| item.kind == kind).map(|(item, _)| item.size_bytes));
        let Amount { observation_count, size_bytes, .. } = amounts.on_board;
        assert_eq!((observation_count, size_bytes), (sizes.len(), sizes.iter().sum::<u32>().into()), "{context}");
    }
    let mut best_values = HashMap::<(Option<KindId>, Cell), f64>::new();
    for ranked in actual.ranking.items.iter().filter(|ranked| ranked.value > 1e-200) {
        let alias = actual.scan.rows[ranked.index].alias;
        let (item, cells): &(Item, _) = &matches[&history.stored[alias.sequence as usize].envelope.id().to_prefix()];
        let own_cell = [Cell::from_position(item.position, fleet.model.resolution)];
        let (value, rule) = (fleet.model.compute_value(item, NOW), fleet.model.get_gain_rule(item).unwrap());
        let slots = if cells.is_empty() { &own_cell[..] } else { cells }.iter().map(|cell| (item.kind, *cell));
        let compute_gain = |share: f64| -> f64 {
            slots
                .clone()
                .map(|slot| rule.compute_gain(share * value, best_values.get(&slot).copied().unwrap_or(0.0)))
                .sum()
        };
        // A repeated report keeps 1/4, 1/256 and so on.
        let mut shares =
            (0..if rule.min_share > 0.0 { 24 } else { 1 }).map(|count: i32| f64::from(-2 * count * count).exp2());
        let share = shares.find(|share| (compute_gain(*share) / ranked.value - 1.0).abs() < 1e-6);
        let share = share.unwrap_or_else(|| panic!("{ranked:?} adds {} by definition: {context}", compute_gain(1.0)));
        for slot in slots.filter(|_| !cairn_model::clock::is_in_future(item.captured_at, NOW)) {
            best_values.entry(slot).and_modify(|best| *best = best.max(share * value)).or_insert(share * value);
        }
    }
}

/// Returns the members from their own read of runs, from the pruned ranking, and from all rows. Each has the ids of `missing`,
/// and `cells`.
fn read_included_members(input: &RankingInput, include: &[Include]) -> [serde_json::Value; 3] {
    let input = RankingInput { include, ..*input };
    let request = input.get_known_request();
    let [from_runs, from_rows] =
        [request.read_from_runs().ok().unwrap(), request.read_exhaustively(None).ok().unwrap().unwrap()]
            .map(|known| IncludedMembers::from_known(request, &known));
    let from_ranking = rank_area(&input).ok().unwrap().included.unwrap();
    [from_runs, from_ranking, from_rows].map(|IncludedMembers { missing, cells, is_truncated }| {
        let ids = missing.map(|missing| Vec::from_iter(missing.into_iter().map(|feature| feature.id)));
        serde_json::json!([ids, cells, is_truncated])
    })
}

/// Returns an area that contains most of `history`.
fn draw_whole_area(history: &mut History) -> QueryArea {
    let ground = Polygon::new(draw_ring(history, [0.0; 2], 2500.0), Vec::new());
    QueryArea::from_geometry(&ground.into(), history.fleet.model.resolution)
}

fn count_matches(ranked: &RankedArea) -> usize {
    ranked.amounts.iter().map(|amounts| amounts.known.observation_count).sum()
}

fn change_history(history: &mut History) {
    match history.rng.random_range(0..4) {
        0 => history.change_manifest(),
        1 => history.copy_and_delete(200, 0),
        2 => history.copy_and_delete(20, 3),
        _ => history.add_payloads(60),
    }
}

fn seal_all_runs(sealer: &mut RunSealer) {
    while sealer.run_step(NOW).unwrap() != SealerProgress::Idle {}
}

/// Queries meet every state of the runs: missing, declared, built, changed during their build, and outdated by a manifest.
fn check_seeded_histories(seeds: impl IntoIterator<Item = u64>, create_history: fn(u64) -> History) {
    for seed in seeds {
        let mut history = create_history(seed);
        let max_run_row_count = *[150, 600, 1 << 16].choose(&mut history.rng).unwrap();
        let mut sealer =
            RunSealer::new(history.store.clone(), RunLimits { max_direct_row_count: 32, max_run_row_count });
        history.add_payloads(3000);
        for round in 0..12 {
            if history.rng.random() {
                seal_all_runs(&mut sealer);
            }
            for _ in 0..history.rng.random_range(0..4) {
                change_history(&mut history);
                let sealer_time = NOW + if history.rng.random_ratio(1, 10) { 1 << 40 } else { 0 };
                sealer.run_interleaved_step(sealer_time, || change_history(&mut history)).unwrap();
            }
            for query_index in 0..4 {
                let (area, query) = (draw_area(&mut history), draw_query(&mut history));
                let (excluded, meter) = (history.draw_excluded_payloads(), WorkMeter::default());
                let input = create_input(&history, &area, &query, (&excluded, &meter));
                let context = format!("seed {seed}, round {round}, query {query_index}: {query:?}");
                let actual = pruned::rank_area(&input).ok().unwrap();
                let expected = exhaustive::rank_area(&input, None).ok().unwrap().unwrap();
                assert_equal_answers(&actual, &expected, &context);
                if query_index == 0 {
                    assert_defined_values(&history, &input, &actual, &context);
                } else if query_index == 1 {
                    let include = [&[Include::Missing][..], &[Include::Cells], &[Include::Missing, Include::Cells]];
                    let [from_runs, from_ranking, expected] = read_included_members(&input, include[round % 3]);
                    assert!(from_runs == expected, "the included members differ: {context}");
                    assert!(from_ranking == expected, "the ranking's included members differ: {context}");
                } else {
                    let actual = exhaustive::rank_area(&input, Some(MAX_CANDIDATE_COUNT)).ok().unwrap().unwrap();
                    assert_equal_answers(&actual, &expected, &format!("without the held summaries, {context}"));
                }
            }
        }
    }
}

#[test]
fn runs_give_the_exhaustive_answer_on_changing_histories() {
    check_seeded_histories(0..8, History::new);
}

#[test]
fn runs_give_the_exhaustive_answer_with_many_corrections_wide_footprints_and_thin_lines() {
    check_seeded_histories(0..6, History::with_drawn_mix);
}

/// A seed takes seconds, so the default ones are those with a scan whose redundancy is hard to prove. `CAIRN_SEEDS=8..200`
/// selects a range.
#[test]
fn runs_give_the_exhaustive_answer_on_many_histories() {
    let seeds = std::env::var("CAIRN_SEEDS").map_or(vec![11, 33, 88], |text| {
        let (start, end) = text.split_once("..").unwrap();
        (start.parse().unwrap()..end.parse().unwrap()).collect()
    });
    std::thread::scope(|scope| {
        for create_history in [History::with_drawn_mix, History::new] {
            let seeds = seeds.clone();
            scope.spawn(move || check_seeded_histories(seeds, create_history));
        }
    });
}

#[test]
fn a_query_keeps_its_snapshot_of_runs_that_are_replaced_meanwhile() {
    let mut history = History::new(1);
    history.add_payloads(3000);
    let mut sealer =
        RunSealer::new(history.store.clone(), RunLimits { max_direct_row_count: 32, max_run_row_count: 600 });
    seal_all_runs(&mut sealer);
    let area = draw_whole_area(&mut history);
    let (query, excluded, meter) =
        (Query { limit: Some(20), ..Query::default() }, AliasSet::new(), WorkMeter::default());
    let input = create_input(&history, &area, &query, (&excluded, &meter));
    let expected = exhaustive::rank_area(&input, None).ok().unwrap().unwrap();
    let actual =
        history.store.scan_runs(&area, input.filter, &|_| true, &SerialExecutor::UNDIVIDED, |run_scan, source| {
            let mut fleet = history.fleet.clone();
            fleet.retractions.periods.push((NodeId(0), 0..NOW));
            history.store.set_fleet(fleet.into());
            seal_all_runs(&mut sealer);
            pruned::rank_runs(&input, Helpers::start()?, run_scan, source)
        });
    assert_equal_answers(&actual.unwrap().ok().unwrap(), &expected, "after the runs were replaced");
}
