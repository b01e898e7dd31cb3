//! The figures on which the alerts depend.

use cairn_model::message::{ClockReading, Message};

use crate::status::DriverReport;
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
