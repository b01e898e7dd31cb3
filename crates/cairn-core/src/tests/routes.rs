//! Intents whose legs have their own times.

use std::sync::Arc;

use bytes::Bytes;
use cairn_model::grid::{Cell, Position, Region, Resolution};
use cairn_model::message::Message;
use cairn_model::record::{Record, RecordKind};
use cairn_model::record_body::{Demand, Forecast};
use cairn_model::value::KindSet;
use prost::Message as _;

use super::fixtures::{ROBOT, SATELLITE, START};
use super::harness::Harness;
use crate::driver::{Event, Intent, Leg};

#[test]
fn each_leg_is_a_target_with_its_own_delay_also_after_a_restart() {
    let cells =
        [68.0, 69.0].map(|lat| Cell::from_position(Position::from_degrees(lat, 20.0).unwrap(), Resolution::Ten));
    let build_leg =
        |cell, delay_s: i64| Leg { region: Arc::new(Region::from_iter([cell])), expected_at: START + 1000 * delay_s };
    let intent = Intent {
        name: "drive".into(),
        region: Arc::new(Region::from_iter(cells)),
        kinds: KindSet::ALL,
        named: Default::default(),
        expected_at: START,
        probability: None,
        declared_at: START,
        legs: vec![build_leg(cells[0], 600), build_leg(cells[1], 7200)],
        expires_at: None,
        document: Bytes::new(),
    };
    let mut robot = Harness::new(ROBOT);
    robot.pass_event(Event::IntentDeclared { request: 0, intent });
    robot.restart_node();
    robot.open_link(SATELLITE);
    let mut records = robot.sent.iter().filter_map(|message| match message {
        Message::Record(bytes) => Record::parse(bytes.clone()).ok(),
        _ => None,
    });
    let record = records.find(|record| record.key.kind == RecordKind::DEMAND).unwrap();
    let forecast = Forecast::decode(Demand::decode(record.body()).unwrap().forecast).unwrap();
    let mut targets: Vec<_> =
        forecast.targets.iter().map(|target| (target.delay_s, target.tiles[0].get_tile())).collect();
    targets.sort_unstable();
    // The restart took a second.
    assert_eq!(targets, [(599, cells[0].split().0), (7199, cells[1].split().0)]);
}
