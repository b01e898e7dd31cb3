//! What a node does after a station's rollback, a failed write, a long silence, and with intents of any size.

use std::collections::BTreeSet;
use std::sync::Arc;

use cairn_model::alias::{AliasSet, EncodedStream};
use cairn_model::claim::{DiskHistory, EarlierIncarnation, Incarnations, Receipt};
use cairn_model::fleet::{Area, NodeId};
use cairn_model::grid::{Region, Tile};
use cairn_model::message::{Message, OfferStatus, RecordList, RecordVersion};
use cairn_model::record::{Record, RecordKind};
use cairn_model::record_body::Demand;
use cairn_model::transfer::TransferClass;
use cairn_model::value::{KindId, KindSet};

use super::harness::*;
use crate::driver::{Action, Event, Intent};
use crate::inspection::decode_forecast;
use crate::planner::demand::MAX_TILE_COUNT;

fn sign_round(station: NodeId, round: u32, sequences: &[u32]) -> Record {
    let stream = create_alias(0).stream;
    let body = Receipt { incarnation: 1, round, sequences: EncodedStream::new(stream, &sequences.iter().collect()) };
    sign_record(RecordKind::RECEIPT, stream.0, station, round.into(), &body)
}

/// Returns the record of a start of [`STATION`] on a disk that has `last_round` of incarnation 1.
fn sign_restart(last_round: u32) -> Record {
    let earlier = vec![EarlierIncarnation { incarnation: 1, last_round, is_revoked: false }];
    let history = Some(DiskHistory { earlier, ..DiskHistory::default() });
    sign_record(
        RecordKind::INCARNATIONS,
        0,
        STATION,
        2,
        &Incarnations { valid: vec![1, 2], revoked: Vec::new(), history },
    )
}

fn list_announced_receipts(node: &Harness) -> usize {
    let lists =
        node.sent.iter().filter_map(|message| if let Message::Announce(list) = message { Some(list) } else { None });
    lists.flat_map(|list| &list.entries).filter(|entry| entry.key().kind == RecordKind::RECEIPT).count()
}

#[test]
fn origin_that_has_heard_of_a_rollback_counts_no_later_receipt_and_hands_it_back() {
    for (last_round, expected_custody, expected_returned_count) in [(5, &[][..], 0), (4, &[0], 1)] {
        let mut robot = Harness::new(ROBOT);
        robot.store_in_custody(0);
        robot.open_link(SATELLITE);
        robot.pass_record(SATELLITE, &sign_restart(last_round));
        robot.pass_record(SATELLITE, &sign_incarnations(SECOND_STATION, 1, &[1], &[]));
        robot.pass_record(SATELLITE, &sign_round(STATION, 5, &[0]));
        robot.pass_record(SATELLITE, &sign_round(SECOND_STATION, 1, &[0]));
        assert_eq!(robot.list_custody(), expected_custody);
        robot.reopen_link(SATELLITE, 1000);
        robot.advance_clock(2000);
        assert_eq!(list_announced_receipts(&robot), expected_returned_count);
    }
}

#[test]
fn station_publishes_no_receipt_before_its_round_is_durable() {
    let mut station = Harness::new(STATION);
    station.open_link(SECOND_STATION);
    station.finish_comparison(SECOND_STATION);
    station.store_in_custody(0);
    let mut has_sent_receipt = |event: Event| {
        let mut actions = Vec::new();
        station.now += 3000;
        station.node.handle_event(station.now, event);
        station.node.poll_actions(station.now, &mut actions);
        actions.into_iter().any(|action| {
            let Action::Send { bytes, .. } = action else { return false };
            let Ok(Some(Message::Record(bytes))) = Message::parse(bytes) else { return false };
            Record::parse(bytes).unwrap().key.kind == RecordKind::RECEIPT
        })
    };
    for event in [Event::Tick, Event::Committed { is_durable: false }, Event::Tick, Event::Tick] {
        assert!(!has_sent_receipt(event));
    }
    assert!(has_sent_receipt(Event::Committed { is_durable: true }));
}

#[test]
fn receiver_reports_a_failed_write_with_growing_delays() {
    let mut satellite = Harness::new(SATELLITE);
    satellite.open_link(ROBOT);
    let mut measure_delay_s = || {
        satellite.sent.clear();
        satellite.pass_event(Event::StoreFailed { alias: create_alias(0), sender: Some(ROBOT) });
        (1..600).find(|_| {
            satellite.advance_clock(1000);
            satellite.sent.iter().any(|message| matches!(message, Message::Unstored(_)))
        })
    };
    assert_eq!([(); 3].map(|()| measure_delay_s()), [Some(4), Some(8), Some(16)]);
}

#[test]
fn robot_offers_again_what_its_peer_could_not_store() {
    let mut robot = Harness::new(ROBOT);
    robot.store_in_custody(0);
    robot.open_link(SATELLITE);
    robot.pass_reply(SATELLITE, OfferStatus::Granted);
    robot.node.poll_transfers(robot.now, SATELLITE, 1, 0, &mut Vec::new());
    robot.sent.clear();
    robot.advance_clock(10_000);
    assert_eq!(robot.list_offered(), []);
    robot.pass_message(SATELLITE, Message::Unstored(AliasSet::from_iter([create_alias(0)]).to_encoded()));
    assert_eq!(robot.list_offered(), [(0, TransferClass::Archive)]);
}

fn create_intent(name: &str, expected_at: i64) -> Intent {
    let region = Arc::new(Region { tiles: create_item(0).cells.iter_tiles().collect() });
    Intent {
        name: name.into(),
        region,
        expected_at,
        kinds: KindSet::ALL,
        named: AliasSet::default(),
        probability: None,
        declared_at: START,
        legs: Vec::new(),
        expires_at: None,
        document: Default::default(),
    }
}

#[test]
fn request_that_cannot_be_synced_leaves_the_intents_unchanged() {
    let requests = [
        Event::IntentDeclared { request: 2, intent: create_intent("new", START) },
        Event::IntentDeclared { request: 2, intent: create_intent("kept", START + 1) },
        Event::IntentWithdrawn { request: 2, name: "kept".into() },
    ];
    for request in requests {
        let mut robot = Harness::new(ROBOT);
        robot.pass_event(Event::IntentDeclared { request: 1, intent: create_intent("kept", START) });
        robot.node.handle_event(robot.now, request);
        robot.node.poll_actions(robot.now, &mut Vec::new());
        robot.pass_event(Event::Committed { is_durable: false });
        assert_eq!(robot.node.list_intents(), [create_intent("kept", START)]);
        robot.advance_clock(10_000);
        robot.restart_node();
        assert_eq!(robot.node.list_intents(), [create_intent("kept", START)], "after a restart");
    }
}

/// Returns the tiles of the forecast that `robot` has sent on its open link.
fn collect_forecast_tiles(robot: &Harness) -> BTreeSet<Tile> {
    let messages = robot.sent.iter().map(|message| message.clone().into_bytes());
    let targets = messages.filter_map(|bytes| decode_forecast(ROBOT, &bytes)).next_back().unwrap();
    // A receiver reads no more than these.
    targets.iter().flat_map(|target| &target.tiles).take(MAX_TILE_COUNT).map(|cells| cells.get_tile()).collect()
}

#[test]
fn every_tile_of_every_intent_is_requested_however_large_they_are() {
    check_large_intents(KindSet::ALL);
    // Excluding the only kind takes a byte per cell.
    check_large_intents(KindSet::from_iter([KindId(1)]));
}

fn check_large_intents(kinds: KindSet) {
    let mut robot = Harness::new(ROBOT);
    let small = Intent { expected_at: START + 50 * CYCLE_MS, ..create_intent("small", START) };
    let small_tile = *small.region.tiles.keys().next().unwrap();
    robot.pass_event(Event::IntentDeclared { request: 0, intent: small });
    let mut unrequested = BTreeSet::new();
    for index in 0..4 {
        let west = 30.0 + 3.0 * f64::from(index);
        let polygon = geo::Rect::new((west, 68.0), (west + 2.0, 69.0)).to_polygon();
        let region = Area::new(String::new(), polygon.into(), robot.config.fleet.model.resolution).get_region().clone();
        unrequested.extend(region.tiles.keys().copied());
        robot.pass_event(Event::IntentDeclared {
            request: 0,
            intent: Intent { region, kinds, ..create_intent(&index.to_string(), START) },
        });
    }
    assert!(unrequested.len() > MAX_TILE_COUNT);
    for _ in 0..16 {
        robot.reopen_link(SATELLITE, CYCLE_MS);
        let tiles = collect_forecast_tiles(&robot);
        assert!(tiles.contains(&small_tile));
        unrequested.retain(|tile| !tiles.contains(tile));
    }
    assert_eq!(unrequested.len(), 0);
}

#[test]
fn history_is_demanded_for_the_next_intent_however_large_the_later_ones_are() {
    for next_index in 0..4 {
        let (mut robot, mut next_tiles) = (Harness::new(ROBOT), Vec::new());
        for index in 0..4 {
            let west = 30.0 + 3.0 * f64::from(index);
            let polygon = geo::Rect::new((west, 68.0), (west + 2.0, 69.0)).to_polygon();
            let area = Area::new(String::new(), polygon.into(), robot.config.fleet.model.resolution);
            let expected_at = START + if index == next_index { CYCLE_MS } else { 100 * CYCLE_MS };
            next_tiles.extend(area.get_region().tiles.keys().filter(|_| index == next_index).map(|tile| tile.0));
            let intent = Intent { region: area.get_region().clone(), ..create_intent(&index.to_string(), expected_at) };
            robot.pass_event(Event::IntentDeclared { request: 0, intent });
        }
        robot.open_link(SATELLITE);
        let decode_demand = |message: &Message| {
            let Message::Record(bytes) = message else { return None };
            let record = Record::parse(bytes.clone()).ok().filter(|record| record.key.kind == RecordKind::DEMAND)?;
            <Demand as prost::Message>::decode(record.body()).ok()
        };
        let demanded = robot.sent.iter().filter_map(decode_demand).next_back().unwrap().history_tiles;
        assert_eq!(demanded.len(), 4096);
        assert!(next_tiles.iter().all(|tile| demanded.contains(tile)), "next_index {next_index}");
    }
}

#[test]
fn station_acknowledges_a_demand_also_without_areas() {
    let body = Demand { issued_at: START - 5, ..Demand::default() };
    let mut station = Harness::new(STATION);
    station.open_link(SECOND_STATION);
    station.pass_record(SECOND_STATION, &sign_record(RecordKind::DEMAND, 0, ROBOT, START as u64, &body));
    station.advance_clock(CYCLE_MS / 2);
    let subject = cairn_model::alias::StreamId::new(ROBOT, 0).0;
    let key = cairn_model::record::RecordKey { kind: RecordKind::ACTIVITY, subject, author: STATION };
    station.sent.clear();
    let entries = vec![RecordVersion::new(key, station.now as u64)];
    station.pass_message(SECOND_STATION, Message::Request(RecordList { entries, is_last: false }));
    station.advance_clock(1000);

    let mut robot = Harness::new(ROBOT);
    robot.advance_clock(CYCLE_MS);
    robot.open_link(SATELLITE);
    assert_eq!(robot.node.get_acknowledged_demand_time(), None);
    let records = station.sent.into_iter().filter(|message| matches!(message, Message::Record(_)));
    records.for_each(|message| robot.pass_message(SATELLITE, message));
    assert_eq!(robot.node.get_acknowledged_demand_time(), Some(START - 5));
}

#[test]
fn station_forgets_the_demand_of_a_silent_robot_and_does_not_learn_it_again() {
    let demand = sign_record(RecordKind::DEMAND, 0, ROBOT, START as u64, &Demand::default());
    let mut station = Harness::new(STATION);
    station.open_link(SECOND_STATION);
    station.pass_record(SECOND_STATION, &demand);
    let is_kept = |station: &mut Harness| {
        station.sent.clear();
        let entries = vec![RecordVersion::new(demand.key, demand.version)];
        station.pass_message(SECOND_STATION, Message::Announce(RecordList { entries: entries.clone(), is_last: true }));
        assert!(!station.sent.iter().any(|message| matches!(message, Message::Request(_))));
        station.pass_message(SECOND_STATION, Message::Request(RecordList { entries, is_last: false }));
        station.advance_clock(1000);
        station.sent.contains(&Message::Record(demand.as_bytes().clone()))
    };
    station.advance_clock(20 * CYCLE_MS);
    assert!(is_kept(&mut station));
    station.advance_clock(5 * CYCLE_MS);
    assert!(!is_kept(&mut station));
}

#[test]
fn robot_that_restarts_often_keeps_a_bounded_number_of_receipts() {
    let mut robot = Harness::new(ROBOT);
    for nonce in 0..300 {
        let stream = cairn_model::alias::StreamId::new(ROBOT, nonce);
        let body = Receipt { incarnation: 1, round: 1, sequences: EncodedStream::new(stream, &[0].into()) };
        robot.open_link(SATELLITE);
        robot.pass_record(
            SATELLITE,
            &sign_record(RecordKind::RECEIPT, stream.0, STATION, (robot.now as u64) << 16, &body),
        );
        robot.reopen_link(SATELLITE, CYCLE_MS);
        robot.restart_node();
    }
    assert!((64..75).contains(&robot.entries.len()), "{} entries", robot.entries.len());
}
