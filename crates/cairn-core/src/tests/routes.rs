//! The times of an intent's legs, and the passes that can serve an intent.

use std::sync::Arc;

use bytes::Bytes;
use cairn_model::grid::{Cell, Position, Region, Resolution};
use cairn_model::message::Message;
use cairn_model::plan::ContactPlan;
use cairn_model::record::{Record, RecordKind};
use cairn_model::record_body::{Demand, Forecast};
use cairn_model::value::KindSet;
use prost::Message as _;

use super::fixtures::{ROBOT, SATELLITE, START};
use super::harness::Harness;
use super::structures::create_contact;
use crate::driver::{Event, Intent, Leg};

fn create_intent(cells: &[Cell]) -> Intent {
    Intent {
        name: "drive".into(),
        region: Arc::new(cells.iter().copied().collect()),
        kinds: KindSet::ALL,
        named: Default::default(),
        expected_at: START,
        probability: None,
        declared_at: START,
        legs: Vec::new(),
        expires_at: None,
        document: Bytes::new(),
    }
}

#[test]
fn an_outlook_counts_only_the_rest_of_a_pass_that_is_under_way() {
    let mut robot = Harness::new(ROBOT);
    let plan = Arc::new(ContactPlan::new(vec![create_contact(START + 100_000, START + 500_000, ROBOT, SATELLITE)]));
    robot.pass_event(Event::PlanChanged { plan });
    let cell = Cell::from_position(Position::default(), Resolution::Ten);
    robot.pass_event(Event::IntentDeclared { request: 0, intent: create_intent(&[cell]) });
    let list_passes = |delay_ms| robot.node.compute_outlook("drive", START + delay_ms).unwrap().passes;
    let [whole, rest] = [0, 400_000].map(|delay_ms| list_passes(delay_ms)[0].capacity_bytes);
    assert!(whole > 0.0 && (rest / whole - 0.25).abs() < 1e-6, "{rest} of {whole}");
    assert!(list_passes(500_001).is_empty());
}

#[test]
fn each_leg_is_a_target_with_its_own_delay_also_after_a_restart() {
    let cells =
        [68.0, 69.0].map(|lat| Cell::from_position(Position::from_degrees(lat, 20.0).unwrap(), Resolution::Ten));
    let build_leg =
        |cell, delay_s: i64| Leg { region: Arc::new(Region::from_iter([cell])), expected_at: START + 1000 * delay_s };
    let intent = Intent { legs: vec![build_leg(cells[0], 600), build_leg(cells[1], 7200)], ..create_intent(&cells) };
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
