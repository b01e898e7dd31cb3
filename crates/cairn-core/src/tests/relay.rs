//! Loading satellites that connect stations.

mod ground;
mod robots;

use std::sync::Arc;

use cairn_model::alias::{Alias, AliasSet};
use cairn_model::claim::{DiskHistory, Incarnations};
use cairn_model::fleet::{Member, NodeId, Role};
use cairn_model::item::{CHUNK_BYTES, Item};
use cairn_model::message::{Inventory, Message, Neighbors, OfferStatus, RelayNeed, Reply};
use cairn_model::plan::{Contact, ContactPlan};

use cairn_model::record::{Record, RecordKind};
use cairn_model::record_body::{Demand, EncodedTarget, Forecast, RelayRequest, encode_region};
use cairn_model::storage::{RestoredState, StorageClass, get_allocated_bytes};
use cairn_model::transfer::TransferClass;
use prost::Message as _;

use super::harness::*;
use crate::Node;
use crate::config::NodeConfig;
use crate::driver::{Action, Event};
use crate::durability::incarnations::IncarnationLog;

const THIRD_STATION: NodeId = NodeId(5);
const FOURTH_STATION: NodeId = NodeId(6);

/// Returns how many items a robot offers from a cache of one, of `age_ms`, on ground that a neighbour demands.
fn count_neighbor_copies(age_ms: i64, is_relaying: bool) -> usize {
    let mut robot = Harness::new(SECOND_ROBOT);
    robot.store_range(0, 0..SIZE_BYTES, StorageClass::Cache, Some(SATELLITE));
    robot.advance_clock(age_ms);
    robot.open_link(SATELLITE);
    if is_relaying {
        robot.pass_message(SATELLITE, Message::RelayNeed(RelayNeed::default()));
    }
    let tiles = encode_region(&create_item(0).cells.iter().collect());
    let forecast = Forecast {
        targets: vec![EncodedTarget { probability: 1.0, tiles, ..Default::default() }],
        ..Default::default()
    };
    let demand = Demand { issued_at: robot.now, forecast: forecast.encode_to_vec().into(), ..Default::default() };
    robot.pass_message(SATELLITE, Message::NeighborDemand(demand));
    robot.list_offered().len()
}

#[test]
fn copy_for_a_neighbor_is_not_withheld_from_a_relaying_satellite() {
    assert_eq!([false, true].map(|is_relaying| count_neighbor_copies(CYCLE_MS, is_relaying)), [1, 1]);
}

/// Returns what `sender`, which holds `item_count` items, offers a satellite for `receiver` in one pass, in order.
fn list_relayed(sender: NodeId, receiver: NodeId, item_count: u32) -> Vec<Alias> {
    list_relayed_after(sender, receiver, item_count, &[])
}

/// As [`list_relayed`], after the satellite has brought `records`. With any, `sender` has a link to [`THIRD_STATION`],
/// and so presumes that every item is saved.
fn list_relayed_after(sender: NodeId, receiver: NodeId, item_count: u32, records: &[Record]) -> Vec<Alias> {
    let mut config = Harness::new(sender).config;
    let contacts = [(sender, START), (receiver, START + CYCLE_MS / 2)].map(|(node_b, start_at)| Contact {
        start_at,
        end_at: start_at + 200_000,
        node_a: SATELLITE,
        node_b,
        rate_ab_bps: 100_000_000,
        rate_ba_bps: 100_000_000,
        is_half_duplex: false,
        delay_ms: 8.0,
        loss: 0.0,
    });
    config.plan = Arc::new(ContactPlan::new(contacts.into()));
    for name in ["station-2", "station-3"].into_iter().filter(|_| !records.is_empty()) {
        Arc::make_mut(&mut config.fleet).nodes.push(Member {
            name: name.into(),
            role: Role::Station,
            is_revoked: false,
        });
    }
    let (held, template): (AliasSet, _) = ((0..item_count).map(create_alias).collect(), create_item(0));
    let mut station = Node::new(config, RestoredState { held: held.clone(), ..Default::default() }, START);
    let to_event = |message: Message| Event::Message { peer: SATELLITE, bytes: message.into_bytes() };
    let load_item = |alias| Arc::new(Item { alias, size_bytes: 100, ..Item::clone(&template) });
    station.handle_event(START, Event::LinkOpened { peer: SATELLITE });
    if !records.is_empty() {
        station.handle_event(START, Event::LinkOpened { peer: THIRD_STATION });
    }
    for record in records {
        station.handle_event(START, to_event(Message::Record(record.as_bytes().clone())));
    }
    station.handle_event(START, to_event(Message::Inventory(Inventory { is_last: true, ..Default::default() })));
    let (mut offered, mut actions) = (Vec::new(), Vec::new());
    for now in (START..START + 100_000).step_by(1000) {
        station.handle_event(now, Event::Tick);
        station.poll_actions(now, &mut actions);
        for action in actions.drain(..) {
            if let Action::Load { aliases } = &action {
                station.handle_event(now, Event::Loaded { items: aliases.iter().map(load_item).collect() });
            } else if let Action::Send { peer: SATELLITE, bytes, .. } = action
                && let Some(Message::Offer(offer)) = Message::parse(bytes).unwrap()
            {
                let relayed = offer.entries.iter().filter(|entry| entry.get_class() == TransferClass::Replication);
                offered.extend(relayed.map(|entry| entry.alias()));
                let statuses = vec![OfferStatus::Held.into(); offer.entries.len()];
                station.handle_event(now, to_event(Message::Reply(Reply { statuses, ..Reply::default() })));
            }
        }
    }
    offered
}

#[test]
fn station_loads_its_sole_copies_first_while_another_recovers() {
    let history = Some(DiskHistory { is_recovering: true, ..DiskHistory::default() });
    let records = [
        sign_incarnations(THIRD_STATION, 1, &[1], &[]),
        sign_receipt(THIRD_STATION, 1, &Vec::from_iter((0..100).chain(110..200))),
        sign_record(
            RecordKind::INCARNATIONS,
            0,
            SECOND_STATION,
            2,
            &Incarnations { valid: vec![2], revoked: vec![1], history },
        ),
    ];
    let relayed = list_relayed_after(STATION, SECOND_STATION, 200, &records);
    assert_eq!(AliasSet::from_iter(relayed[..10].iter().copied()), (100..110).map(create_alias).collect());
}

/// Returns the records that `station` signs on its first disk, on an empty one, and once it has heard of the first.
pub(super) fn sign_disk_replacement(station: NodeId) -> [Record; 3] {
    let sign_log =
        |log: &IncarnationLog, version| sign_record(RecordKind::INCARNATIONS, 0, station, version, log.get_record());
    let (earlier, mut log) = (sign_log(&IncarnationLog::start(None, None, 1), 1), IncarnationLog::start(None, None, 2));
    let first = sign_log(&log, 2);
    log.record_unknown_ancestor(3);
    log.add_ancestors([&earlier, &first].into_iter(), true);
    [earlier, first, sign_log(&log, 3)]
}

#[test]
fn station_loads_the_copies_with_the_fewest_receipts_first_after_a_wipe() {
    let [_, first, informed] = sign_disk_replacement(SECOND_STATION);
    let list_first = |record: &Record| {
        let records = [
            record.clone(),
            sign_receipt(SECOND_STATION, 2, &[]),
            sign_incarnations(THIRD_STATION, 1, &[1], &[]),
            sign_receipt(THIRD_STATION, 1, &Vec::from_iter((0..100).chain(110..200))),
            sign_incarnations(FOURTH_STATION, 1, &[1], &[]),
            sign_receipt(FOURTH_STATION, 1, &Vec::from_iter((0..100).chain(120..200))),
        ];
        let relayed = list_relayed_after(STATION, SECOND_STATION, 200, &records);
        [0, 10].map(|index| AliasSet::from_iter(relayed[index..index + 10].iter().copied()))
    };
    let expected = [100..110, 110..120].map(|sequences| AliasSet::from_iter(sequences.map(create_alias)));
    assert_eq!(list_first(&informed), expected);
    // The record of a new station is no news of a loss.
    assert_ne!(list_first(&first), expected);
}

#[test]
fn station_sends_a_robot_its_sole_copies_first_after_a_wipe() {
    let mut station = Harness::new(STATION);
    let third = Member { name: "station-2".into(), role: Role::Station, is_revoked: false };
    Arc::make_mut(&mut station.config.fleet).nodes.push(third);
    station.restart_node();
    station.answers_loads = true;
    (0..20).for_each(|sequence| station.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(SATELLITE)));
    station.open_link(ROBOT);
    let stations = vec![SECOND_STATION.0.into()];
    let request = RelayRequest { running_stations: stations.clone(), stations, ..RelayRequest::default() };
    let [.., informed] = sign_disk_replacement(SECOND_STATION);
    for record in [
        informed,
        sign_incarnations(THIRD_STATION, 1, &[1], &[]),
        sign_receipt(THIRD_STATION, 1, &Vec::from_iter((0..20).filter(|sequence| *sequence != 13))),
        sign_record(RecordKind::RELAY_REQUEST, 0, THIRD_STATION, START as u64, &request),
    ] {
        station.pass_record(ROBOT, &record);
    }
    station.advance_clock(5000);
    station.pass_message(ROBOT, Message::RelayNeed(RelayNeed { precedes_prefetch: true, ..RelayNeed::default() }));
    station.pass_message(ROBOT, Message::Relaying(AliasSet::new().to_encoded()));
    (0..3).for_each(|_| station.advance_clock(1000));
    assert_eq!(station.list_offered().first(), Some(&(13, TransferClass::Replication)));
}

#[test]
fn backlog_beyond_one_plan_is_offered_in_one_pass() {
    assert_eq!(AliasSet::from_iter(list_relayed(STATION, SECOND_STATION, 70_000)).len(), 70_000);
}

#[test]
fn stations_offer_different_items_of_equal_urgency_last() {
    let [first, second] = [(STATION, SECOND_STATION), (SECOND_STATION, STATION)]
        .map(|(sender, receiver)| AliasSet::from_iter(list_relayed(sender, receiver, 2000).split_off(1500)));
    assert_eq!((first.len(), second.len(), first.intersection(&second).len()), (500, 500, 0));
}

#[test]
fn satellite_announces_the_receipts_of_other_robots_only_to_one_that_takes_them() {
    for takes_records in [false, true] {
        let mut satellite = Harness::new(SATELLITE);
        satellite.open_link(STATION);
        satellite.pass_record(STATION, &sign_incarnations(STATION, 1, &[1], &[]));
        satellite.pass_record(STATION, &sign_receipt(STATION, 1, &[7]));
        satellite.open_link(SECOND_ROBOT);
        satellite.pass_message(SECOND_ROBOT, Message::RelayNeed(RelayNeed { takes_records, ..RelayNeed::default() }));
        satellite.advance_clock(1000);
        let has_receipt = |message: &Message| matches!(message, Message::Announce(list) if list.entries.iter().any(|it| it.key().kind == RecordKind::RECEIPT));
        assert_eq!(satellite.sent.iter().any(has_receipt), takes_records);
    }
}

/// Returns a satellite that is linked to a station and a robot, and full of 20 copies that the second station needs.
fn create_full_satellite() -> Harness {
    let mut satellite = Harness::new(SATELLITE);
    let storage_bytes = 20 * get_allocated_bytes(SIZE_BYTES) * 4 / 3 + 4;
    satellite.node =
        Node::new(NodeConfig { storage_bytes, ..satellite.config.clone() }, RestoredState::default(), START);
    satellite.open_link(STATION);
    let request = RelayRequest { stations: vec![SECOND_STATION.0.into()], ..RelayRequest::default() };
    satellite.pass_record(STATION, &sign_record(RecordKind::RELAY_REQUEST, 0, STATION, START as u64, &request));
    (0..20).for_each(|sequence| satellite.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(STATION)));
    satellite.open_link(ROBOT);
    satellite
}

#[test]
fn station_reports_new_payloads_only_to_a_station_whose_link_to_it_is_slow() {
    for is_slow in [false, true] {
        let mut station = Harness::new(STATION);
        station.open_link(SECOND_STATION);
        let stations = if is_slow { Vec::new() } else { vec![STATION.0.into()] };
        station.pass_message(SECOND_STATION, Message::Neighbors(Neighbors { stations, ..Neighbors::default() }));
        station.store_range(0, 0..SIZE_BYTES, StorageClass::Custody, Some(SATELLITE));
        station.advance_clock(2000);
        let report = Message::Stored(AliasSet::from_iter([create_alias(0)]).to_encoded());
        assert_eq!(station.sent.contains(&report), is_slow);
    }
}

#[test]
fn satellite_tells_a_linked_station_of_the_needed_copy_that_it_evicts() {
    let mut satellite = create_full_satellite();
    satellite.pass_message(ROBOT, Message::Offer(create_offer(20)));
    satellite.advance_clock(5000);
    let count_unstored =
        |message: &Message| if let Message::Unstored(aliases) = message { aliases.to_set().unwrap().len() } else { 0 };
    assert_eq!(satellite.sent.iter().map(count_unstored).sum::<u64>(), 1);
}

#[test]
fn satellite_lists_the_custody_that_it_has_sent_to_an_earlier_station() {
    let mut satellite = Harness::new(SATELLITE);
    satellite.store_range(0, 0..SIZE_BYTES, StorageClass::Custody, Some(ROBOT));
    satellite.open_link(STATION);
    satellite.pass_reply(STATION, OfferStatus::Held);
    satellite.store_range(1, 0..SIZE_BYTES, StorageClass::Custody, Some(ROBOT));
    satellite.open_link(SECOND_STATION);
    let get_delivered = |message: &Message| match message {
        Message::Inventory(inventory) => Some(inventory.delivered.as_ref()?.to_set().unwrap()),
        _ => None,
    };
    assert_eq!(
        Vec::from_iter(satellite.sent.iter().filter_map(get_delivered)),
        [AliasSet::from_iter([create_alias(0)])]
    );
}

#[test]
fn station_acknowledges_a_range_from_a_satellite_and_not_a_whole_payload() {
    let is_acknowledged = [CHUNK_BYTES, SIZE_BYTES].map(|end| {
        let mut station = Harness::new(STATION);
        station.open_link(SATELLITE);
        station.store_range(0, 0..end, StorageClass::Custody, Some(SATELLITE));
        station.sent.iter().any(|message| matches!(message, Message::Acknowledge(_)))
    });
    assert_eq!(is_acknowledged, [true, false]);
}
