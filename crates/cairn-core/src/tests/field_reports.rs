//! What a robot reports of its entries and passes, and where those reports travel.

use std::sync::Arc;

use cairn_model::field_report::{EntryReport, FieldReport, MAX_REPORT_BYTES, PassReport};
use cairn_model::fleet::NodeId;
use cairn_model::grid::Region;
use cairn_model::message::Message;
use cairn_model::plan::{Contact, ContactPlan};
use cairn_model::record::RecordKind;
use cairn_model::storage::StorageClass;
use prost::Message as _;

use crate::driver::{Event, Intent};
use crate::tests::harness::*;

const MINUTE_MS: i64 = 60_000;
const HOUR_MS: i64 = 60 * MINUTE_MS;

/// Plans a contact of five minutes between `satellite_peer` and [`SATELLITE`] at the start of each hour.
fn create_node(node: NodeId, satellite_peer: NodeId, rate_bps: u64) -> Harness {
    let contacts = (0..200).map(|hour| Contact {
        start_at: START + hour * HOUR_MS,
        end_at: START + hour * HOUR_MS + 5 * MINUTE_MS,
        node_a: satellite_peer,
        node_b: SATELLITE,
        rate_ab_bps: rate_bps,
        rate_ba_bps: 2 * rate_bps,
        is_half_duplex: false,
        delay_ms: 0.0,
        loss: 0.0,
    });
    let mut harness = Harness::new(node);
    harness.config.plan = Arc::new(ContactPlan::new(contacts.collect()));
    harness.restart_node();
    harness
}

fn create_region() -> Arc<Region> {
    Arc::new(create_item(0).cells.iter().collect())
}

fn enter_area(robot: &mut Harness, id: u32) {
    let entry = EntryReport {
        id,
        entered_at: robot.now,
        area: "a-valley-with-a-long-name".repeat(3),
        ..EntryReport::default()
    };
    robot.pass_event(Event::GroundEntered { entry: entry.into(), region: create_region() });
}

fn decode_report(robot: &Harness) -> FieldReport {
    FieldReport::decode(robot.node.list_field_reports()[0].body()).unwrap()
}

fn announces_report(node: &mut Harness, peer: NodeId) -> bool {
    node.open_link(peer);
    node.advance_clock(1000);
    let is_listed = |message: &Message| matches!(message, Message::Announce(list) if list.entries.iter().any(|it| it.key().kind == RecordKind::FIELD_REPORT));
    node.take_sent(peer).iter().any(is_listed)
}

#[test]
fn entries_and_passes_are_reported_after_a_restart_with_the_passes_missed_meanwhile() {
    let mut robot = create_node(ROBOT, ROBOT, 80_000);
    robot.store_in_custody(0);
    robot.open_link(SATELLITE);
    robot.pass_message(SATELLITE, Message::Acknowledge(create_offer(0)));
    robot.reopen_link(SATELLITE, MINUTE_MS);
    robot.store_range(1, 0..SIZE_BYTES, StorageClass::Cache, Some(SATELLITE));
    robot.pass_event(Event::LinkClosed { peer: SATELLITE });
    let intent = Intent::new("next".into(), create_region(), robot.now);
    robot.pass_event(Event::IntentDeclared { request: 1, intent });
    robot.advance_clock(90 * MINUTE_MS);
    (0..2).for_each(|_| enter_area(&mut robot, 7));
    robot.now = START + 3 * HOUR_MS;
    robot.restart_node();
    robot.open_link(SATELLITE);

    let report = decode_report(&robot);
    let [entry] = &report.entries[..] else { panic!("expected one entry: {report:?}") };
    assert_eq!((entry.notice_s, entry.contact_age_s, entry.missed_pass_count), (Some(5400), Some(5400), 1));
    let expected = PassReport {
        peer: SATELLITE.0.into(),
        start_at: START,
        duration_s: 300,
        planned_up_bytes: Some(3_000_000),
        planned_down_bytes: Some(6_000_000),
        uploaded_bytes: SIZE_BYTES.into(),
        downloaded_bytes: SIZE_BYTES.into(),
        is_missed: false,
    };
    assert_eq!(report.passes[0], expected);
    assert_eq!(Vec::from_iter(report.passes.iter().map(|pass| pass.is_missed)), [false, true, true, false]);
    assert_eq!(report.unsaved.unwrap().oldest_at, create_item(0).captured_at);

    // The robot crashes during that pass.
    robot.pass_event(Event::IntentWithdrawn { request: 2, name: "next".into() });
    robot.now += HOUR_MS;
    robot.restart_node();
    robot.open_link(SATELLITE);
    assert!(!decode_report(&robot).passes[3].is_missed);
}

#[test]
fn a_report_has_the_newest_entries_within_its_limit_and_its_share_of_a_slow_pass() {
    for (rate_bps, max_bytes) in [(2_000_000, MAX_REPORT_BYTES), (10_000, 1125)] {
        let mut robot = create_node(ROBOT, ROBOT, rate_bps);
        for id in 0..100 {
            enter_area(&mut robot, id);
            robot.advance_clock(HOUR_MS);
        }
        robot.open_link(SATELLITE);
        let report = decode_report(&robot);
        assert!((max_bytes * 3 / 4..=max_bytes).contains(&report.encoded_len()), "{} bytes", report.encoded_len());
        assert_eq!(report.entries.last().unwrap().id, 99);
        assert_eq!(report.passes.last().unwrap().start_at, START + 100 * HOUR_MS);
    }
}

#[test]
fn a_report_travels_towards_stations_only_unless_it_is_postdated() {
    let sign_report =
        |version: i64| sign_record(RecordKind::FIELD_REPORT, 0, ROBOT, version as u64, &FieldReport::default());
    let mut satellite = Harness::new(SATELLITE);
    satellite.open_link(ROBOT);
    satellite.pass_record(ROBOT, &sign_report(START));
    let peers = [STATION, ROBOT, SECOND_ROBOT];
    assert_eq!(peers.map(|peer| announces_report(&mut satellite, peer)), [true, false, false]);
    satellite.pass_record(STATION, &sign_report(START + CYCLE_MS));
    assert_eq!(peers.map(|peer| announces_report(&mut satellite, peer)), [true, true, false]);

    // A station otherwise gives all its records to a satellite that will meet another.
    let crosslinked = NodeId(5);
    let mut station = create_node(STATION, crosslinked, 1_000_000);
    let satellite = station.config.fleet.nodes[SATELLITE.index()].clone();
    Arc::make_mut(&mut station.config.fleet).nodes.push(satellite);
    station.restart_node();
    station.open_link(ROBOT);
    station.pass_record(ROBOT, &sign_report(START));
    assert_eq!(station.node.list_field_reports().len(), 1);
    assert!(!announces_report(&mut station, SATELLITE));
    station.pass_record(ROBOT, &sign_report(START + CYCLE_MS));
    assert!(announces_report(&mut station, SATELLITE));
}
