//! What a node does with unexpected, excessive or misattributed messages.

use bytes::Bytes;
use cairn_model::fleet::{Fleet, Member, NodeId, Role};
use cairn_model::message::MAX_MESSAGE_BYTES;
use cairn_model::message::{Inventory, Message, Offer, OfferEntry, OfferStatus, RecordVersion, Reply};
use cairn_model::record::{Record, RecordKind};
use cairn_model::record_body::Demand;
use cairn_model::transfer::TransferClass;

use super::harness::*;
use crate::driver::Event;
use crate::status::Health;

#[track_caller]
fn check_link_closure(messages: impl IntoIterator<Item = Bytes>, expected_reason: &str) {
    let mut station = Harness::new(STATION);
    station.open_link(SATELLITE);
    messages.into_iter().for_each(|bytes| station.pass_event(Event::Message { peer: SATELLITE, bytes }));
    let reason = station.close_reason.unwrap_or_default();
    assert!(reason.contains(expected_reason), "reason {reason:?}");
    assert_eq!(station.node.get_status().open_links, []);
}

#[test]
fn malformed_messages_close_the_link() {
    let misaligned = OfferEntry::new(create_alias(0), SIZE_BYTES, &(5..SIZE_BYTES), TransferClass::Archive);
    let offer = Offer { entries: vec![misaligned], ..Offer::default() };
    check_link_closure([Message::Offer(offer).into_bytes()], "is not one or more whole chunks");
    check_link_closure([Message::Reply(Reply::default()).into_bytes()], "matches no outstanding offer");
    check_link_closure([Message::Record("short".into()).into_bytes()], "record length 5");
    check_link_closure([Bytes::from_static(&[0x12, 0x05])], "failed to decode");
    check_link_closure([vec![0; MAX_MESSAGE_BYTES + 1].into()], "message length 2097153");
}

#[test]
fn peer_cannot_grow_a_queue_without_bound() {
    let offer = Offer { entries: create_offer(0).entries.repeat(2049), ..Offer::default() };
    check_link_closure([Message::Offer(offer).into_bytes()], "offer_entry_count 2049");

    let to_inventory =
        |part: u64| Inventory { custody_streams: (part << 17..(part + 1) << 17).collect(), ..Default::default() };
    check_link_closure((0..3).map(|part| Message::Inventory(to_inventory(part)).into_bytes()), "custody_stream_count");
}

#[test]
fn message_type_of_a_later_release_is_ignored() {
    let mut station = Harness::new(STATION);
    station.open_link(SATELLITE);
    station.pass_event(Event::Message { peer: SATELLITE, bytes: Bytes::from_static(&[0xFA, 0x07, 1, 0]) });
    assert_eq!(station.node.get_status().open_links, [SATELLITE]);
}

#[test]
fn robot_cannot_publish_in_the_name_of_another() {
    let mut station = Harness::new(STATION);
    station.open_link(SECOND_ROBOT);
    let genuine = sign_record(RecordKind::HEALTH, 0, ROBOT, 1, &Health::default());
    let has_health = |station: &Harness| station.node.list_fleet_health().iter().any(|received| received.node == ROBOT);
    station.pass_record(SECOND_ROBOT, &Record::sign(genuine.key, 2, &genuine.body(), &HashSigner(SECOND_ROBOT)));
    assert!(!has_health(&station));
    station.pass_record(SECOND_ROBOT, &genuine);
    assert!(has_health(&station));
}

#[test]
fn postdated_demand_travels_back_to_its_robot() {
    let mut station = Harness::new(STATION);
    let demand = sign_record(RecordKind::DEMAND, 0, ROBOT, (START + 9 * CYCLE_MS) as u64, &Demand::default());
    station.advance_clock(5 * CYCLE_MS);
    station.open_link(SATELLITE);
    station.pass_record(SATELLITE, &demand);
    station.reopen_link(SATELLITE, 1000);
    let expected = RecordVersion::new(demand.key, demand.version);
    assert!(
        station.sent.iter().any(|sent| matches!(sent, Message::Announce(list) if list.entries.contains(&expected)))
    );
}

#[test]
fn second_sender_of_an_item_waits_and_then_races_if_it_has_nothing_else() {
    let mut station = Harness::new(STATION);
    [ROBOT, SATELLITE].into_iter().for_each(|peer| station.open_link(peer));
    for (peer, expected) in
        [(ROBOT, OfferStatus::Granted), (SATELLITE, OfferStatus::Busy), (SATELLITE, OfferStatus::Granted)]
    {
        station.advance_clock(8000);
        station.sent.clear();
        station.pass_message(peer, Message::Offer(create_offer(0)));
        assert_eq!(station.sent, [Message::Reply(Reply { statuses: vec![expected.into()], ..Reply::default() })]);
    }
}

#[test]
fn restarted_satellite_offers_what_it_has_delivered_only_on_request() {
    let mut harness = Harness::new(SATELLITE);
    harness.store_in_custody(0);
    harness.open_link(STATION);
    harness.pass_reply(STATION, OfferStatus::Held);
    // Incomplete at the end of the contact, and therefore not delivered.
    harness.store_range(1, 0..cairn_model::item::CHUNK_BYTES, cairn_model::storage::StorageClass::Custody, Some(ROBOT));
    harness.pass_event(Event::LinkClosed { peer: STATION });
    harness.store_in_custody(1);
    harness.restart_node();
    harness.open_link(SECOND_STATION);
    assert_eq!(harness.list_offered(), [(1, TransferClass::Archive)]);
    harness.pass_message(SECOND_STATION, Message::Missing(harness.held.to_encoded()));
    assert_eq!(harness.list_offered(), [(1, TransferClass::Archive), (0, TransferClass::Archive)]);
}

#[test]
fn robot_grants_a_payload_to_one_other_robot_while_their_link_is_open() {
    let mut robot = Harness::new(SECOND_ROBOT);
    let mut fleet = Fleet::clone(&robot.config.fleet);
    let third_robot = NodeId(fleet.nodes.len() as u16);
    fleet.nodes.push(Member { name: "robot-2".into(), role: Role::Robot, is_revoked: false });
    robot.pass_event(Event::FleetChanged { fleet: fleet.into() });
    [ROBOT, third_robot].into_iter().for_each(|peer| robot.open_link(peer));
    let is_granted = |robot: &mut Harness, peer| {
        robot.advance_clock(200_000);
        let entry = OfferEntry::new(create_alias(0), SIZE_BYTES, &(0..SIZE_BYTES), TransferClass::Delivery);
        robot.sent.clear();
        robot.pass_message(peer, Message::Offer(Offer { entries: vec![entry], ..Offer::default() }));
        robot.sent.contains(&Message::Reply(Reply { statuses: vec![OfferStatus::Granted.into()], ..Reply::default() }))
    };
    assert_eq!([ROBOT, third_robot, third_robot].map(|peer| is_granted(&mut robot, peer)), [true, false, false]);
    robot.pass_event(Event::LinkClosed { peer: ROBOT });
    assert!(is_granted(&mut robot, third_robot));
}
