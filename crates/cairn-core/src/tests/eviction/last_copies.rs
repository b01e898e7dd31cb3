//! Copies that a station's loss puts at risk, at every hop and after a restart.

mod captures;
mod clocks;
mod hidden_losses;
mod news;
mod upgrades;
mod uploads;

use std::sync::Arc;

use cairn_model::alias::{AliasSet, StreamId};
use cairn_model::claim::{DiskHistory, Incarnations};
use cairn_model::fleet::{Member, Role};
use cairn_model::item::Item;
use cairn_model::record_body::StoredLease;
use cairn_model::station_losses::StoredLosses;
use cairn_model::transfer::TransferClass::{Archive, Delivery};

use super::*;
use crate::persistence::EntryKey;
use crate::tests::relay::sign_disk_replacement;

const THIRD_STATION: NodeId = NodeId(5);

/// Returns a node of a fleet of three stations, with a link to `peer` and space for exactly 20 items.
fn create_node(id: NodeId, peer: NodeId) -> Harness {
    let mut config = Harness::new(id).config;
    let third = Member { name: "station-2".into(), role: Role::Station, is_revoked: false };
    Arc::make_mut(&mut config.fleet).nodes.push(third);
    let mut harness = configure_small_node(config, peer);
    for station in [STATION, SECOND_STATION, THIRD_STATION] {
        harness.pass_record(peer, &sign_incarnations(station, 1, &[1], &[]));
    }
    harness
}

fn cache_items(harness: &mut Harness, sender: NodeId, sequences: std::ops::Range<u32>) {
    sequences.for_each(|sequence| harness.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(sender)));
    harness.advance_clock(1000);
}

fn report_wipes(harness: &mut Harness, peer: NodeId, stations: &[NodeId]) {
    stations.iter().for_each(|station| harness.pass_record(peer, &sign_incarnations(*station, 2, &[2], &[1])));
    harness.advance_clock(1000);
}

/// Restarts the node after its deferred writes, and opens a link to `peer`.
fn restart_and_link(harness: &mut Harness, peer: NodeId) {
    harness.advance_clock(400_000);
    harness.restart_node();
    harness.open_link(peer);
}

fn list_evicted_by_put(harness: &mut Harness) -> Vec<u32> {
    harness.node.handle_event(harness.now, Event::PutRequested { request: 1, size_bytes: SIZE_BYTES });
    harness.node.list_pending_deletions().iter().map(|alias| alias.sequence).collect()
}

#[test]
fn revocation_of_two_stations_takes_a_cached_copy_into_custody() {
    for (id, peer) in [(SECOND_ROBOT, SATELLITE), (SATELLITE, THIRD_STATION)] {
        for (is_restarted, age_cycles) in [(false, 0), (true, 0), (false, 30)] {
            let mut node = create_node(id, peer);
            cache_items(&mut node, peer, 0..1);
            node.reopen_link(peer, age_cycles * CYCLE_MS);
            for (station, expected) in [(STATION, &[][..]), (SECOND_STATION, &[0])] {
                Arc::make_mut(&mut node.config.fleet).nodes[station.index()].is_revoked = true;
                if is_restarted {
                    node.restart_node();
                } else {
                    node.pass_event(Event::FleetChanged { fleet: node.config.fleet.clone() });
                }
                assert_eq!(node.list_custody(), expected, "{id:?} {is_restarted} {age_cycles}");
            }
        }
    }
}

#[test]
fn restart_does_not_renew_an_old_revocation() {
    let mut robot = create_node(SECOND_ROBOT, SATELLITE);
    for station in [STATION, SECOND_STATION] {
        Arc::make_mut(&mut robot.config.fleet).nodes[station.index()].is_revoked = true;
    }
    robot.restart_node();
    robot.advance_clock(20 * CYCLE_MS);
    restart_and_link(&mut robot, SATELLITE);
    cache_items(&mut robot, SATELLITE, 0..1);
    assert_eq!(robot.list_custody(), [0; 0]);
}

#[test]
fn copy_that_arrives_after_the_news_enters_custody_unless_it_was_captured_later() {
    for (id, peer) in [(SECOND_ROBOT, SATELLITE), (SATELLITE, THIRD_STATION)] {
        let mut node = create_node(id, peer);
        report_wipes(&mut node, peer, &[STATION, SECOND_STATION]);
        node.advance_clock(3 * CYCLE_MS);
        let item = Arc::new(Item { captured_at: node.now - 1000, ..Item::clone(&create_item(1)) });
        let (range, class) = (0..SIZE_BYTES, StorageClass::Cache);
        node.pass_event(Event::Stored { item, range, is_complete: true, class, sender: Some(peer) });
        cache_items(&mut node, peer, 0..1);
        assert_eq!(node.list_custody(), [0], "{id:?}");
    }
}

#[test]
fn copy_with_one_remaining_receipt_precedes_first_uploads_also_after_a_restart() {
    let mut robot = create_node(ROBOT, SATELLITE);
    (0..2).for_each(|sequence| robot.store_in_custody(sequence));
    save_items(&mut robot, SATELLITE, &[1]);
    report_wipes(&mut robot, SATELLITE, &[STATION]);
    robot.reopen_link(SATELLITE, 1000);
    assert_eq!(robot.list_offered(), [(1, Archive), (0, Archive)]);
    restart_and_link(&mut robot, SATELLITE);
    assert_eq!(robot.list_offered(), [(1, Archive), (0, Archive)]);
}

#[test]
fn ranges_of_a_copy_at_risk_that_another_carrier_has_precede_first_uploads() {
    let mut robot = create_node(ROBOT, SATELLITE);
    (0..2).for_each(|sequence| robot.store_in_custody(sequence));
    save_items(&mut robot, SATELLITE, &[1]);
    report_wipes(&mut robot, SATELLITE, &[STATION]);
    let entry = OfferEntry::new(create_alias(1), SIZE_BYTES, &(0..CHUNK_BYTES), Archive);
    robot.pass_message(SATELLITE, Message::Acknowledge(Offer { entries: vec![entry], ..Offer::default() }));
    robot.pass_event(Event::LinkClosed { peer: SATELLITE });
    robot.open_link(THIRD_STATION);
    let offered: Vec<_> = robot.iter_offer_entries().map(|entry| (entry.alias().sequence, entry.range())).collect();
    assert_eq!(offered[..2], [(1, CHUNK_BYTES..SIZE_BYTES), (1, 0..CHUNK_BYTES)]);
}

#[test]
fn lease_from_before_a_loss_does_not_postpone_a_copy_at_risk() {
    let mut robot = create_node(ROBOT, SATELLITE);
    robot.store_in_custody(0);
    robot.pass_message(SATELLITE, Message::Acknowledge(create_offer(0)));
    robot.pass_record(SATELLITE, &sign_receipt(SECOND_STATION, 1, &[0]));
    robot.reopen_link(SATELLITE, 1000);
    report_wipes(&mut robot, SATELLITE, &[STATION]);
    assert_eq!(robot.list_offered(), [(0, Archive)]);
}

#[test]
fn upload_that_release_0_3_0_had_postponed_precedes_first_uploads() {
    let mut robot = create_node(ROBOT, SATELLITE);
    (0..2).for_each(|sequence| robot.store_in_custody(sequence));
    let aliases = AliasSet::from_iter([create_alias(1)]).to_encoded();
    let (granted_at, expires_at) = (START, START + CYCLE_MS / 2);
    let lease = StoredLease { holder: ROBOT.0.into(), granted_at, expires_at, aliases, ..StoredLease::default() };
    robot.entries.insert(EntryKey::Lease(7).to_bytes(), lease.encode_to_vec().into());
    restart_and_link(&mut robot, SATELLITE);
    assert_eq!(robot.list_offered(), [(1, Archive), (0, Archive)]);
}

/// Returns a robot whose store is full of others' saved observations, all of which `STATION` has lost.
fn create_robot_with_lost_cache() -> Harness {
    let mut robot = create_node(SECOND_ROBOT, SATELLITE);
    cache_items(&mut robot, SATELLITE, 0..20);
    save_items(&mut robot, SATELLITE, &Vec::from_iter(0..20));
    report_wipes(&mut robot, SATELLITE, &[STATION]);
    robot
}

#[test]
fn download_displaces_no_copy_at_risk_after_a_restart_however_late() {
    for gap_cycles in [0, 40] {
        let mut robot = create_robot_with_lost_cache();
        robot.advance_clock(gap_cycles * CYCLE_MS);
        restart_and_link(&mut robot, SATELLITE);
        assert_eq!(offer_item(&mut robot, SATELLITE, 20, Delivery), OfferStatus::NoSpace, "{gap_cycles}");
    }
}

#[test]
fn copies_with_one_remaining_receipt_are_in_custody_until_their_second() {
    let mut robot = create_robot_with_lost_cache();
    assert_eq!(robot.list_custody(), Vec::from_iter(0..20));
    robot.reopen_link(SATELLITE, 1000);
    assert_eq!(robot.list_offered()[0].1, Archive);
    robot.pass_record(SATELLITE, &sign_receipt(STATION, 2, &Vec::from_iter(0..11)));
    robot.advance_clock(1000);
    assert_eq!(robot.list_custody(), Vec::from_iter(11..20));
}

#[test]
fn full_satellite_keeps_copies_at_risk_that_a_running_station_has_receipted() {
    let mut satellite = create_node(SATELLITE, THIRD_STATION);
    cache_items(&mut satellite, THIRD_STATION, 0..19);
    report_wipes(&mut satellite, THIRD_STATION, &[STATION, SECOND_STATION]);
    cache_items(&mut satellite, THIRD_STATION, 19..20);
    satellite.pass_record(THIRD_STATION, &sign_receipt(THIRD_STATION, 1, &Vec::from_iter(0..20)));
    satellite.pass_record(THIRD_STATION, &sign_record(RecordKind::HEALTH, 0, THIRD_STATION, satellite.now as u64, &()));
    satellite.open_link(ROBOT);
    assert_eq!(offer_item(&mut satellite, ROBOT, 20, Archive), OfferStatus::NoSpace);
    assert_eq!(satellite.list_custody().len(), 20);
    satellite.pass_record(THIRD_STATION, &sign_receipt(STATION, 2, &[3]));
    assert_eq!(offer_item(&mut satellite, ROBOT, 20, Archive), OfferStatus::Granted);
}

#[test]
fn put_evicts_pinned_copies_before_one_at_risk_and_none_at_risk_for_headroom() {
    let mut robot = create_node(SECOND_ROBOT, SATELLITE);
    cache_items(&mut robot, SATELLITE, 0..20);
    save_items(&mut robot, SATELLITE, &Vec::from_iter(0..19));
    report_wipes(&mut robot, SATELLITE, &[STATION]);
    robot.pass_event(Event::Pinned { aliases: AliasSet::from_iter([create_alias(19)]) });
    assert_eq!(list_evicted_by_put(&mut robot), [19]);
    robot.pass_event(Event::Tick);
    let counters = robot.node.get_status().counters;
    assert_eq!((counters.evicted_count, counters.refused_put_count), (1, 0));
}

#[test]
fn origin_evicts_what_only_two_stations_hold_after_more_valuable_downloads() {
    let mut robot = create_node(ROBOT, SATELLITE);
    for sequence in 0..20 {
        let mut item = Item::clone(&create_item(sequence));
        item.alias.stream = if sequence == 0 { item.alias.stream } else { StreamId::new(SECOND_ROBOT, 1) };
        item.importance *= if sequence == 0 { 1e-3 } else { 1.0 };
        let (range, class) = (0..SIZE_BYTES, StorageClass::Cache);
        robot.pass_event(Event::Stored { item: item.into(), range, is_complete: true, class, sender: Some(SATELLITE) });
    }
    save_items(&mut robot, SATELLITE, &[0]);
    let region = Arc::new(create_item(0).cells.iter().collect());
    robot.pass_event(Event::IntentDeclared { request: 0, intent: Intent { region, ..create_intent("next") } });
    let evicted = list_evicted_by_put(&mut robot);
    assert!(robot.list_custody().is_empty() && !evicted.is_empty() && !evicted.contains(&0), "{evicted:?}");
}

#[test]
fn satellite_sends_a_copy_at_risk_before_uploads_after_a_restart() {
    let mut satellite = create_node(SATELLITE, THIRD_STATION);
    (0..3).for_each(|sequence| satellite.store_in_custody(sequence));
    cache_items(&mut satellite, THIRD_STATION, 3..4);
    save_items(&mut satellite, THIRD_STATION, &[3]);
    report_wipes(&mut satellite, THIRD_STATION, &[STATION]);
    restart_and_link(&mut satellite, STATION);
    assert_eq!(satellite.list_offered()[0], (3, Archive));
}

#[test]
fn full_satellite_drops_no_custody_on_the_receipt_of_a_station_that_has_been_silent_since_a_loss() {
    for (is_silent, expected) in [(true, OfferStatus::NoSpace), (false, OfferStatus::Granted)] {
        let mut satellite = create_node(SATELLITE, THIRD_STATION);
        (0..19).for_each(|sequence| satellite.store_in_custody(sequence));
        satellite.store_range(19, 0..CHUNK_BYTES, StorageClass::Custody, Some(ROBOT));
        satellite.pass_record(THIRD_STATION, &sign_receipt(SECOND_STATION, 1, &[19]));
        report_wipes(&mut satellite, THIRD_STATION, &[STATION]);
        let version = if is_silent { satellite.now - CYCLE_MS } else { satellite.now };
        satellite.pass_record(THIRD_STATION, &sign_record(RecordKind::HEALTH, 0, SECOND_STATION, version as u64, &()));
        satellite.open_link(ROBOT);
        assert_eq!(offer_item(&mut satellite, ROBOT, 20, Archive), expected);
    }
}

#[test]
fn downloads_from_a_station_after_the_news_are_in_custody_until_two_stations_have_receipted_them() {
    let mut robot = create_node(SECOND_ROBOT, THIRD_STATION);
    report_wipes(&mut robot, THIRD_STATION, &[STATION, SECOND_STATION]);
    cache_items(&mut robot, THIRD_STATION, 0..20);
    assert_eq!(robot.list_custody().len(), 20);
    restart_and_link(&mut robot, SATELLITE);
    for (station, incarnation, expected_count) in [(THIRD_STATION, 1, 20), (STATION, 2, 0)] {
        robot.pass_record(SATELLITE, &sign_receipt(station, incarnation, &Vec::from_iter(0..20)));
        assert_eq!(robot.list_custody().len(), expected_count);
    }
}

#[test]
fn downloads_from_a_satellite_after_the_news_leave_half_of_the_store_to_captures_until_their_receipts() {
    let mut robot = create_node(SECOND_ROBOT, SATELLITE);
    report_wipes(&mut robot, SATELLITE, &[STATION, SECOND_STATION]);
    for sequence in 0..20 {
        if offer_item(&mut robot, SATELLITE, sequence, Delivery) == OfferStatus::Granted {
            cache_items(&mut robot, SATELLITE, sequence..sequence + 1);
        }
    }
    assert_eq!((robot.held.len(), robot.list_custody().len()), (11, 11));
    restart_and_link(&mut robot, SATELLITE);
    assert_eq!(offer_item(&mut robot, SATELLITE, 11, Delivery), OfferStatus::NoSpace);
    for station in [STATION, SECOND_STATION] {
        robot.pass_record(SATELLITE, &sign_receipt(station, 2, &Vec::from_iter(0..11)));
    }
    robot.advance_clock(1000);
    assert_eq!(offer_item(&mut robot, SATELLITE, 11, Delivery), OfferStatus::Granted);
}

#[test]
fn capture_or_upload_evicts_no_copy_at_risk_that_no_station_is_known_to_hold() {
    for (id, peer) in [(SECOND_ROBOT, SATELLITE), (SATELLITE, SECOND_ROBOT)] {
        for is_later_arrival in [false, true] {
            let mut node = create_node(id, peer);
            cache_items(&mut node, peer, 0..20 - u32::from(is_later_arrival));
            node.reopen_link(peer, if is_later_arrival { 0 } else { 30 * CYCLE_MS });
            report_wipes(&mut node, peer, &[STATION, SECOND_STATION]);
            cache_items(&mut node, peer, 20 - u32::from(is_later_arrival)..20);
            let evicted_before = node.node.get_status().counters.evicted_count;
            if id == SATELLITE {
                offer_item(&mut node, peer, 20, Archive);
            } else {
                node.pass_event(Event::PutRequested { request: 1, size_bytes: SIZE_BYTES });
            }
            assert_eq!(node.node.get_status().counters.evicted_count, evicted_before, "{id:?} {is_later_arrival}");
        }
    }
}

#[test]
fn node_that_has_no_earlier_record_of_two_wiped_stations_takes_a_copy_into_custody() {
    for (is_wiped, has_first_record) in [(false, false), (true, false), (true, true)] {
        let mut robot = configure_small_node(Harness::new(SECOND_ROBOT).config, SATELLITE);
        cache_items(&mut robot, SATELLITE, 0..1);
        for station in [STATION, SECOND_STATION] {
            let [_, first, informed] = sign_disk_replacement(station);
            let records = [(&first, has_first_record || !is_wiped), (&informed, is_wiped)];
            records.iter().filter(|(_, is_sent)| *is_sent).for_each(|(record, _)| robot.pass_record(SATELLITE, record));
        }
        robot.advance_clock(1000);
        assert_eq!(robot.list_custody().len(), usize::from(is_wiped), "{is_wiped} {has_first_record}");
    }
}

#[test]
fn robot_asks_for_the_receipts_of_a_download_at_risk_in_the_same_pass() {
    let mut robot = create_node(SECOND_ROBOT, SATELLITE);
    report_wipes(&mut robot, SATELLITE, &[STATION, SECOND_STATION]);
    cache_items(&mut robot, SATELLITE, 0..1);
    robot.advance_clock(10_000);
    let records = robot.sent.iter().filter_map(|message| match message {
        Message::Record(bytes) => Record::parse(bytes.clone()).ok(),
        _ => None,
    });
    let record = records.into_iter().rfind(|record| record.key.kind == RecordKind::DEMAND).unwrap();
    let demand = Demand::decode(record.body()).unwrap();
    assert_eq!(demand.open_streams, [create_alias(0).stream.0], "no demand lists the stream of the download");
}

#[test]
fn station_gets_a_last_copy_that_a_linked_satellite_has() {
    let mut robot = create_node(ROBOT, SATELLITE);
    robot.store_in_custody(0);
    save_items(&mut robot, SATELLITE, &[0]);
    report_wipes(&mut robot, SATELLITE, &[STATION, SECOND_STATION]);
    robot.reopen_link(SATELLITE, 1000);
    robot.pass_reply(SATELLITE, OfferStatus::Held);
    robot.open_link(THIRD_STATION);
    robot.pass_reply(THIRD_STATION, OfferStatus::Granted);
    let mut transfers = Vec::new();
    robot.node.poll_transfers(robot.now, THIRD_STATION, u64::MAX, 0, &mut transfers);
    assert_eq!(transfers.len(), 1);
}

#[test]
fn exceeded_capacity_evicts_no_copy_at_risk() {
    let mut robot = create_robot_with_lost_cache();
    robot.pass_event(Event::CapacityChanged { capacity_bytes: 18 * get_allocated_bytes(SIZE_BYTES) });
    assert_eq!(robot.node.get_status().counters.evicted_count, 0);
}

#[test]
fn first_delivery_of_a_link_takes_the_share_of_another_links_stalled_grant_after_two_losses() {
    let mut robot = create_node(SECOND_ROBOT, SATELLITE);
    report_wipes(&mut robot, SATELLITE, &[STATION, SECOND_STATION]);
    let is_granted = |sequence: &u32| offer_item(&mut robot, SATELLITE, *sequence, Delivery) == OfferStatus::Granted;
    assert_eq!((0..20).filter(is_granted).count(), 11);
    robot.open_link(THIRD_STATION);
    for (delay_ms, sequence, expected) in
        [(3000, 20, OfferStatus::NoSpace), (5000, 20, OfferStatus::Granted), (8000, 21, OfferStatus::NoSpace)]
    {
        robot.advance_clock(delay_ms);
        assert_eq!(offer_item(&mut robot, THIRD_STATION, sequence, Delivery), expected, "{delay_ms}");
    }
}

/// Returns what a start on a full disk may free of the cache, if `sequence` arrived after the last transaction.
fn list_evictable_after_crash(node: &Harness, sequence: u32) -> Vec<u32> {
    let losses = StoredLosses::decode(&node.entries[&EntryKey::StationLosses.to_bytes()][..]).unwrap();
    let mut cache = node.held.difference(&node.list_custody().into_iter().map(create_alias).collect());
    cache.insert(create_alias(sequence));
    losses.filter_evictable(&cache).unwrap().iter().map(|alias| alias.sequence).collect()
}

#[test]
fn start_on_a_full_disk_may_free_no_download_that_a_recent_loss_can_include_before_its_review() {
    for (id, peer) in [(SECOND_ROBOT, SATELLITE), (SATELLITE, THIRD_STATION)] {
        let mut node = create_node(id, peer);
        cache_items(&mut node, peer, 0..1);
        report_wipes(&mut node, peer, &[STATION]);
        assert_eq!(list_evictable_after_crash(&node, 1), [0], "{id:?}");
        cache_items(&mut node, peer, 1..2);
        restart_and_link(&mut node, peer);
        assert_eq!(list_evictable_after_crash(&node, 2), [0, 1], "{id:?}");
        node.reopen_link(peer, 17 * CYCLE_MS);
        cache_items(&mut node, peer, 2..3);
        node.advance_clock(400_000);
        assert_eq!(list_evictable_after_crash(&node, 3), [0, 1, 2, 3], "{id:?}");
    }
}

#[test]
fn start_on_a_full_disk_may_free_no_download_that_a_station_has_named_as_lost() {
    let mut robot = create_node(SECOND_ROBOT, SATELLITE);
    for (version, lost) in [(2, None), (3, Some(create_alias(1)))] {
        let history = DiskHistory { lost: AliasSet::from_iter(lost).to_encoded(), ..DiskHistory::default() };
        let body = Incarnations { valid: vec![1], revoked: Vec::new(), history: Some(history) };
        robot.pass_record(SATELLITE, &sign_record(RecordKind::INCARNATIONS, 0, STATION, version, &body));
    }
    assert_eq!([1, 2].map(|sequence| list_evictable_after_crash(&robot, sequence)), [vec![], vec![2]]);
}
