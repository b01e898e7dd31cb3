//! What a full robot keeps and takes of the copies that a station still needs.

use std::sync::Arc;

use cairn_model::alias::AliasSet;
use cairn_model::item::Item;
use cairn_model::message::{Hello, RelayNeed};
use cairn_model::plan::{Contact, ContactPlan};
use cairn_model::record_body::RelayRequest;

use super::*;
use crate::link::tests::receive_transfers;

/// Returns a robot with a link to `peer` and 20 cached items, which fill it. `SECOND_STATION` is a relay target.
fn create_full_robot(peer: NodeId) -> Harness {
    let mut robot = configure_small_node(Harness::new(SECOND_ROBOT).config, peer);
    request_relays(&mut robot, peer);
    (0..20).for_each(|sequence| robot.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(peer)));
    robot
}

fn request_relays(node: &mut Harness, peer: NodeId) {
    let stations = vec![SECOND_STATION.0.into()];
    let request = RelayRequest { running_stations: stations.clone(), stations, ..RelayRequest::default() };
    node.pass_record(peer, &sign_record(RecordKind::RELAY_REQUEST, 0, STATION, START as u64, &request));
}

fn request_put(robot: &mut Harness) -> Vec<u32> {
    robot.node.handle_event(robot.now, Event::PutRequested { request: 1, size_bytes: SIZE_BYTES });
    robot.node.list_pending_deletions().iter().map(|alias| alias.sequence).collect()
}

#[test]
fn put_evicts_no_more_needed_copies_than_it_must() {
    for is_pinned in [false, true] {
        let mut robot = create_full_robot(SATELLITE);
        robot.pass_event(Event::Pinned { aliases: is_pinned.then(|| create_alias(0)).into_iter().collect() });
        request_put(&mut robot);
        robot.advance_clock(1000);
        let counters = robot.node.get_status().counters;
        assert_eq!((counters.evicted_count, counters.refused_put_count), (1, 0), "is_pinned {is_pinned}");
    }
}

#[test]
fn put_evicts_a_replicated_copy_before_any_needed_one() {
    for replicated in [0, 10, 19] {
        let mut robot = create_full_robot(SATELLITE);
        save_items(&mut robot, SATELLITE, &[replicated]);
        assert_eq!(request_put(&mut robot), [replicated]);
    }
}

#[test]
fn relayed_copy_displaces_only_a_much_younger_one() {
    for (age_cycles, expected) in [(0, OfferStatus::NoSpace), (1, OfferStatus::NoSpace), (3, OfferStatus::Granted)] {
        let mut robot = create_full_robot(SATELLITE);
        (0..20).for_each(|sequence| _ = offer_item(&mut robot, SATELLITE, sequence, TransferClass::Replication));
        let item =
            Item { captured_at: create_item(0).captured_at - age_cycles * CYCLE_MS, ..Item::clone(&create_item(20)) };
        let entry = OfferEntry::new(item.alias, SIZE_BYTES, &(0..SIZE_BYTES), TransferClass::Replication);
        let reply = pass_offer(&mut robot, SATELLITE, entry.with_capture_time(item.captured_at));
        assert_eq!(reply.statuses().next(), Some(expected), "age_cycles {age_cycles}");
    }
}

#[test]
fn robot_with_a_busy_uplink_takes_relays_ahead_of_prefetch() {
    let mut robot = Harness::new(ROBOT);
    robot.store_in_custody(0);
    robot.advance_clock(3 * CYCLE_MS);
    robot.open_link(SATELLITE);
    robot.pass_message(SATELLITE, Message::RelayNeed(RelayNeed::default()));
    robot.advance_clock(1000);
    assert!(robot.sent.iter().any(|message| matches!(message, Message::RelayNeed(need) if need.precedes_prefetch)));
}

/// Returns a robot with 20 cached items, and a half-duplex link to [`ROBOT`] that opens `delay_ms` after its start.
fn create_relaying_robot(delay_ms: i64) -> Harness {
    let mut robot = Harness::new(SECOND_ROBOT);
    robot.advance_clock(delay_ms);
    let contact = Contact {
        start_at: START + delay_ms,
        end_at: START + delay_ms + 400_000,
        node_a: ROBOT,
        node_b: SECOND_ROBOT,
        rate_ab_bps: 500_000,
        rate_ba_bps: 500_000,
        is_half_duplex: true,
        delay_ms: 8.0,
        loss: 0.0,
    };
    robot.pass_event(Event::PlanChanged { plan: Arc::new(ContactPlan::new(vec![contact])) });
    (0..20).for_each(|sequence| robot.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(SATELLITE)));
    robot.open_link(ROBOT);
    request_relays(&mut robot, ROBOT);
    robot.pass_message(ROBOT, Message::RelayNeed(RelayNeed { precedes_prefetch: true, ..RelayNeed::default() }));
    robot.pass_message(ROBOT, Message::Relaying(AliasSet::new().to_encoded()));
    robot
}

fn find_peer_share(robot: &mut Harness) -> Option<f32> {
    (0..2).for_each(|_| robot.advance_clock(1000));
    robot.sent.iter().rev().find_map(|message| match message {
        Message::AirTime(share) => Some((share * 100.0).round()),
        _ => None,
    })
}

#[test]
fn stranded_robot_without_uploads_takes_the_air_time_only_while_it_has_relays() {
    let mut robot = create_relaying_robot(2 * CYCLE_MS);
    robot.pass_message(ROBOT, Message::Hello(Hello { lease_s: 600, ..Hello::default() }));
    assert_eq!(find_peer_share(&mut robot), Some(15.0));
    // A robot acknowledges no relay.
    assert_eq!(receive_transfers(&mut robot, ROBOT, 60).len(), 20);
    robot.pass_message(ROBOT, Message::AirTime(0.15));
    assert_eq!(find_peer_share(&mut robot), Some(50.0));
}

#[test]
fn relays_between_robots_get_the_air_time_unless_both_have_some() {
    let mut robot = create_relaying_robot(0);
    assert_eq!(find_peer_share(&mut robot), Some(15.0));
    assert_eq!(offer_item(&mut robot, ROBOT, 20, TransferClass::Replication), OfferStatus::Granted);
    assert_eq!(find_peer_share(&mut robot), Some(50.0));
}

/// Fills `node` with needed copies from `peer`: `large_count` of [`SIZE_BYTES`], and then newer ones of a tenth of that.
fn store_mixed_copies(node: &mut Harness, peer: NodeId, large_count: u32, age_difference_ms: i64) {
    for sequence in 0.. {
        let (size_bytes, age_ms) =
            if sequence < large_count { (SIZE_BYTES, age_difference_ms) } else { (SIZE_BYTES / 10, 0) };
        let status = node.node.get_status();
        if status.cache_bytes + get_allocated_bytes(size_bytes) > status.capacity_bytes {
            return;
        }
        let item = Arc::new(Item { size_bytes, captured_at: START - age_ms, ..Item::clone(&create_item(sequence)) });
        let (range, class) = (0..size_bytes, StorageClass::Cache);
        node.pass_event(Event::Stored { item, range, is_complete: true, class, sender: Some(peer) });
    }
}

/// Returns what `node` starts to evict for an offer of a new payload in `class`.
fn list_displaced(node: &mut Harness, peer: NodeId, class: TransferClass) -> Vec<u32> {
    let entries = vec![OfferEntry::new(create_alias(1000), SIZE_BYTES, &(0..SIZE_BYTES), class)];
    let bytes = Message::Offer(Offer { entries, ..Offer::default() }).into_bytes();
    node.node.handle_event(node.now, Event::Message { peer, bytes });
    node.node.list_pending_deletions().iter().map(|alias| alias.sequence).collect()
}

#[test]
fn large_needed_copy_is_evicted_before_small_ones_that_are_under_two_cycles_newer() {
    for (id, peer, class) in
        [(SATELLITE, ROBOT, TransferClass::Archive), (SECOND_ROBOT, SATELLITE, TransferClass::Delivery)]
    {
        let mut node = configure_small_node(Harness::new(id).config, peer);
        request_relays(&mut node, peer);
        store_mixed_copies(&mut node, STATION, 17, CYCLE_MS * 19 / 10);
        let displaced = list_displaced(&mut node, peer, class);
        assert!(!displaced.is_empty() && displaced.iter().all(|sequence| *sequence < 17), "{id:?}: {displaced:?}");
    }
}

#[test]
fn upload_evicts_much_newer_needed_copies_before_a_larger_old_one() {
    let mut satellite = configure_small_node(Harness::new(SATELLITE).config, ROBOT);
    request_relays(&mut satellite, ROBOT);
    store_mixed_copies(&mut satellite, STATION, 10, 3 * CYCLE_MS);
    let displaced = list_displaced(&mut satellite, ROBOT, TransferClass::Archive);
    assert!(!displaced.is_empty() && displaced.iter().all(|sequence| *sequence >= 10), "{displaced:?}");
}

#[test]
fn upload_above_a_fifth_of_a_satellite_displaces_needed_copies_after_a_small_one() {
    let mut satellite = configure_small_node(Harness::new(SATELLITE).config, ROBOT);
    request_relays(&mut satellite, ROBOT);
    (0..20).for_each(|sequence| satellite.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(STATION)));
    assert_eq!(offer_item(&mut satellite, ROBOT, 20, TransferClass::Archive), OfferStatus::Granted);
    satellite.store_in_custody(20);
    let size_bytes = 6 * SIZE_BYTES;
    let entry = OfferEntry::new(create_alias(21), size_bytes, &(0..size_bytes), TransferClass::Archive);
    satellite.sent.clear();
    satellite.pass_message(ROBOT, Message::Offer(Offer { entries: vec![entry], ..Offer::default() }));
    let is_grant =
        |message: &Message| matches!(message, Message::Reply(reply) if reply.statuses().eq([OfferStatus::Granted]));
    assert!(satellite.sent.iter().any(is_grant));
}

/// Returns whether a satellite that is full of saved copies makes space for a payload that an intent names.
fn evicts_for_named_payload(is_relaying: bool) -> bool {
    let mut satellite = configure_small_node(Harness::new(SATELLITE).config, STATION);
    if is_relaying {
        request_relays(&mut satellite, STATION);
    } else {
        save_items(&mut satellite, STATION, &Vec::from_iter(0..21));
    }
    for sequence in 0..20 {
        let class = if is_relaying { TransferClass::Replication } else { TransferClass::Delivery };
        assert_eq!(offer_item(&mut satellite, STATION, sequence, class), OfferStatus::Granted);
        satellite.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(STATION));
    }
    satellite.reopen_link(STATION, CYCLE_MS);
    satellite.advance_clock(20_000);
    let entry = OfferEntry::new(create_alias(20), SIZE_BYTES, &(0..SIZE_BYTES), TransferClass::Delivery);
    let evicted_count = satellite.node.get_status().counters.evicted_count;
    satellite.pass_message(STATION, Message::Offer(Offer { entries: vec![entry], is_immediate: true, top_score: 1.0 }));
    satellite.advance_clock(20_000);
    satellite.node.get_status().counters.evicted_count > evicted_count
}

/// A known issue. The station that offers the named payload holds every copy on the satellite.
#[test]
#[should_panic(expected = "the named payload waits")]
fn named_payload_gets_space_on_a_satellite_that_is_full_of_relays() {
    assert!(evicts_for_named_payload(false));
    assert!(evicts_for_named_payload(true), "the named payload waits");
}
