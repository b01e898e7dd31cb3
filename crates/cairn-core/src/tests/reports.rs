//! The figures on which the alerts depend.

use cairn_model::claim::Receipt;
use cairn_model::message::{ClockReading, Message};
use cairn_model::record::RecordKind;
use prost::Message as _;

use crate::status::{DriverReport, Health, Releases};
use crate::tests::harness::*;

const HOUR_MS: i64 = 3_600_000;

#[test]
fn a_short_first_pass_carries_one_more_report_with_the_clock_difference() {
    let mut robot = Harness::new(ROBOT);
    robot.node.set_driver_report(DriverReport::default());
    robot.open_link(SATELLITE);
    robot.pass_message(SATELLITE, Message::Clock(ClockReading { time: START + HOUR_MS, needs_reply: false }));
    (0..30).for_each(|_| robot.advance_clock(1000));
    let health = robot.node.list_fleet_health().remove(0).health;
    let disagreement = health.driver_report.unwrap().clock_disagreement.expect("the report has the difference");
    assert_eq!((disagreement.peer_index, disagreement.difference_ms), (SATELLITE.0.into(), -HOUR_MS));
    assert_eq!(health.reported_at, START + 1000);
}

#[test]
fn a_release_is_reported_in_its_pass_and_a_step_back_removes_its_time() {
    let get_releases = |robot: &Harness| {
        let report = robot.node.list_fleet_health().into_iter().find(|report| report.node == ROBOT).unwrap();
        report.health.driver_report.unwrap().releases.unwrap()
    };
    let mut robot = Harness::new(ROBOT);
    robot.node.set_driver_report(DriverReport::default());
    (0..2).for_each(|sequence| robot.store_in_custody(sequence));
    robot.open_link(STATION);
    assert_eq!(get_releases(&robot), Releases::default());
    // The second release is within the period of the first one's record.
    for (version, sequences) in [(1, &[0][..]), (2, &[0, 1])] {
        for station in [STATION, SECOND_STATION] {
            let receipt = sign_receipt(station, 1, sequences);
            let body = Receipt::decode(receipt.body()).unwrap();
            robot.pass_record(STATION, &sign_incarnations(station, 1, &[1], &[]));
            robot.pass_record(STATION, &sign_record(receipt.key.kind, receipt.key.subject, station, version, &body));
        }
        robot.advance_clock(1000);
        assert_eq!(get_releases(&robot), Releases { count: 1, last_at: Some(START + 1000) });
    }
    robot.reopen_link(STATION, HOUR_MS);
    assert_eq!(get_releases(&robot), Releases { count: 2, last_at: Some(START + 2000) });
    robot.reopen_link(STATION, -2 * HOUR_MS);
    assert_eq!(get_releases(&robot), Releases { count: 2, last_at: None });
}

#[test]
fn a_report_from_the_future_keeps_the_time_of_its_arrival_through_restarts() {
    let mut station = Harness::new(STATION);
    station.open_link(SATELLITE);
    let (received_at, reported_at) = (station.now, station.now + 5 * HOUR_MS);
    let health = Health { reported_at, ..Health::default() };
    station.pass_record(SATELLITE, &sign_record(RecordKind::HEALTH, 0, ROBOT, reported_at as u64, &health));
    for _ in 0..3 {
        station.advance_clock(2 * HOUR_MS);
        station.restart_node();
        let report = station.node.list_fleet_health().into_iter().find(|report| report.node == ROBOT);
        assert_eq!(report.unwrap().received_at, received_at);
    }
}
