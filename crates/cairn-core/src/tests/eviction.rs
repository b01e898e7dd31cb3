mod captures;
mod deferred;
mod last_copies;
mod relays;
mod scans;
mod staging;

use cairn_model::fleet::NodeId;
use cairn_model::grid::{Cell, Position};
use cairn_model::item::CHUNK_BYTES;
use cairn_model::message::{Message, Offer, OfferEntry, OfferStatus, Reply};
use cairn_model::record::{Record, RecordKind};
use cairn_model::record_body::{Demand, Forecast, encode_region};
use cairn_model::storage::{RestoredState, StorageClass, get_allocated_bytes, get_capacity_bytes};
use cairn_model::transfer::TransferClass;
use prost::Message as _;

use super::harness::*;
use crate::Node;
use crate::config::NodeConfig;
use crate::driver::{Action, Event, Intent};

#[test]
fn nearly_full_satellite_evicts_cache_ahead_of_any_offer() {
    let config = NodeConfig { storage_bytes: 20_000_000, ..create_config(SATELLITE, create_fleet()) };
    let full_count = (get_capacity_bytes(config.storage_bytes) / get_allocated_bytes(SIZE_BYTES)) as u32;
    for (class, item_count, is_eviction_expected) in [
        (StorageClass::Cache, full_count - 5, false),
        (StorageClass::Cache, full_count - 1, true),
        (StorageClass::Custody, full_count, false),
    ] {
        let mut satellite = Harness::new(SATELLITE);
        satellite.node = Node::new(config.clone(), RestoredState::default(), START);
        (0..item_count).for_each(|sequence| satellite.store_range(sequence, 0..SIZE_BYTES, class, Some(STATION)));
        satellite.advance_clock(1000);
        let evicted_count = satellite.node.get_status().counters.evicted_count;
        assert_eq!(evicted_count > 0, is_eviction_expected, "{item_count} items in {class:?}");
    }
}

/// Returns a node with a link to `peer` and space for exactly 20 items.
fn create_small_node(id: NodeId, peer: NodeId) -> Harness {
    configure_small_node(create_config(id, create_fleet()), peer)
}

fn configure_small_node(config: NodeConfig, peer: NodeId) -> Harness {
    let (mut harness, storage_bytes) = (Harness::new(config.id), 20 * get_allocated_bytes(SIZE_BYTES) * 4 / 3 + 4);
    harness.config = NodeConfig { storage_bytes, ..config };
    harness.node = Node::new(harness.config.clone(), RestoredState::default(), START);
    harness.open_link(peer);
    harness
}

fn create_intent(name: &str) -> Intent {
    Intent {
        kinds: cairn_model::value::KindSet::ALL,
        named: Default::default(),
        name: name.into(),
        region: Default::default(),
        expected_at: START,
        probability: None,
        declared_at: START,
        legs: Vec::new(),
        expires_at: None,
        document: Default::default(),
    }
}

fn pass_offer(harness: &mut Harness, peer: NodeId, entry: OfferEntry) -> Reply {
    harness.sent.clear();
    harness.pass_message(peer, Message::Offer(Offer { entries: vec![entry], ..Offer::default() }));
    let mut messages = harness.sent.drain(..);
    messages.find_map(|message| if let Message::Reply(reply) = message { Some(reply) } else { None }).unwrap()
}

fn offer_item(harness: &mut Harness, peer: NodeId, sequence: u32, class: TransferClass) -> OfferStatus {
    let entry = OfferEntry::new(create_alias(sequence), SIZE_BYTES, &(0..SIZE_BYTES), class);
    pass_offer(harness, peer, entry).statuses().next().unwrap()
}

#[test]
fn stations_offer_displaces_no_cached_copy_that_the_station_has_reported_missing() {
    for (is_missing, expected_evicted) in [(false, true), (true, false)] {
        let mut satellite = create_small_node(SATELLITE, STATION);
        (0..20).for_each(|sequence| satellite.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(STATION)));
        satellite.open_link(STATION);
        if is_missing {
            satellite.pass_message(STATION, Message::Missing(satellite.held.to_encoded()));
        }
        offer_item(&mut satellite, STATION, 20, TransferClass::Replication);
        assert_eq!(satellite.node.get_status().counters.evicted_count > 0, expected_evicted);
    }
}

#[test]
fn refused_first_upload_cancels_a_grant_for_cache_and_none_for_custody() {
    for (class, expected) in
        [(TransferClass::Delivery, OfferStatus::Granted), (TransferClass::Archive, OfferStatus::NoSpace)]
    {
        let mut satellite = create_small_node(SATELLITE, STATION);
        (0..19).for_each(|sequence| satellite.store_in_custody(sequence));
        assert_eq!(offer_item(&mut satellite, STATION, 19, class), OfferStatus::Granted);
        satellite.open_link(ROBOT);
        assert_eq!(offer_item(&mut satellite, ROBOT, 20, TransferClass::Archive), OfferStatus::NoSpace);
        satellite.advance_clock(8000);
        assert_eq!(offer_item(&mut satellite, ROBOT, 20, TransferClass::Archive), expected, "{class:?}");
        assert_ne!(offer_item(&mut satellite, STATION, 19, class), OfferStatus::Held);
    }
}

#[test]
fn relaying_satellite_protects_no_old_copy_of_a_stream_without_any_receipt() {
    for (age_cycles, has_receipt, expected_evicted) in [(5, false, false), (9, true, false), (9, false, true)] {
        let mut satellite = create_small_node(SATELLITE, STATION);
        satellite.reopen_link(STATION, age_cycles * CYCLE_MS);
        (0..20).for_each(|sequence| satellite.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(STATION)));
        if has_receipt {
            satellite.pass_record(STATION, &sign_incarnations(STATION, 1, &[1], &[]));
            satellite.pass_record(STATION, &sign_receipt(STATION, 1, &[30]));
        }
        offer_item(&mut satellite, STATION, 0, TransferClass::Replication);
        offer_item(&mut satellite, STATION, 20, TransferClass::Delivery);
        let evicted_count = satellite.node.get_status().counters.evicted_count;
        assert_eq!(evicted_count > 0, expected_evicted, "{age_cycles} {has_receipt}");
    }
}

#[test]
fn refusal_states_the_size_that_eviction_would_admit() {
    let mut satellite = create_small_node(SATELLITE, ROBOT);
    (0..15).for_each(|sequence| satellite.store_in_custody(sequence));
    (15..20).for_each(|sequence| satellite.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(STATION)));
    let entry = OfferEntry::new(create_alias(20), 10 * SIZE_BYTES, &(0..CHUNK_BYTES), TransferClass::Archive);
    assert_eq!(pass_offer(&mut satellite, ROBOT, entry).free_bytes / get_allocated_bytes(SIZE_BYTES), 5);
}

#[test]
fn relayed_item_displaces_relayed_ranges_and_receipted_items_only() {
    for (end, is_receipted, expected) in [
        (CHUNK_BYTES, false, OfferStatus::Granted),
        (SIZE_BYTES, true, OfferStatus::Granted),
        (SIZE_BYTES, false, OfferStatus::NoSpace),
    ] {
        let mut satellite = create_small_node(SATELLITE, STATION);
        for sequence in 0..20 {
            offer_item(&mut satellite, STATION, sequence, TransferClass::Replication);
            satellite.store_range(sequence, 0..end, StorageClass::Cache, Some(STATION));
        }
        if is_receipted {
            satellite.pass_record(STATION, &sign_incarnations(STATION, 1, &[1], &[]));
            satellite.pass_record(STATION, &sign_receipt(STATION, 1, &[7]));
        }
        satellite.advance_clock(60_000);
        assert_eq!(offer_item(&mut satellite, STATION, 20, TransferClass::Replication), expected);
    }
}

/// Returns a satellite that is full of payloads which a station has loaded for another.
fn create_relaying_satellite() -> Harness {
    let mut satellite = Harness::new(SATELLITE);
    let storage_bytes = 20 * get_allocated_bytes(SIZE_BYTES) * 4 / 3 + 4;
    let config = NodeConfig { storage_bytes, ..satellite.config.clone() };
    satellite.node = Node::new(config, RestoredState::default(), START);
    satellite.open_link(STATION);
    for sequence in 0..20 {
        offer_item(&mut satellite, STATION, sequence, TransferClass::Replication);
        satellite.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(STATION));
    }
    satellite
}

#[test]
fn relayed_item_displaces_only_those_that_are_much_newer_or_larger() {
    for class in [TransferClass::Replication, TransferClass::Spare] {
        for (older_ms, size_bytes, is_grant_expected) in [
            (CYCLE_MS / 4, SIZE_BYTES, false),
            (2 * CYCLE_MS, SIZE_BYTES, true),
            (0, SIZE_BYTES / 16, true),
            (CYCLE_MS / 4, 2 * SIZE_BYTES, false),
        ] {
            let mut satellite = create_relaying_satellite();
            let entry = OfferEntry::new(create_alias(20), size_bytes, &(0..size_bytes), class);
            let reply =
                pass_offer(&mut satellite, STATION, entry.with_capture_time(create_item(0).captured_at - older_ms));
            let is_granted = reply.statuses().next() == Some(OfferStatus::Granted);
            assert_eq!(is_granted, is_grant_expected, "{class:?}, older_ms {older_ms}, size_bytes {size_bytes}");
            assert_eq!(satellite.node.get_status().counters.evicted_count, u64::from(is_grant_expected));
        }
    }
}

#[test]
fn satellite_evicts_nothing_for_an_entry_that_it_refuses() {
    let mut satellite = create_relaying_satellite();
    satellite.open_link(ROBOT);
    let entries = [(20, 30 * SIZE_BYTES), (21, SIZE_BYTES)].map(|(sequence, size_bytes)| {
        OfferEntry::new(create_alias(sequence), size_bytes, &(0..size_bytes), TransferClass::Archive)
    });
    satellite.pass_message(ROBOT, Message::Offer(Offer { entries: entries.into(), ..Offer::default() }));
    assert_eq!(satellite.node.get_status().counters.evicted_count, 1);
}

#[test]
fn full_robot_declines_what_it_evicted_until_its_intents_change() {
    let mut robot = create_small_node(ROBOT, SATELLITE);
    let declare_intent =
        |robot: &mut Harness, name| robot.pass_event(Event::IntentDeclared { request: 0, intent: create_intent(name) });
    declare_intent(&mut robot, "first");
    // Its own observations would return to custody.
    let stream = cairn_model::alias::StreamId::new(SECOND_ROBOT, 1);
    let offer_delivery = |robot: &mut Harness, sequence| {
        let mut item = create_item(sequence);
        std::sync::Arc::make_mut(&mut item).alias.stream = stream;
        let entry = OfferEntry::new(item.alias, SIZE_BYTES, &(0..SIZE_BYTES), TransferClass::Delivery);
        let is_granted = pass_offer(robot, SATELLITE, entry).statuses().eq([OfferStatus::Granted]);
        if is_granted {
            let (range, class) = (0..SIZE_BYTES, StorageClass::Cache);
            robot.pass_event(Event::Stored { item, range, is_complete: true, class, sender: Some(SATELLITE) });
        }
        is_granted
    };
    let count_downloads = |robot: &mut Harness| (0..22).filter(|sequence| offer_delivery(robot, *sequence)).count();
    assert_eq!([count_downloads(&mut robot), count_downloads(&mut robot)], [22, 0]);
    declare_intent(&mut robot, "second");
    assert!(count_downloads(&mut robot) > 0);
}

#[test]
fn robot_declines_a_large_evicted_payload_although_its_eviction_has_left_free_space() {
    let mut robot = create_small_node(ROBOT, SATELLITE);
    robot.pass_event(Event::IntentDeclared { request: 0, intent: create_intent("next") });
    // Three fit, and leave a seventh of the capacity free.
    let size_bytes = SIZE_BYTES * 57 / 10;
    let mut offer_delivery = |sequence: &u32| {
        let mut item = create_item(*sequence);
        let fields = std::sync::Arc::make_mut(&mut item);
        (fields.alias.stream, fields.size_bytes) = (cairn_model::alias::StreamId::new(SECOND_ROBOT, 1), size_bytes);
        let entry = OfferEntry::new(item.alias, size_bytes, &(0..size_bytes), TransferClass::Delivery);
        let is_granted = pass_offer(&mut robot, SATELLITE, entry).statuses().eq([OfferStatus::Granted]);
        if is_granted {
            let (range, class) = (0..size_bytes, StorageClass::Cache);
            robot.pass_event(Event::Stored { item, range, is_complete: true, class, sender: Some(SATELLITE) });
        }
        is_granted
    };
    assert_eq!([0, 1].map(|_| (0..5).filter(&mut offer_delivery).count()), [5, 0]);
}

#[test]
fn full_carrier_takes_again_what_it_has_evicted() {
    let mut robot = configure_small_node(Harness::new(SECOND_ROBOT).config, ROBOT);
    robot.pass_event(Event::IntentDeclared { request: 0, intent: create_intent("next") });
    (0..20).for_each(|sequence| robot.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(ROBOT)));
    robot.node.handle_event(START, Event::PutRequested { request: 1, size_bytes: SIZE_BYTES });
    let evicted = robot.node.list_pending_deletions();
    robot.pass_event(Event::Tick);
    (20..22).for_each(|sequence| robot.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(ROBOT)));
    let sequence = evicted.iter().next().unwrap().sequence;
    assert_eq!(offer_item(&mut robot, ROBOT, sequence, TransferClass::Delivery), OfferStatus::Held);
    assert_eq!(offer_item(&mut robot, ROBOT, sequence, TransferClass::Archive), OfferStatus::Granted);
}

#[test]
fn robot_demands_the_ground_that_it_has_entered_after_further_withdrawals_and_a_restart() {
    let mut robot = Harness::new(ROBOT);
    let item = create_item(0);
    robot.pass_event(Event::PositionReported { request: 0, position: item.position });
    let resolution = robot.config.fleet.model.resolution;
    let elsewhere = (1..6).map(|lat| Position::from_degrees(f64::from(lat), 0.0).unwrap());
    for position in [item.position].into_iter().chain(elsewhere) {
        let region = std::sync::Arc::new([Cell::from_position(position, resolution)].into_iter().collect());
        robot.pass_event(Event::IntentDeclared { request: 0, intent: Intent { region, ..create_intent("next") } });
        robot.pass_event(Event::IntentWithdrawn { request: 0, name: "next".into() });
    }
    robot.restart_node();
    robot.open_link(SATELLITE);
    let records = robot.sent.iter().filter_map(|message| match message {
        Message::Record(bytes) => Record::parse(bytes.clone()).ok(),
        _ => None,
    });
    let demand = records.into_iter().find(|record| record.key.kind == RecordKind::DEMAND).unwrap();
    let forecast = Forecast::decode(Demand::decode(demand.body()).unwrap().forecast).unwrap();
    let entered = encode_region(&[Cell::from_position(item.position, resolution)].into_iter().collect());
    assert!(forecast.targets.iter().any(|target| target.tiles == entered), "{forecast:?}");
}

#[test]
fn delivery_does_not_take_the_space_that_a_waiting_put_needs() {
    let (mut robot, mut actions) = (Harness::new(SECOND_ROBOT), Vec::new());
    let config = NodeConfig { storage_bytes: 20_000_000, ..robot.config.clone() };
    let size_bytes = get_capacity_bytes(config.storage_bytes) as u32 - SIZE_BYTES / 2;
    robot.node = Node::new(config, RestoredState::default(), START);
    robot.open_link(SATELLITE);
    robot.store_range(0, 0..SIZE_BYTES, StorageClass::Cache, Some(SATELLITE));
    let entry = OfferEntry::new(create_alias(1), SIZE_BYTES, &(0..SIZE_BYTES), TransferClass::Delivery);
    let bytes = Message::Offer(Offer { entries: vec![entry], ..Offer::default() }).into_bytes();
    for event in [
        Event::PutRequested { request: 1, size_bytes },
        Event::Message { peer: SATELLITE, bytes },
        Event::Committed { is_durable: true },
    ] {
        robot.node.handle_event(START, event);
        robot.node.poll_actions(START, &mut actions);
    }
    assert!(actions.iter().any(|action| matches!(action, Action::PutAdmitted { .. })), "{actions:?}");
}

#[test]
fn delivery_does_not_take_the_space_that_pinned_payloads_gave_up_for_puts() {
    let mut robot = Harness::new(SECOND_ROBOT);
    let config = NodeConfig { storage_bytes: 20_000_000, ..robot.config.clone() };
    let item_count = (get_capacity_bytes(config.storage_bytes) / get_allocated_bytes(SIZE_BYTES)) as u32;
    robot.node = Node::new(config, RestoredState::default(), START);
    robot.open_link(SATELLITE);
    for sequence in 0..item_count {
        robot.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(SATELLITE));
    }
    robot.pass_event(Event::Pinned { aliases: robot.held.clone() });
    robot.pass_event(Event::PutRequested { request: 1, size_bytes: SIZE_BYTES });
    let is_granted =
        |sequence: &u32| offer_item(&mut robot, SATELLITE, *sequence, TransferClass::Delivery) == OfferStatus::Granted;
    (item_count + 1..2 * item_count).take_while(is_granted).for_each(drop);
    assert_eq!(offer_item(&mut robot, SATELLITE, item_count, TransferClass::Delivery), OfferStatus::NoSpace);
    let status = robot.node.get_status();
    let free_bytes = status.capacity_bytes - status.cache_bytes - status.partial_bytes;
    assert!(free_bytes >= status.capacity_bytes / 16, "{status:?}");
    robot.advance_clock(120_000);
    assert_eq!(offer_item(&mut robot, SATELLITE, item_count, TransferClass::Delivery), OfferStatus::Granted);
}

#[test]
fn robot_evicts_ahead_of_its_next_puts_only_after_a_query() {
    let config = NodeConfig { storage_bytes: 20_000_000, ..Harness::new(SECOND_ROBOT).config };
    let item_count = (get_capacity_bytes(config.storage_bytes) / get_allocated_bytes(SIZE_BYTES)) as u32 - 2;
    for is_queried in [false, true] {
        let (mut robot, mut actions) = (Harness::new(SECOND_ROBOT), Vec::new());
        robot.node = Node::new(config.clone(), RestoredState::default(), START);
        (0..item_count)
            .for_each(|sequence| robot.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(SATELLITE)));
        if is_queried {
            robot.pass_event(Event::Pinned { aliases: robot.held.clone() });
        }
        robot.node.handle_event(START, Event::PutRequested { request: 1, size_bytes: SIZE_BYTES });
        robot.node.poll_actions(START, &mut actions);
        assert!(actions.iter().any(|action| matches!(action, Action::PutAdmitted { .. })));
        assert_eq!(!robot.node.list_pending_deletions().is_empty(), is_queried);
    }
}

#[test]
fn first_delivery_of_a_link_takes_the_space_of_another_links_stalled_grant() {
    let mut robot = create_small_node(ROBOT, SATELLITE);
    for sequence in 0..20 {
        assert_eq!(offer_item(&mut robot, SATELLITE, sequence, TransferClass::Replication), OfferStatus::Granted);
    }
    robot.open_link(STATION);
    for (delay_ms, sequence, expected) in [
        (0, 20, OfferStatus::NoSpace),
        (3000, 20, OfferStatus::NoSpace),
        (5000, 20, OfferStatus::Granted),
        (8000, 21, OfferStatus::NoSpace),
    ] {
        robot.advance_clock(delay_ms);
        assert_eq!(offer_item(&mut robot, STATION, sequence, TransferClass::Delivery), expected, "{delay_ms}");
    }
}

fn offer_large_chunk(robot: &mut Harness, index: u32) {
    let range = index * CHUNK_BYTES..(index + 1) * CHUNK_BYTES;
    let entry = OfferEntry::new(create_alias(5), 9 * SIZE_BYTES, &range, TransferClass::Delivery);
    assert_eq!(pass_offer(robot, SATELLITE, entry).statuses().next(), Some(OfferStatus::Granted));
}

/// After two losses, grants end at half of the store. A large one from [`SATELLITE`] has just exceeded that by more than any
/// small one frees. A link to [`STATION`] opens.
fn create_robot_at_download_limit() -> Harness {
    let mut robot = configure_small_node(Harness::new(SECOND_ROBOT).config, SATELLITE);
    for (version, revoked) in [(1, &[][..]), (2, &[1])] {
        for station in [STATION, SECOND_STATION] {
            robot.pass_record(SATELLITE, &sign_incarnations(station, version, &[version], revoked));
        }
    }
    robot.advance_clock(1000);
    (0..5).for_each(|sequence| _ = offer_item(&mut robot, SATELLITE, sequence, TransferClass::Delivery));
    robot.advance_clock(8000);
    offer_large_chunk(&mut robot, 0);
    robot.open_link(STATION);
    robot
}

#[test]
fn second_pass_gets_a_payload_within_20_seconds_beside_a_large_download_after_two_losses() {
    let mut robot = create_robot_at_download_limit();
    let is_granted = (1..=4).any(|index| {
        robot.advance_clock(5000);
        offer_large_chunk(&mut robot, index);
        offer_item(&mut robot, STATION, 20, TransferClass::Delivery) == OfferStatus::Granted
    });
    assert!(is_granted, "the second pass starts late");
    assert_eq!(robot.node.get_status().counters.evicted_partial_count, 0);
}

#[test]
fn idle_link_gets_no_payload_that_exceeds_the_limit_on_downloads_without_the_largest_download() {
    let mut robot = create_robot_at_download_limit();
    for index in 1..=2 {
        robot.advance_clock(5000);
        offer_large_chunk(&mut robot, index);
    }
    for (sequence, size_bytes, expected) in [
        (20, 6 * SIZE_BYTES, OfferStatus::NoSpace),
        (21, 2 * SIZE_BYTES, OfferStatus::Granted),
        // The link is no longer idle.
        (22, SIZE_BYTES, OfferStatus::NoSpace),
    ] {
        let entry = OfferEntry::new(create_alias(sequence), size_bytes, &(0..CHUNK_BYTES), TransferClass::Delivery);
        assert_eq!(pass_offer(&mut robot, STATION, entry).statuses().next(), Some(expected), "{sequence}");
    }
}

#[test]
fn limit_on_downloads_cancels_only_the_largest_grant_and_only_once_it_has_stalled() {
    let mut robot = create_robot_at_download_limit();
    for (delay_ms, expected) in [(3000, (OfferStatus::NoSpace, 0)), (5000, (OfferStatus::Granted, 1))] {
        robot.advance_clock(delay_ms);
        let status = offer_item(&mut robot, STATION, 20, TransferClass::Delivery);
        assert_eq!((status, robot.node.get_status().counters.evicted_partial_count), expected, "{delay_ms}");
    }
}

#[test]
fn put_cancels_as_few_downloads_as_it_needs_and_none_if_it_cannot_fit() {
    for (item_count, expected_cancelled_count, expected_refused_count) in [(1, 1, 0), (3, 3, 0), (30, 0, 1)] {
        let mut robot = create_small_node(ROBOT, SATELLITE);
        for sequence in 0..20 {
            assert_eq!(offer_item(&mut robot, SATELLITE, sequence, TransferClass::Delivery), OfferStatus::Granted);
        }
        robot.pass_event(Event::PutRequested { request: 1, size_bytes: item_count * SIZE_BYTES });
        let counters = robot.node.get_status().counters;
        let actual = (counters.evicted_partial_count, counters.refused_put_count);
        assert_eq!(actual, (expected_cancelled_count, expected_refused_count));
        // The driver would discard it again.
        assert_ne!(offer_item(&mut robot, SATELLITE, 19, TransferClass::Delivery), OfferStatus::Granted);
    }
}

#[test]
fn robot_evicts_a_late_download_whose_space_a_put_has_taken() {
    let mut robot = create_small_node(ROBOT, SATELLITE);
    offer_item(&mut robot, SATELLITE, 0, TransferClass::Delivery);
    robot.pass_event(Event::LinkClosed { peer: SATELLITE });
    (0..20).for_each(|request| robot.pass_event(Event::PutRequested { request, size_bytes: SIZE_BYTES }));
    robot.store_range(0, 0..CHUNK_BYTES, StorageClass::Cache, Some(SATELLITE));
    let counters = robot.node.get_status().counters;
    assert_eq!((counters.evicted_partial_count, counters.refused_put_count), (1, 0));
}

#[test]
fn space_freed_for_a_high_rank_does_not_go_to_an_earlier_entry() {
    let mut satellite = create_relaying_satellite();
    let entries = [(20, 0), (21, 2 * CYCLE_MS)].map(|(sequence, older_ms)| {
        OfferEntry::new(create_alias(sequence), SIZE_BYTES, &(0..SIZE_BYTES), TransferClass::Replication)
            .with_capture_time(create_item(0).captured_at - older_ms)
    });
    satellite.sent.clear();
    satellite.pass_message(STATION, Message::Offer(Offer { entries: entries.into(), ..Offer::default() }));
    let mut replies =
        satellite.sent.iter().filter_map(|it| if let Message::Reply(reply) = it { Some(reply) } else { None });
    assert_eq!(Vec::from_iter(replies.next().unwrap().statuses()), [OfferStatus::NoSpace, OfferStatus::Granted]);
}

/// Passes the receipts of both stations for `sequences` from `peer`.
fn save_items(harness: &mut Harness, peer: NodeId, sequences: &[u32]) {
    for station in [STATION, SECOND_STATION] {
        harness.pass_record(peer, &sign_incarnations(station, 1, &[1], &[]));
        harness.pass_record(peer, &sign_receipt(station, 1, sequences));
    }
    harness.advance_clock(1000);
}

/// Returns a satellite that is full of uploads but for item 19, which it cached after its receipts and `STATION` has lost.
fn create_satellite_with_lost_item() -> Harness {
    let mut satellite = configure_small_node(Harness::new(SATELLITE).config, STATION);
    save_items(&mut satellite, STATION, &[19]);
    satellite.store_range(19, 0..SIZE_BYTES, StorageClass::Cache, Some(STATION));
    (0..19).for_each(|sequence| satellite.store_in_custody(sequence));
    satellite.open_link(STATION);
    satellite.pass_record(STATION, &sign_incarnations(STATION, 2, &[2], &[1]));
    satellite.pass_message(STATION, Message::Missing(satellite.held.to_encoded()));
    satellite
}

#[test]
fn loss_returns_to_custody_a_copy_that_arrived_after_its_receipts() {
    assert!(create_satellite_with_lost_item().list_custody().contains(&19));
}

#[test]
fn upload_does_not_displace_a_once_saved_copy_that_a_station_lacks() {
    let mut satellite = create_satellite_with_lost_item();
    satellite.open_link(ROBOT);
    assert_eq!(offer_item(&mut satellite, ROBOT, 20, TransferClass::Archive), OfferStatus::NoSpace);
}

#[test]
fn download_displaces_a_copy_that_a_station_lost_only_once_it_is_saved_again() {
    let (mut robot, sequences) =
        (configure_small_node(Harness::new(SECOND_ROBOT).config, SATELLITE), Vec::from_iter(0..20));
    (0..20).for_each(|sequence| robot.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(SATELLITE)));
    save_items(&mut robot, SATELLITE, &sequences);
    robot.pass_record(SATELLITE, &sign_incarnations(STATION, 2, &[2], &[1]));
    assert_eq!(offer_item(&mut robot, SATELLITE, 20, TransferClass::Delivery), OfferStatus::NoSpace);
    robot.pass_record(SATELLITE, &sign_receipt(STATION, 2, &sequences));
    robot.advance_clock(10_000);
    assert_eq!(offer_item(&mut robot, SATELLITE, 20, TransferClass::Delivery), OfferStatus::Granted);
}
