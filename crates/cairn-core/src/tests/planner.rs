//! Selection, forecasts and prediction.

use std::sync::Arc;

use cairn_model::alias::AliasSet;
use cairn_model::fleet::Area;
use cairn_model::grid::{CellMask, Position, Region, compute_coverage};
use cairn_model::item::Item;
use cairn_model::record_body::{Activity, AreaActivity, Demand};
use cairn_model::value::KindId;
use geo::{Coord, Rect};
use prost::Message as _;

use super::harness::*;
use crate::config::NodeConfig;
use crate::planner::demand::{RobotDemand, Target, build_forecast, compute_weight};
use crate::planner::index::TileIndex;
use crate::planner::prediction::Predictor;
use crate::planner::selection::{HeldItems, SelectionBuilder};
use crate::planner::track::{LocalFrame, to_coord};

fn create_position(east_m: f64, north_m: f64) -> Position {
    LocalFrame::new(Position::from_degrees(68.0, -150.0).unwrap()).unproject(Coord { x: east_m, y: north_m }).unwrap()
}

/// Each scan is (metres east, radius in metres, importance, kilobytes), and its index is its sequence number.
fn create_scans(scans: &[(f64, f64, f32, u32)]) -> Vec<Arc<Item>> {
    let resolution = create_fleet().model.resolution;
    let create_scan = |(sequence, &(east_m, radius_m, importance, kilobytes)): (u32, &(f64, f64, f32, u32))| {
        let position = create_position(east_m, 0.0);
        let cells = compute_coverage(position, radius_m, resolution);
        let (alias, size_bytes) = (create_alias(sequence), kilobytes * 1000);
        Arc::new(Item {
            alias,
            id_prefix: 0,
            effective_at: START,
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
    let (config, items) = (create_config(STATION, create_fleet()), create_scans(scans));
    let region: Region = items.iter().flat_map(|item| item.cells.iter()).collect();
    let target = Target { area: None, region: Some(Arc::new(region)), probability: 1.0, delay_s: 3600.0 };
    let robot_index = TileIndex::from_items(held.iter().map(|index| &items[*index]), &config.fleet);
    let forecast = build_forecast(&[target], &robot_index, &config.fleet, usize::MAX, START);
    let index = TileIndex::from_items(&items, &config.fleet);
    let demand = Demand { issued_at: START, forecast: forecast.encode_to_vec().into(), ..Default::default() };
    let forecast = RobotDemand::new(&demand, &config.fleet);
    let mut builder = SelectionBuilder::for_receiver(&config, START + 3_600_000, &index, budget_bytes);
    for tile in forecast.iter_tiles() {
        let weights = forecast.iter_weights(tile, &config.tuning, 3600.0);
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
fn pruning_keeps_the_best_and_the_cheapest_item_of_a_cell() {
    let mut scans = vec![(0.0, 0.0, 0.2, 10), (0.0, 0.0, 1.0, 900)];
    scans.extend([(0.0, 0.0, 0.5, 1000); 500]);
    assert!(TileIndex::from_items(&create_scans(&scans), &create_fleet()).count_candidates() < 200);
    assert_eq!(select_sequences(&scans, &[], u64::MAX), [0, 1]);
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
fn weight_peaks_shortly_before_the_expected_entry() {
    let get_weight = |elapsed_s| compute_weight(&Default::default(), 1.0, 14_400.0, elapsed_s);
    assert!(get_weight(12_000.0) > 2.0 * get_weight(0.0));
    assert!(get_weight(12_000.0) > 10.0 * get_weight(30_000.0));
}

/// Area 0 is 8 km east of the origin, area 1 is 5 km north, and area 2 is 5 km south.
fn create_config_with_areas() -> NodeConfig {
    let mut fleet = create_fleet();
    let areas = [(8000.0, 0.0), (0.0, 5000.0), (0.0, -5000.0)].map(|(east_m, north_m)| {
        let get_corner = |offset_m: f64| to_coord(create_position(east_m + offset_m, north_m + offset_m));
        let geometry = Rect::new(get_corner(-800.0), get_corner(800.0)).to_polygon().into();
        Area::new(String::new(), geometry, fleet.model.resolution)
    });
    Arc::make_mut(&mut fleet).areas = areas.into_iter().collect();
    create_config(STATION, fleet)
}

fn drive_east(config: &NodeConfig, from_m: i32, to_m: i32) -> Predictor {
    let mut predictor = Predictor::default();
    for east_m in (from_m..=to_m).step_by(50) {
        predictor.record_position(&config.fleet, START + i64::from(east_m) * 500, create_position(east_m.into(), 0.0));
    }
    predictor
}

#[test]
fn heading_outweighs_distance_and_speed_sets_the_delay() {
    let config = create_config_with_areas();
    let targets = drive_east(&config, -3000, 0).predict_targets(&config, &Activity::default(), START);
    assert_eq!(targets[0].area, Some(0));
    assert!(targets[0].probability > 0.8);
    assert!((targets[0].delay_s - 3600.0).abs() < 100.0, "delay_s is {}", targets[0].delay_s);
}

#[test]
fn popularity_decides_between_equally_distant_areas() {
    let config = create_config_with_areas();
    for index in [1, 2] {
        let activity = Activity { areas: vec![AreaActivity { index, visit_count: 5, ..Default::default() }] };
        assert_eq!(drive_east(&config, 0, 0).predict_targets(&config, &activity, START)[0].area, Some(index));
    }
}

#[test]
fn traversal_is_a_visit_and_a_short_incursion_is_not() {
    let config = create_config_with_areas();
    assert_eq!(drive_east(&config, 6000, 7600).iter_visited_areas().count(), 0);
    assert_eq!(drive_east(&config, 6000, 10_000).iter_visited_areas().count(), 1);
}

#[test]
fn named_area_is_found_from_its_cells() {
    let fleet = create_config_with_areas().fleet;
    let mut region = Region::clone(fleet.areas[1].get_region());
    assert_eq!(fleet.find_area(&region), Some(1));
    region.tiles.extend(fleet.areas[2].get_region().tiles.clone());
    assert_eq!(fleet.find_area(&region), None);
}
