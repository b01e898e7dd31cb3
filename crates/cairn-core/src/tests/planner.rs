//! Selection and forecasts.

use std::sync::Arc;

use cairn_model::alias::{AliasSet, SEQUENCE_LIMIT};

use cairn_model::fleet::{Fleet, UnconfirmedSource};
use cairn_model::grid::{CellMask, Coverage, Position, Region, compute_coverage};
use cairn_model::item::Item;
use cairn_model::record_body::Demand;
use cairn_model::value::KindId;
use geo::Coord;
use prost::Message as _;

use super::harness::*;

use crate::planner::demand::{RobotDemand, Target, build_forecast};
use crate::planner::index::TileIndex;
use crate::planner::requests::RequestedPayloads;
use crate::planner::selection::{HeldItems, SelectionBuilder};
use crate::planner::timing::EntryTiming;
use crate::planner::track::LocalFrame;

pub fn create_position(east_m: f64, north_m: f64) -> Position {
    LocalFrame::new(Position::from_degrees(68.0, -150.0).unwrap()).unproject(Coord { x: east_m, y: north_m }).unwrap()
}

/// Each scan is (metres east, radius in metres, importance, kilobytes), and its index is its sequence number.
pub fn create_scans(scans: &[(f64, f64, f32, u32)]) -> Vec<Arc<Item>> {
    let resolution = create_fleet().model.resolution;
    let create_scan = |(sequence, &(east_m, radius_m, importance, kilobytes)): (u32, &(f64, f64, f32, u32))| {
        let position = create_position(east_m, 0.0);
        let cells = compute_coverage(position, radius_m, resolution);
        let (alias, size_bytes) = (create_alias(sequence), kilobytes * 1000);
        Arc::new(Item {
            alias,
            id_prefix: 0,
            is_correction: false,
            radius_m: radius_m as f32,
            outline: None,
            captured_at: START,
            kind: Some(KindId(0)),
            importance,
            size_bytes,
            position,
            cells,
        })
    };
    (0..).zip(scans).map(create_scan).collect()
}

/// Returns the sequences selected, an hour after its forecast, for a robot that holds `held` and demands all the ground.
fn select_sequences(scans: &[(f64, f64, f32, u32)], held: &[usize], budget_bytes: u64) -> Vec<u32> {
    select_in_fleet(create_fleet(), &create_scans(scans), held, budget_bytes)
}

fn select_in_fleet(fleet: Arc<Fleet>, items: &[Arc<Item>], held: &[usize], budget_bytes: u64) -> Vec<u32> {
    let config = create_config(STATION, fleet);
    let region: Region = items.iter().flat_map(|item| item.cells.iter()).collect();
    let target = Target {
        area: None,
        region: Some(Arc::new(region)),
        kinds: cairn_model::value::KindSet::ALL,
        timing: EntryTiming { probability: 1.0, delay_s: 3600.0, ..EntryTiming::default() },
        is_predicted: false,
    };
    let robot_index = TileIndex::from_items(held.iter().map(|index| &items[*index]), &config.fleet);
    let forecast = build_forecast(&[target], &robot_index, &config.fleet, usize::MAX, START);
    let index = TileIndex::from_items(items, &config.fleet);
    let demand = Demand { issued_at: START, forecast: forecast.encode_to_vec().into(), ..Default::default() };
    let forecast = RobotDemand::new(&demand, &config.fleet);
    let mut builder = SelectionBuilder::for_receiver(&config, START + 3_600_000, &index, budget_bytes);
    for tile in forecast.iter_tiles() {
        let weights = forecast.iter_weights(tile, 3600.0);
        builder.add_tile(tile, &HeldItems::NONE, |need| forecast.describe_need(need, tile, weights));
    }
    builder.build().map(|selected| selected.alias.sequence).collect()
}

#[test]
fn selection_orders_by_gain_per_byte_and_omits_what_adds_nothing() {
    let scans = [(0.0, 0.0, 0.5, 100), (0.0, 0.0, 1.0, 1000), (0.0, 0.0, 0.4, 200), (900.0, 0.0, 0.7, 1000)];
    assert_eq!(select_sequences(&scans, &[], u64::MAX), [0, 3, 1]);
}

#[test]
fn a_forecast_for_some_kinds_excludes_those_that_a_newer_manifest_adds() {
    use cairn_model::value::{Kind, KindSet};
    let (fleet, cells) = (create_fleet(), create_scans(&[(0.0, 0.0, 0.5, 1)])[0].cells.clone());
    let (mut newer, (tile, offset)) = (cairn_model::fleet::Fleet::clone(&fleet), cells.iter().next().unwrap().split());
    newer.model.kinds.extend(["crack", "slump"].map(|name| Kind::new(name, 1.0, 3600.0)));
    for (kinds, expected_level) in [(KindSet::ALL, 0), (KindSet(1), u8::MAX)] {
        let timing = EntryTiming { probability: 1.0, delay_s: 3600.0, ..EntryTiming::default() };
        let target =
            Target { area: None, region: Some(Arc::new(cells.iter().collect())), kinds, timing, is_predicted: false };
        let forecast = build_forecast(&[target], &TileIndex::default(), &fleet, usize::MAX, START);
        let demand = Demand { issued_at: START, forecast: forecast.encode_to_vec().into(), ..Default::default() };
        let (demand, scale) =
            (RobotDemand::new(&demand, &newer), crate::planner::level::LevelScale::new(&newer, START));
        let mut need = crate::planner::need::TileNeed::new(scale, newer.model.kinds.len());
        demand.describe_need(&mut need, tile, demand.iter_weights(tile, 0.0));
        let levels = Vec::from_iter(need.levels.iter().map(|levels| levels[usize::from(offset)]));
        assert_eq!((levels[0], &levels[levels.len() - 2..]), (0, &[expected_level; 2][..]));
    }
}

#[test]
fn selection_skips_what_exceeds_the_budget() {
    let scans = [(0.0, 0.0, 1.0, 500), (900.0, 0.0, 0.9, 500), (1800.0, 0.0, 0.1, 100)];
    assert_eq!(select_sequences(&scans, &[], 700_000), [0, 2]);
}

#[test]
fn forecast_excludes_held_and_beaten_items_across_tiles() {
    let scans =
        [(0.0, 3000.0, 0.6, 100), (500.0, 100.0, 0.5, 10), (2500.0, 100.0, 0.9, 10), (0.0, 4000.0, 0.3, 60_000)];
    assert_eq!(select_sequences(&scans, &[0], u64::MAX), [2, 3]);
    assert_eq!(select_sequences(&scans, &[0, 2, 3], u64::MAX), [0_u32; 0]);
}

#[test]
fn an_unconfirmed_item_displaces_no_other_and_goes_only_where_none_covers_the_ground() {
    let mut scans = vec![(0.0, 100.0, 0.1, 500), (0.0, 100.0, 1.0, 100), (2000.0, 100.0, 1.0, 100)];
    // Enough to prune the tile.
    scans.extend([scans[1]; 200]);
    let mut items = create_scans(&scans);
    Arc::make_mut(&mut items[0]).id_prefix = 1;
    assert_eq!(select_in_fleet(create_fleet(), &items, &[1], u64::MAX), [2]);

    let mut fleet = Fleet::clone(&create_fleet());
    let (node, confirmed_id_prefixes) = (items[0].alias.stream.source(), [1].into());
    fleet.retractions.unconfirmed_sources.push(UnconfirmedSource { node, contested_name: None, confirmed_id_prefixes });
    for (is_distinct, held) in [(false, &[][..]), (false, &[1]), (true, &[]), (true, &[1])] {
        fleet.model.kinds[0].is_distinct = is_distinct;
        assert_eq!(
            select_in_fleet(fleet.clone().into(), &items, held, u64::MAX),
            [0, 2],
            "is_distinct {is_distinct}, held {held:?}"
        );
    }
}

#[test]
fn pruning_keeps_the_best_and_the_cheapest_item_of_a_cell() {
    let mut scans = vec![(0.0, 0.0, 0.2, 10), (0.0, 0.0, 1.0, 900)];
    scans.extend([(0.0, 0.0, 0.5, 1000); 500]);
    let index = TileIndex::from_items(&create_scans(&scans), &create_fleet());
    assert!(index.list_tiles().into_iter().map(|tile| index.get_candidates(tile).len()).sum::<usize>() < 200);
    assert_eq!(select_sequences(&scans, &[], u64::MAX), [0, 1]);
}

#[test]
fn candidate_keeps_the_alias_and_the_cells_of_its_item() {
    let (fleet, scan) = (create_fleet(), create_scans(&[(0.0, 0.0, 0.5, 1)]).remove(0));
    let (tile, alias) = (scan.cells.iter().next().unwrap().split().0, create_alias(SEQUENCE_LIMIT - 1));
    for offsets in (1..=17).flat_map(|count| [Vec::from_iter(0..count), Vec::from_iter(343 - count..343)]) {
        let cells = Coverage::from_tiles([(tile, offsets.iter().copied().collect())]);
        let item = Arc::new(Item { alias, cells, is_correction: true, ..Item::clone(&scan) });
        let index = TileIndex::from_items([&item], &fleet);
        let candidate = &index.get_candidates(tile)[0];
        assert_eq!(candidate.get_offsets(tile).into_vec(), offsets);
        assert_eq!((candidate.alias(), candidate.kind_index(), candidate.spans_tiles()), (alias, 0, false));
    }
}

#[test]
fn unused_candidates_are_the_same_after_hours_and_can_be_removed() {
    let fleet = create_fleet();
    let items = create_scans(&[[(0.0, 3000.0, 0.6, 100)].as_slice(), &[(0.0, 0.0, 0.5, 1000); 200]].concat());
    let mut used = TileIndex::from_items(&items, &fleet);
    let mut unused = TileIndex::from_items(&items, &fleet);
    (0..4).for_each(|hours| unused.collapse_unused(cairn_model::fleet::Role::Robot, START + hours * 3_600_000));
    // These exceed the length at which a list is pruned again.
    let later_items = &create_scans(&[(0.0, 0.0, 0.4, 900); 400])[201..];
    for index in [&mut used, &mut unused] {
        later_items.iter().for_each(|item| index.insert(item, &fleet));
    }
    let describe_index = |index: &mut TileIndex| {
        index.remove(&items[1..50]);
        let tiles = index.list_tiles();
        let candidates = tiles.iter().flat_map(|tile| {
            index
                .iter_all_candidates(*tile)
                .map(|candidate| (candidate.alias(), candidate.key, candidate.get_offsets(*tile).into_vec()))
        });
        (index.count_candidates(), Vec::from_iter(candidates))
    };
    assert_eq!(describe_index(&mut unused), describe_index(&mut used));
}

#[test]
fn carrier_loads_an_item_once_for_the_receivers_of_merged_builders() {
    let config = create_config(STATION, create_fleet());
    let items = create_scans(&[(0.0, 0.0, 0.6, 100), (9000.0, 0.0, 1.0, 100), (18_000.0, 0.0, 0.9, 100)]);
    let (index, carried) = (TileIndex::from_items(&items, &config.fleet), AliasSet::new());
    let builders = [[0, 1], [0, 2]].map(|demanded| {
        let mut builder = SelectionBuilder::for_carrier(&config, START, &index, &carried, 250_000);
        builder.add_receiver(u64::MAX);
        for index in demanded {
            builder.add_tile(items[index].cells.iter_tiles().next().unwrap().0, &HeldItems::NONE, |need| {
                need.add_demand(&CellMask::FULL, 1.0)
            });
        }
        builder
    });
    let order = SelectionBuilder::merge(builders.into()).unwrap().build();
    let selected: Vec<_> = order.map(|selected| (selected.alias.sequence, selected.receivers.to_vec())).collect();
    assert_eq!(selected, [(0, vec![0, 1]), (1, vec![0])]);
}

#[test]
fn a_flood_of_wide_hazards_takes_little_of_the_link_ahead_of_a_hazard_that_it_makes_redundant() {
    let config = create_config(STATION, create_fleet());
    let [wide, hole] = create_scans(&[(0.0, 2000.0, 1.0, 1), (0.0, 0.0, 0.9, 200)]).try_into().unwrap();
    let stream = cairn_model::alias::StreamId::new(STATION, 1);
    let flood =
        (0..3000).map(|sequence| Item { alias: cairn_model::alias::Alias { stream, sequence }, ..Item::clone(&wide) });
    let items: Vec<_> = flood.map(Arc::new).chain([hole.clone()]).collect();
    let (index, mut request) = (TileIndex::from_items(&items, &config.fleet), RequestedPayloads::default());
    request.add_region(&wide.cells.iter().collect(), cairn_model::value::KindSet::ALL);
    let ranked = request.rank_distinct(&config, &index, |_| false, 0.0, START);
    let position = ranked.iter().position(|requested| requested.item.alias == hole.alias);
    assert!(ranked.len() == 3001 && position < Some(500), "position {position:?} of {}", ranked.len());
}
