//! A link that lasts for cycles forgets what has become untrue, and does not block other links.

use std::sync::Arc;

use cairn_model::alias::AliasSet;
use cairn_model::fleet::{Member, NodeId, Role};
use cairn_model::item::{CHUNK_BYTES, Item};
use cairn_model::message::{
    ComingPass, ComingPasses, Hello, Inventory, Message, Offer, OfferEntry, OfferStatus, RelayNeed,
};
use cairn_model::observation::Metadata;
use cairn_model::plan::{Contact, ContactPlan};
use cairn_model::record::RecordKind;
use cairn_model::record_body::{Demand, RelayRequest};
use cairn_model::storage::StorageClass;
use cairn_model::transfer::TransferClass;

use super::tests::{pass_demand, receive_transfers, store_demanded_items};
use crate::driver::Event;
use crate::tests::harness::*;

fn create_set(sequences: impl IntoIterator<Item = u32>) -> AliasSet {
    sequences.into_iter().map(create_alias).collect()
}

fn announces_receipt(message: &Message) -> bool {
    matches!(message, Message::Announce(list) if list.entries.iter().any(|entry| entry.key().kind == RecordKind::RECEIPT))
}

fn pass_relay_request(node: &mut Harness, sender: NodeId) {
    let request = RelayRequest { stations: vec![SECOND_STATION.0.into()], ..RelayRequest::default() };
    node.pass_record(sender, &sign_record(RecordKind::RELAY_REQUEST, 0, STATION, node.now as u64, &request));
}

#[test]
fn upload_that_one_peer_fails_to_store_goes_on_another_link() {
    let mut robot = Harness::new(ROBOT);
    robot.store_in_custody(0);
    robot.open_link(STATION);
    assert_eq!(receive_transfers(&mut robot, STATION, 2), [0]);
    robot.pass_message(STATION, Message::Unstored(create_set([0]).to_encoded()));
    assert_eq!(receive_transfers(&mut robot, STATION, 2), [0]);
    robot.open_link(SATELLITE);
    assert_eq!(receive_transfers(&mut robot, SATELLITE, 2), [0]);
}

/// Like [`receive_transfers`], for a robot with several links.
fn receive_uploads(robot: &mut Harness, peer: NodeId) -> Vec<u32> {
    let receive = |_| {
        robot.sent = robot.take_sent(peer);
        receive_transfers(robot, peer, 1)
    };
    (0..2).flat_map(receive).collect()
}

/// Returns a robot whose link to a satellite has dropped upload 0, which a station has then failed to store.
fn create_robot_with_failing_peer() -> Harness {
    let mut robot = Harness::new(ROBOT);
    robot.store_in_custody(0);
    let sent = [STATION, SATELLITE].map(|peer| {
        robot.open_link(peer);
        receive_uploads(&mut robot, peer)
    });
    assert_eq!(sent, [vec![0], vec![]]);
    robot.pass_message(STATION, Message::Unstored(create_set([0]).to_encoded()));
    robot
}

#[test]
fn open_link_sends_the_upload_that_it_has_dropped_once_the_other_peer_fails_to_store_it() {
    assert_eq!(receive_uploads(&mut create_robot_with_failing_peer(), SATELLITE), [0]);
}

#[test]
fn new_upload_goes_on_both_links_until_the_failing_peer_acknowledges_one() {
    let mut robot = create_robot_with_failing_peer();
    let sent = [1, 2].map(|sequence| {
        robot.store_in_custody(sequence);
        let sent = [STATION, SATELLITE].map(|peer| receive_uploads(&mut robot, peer).contains(&sequence));
        robot.pass_message(STATION, Message::Acknowledge(create_offer(sequence)));
        sent
    });
    assert_eq!(sent, [[true, true], [true, false]]);
}

#[test]
fn station_reloads_what_a_linked_satellite_no_longer_lists() {
    let mut station = Harness::new(STATION);
    station.answers_loads = true;
    station.store_in_custody(0);
    station.open_link(SATELLITE);
    let loaded = [vec![], vec![0], vec![]].map(|listed| {
        let aliases = create_set(listed).to_encoded();
        let inventory = Inventory { aliases, free_bytes: 1 << 30, is_last: true, ..Inventory::default() };
        station.pass_message(SATELLITE, Message::Inventory(inventory));
        receive_transfers(&mut station, SATELLITE, 30)
    });
    assert_eq!(loaded, [vec![0], vec![], vec![0]]);
}

#[test]
fn records_are_announced_again_after_a_cycle() {
    let mut satellite = Harness::new(SATELLITE);
    satellite.open_link(STATION);
    satellite.pass_record(STATION, &sign_incarnations(STATION, 1, &[1], &[]));
    satellite.pass_record(STATION, &sign_receipt(STATION, 1, &[0]));
    let is_announced = [0, 1].map(|_| {
        (0..40).for_each(|_| satellite.advance_clock(100_000));
        satellite.take_sent(STATION).iter().any(announces_receipt)
    });
    assert_eq!(is_announced, [false, true]);
}

#[test]
fn evicted_payload_is_sent_again_after_the_clock_has_stepped_back() {
    let mut satellite = Harness::new(SATELLITE);
    let demand = store_demanded_items(&mut satellite, 1);
    satellite.advance_clock(86_400_000);
    satellite.open_link(SECOND_ROBOT);
    satellite.pass_record(SECOND_ROBOT, &sign_record(RecordKind::DEMAND, 0, SECOND_ROBOT, START as u64, &demand));
    assert_eq!(receive_transfers(&mut satellite, SECOND_ROBOT, 2), [0]);
    satellite.advance_clock(-86_400_000);
    assert!(receive_transfers(&mut satellite, SECOND_ROBOT, 60).is_empty());
    pass_demand(&mut satellite, &demand);
    assert_eq!(receive_transfers(&mut satellite, SECOND_ROBOT, 30), [0]);
}

/// Offers `station` the payloads of `sequences`, and returns those that it grants.
fn list_granted(station: &mut Harness, sequences: &[u32]) -> Vec<u32> {
    let entries = sequences.iter().flat_map(|sequence| create_offer(*sequence).entries).collect();
    station.sent.clear();
    station.pass_message(SECOND_STATION, Message::Offer(Offer { entries, ..Offer::default() }));
    let get_reply = |sent: &Message| if let Message::Reply(reply) = sent { Some(reply.clone()) } else { None };
    let reply = station.sent.iter().find_map(get_reply).unwrap();
    let granted = sequences.iter().zip(reply.statuses()).filter(|(_, status)| *status == OfferStatus::Granted);
    granted.map(|(sequence, _)| *sequence).collect()
}

#[test]
fn station_whose_writes_fail_takes_one_repeat_a_minute_until_one_succeeds() {
    let mut station = Harness::new(STATION);
    station.open_link(SECOND_STATION);
    let mut fail_writes = |delay_ms, sequences: &[u32]| {
        station.advance_clock(delay_ms);
        let granted = list_granted(&mut station, sequences);
        for sequence in &granted {
            station.pass_event(Event::StoreFailed { alias: create_alias(*sequence), sender: Some(SECOND_STATION) });
        }
        granted
    };
    assert_eq!(fail_writes(0, &[0, 1, 2]), [0, 1, 2]);
    assert_eq!(fail_writes(10_000, &[0, 1, 2]), [0]);
    assert_eq!(fail_writes(10_000, &[0, 1, 2, 3]), [3]);
    assert_eq!(fail_writes(60_000, &[0, 1, 2, 3]), [0]);
    station.store_range(4, 0..SIZE_BYTES, StorageClass::Custody, Some(SECOND_STATION));
    assert_eq!(list_granted(&mut station, &[0, 1, 2, 3]), [0, 1, 2, 3]);
}

#[test]
fn handover_includes_the_ranges_that_a_satellite_has_acknowledged() {
    let mut robot = Harness::new(ROBOT);
    robot.store_in_custody(0);
    robot.open_link(SATELLITE);
    let entry = OfferEntry::new(create_alias(0), SIZE_BYTES, &(0..CHUNK_BYTES), TransferClass::Archive);
    robot.pass_message(SATELLITE, Message::Acknowledge(Offer { entries: vec![entry], ..Offer::default() }));
    robot.pass_event(Event::LinkClosed { peer: SATELLITE });
    robot.advance_clock(2 * CYCLE_MS);
    robot.open_link(SECOND_ROBOT);
    robot.pass_message(SECOND_ROBOT, Message::Hello(Hello { lease_s: 600, ..Hello::default() }));
    assert_eq!(robot.iter_offer_entries().map(|entry| entry.range().start).min(), Some(0));
}

#[test]
fn satellite_sends_a_range_in_custody_on_a_crosslink_that_was_already_open() {
    let [earlier, later] = [5, 6].map(NodeId);
    for sender in [ROBOT, later] {
        let mut satellite = Harness::new(SATELLITE);
        let create_member = |name: &str| Member { name: name.into(), role: Role::Satellite, is_revoked: false };
        Arc::make_mut(&mut satellite.config.fleet).nodes.extend(["satellite-1", "satellite-2"].map(create_member));
        satellite.restart_node();
        [earlier, sender].into_iter().for_each(|peer| satellite.open_link(peer));
        satellite.pass_message(earlier, Message::Hello(Hello { station_delay_s: Some(0), ..Hello::default() }));
        satellite.store_range(0, 0..CHUNK_BYTES, StorageClass::Custody, Some(sender));
        if sender == ROBOT {
            satellite.pass_event(Event::LinkClosed { peer: ROBOT });
        }
        assert_eq!(receive_transfers(&mut satellite, earlier, 15), [0], "sender {sender:?}");
        satellite.take_sent(earlier);
        satellite.advance_clock(CYCLE_MS / 2);
        assert!(satellite.take_sent(earlier).iter().any(|message| matches!(message, Message::Inventory(_))));
    }
}

#[test]
fn hub_refills_the_stock_of_a_linked_robot_as_receipts_arrive() {
    let mut satellite = Harness::new(SATELLITE);
    satellite.open_link(STATION);
    pass_relay_request(&mut satellite, STATION);
    satellite.pass_record(STATION, &sign_incarnations(SECOND_STATION, 1, &[1], &[]));
    satellite.store_range(2000, 0..SIZE_BYTES, StorageClass::Cache, Some(STATION));
    satellite.open_link(SECOND_ROBOT);
    satellite.pass_message(SECOND_ROBOT, Message::Relaying(create_set(0..1024).to_encoded()));
    assert!(receive_transfers(&mut satellite, SECOND_ROBOT, 20).is_empty());
    satellite.pass_record(STATION, &sign_receipt(SECOND_STATION, 1, &Vec::from_iter(0..1024)));
    assert_eq!(receive_transfers(&mut satellite, SECOND_ROBOT, 20), [2000]);
}

/// Returns the lengths of the lists that `robot` sends a hub within `duration_ms`.
fn list_relaying_counts(robot: &mut Harness, duration_ms: i64) -> Vec<u64> {
    (0..duration_ms / 100_000).for_each(|_| robot.advance_clock(100_000));
    let count_listed =
        |message| if let Message::Relaying(aliases) = message { Some(aliases.to_set().unwrap().len()) } else { None };
    robot.take_sent(STATION).into_iter().filter_map(count_listed).collect()
}

#[test]
fn robot_lists_its_copies_again_after_half_a_cycle() {
    let mut robot = Harness::new(SECOND_ROBOT);
    robot.store_range(0, 0..SIZE_BYTES, StorageClass::Cache, Some(SATELLITE));
    robot.open_link(STATION);
    robot.pass_message(STATION, Message::RelayNeed(RelayNeed::default()));
    assert_eq!(list_relaying_counts(&mut robot, CYCLE_MS * 3 / 4), [1, 1]);
}

#[test]
fn robot_lists_an_old_capture_for_a_while_after_it_was_offered_for_relaying() {
    let mut robot = Harness::new(SECOND_ROBOT);
    robot.advance_clock(30 * CYCLE_MS);
    let metadata = Metadata { captured_at: robot.now, ..create_metadata(1) };
    let item: Arc<Item> = Sample::with_metadata(1, SIZE_BYTES, metadata).envelope.to_item(&create_fleet()).into();
    robot.open_link(SATELLITE);
    let entries = vec![OfferEntry::new(create_alias(0), SIZE_BYTES, &(0..SIZE_BYTES), TransferClass::Spare)];
    robot.pass_message(SATELLITE, Message::Offer(Offer { entries, ..Offer::default() }));
    robot.store_range(0, 0..SIZE_BYTES, StorageClass::Cache, Some(SATELLITE));
    robot.pass_event(Event::LinkClosed { peer: SATELLITE });
    let counts = [0, 24 * CYCLE_MS].map(|delay_ms| {
        robot.advance_clock(delay_ms);
        robot.restart_node();
        let (item, range, class) = (item.clone(), 0..SIZE_BYTES, StorageClass::Cache);
        robot.pass_event(Event::Stored { item, range, is_complete: true, class, sender: Some(SATELLITE) });
        robot.take_sent(STATION);
        robot.open_link(STATION);
        robot.pass_message(STATION, Message::RelayNeed(RelayNeed::default()));
        list_relaying_counts(&mut robot, 100_000)
    });
    assert_eq!(counts, [[2], [1]]);
}

#[test]
fn satellite_announces_old_records_of_another_station_until_they_predate_its_last_pass() {
    for (is_relaying, expected) in [(false, [false, false]), (true, [true, false])] {
        let mut satellite = Harness::new(SATELLITE);
        satellite.open_link(STATION);
        if is_relaying {
            pass_relay_request(&mut satellite, STATION);
        }
        satellite.pass_record(STATION, &sign_incarnations(STATION, 1, &[1], &[]));
        satellite.pass_record(STATION, &sign_receipt(STATION, 1, &[0]));
        satellite.pass_event(Event::LinkClosed { peer: STATION });
        let is_announced = [0, 1].map(|_| {
            satellite.reopen_link(SECOND_STATION, 4 * CYCLE_MS);
            satellite.sent.iter().any(announces_receipt)
        });
        assert_eq!(is_announced, expected, "is_relaying {is_relaying}");
    }
}

#[test]
fn carrier_uploads_a_handover_on_a_link_that_was_already_open() {
    let mut carrier = Harness::new(SECOND_ROBOT);
    carrier.store_range(0, 0..SIZE_BYTES, StorageClass::Cache, Some(STATION));
    [SATELLITE, ROBOT].into_iter().for_each(|peer| carrier.open_link(peer));
    carrier.pass_message(ROBOT, Message::Offer(create_offer(0)));
    let cached = receive_transfers(&mut carrier, SATELLITE, 2);
    carrier.pass_message(ROBOT, Message::Offer(create_offer(1)));
    carrier.store_range(1, 0..SIZE_BYTES, StorageClass::Cache, Some(ROBOT));
    assert_eq!([cached, receive_transfers(&mut carrier, SATELLITE, 2)], [[0], [1]]);
}

/// Returns a satellite with a crosslink to a second one, and that one's index.
fn create_crosslinked_satellite() -> (Harness, NodeId) {
    let (mut satellite, peer) = (Harness::new(SATELLITE), NodeId(5));
    let member = Member { name: "satellite-1".into(), role: Role::Satellite, is_revoked: false };
    Arc::make_mut(&mut satellite.config.fleet).nodes.push(member);
    satellite.restart_node();
    satellite.open_link(peer);
    satellite.pass_message(peer, Message::Inventory(Inventory { is_last: true, ..Inventory::default() }));
    (satellite, peer)
}

#[test]
fn cached_copy_crosses_a_crosslink_only_for_a_coming_pass_or_a_relay_target() {
    for (has_pass, has_target, expected) in [(false, false, vec![]), (true, false, vec![0]), (false, true, vec![0])] {
        let (mut satellite, peer) = create_crosslinked_satellite();
        let demand = Demand { issued_at: satellite.now, ..store_demanded_items(&mut satellite, 1) };
        satellite.pass_record(peer, &sign_record(RecordKind::DEMAND, 0, SECOND_ROBOT, satellite.now as u64, &demand));
        let pass =
            ComingPass { robot: SECOND_ROBOT.0.into(), start_s: 600, end_s: 900, volume_bytes: 1 << 26, is_new: true };
        let passes = Vec::from_iter(has_pass.then_some(pass));
        satellite.pass_message(peer, Message::ComingPasses(ComingPasses { passes }));
        if has_target {
            pass_relay_request(&mut satellite, peer);
        }
        assert_eq!(receive_transfers(&mut satellite, peer, 15), expected, "{has_pass} {has_target}");
    }
}

#[test]
fn custody_crosses_a_lasting_crosslink_only_while_the_peer_reaches_a_station_first() {
    let (mut satellite, peer) = create_crosslinked_satellite();
    let pass = Contact {
        start_at: START + 1_000_000,
        end_at: START + 1_300_000,
        node_a: SATELLITE,
        node_b: STATION,
        rate_ab_bps: 1_000_000,
        rate_ba_bps: 1_000_000,
        is_half_duplex: false,
        delay_ms: 8.0,
        loss: 0.0,
    };
    satellite.pass_event(Event::PlanChanged { plan: Arc::new(ContactPlan::new(vec![pass])) });
    for (sequence, delay_s, expected) in [(0, 100, vec![0]), (1, 5000, vec![]), (2, 100, vec![1, 2])] {
        satellite.pass_message(peer, Message::Hello(Hello { station_delay_s: Some(delay_s), ..Hello::default() }));
        satellite.store_in_custody(sequence);
        assert_eq!(receive_transfers(&mut satellite, peer, 10), expected, "station_delay_s {delay_s}");
    }
}
