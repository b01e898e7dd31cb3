//! A status ends with its cause, and no step of the clock makes one up.

use std::sync::Arc;

use cairn_model::alias::StreamId;
use cairn_model::grid::Region;
use cairn_model::item::Item;
use cairn_model::message::{ClockReading, Message};
use cairn_model::record::RecordKind;
use cairn_model::record_body::Activity;
use cairn_model::storage::{StorageClass, get_allocated_bytes};
use cairn_model::value::KindSet;

use crate::driver::{Event, Intent};
use crate::status::DriverReport;
use crate::tests::harness::*;

const DAY_MS: i64 = 86_400_000;

/// Gives `node` receipts of two stations for `sequences`.
fn pass_receipts(node: &mut Harness, sequences: &[u32]) {
    node.open_link(STATION);
    for station in [STATION, SECOND_STATION] {
        node.pass_record(STATION, &sign_incarnations(station, 1, &[1], &[]));
        node.pass_record(STATION, &sign_receipt(station, 1, sequences));
    }
}

#[test]
fn robot_is_not_full_once_receipts_have_released_its_backlog() {
    let mut robot = Harness::new(ROBOT);
    robot.store_in_custody(0);
    robot.pass_event(Event::CapacityChanged { capacity_bytes: get_allocated_bytes(SIZE_BYTES) * 3 / 2 });
    robot.pass_event(Event::PutRequested { request: 1, size_bytes: SIZE_BYTES });
    assert!(robot.node.get_status().is_full);
    pass_receipts(&mut robot, &[0]);
    assert!(!robot.node.get_status().is_full);
}

#[test]
fn health_has_no_clock_error_from_before_a_correction() {
    let mut satellite = Harness::new(SATELLITE);
    satellite.advance_clock(DAY_MS);
    for station in [STATION, SECOND_STATION] {
        satellite.open_link(station);
        satellite.pass_message(station, Message::Clock(ClockReading { time: START, needs_reply: false }));
    }
    satellite.node.set_driver_report(DriverReport { clock_error_ms: Some(DAY_MS), ..DriverReport::default() });
    let get_error_ms = |satellite: &Harness| satellite.node.build_health().driver_report.unwrap().clock_error_ms;
    assert_eq!(get_error_ms(&satellite), Some(DAY_MS));
    satellite.advance_clock(-DAY_MS);
    assert_eq!(get_error_ms(&satellite), None);
}

#[test]
fn repeated_put_ends_the_report_of_its_loss() {
    let mut robot = Harness::new(ROBOT);
    for sequence in [0, 1] {
        robot.store_in_custody(sequence);
        robot.held.remove(create_alias(sequence));
        robot.pass_event(Event::Corrupted { alias: create_alias(sequence), size_bytes: SIZE_BYTES });
    }
    assert_eq!(robot.node.get_status().lost.len(), 2);
    let item = Arc::new(Item { alias: create_alias(2), ..Item::clone(&create_item(0)) });
    robot.pass_event(Event::Stored {
        item,
        range: 0..SIZE_BYTES,
        is_complete: true,
        class: StorageClass::Custody,
        sender: None,
    });
    let expected = [(create_alias(1), Some(create_item(1).id_prefix))];
    assert_eq!(robot.node.get_status().lost, expected);
    robot.restart_node();
    assert_eq!(robot.node.get_status().lost, expected, "after a restart");
}

fn declare_intent(robot: &mut Harness, name: &str) {
    let intent = Intent {
        name: name.into(),
        region: Arc::new(Region { tiles: create_item(0).cells.iter_tiles().collect() }),
        expected_at: START + 2 * DAY_MS,
        kinds: KindSet::ALL,
        named: Default::default(),
        probability: None,
        declared_at: robot.now,
        legs: Vec::new(),
        expires_at: None,
        document: Default::default(),
    };
    robot.pass_event(Event::IntentDeclared { request: 1, intent });
}

/// Opens and closes a link after `gap_ms`, and returns the `issued_at` of its demand.
fn issue_demand(robot: &mut Harness, gap_ms: i64) -> i64 {
    robot.advance_clock(gap_ms);
    robot.open_link(SATELLITE);
    robot.pass_event(Event::LinkClosed { peer: SATELLITE });
    robot.now
}

fn list_demand_times(robot: &Harness, name: &str) -> Vec<i64> {
    robot.node.compute_outlook(name, robot.now).unwrap().demand_times
}

#[test]
fn demand_from_a_fast_clock_confirms_no_later_intent() {
    let mut robot = Harness::new(ROBOT);
    declare_intent(&mut robot, "first");
    let fast_time = issue_demand(&mut robot, DAY_MS);
    robot.advance_clock(-DAY_MS);
    declare_intent(&mut robot, "second");
    assert_eq!(list_demand_times(&robot, "second"), [0; 0]);
    let times = [issue_demand(&mut robot, 1000), issue_demand(&mut robot, DAY_MS)];
    robot.advance_clock(CYCLE_MS);
    robot.restart_node();
    assert_eq!(list_demand_times(&robot, "first"), [fast_time, times[0], times[1]]);
    assert_eq!(list_demand_times(&robot, "second"), times);
    declare_intent(&mut robot, "first");
    assert_eq!(list_demand_times(&robot, "first"), [0; 0]);
}

#[test]
fn confirmed_demand_outlasts_any_number_of_later_ones() {
    let mut robot = Harness::new(ROBOT);
    declare_intent(&mut robot, "first");
    let confirmed_at = issue_demand(&mut robot, 1000);
    robot.advance_clock(1000);
    declare_intent(&mut robot, "second");
    let activity = Activity { demand_issued_at: Some(confirmed_at), ..Activity::default() };
    robot.open_link(SATELLITE);
    robot.pass_record(SATELLITE, &sign_record(RecordKind::ACTIVITY, StreamId::new(ROBOT, 0).0, STATION, 1, &activity));
    let later_times = Vec::from_iter((0..300).map(|_| issue_demand(&mut robot, 1000)));
    assert_eq!(list_demand_times(&robot, "second"), later_times[45..]);
    assert_eq!(list_demand_times(&robot, "first"), [&[confirmed_at], &later_times[45..]].concat());
}
