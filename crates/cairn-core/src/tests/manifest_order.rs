//! Claims that travel together with the manifest that verifies or voids them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use cairn_model::claim::Incarnations;
use cairn_model::fleet::{Fleet, NodeId};
use cairn_model::message::{Message, RecordList};
use cairn_model::record::{Audience, Record, RecordKey, RecordKind, Signer};

use super::harness::*;
use crate::driver::Event;
use crate::gossip::to_version;

/// Verifies nothing of [`SECOND_STATION`] while `lacks_key` is set.
struct ReplacedKeySigner {
    node: NodeId,
    lacks_key: AtomicBool,
}

impl Signer for ReplacedKeySigner {
    fn sign(&self, message: &[u8]) -> [u8; 64] {
        HashSigner(self.node).sign(message)
    }

    fn verify(&self, author: NodeId, message: &[u8], signature: &[u8; 64]) -> bool {
        !(author == SECOND_STATION && self.lacks_key.load(Ordering::Relaxed))
            && HashSigner(self.node).verify(author, message, signature)
    }
}

fn remove_station_key(harness: &mut Harness) -> Arc<ReplacedKeySigner> {
    let signer = Arc::new(ReplacedKeySigner { node: harness.config.id, lacks_key: true.into() });
    harness.config.signer = signer.clone();
    harness.restart_node();
    signer
}

fn sign_members_page() -> Record {
    Record::sign(RecordKey::for_operator(Audience::All, 1 << 16), 7, b"", &HashSigner(NodeId::OPERATOR))
}

fn change_fleet(harness: &mut Harness, is_second_station_revoked: bool) {
    let mut fleet = Fleet::clone(&harness.config.fleet);
    fleet.nodes[SECOND_STATION.index()].is_revoked = is_second_station_revoked;
    harness.config.fleet = fleet.into();
    harness.pass_event(Event::FleetChanged { fleet: harness.config.fleet.clone() });
}

fn announce_records(harness: &mut Harness, peer: NodeId, records: &[Record]) {
    let entries = records.iter().map(to_version).collect();
    harness.pass_message(peer, Message::Announce(RecordList { entries, is_last: true }));
}

/// Sends those of `records` that the node has requested since the last call, in the order of `records`.
fn answer_requests(harness: &mut Harness, peer: NodeId, records: &[Record]) {
    let requested = std::mem::take(&mut harness.sent).into_iter().flat_map(|message| match message {
        Message::Request(list) => list.entries,
        _ => Vec::new(),
    });
    let keys: Vec<_> = requested.map(|entry| entry.key()).collect();
    records.iter().filter(|record| keys.contains(&record.key)).for_each(|record| harness.pass_record(peer, record));
}

/// Returns a robot with observation 0 in custody, and a receipt of [`SECOND_STATION`] for it.
fn create_robot() -> Harness {
    let mut robot = Harness::new(ROBOT);
    robot.store_in_custody(0);
    robot.open_link(SATELLITE);
    robot.pass_record(SATELLITE, &sign_receipt(SECOND_STATION, 1, &[0]));
    for station in [STATION, SECOND_STATION] {
        robot.pass_record(SATELLITE, &sign_incarnations(station, 1, &[1], &[]));
    }
    robot
}

fn count_released(robot: &Harness) -> u64 {
    robot.node.get_status().counters.released_count
}

fn list_record_kinds(messages: &[Message]) -> Vec<RecordKind> {
    let list_kinds = |message: &Message| match message {
        Message::Announce(list) => list.entries.iter().map(|entry| entry.key().kind).collect(),
        Message::Record(bytes) => vec![Record::parse(bytes.clone()).unwrap().key.kind],
        _ => Vec::new(),
    };
    messages.iter().flat_map(list_kinds).collect()
}

#[test]
fn members_page_travels_between_incarnations_and_receipts() {
    let mut satellite = Harness::new(SATELLITE);
    let records = [sign_receipt(STATION, 1, &[0]), sign_members_page(), sign_incarnations(STATION, 1, &[1], &[])];
    satellite.open_link(STATION);
    records.iter().for_each(|record| satellite.pass_record(STATION, record));
    satellite.open_link(ROBOT);
    let expected = [RecordKind::INCARNATIONS, RecordKind::OPERATOR, RecordKind::RECEIPT];
    assert_eq!(list_record_kinds(&std::mem::take(&mut satellite.sent)), expected);
    let entries = records.iter().map(to_version).collect();
    satellite.pass_message(ROBOT, Message::Request(RecordList { entries, is_last: false }));
    assert_eq!(list_record_kinds(&satellite.sent), expected);
}

#[test]
fn page_that_arrives_after_an_announcement_is_announced_before_the_reply() {
    let mut satellite = Harness::new(SATELLITE);
    let receipt = sign_receipt(STATION, 1, &[0]);
    satellite.open_link(STATION);
    satellite.pass_record(STATION, &receipt);
    satellite.open_link(ROBOT);
    satellite.sent.clear();
    satellite.pass_record(STATION, &sign_members_page());
    satellite.pass_message(ROBOT, Message::Request(RecordList { entries: vec![to_version(&receipt)], is_last: false }));
    assert_eq!(list_record_kinds(&satellite.sent), [RecordKind::OPERATOR, RecordKind::RECEIPT]);
}

/// A station gets no urgent announcement of a new page.
#[test]
fn page_that_arrives_after_an_announcement_is_announced_to_a_station_before_the_reply() {
    let mut satellite = Harness::new(SATELLITE);
    let receipt = sign_receipt(STATION, 1, &[0]);
    satellite.open_link(STATION);
    satellite.pass_record(STATION, &receipt);
    satellite.open_link(SECOND_STATION);
    satellite.pass_record(STATION, &sign_members_page());
    satellite.sent.clear();
    let request = RecordList { entries: vec![to_version(&receipt)], is_last: false };
    satellite.pass_message(SECOND_STATION, Message::Request(request));
    assert_eq!(list_record_kinds(&satellite.sent), [RecordKind::OPERATOR, RecordKind::RECEIPT]);
}

/// The peer sends in the order of release 0.3.0.
#[test]
fn receipt_ahead_of_an_announced_page_counts_only_under_that_page() {
    for is_revoked in [true, false] {
        let mut robot = create_robot();
        let records = [sign_receipt(STATION, 1, &[0]), sign_members_page()];
        announce_records(&mut robot, SATELLITE, &records);
        answer_requests(&mut robot, SATELLITE, &records);
        assert_eq!(count_released(&robot), 0);
        change_fleet(&mut robot, is_revoked);
        answer_requests(&mut robot, SATELLITE, &records);
        assert_eq!(robot.node.get_custody_state(create_alias(0)) == crate::status::CustodyState::Saved, !is_revoked);
        assert_eq!(count_released(&robot), u64::from(!is_revoked));
    }
}

#[test]
fn wipe_that_a_new_key_signs_voids_the_earlier_receipt() {
    let mut robot = create_robot();
    let signer = remove_station_key(&mut robot);
    robot.open_link(SATELLITE);
    let records = [sign_incarnations(SECOND_STATION, 2, &[2], &[1]), sign_receipt(STATION, 1, &[0])];
    announce_records(&mut robot, SATELLITE, &records);
    answer_requests(&mut robot, SATELLITE, &records);
    assert_eq!(count_released(&robot), 0);
    signer.lacks_key.store(false, Ordering::Relaxed);
    change_fleet(&mut robot, false);
    (0..2).for_each(|_| answer_requests(&mut robot, SATELLITE, &records));
    assert_eq!(count_released(&robot), 0);
    robot.pass_record(SATELLITE, &sign_receipt(SECOND_STATION, 2, &[0]));
    assert_eq!(count_released(&robot), 1);
}

#[test]
fn readmission_takes_effect_together_with_the_wipe_that_preceded_it_on_another_link() {
    let mut robot = create_robot();
    change_fleet(&mut robot, true);
    robot.pass_record(SATELLITE, &sign_receipt(STATION, 1, &[0]));
    robot.pass_record(SATELLITE, &sign_incarnations(SECOND_STATION, 2, &[2], &[1]));
    robot.reopen_link(SATELLITE, 1000);
    change_fleet(&mut robot, false);
    assert_eq!(count_released(&robot), 0);
}

#[test]
fn receipt_of_a_readmitted_station_is_requested_again() {
    let mut robot = create_robot();
    robot.store_in_custody(1);
    change_fleet(&mut robot, true);
    let records = [
        sign_incarnations(SECOND_STATION, 2, &[1, 2], &[]),
        sign_receipt(STATION, 1, &[0, 1]),
        sign_receipt(SECOND_STATION, 2, &[0, 1]),
    ];
    announce_records(&mut robot, SATELLITE, &records);
    answer_requests(&mut robot, SATELLITE, &records);
    change_fleet(&mut robot, false);
    answer_requests(&mut robot, SATELLITE, &records);
    assert_eq!(count_released(&robot), 2);
}

#[test]
fn comparison_waits_for_the_claims_that_a_new_key_has_signed() {
    let mut station = Harness::new(STATION);
    let signer = remove_station_key(&mut station);
    station.open_link(SECOND_STATION);
    let records = [sign_incarnations(SECOND_STATION, 1, &[1], &[]), sign_receipt(SECOND_STATION, 1, &[0])];
    announce_records(&mut station, SECOND_STATION, &records);
    answer_requests(&mut station, SECOND_STATION, &records);
    station.advance_clock(1000);
    assert!(station.node.is_catching_up());
    signer.lacks_key.store(false, Ordering::Relaxed);
    change_fleet(&mut station, false);
    (0..2).for_each(|_| answer_requests(&mut station, SECOND_STATION, &records));
    assert_eq!((station.node.is_catching_up(), station.node.count_missing()), (true, 1));
    station.store_range(0, 0..SIZE_BYTES, cairn_model::storage::StorageClass::Custody, Some(SECOND_STATION));
    assert!(!station.node.is_catching_up());
}

#[test]
fn comparison_is_repeated_and_ends_if_the_peer_has_retired_an_announced_receipt() {
    let mut station = Harness::new(STATION);
    station.open_link(SECOND_STATION);
    announce_records(&mut station, SECOND_STATION, &[sign_receipt(SECOND_STATION, 1, &[0])]);
    station.sent.clear();
    (0..3).for_each(|_| station.advance_clock(30_000));
    assert!(station.node.is_catching_up());
    assert!(station.sent.iter().any(|message| matches!(message, Message::Digest(digest) if digest.needs_digest)));
    announce_records(&mut station, SECOND_STATION, &[]);
    assert!(!station.node.is_catching_up());
}

#[test]
fn receipts_of_a_readmitted_station_count_only_once_it_has_confirmed_its_disk() {
    let mut station = Harness::new(SECOND_STATION);
    station.advance_clock(1000);
    let find_record = |station: &Harness| {
        let mut records = station.entries.values().filter_map(|value| Record::parse(value.clone()).ok());
        records
            .find(|record| (record.key.kind, record.key.author) == (RecordKind::INCARNATIONS, SECOND_STATION))
            .unwrap()
    };
    let incarnation = station.find_own_record::<Incarnations>(RecordKind::INCARNATIONS).unwrap().valid[0];
    let mut robot = Harness::new(ROBOT);
    robot.store_in_custody(0);
    robot.open_link(SATELLITE);
    robot.pass_record(SATELLITE, &find_record(&station));
    robot.pass_record(SATELLITE, &sign_receipt(SECOND_STATION, incarnation, &[0]));
    change_fleet(&mut robot, true);
    robot.pass_record(SATELLITE, &sign_incarnations(STATION, 1, &[1], &[]));
    robot.pass_record(SATELLITE, &sign_receipt(STATION, 1, &[0]));
    for harness in [&mut robot, &mut station] {
        Arc::make_mut(&mut harness.config.fleet).retractions.readmission_numbers.insert(SECOND_STATION, 9);
        change_fleet(harness, false);
    }
    assert_eq!(count_released(&robot), 0);
    robot.pass_record(SATELLITE, &find_record(&station));
    assert_eq!(count_released(&robot), 0, "the other station has yet to admit it");
    let mut witness = Harness::new(STATION);
    witness.config.fleet = station.config.fleet.clone();
    witness.restart_node();
    super::combined_faults::run_contact(&mut station, &mut witness);
    robot.pass_record(SATELLITE, &find_record(&station));
    assert_eq!(count_released(&robot), 1);
}

#[test]
fn manifest_that_renumbers_a_kind_closes_the_links_and_one_that_adds_a_kind_does_not() {
    let mut robot = create_robot();
    for (names, expected) in [(&["rockfall"][..], false), (&["crevasse", "rockfall"], true)] {
        let kinds = &mut Arc::make_mut(&mut robot.config.fleet).model.kinds;
        kinds.splice(1.., names.iter().map(|name| cairn_model::value::Kind::new(*name, 1.0, 3600.0)));
        change_fleet(&mut robot, false);
        assert_eq!(robot.close_reason.is_some(), expected);
    }
}

fn sign_lower_page(signer: NodeId) -> Record {
    Record::sign(sign_members_page().key, 6, b"replaced key", &HashSigner(signer))
}

#[test]
fn superseded_page_is_sent_once_on_every_link_ahead_of_the_requested_records() {
    let mut satellite = Harness::new(SATELLITE);
    satellite.open_link(STATION);
    satellite.pass_record(STATION, &sign_incarnations(STATION, 1, &[1], &[]));
    satellite.sent.clear();
    for _ in 0..2 {
        satellite.node.set_superseded_pages(vec![sign_lower_page(NodeId::OPERATOR)]);
    }
    satellite.pass_event(Event::LinkClosed { peer: ROBOT });
    assert_eq!(list_record_kinds(&satellite.sent), [RecordKind::OPERATOR]);
    satellite.open_link(ROBOT);
    // The urgent announcement precedes the page, and the record must follow the page in the bulk lane.
    assert_eq!(list_record_kinds(&satellite.sent), [RecordKind::INCARNATIONS, RecordKind::OPERATOR]);
    let record = sign_incarnations(STATION, 1, &[1], &[]);
    let bytes = Message::Request(RecordList { entries: vec![to_version(&record)], is_last: false }).into_bytes();
    let mut actions = Vec::new();
    satellite.node.handle_event(satellite.now, Event::Message { peer: ROBOT, bytes });
    satellite.node.poll_actions(satellite.now, &mut actions);
    let expected = Message::Record(record.as_bytes().clone()).into_bytes();
    assert!(
        actions
            .iter()
            .any(|it| matches!(it, crate::driver::Action::Send { bytes, is_bulk: true, .. } if *bytes == expected))
    );
}

#[test]
fn lower_version_of_a_page_reaches_the_driver_if_it_is_authentic() {
    let mut robot = Harness::new(ROBOT);
    robot.open_link(SATELLITE);
    robot.pass_record(SATELLITE, &sign_members_page());
    for (page, expected_count) in
        [(sign_lower_page(NodeId::OPERATOR), 1), (sign_lower_page(STATION), 0), (sign_members_page(), 0)]
    {
        let bytes = Message::Record(page.as_bytes().clone()).into_bytes();
        robot.node.handle_event(robot.now, Event::Message { peer: SATELLITE, bytes });
        assert_eq!(robot.node.poll_membership_pages().len(), expected_count);
    }
}

/// Returns two pages with one key and version, in the order in which they replace each other.
fn sign_tied_pages() -> [Record; 2] {
    let sign_page = |body| Record::sign(sign_members_page().key, 7, body, &HashSigner(NodeId::OPERATOR));
    let mut pages = [b"a", b"b"].map(|body| sign_page(body));
    pages.sort_by_key(Record::get_fingerprint);
    pages
}

#[test]
fn announcement_of_another_page_with_the_same_version_moves_the_later_one() {
    let pages = sign_tied_pages();
    for (own_index, announced_index, expected) in [(0, 1, (true, false)), (1, 0, (false, true)), (1, 1, (false, false))]
    {
        let mut robot = Harness::new(ROBOT);
        robot.open_link(SATELLITE);
        robot.pass_record(SATELLITE, &pages[own_index]);
        robot.sent.clear();
        announce_records(&mut robot, SATELLITE, &pages[announced_index..=announced_index]);
        let sent = robot.take_sent(SATELLITE);
        let is_requested = sent.iter().any(|message| matches!(message, Message::Request(_)));
        assert_eq!((is_requested, sent.contains(&Message::Record(pages[own_index].as_bytes().clone()))), expected);
    }
}

#[test]
fn later_page_with_the_same_version_is_stored_and_announced_on_open_links() {
    let [earlier, later] = sign_tied_pages();
    let mut satellite = Harness::new(SATELLITE);
    satellite.open_link(STATION);
    satellite.pass_record(STATION, &earlier);
    satellite.open_link(ROBOT);
    let is_announced = |satellite: &mut Harness| {
        let has_page = |message: &Message| matches!(message, Message::Announce(list) if list.entries.contains(&to_version(&later)));
        satellite.advance_clock(60_000);
        satellite.take_sent(ROBOT).iter().any(has_page)
    };
    assert!(!is_announced(&mut satellite));
    satellite.pass_record(STATION, &later);
    assert!(is_announced(&mut satellite));
    satellite.pass_record(STATION, &earlier);
    satellite.restart_node();
    satellite.open_link(ROBOT);
    assert!(is_announced(&mut satellite));
}
