//! A status ends with its cause, and no step of the clock makes one up.

use cairn_model::message::{ClockReading, Message};
use cairn_model::storage::get_allocated_bytes;

use crate::driver::Event;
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
