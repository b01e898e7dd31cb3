//! Which copies cross a link between a robot and a hub, and in which order.

use std::ops::Range;

use cairn_model::message::{Hello, RecordList};

use super::*;
use crate::gossip::to_version;

/// More than the first offer of a link holds, so that the others wait in the queue.
const ITEM_COUNT: u32 = 40;

fn create_set(sequences: Range<u32>) -> AliasSet {
    sequences.map(create_alias).collect()
}

/// Passes `node` a request for relays to [`SECOND_STATION`], which lacks observations of every age.
fn request_relays(node: &mut Harness, peer: NodeId) {
    let stations = vec![SECOND_STATION.0.into()];
    let request =
        RelayRequest { running_stations: stations.clone(), stations, max_lag_epochs: 40, ..Default::default() };
    node.pass_record(peer, &sign_record(RecordKind::RELAY_REQUEST, 0, STATION, node.now as u64, &request));
}

/// Answers the offers of `node` until it makes no more, and returns their sequence numbers in order.
fn drain_offers(node: &mut Harness, peer: NodeId) -> Vec<u32> {
    let mut index = 0;
    while let Some(message) = node.sent.get(index) {
        if let Message::Offer(offer) = message {
            let statuses = vec![OfferStatus::Held.into(); offer.entries.len()];
            node.pass_message(peer, Message::Reply(Reply { statuses, ..Reply::default() }));
        }
        index += 1;
    }
    node.iter_offer_entries().map(|entry| entry.alias().sequence).collect()
}

/// Returns a satellite that holds `held`, after [`SECOND_ROBOT`] has listed `listed` and then, if `has_receipt`, brought
/// the target's receipt for the first [`ITEM_COUNT`] observations.
fn create_hub(held: Range<u32>, listed: Range<u32>, has_receipt: bool) -> Harness {
    let mut satellite = Harness::new(SATELLITE);
    satellite.config.storage_bytes = 1 << 30;
    satellite.restart_node();
    held.for_each(|sequence| satellite.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(STATION)));
    satellite.open_link(SECOND_ROBOT);
    request_relays(&mut satellite, SECOND_ROBOT);
    satellite.pass_record(SECOND_ROBOT, &sign_incarnations(SECOND_STATION, 1, &[1], &[]));
    satellite.pass_message(SECOND_ROBOT, Message::Relaying(create_set(listed).to_encoded()));
    satellite.advance_clock(6000);
    if has_receipt {
        satellite.pass_record(SECOND_ROBOT, &sign_receipt(SECOND_STATION, 1, &Vec::from_iter(0..ITEM_COUNT)));
    }
    satellite.advance_clock(6000);
    satellite
}

#[test]
fn hub_withdraws_the_copies_whose_receipts_a_robot_brings_after_its_list() {
    let [all, remaining] = [false, true].map(|has_receipt| {
        let mut satellite = create_hub(0..ITEM_COUNT + 1, 0..0, has_receipt);
        let early_count = satellite.list_offered().len();
        drain_offers(&mut satellite, SECOND_ROBOT).split_off(early_count)
    });
    assert!(all.len() > 1, "{all:?}");
    assert!(remaining.iter().all(|sequence| *sequence == ITEM_COUNT), "{remaining:?}");
}

#[test]
fn hub_cancels_its_request_for_the_copies_whose_receipts_arrive_later() {
    let satellite = create_hub(0..0, 0..ITEM_COUNT + 1, true);
    let get_replicated = |message: &Message| match message {
        Message::RelayNeed(need) => need.replicated.to_set().ok().filter(|set| !set.is_empty()),
        _ => None,
    };
    assert_eq!(Vec::from_iter(satellite.sent.iter().filter_map(get_replicated)), [create_set(0..ITEM_COUNT)]);
}

/// Returns a robot that caches one observation of each age, all of which [`SATELLITE`] has requested.
fn create_requested_robot(ages_cycles: &[i64]) -> Harness {
    let mut robot = Harness::new(SECOND_ROBOT);
    robot.config.storage_bytes = 1 << 30;
    robot.restart_node();
    for (sequence, age_cycles) in (0..).zip(ages_cycles) {
        let item = Arc::new(Item { captured_at: START - age_cycles * CYCLE_MS, ..Item::clone(&create_item(sequence)) });
        let (range, class) = (0..SIZE_BYTES, StorageClass::Cache);
        robot.pass_event(Event::Stored { item, range, is_complete: true, class, sender: Some(SATELLITE) });
    }
    robot.open_link(SATELLITE);
    request_relays(&mut robot, SATELLITE);
    let requested = create_set(0..ages_cycles.len() as u32).to_encoded();
    robot.pass_message(SATELLITE, Message::RelayNeed(RelayNeed { requested, ..RelayNeed::default() }));
    robot.advance_clock(1000);
    robot
}

#[test]
fn robot_withdraws_the_copies_whose_request_the_hub_cancels() {
    let mut robot = create_requested_robot(&[2; ITEM_COUNT as usize]);
    let early_count = robot.list_offered().len();
    assert!(early_count < ITEM_COUNT as usize);
    let replicated = create_set(0..ITEM_COUNT).to_encoded();
    robot.pass_message(SATELLITE, Message::RelayNeed(RelayNeed { replicated, ..RelayNeed::default() }));
    robot.advance_clock(1000);
    assert_eq!(drain_offers(&mut robot, SATELLITE).len(), early_count);
}

#[test]
fn robot_that_is_not_stranded_hands_a_carrier_only_its_copies_at_risk() {
    for (wiped, expected) in [(&[][..], &[][..]), (&[STATION, SECOND_STATION], &[(0, TransferClass::Archive)])] {
        let mut robot = Harness::new(ROBOT);
        robot.open_link(SATELLITE);
        (0..2).for_each(|sequence| robot.store_in_custody(sequence));
        for station in [STATION, SECOND_STATION] {
            robot.pass_record(SATELLITE, &sign_incarnations(station, 1, &[1], &[]));
            robot.pass_record(SATELLITE, &sign_receipt(station, 1, &[0]));
        }
        robot.advance_clock(1000);
        wiped.iter().for_each(|station| robot.pass_record(SATELLITE, &sign_incarnations(*station, 2, &[2], &[1])));
        robot.pass_event(Event::LinkClosed { peer: SATELLITE });
        robot.open_link(SECOND_ROBOT);
        robot.pass_message(SECOND_ROBOT, Message::Hello(Hello { lease_s: 600, ..Hello::default() }));
        robot.advance_clock(1000);
        robot.store_in_custody(2);
        assert_eq!(robot.list_offered(), expected);
    }
}

#[test]
fn robot_with_a_small_backlog_relays_no_copy_ahead_of_a_much_older_one() {
    let mut robot = create_requested_robot(&[0, 2, 4, 7]);
    assert_eq!(drain_offers(&mut robot, SATELLITE), [3, 2, 1, 0]);
}

#[test]
fn relays_precede_prefetch_only_up_to_what_the_robot_can_pass_on() {
    for (max_relay_bytes, expected) in [(Some(0), 0), (Some(3 * u64::from(SIZE_BYTES)), 3), (None, 10)] {
        let mut satellite = Harness::new(SATELLITE);
        satellite.config.storage_bytes = 1 << 30;
        satellite.restart_node();
        (0..10).for_each(|sequence| satellite.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(STATION)));
        satellite.open_link(SECOND_ROBOT);
        request_relays(&mut satellite, SECOND_ROBOT);
        let need = RelayNeed { precedes_prefetch: true, max_relay_bytes, ..RelayNeed::default() };
        satellite.pass_message(SECOND_ROBOT, Message::RelayNeed(need));
        satellite.pass_message(SECOND_ROBOT, Message::Relaying(AliasSet::new().to_encoded()));
        satellite.advance_clock(6000);
        assert_eq!(drain_offers(&mut satellite, SECOND_ROBOT).len(), 10);
        let urgent = satellite.iter_offer_entries().filter(|entry| entry.get_class() == TransferClass::Replication);
        assert_eq!(urgent.count(), expected, "{max_relay_bytes:?}");
    }
}

/// Returns a satellite in a fleet of `station_count` stations, one of which recovers from a wipe. It has answered the list
/// of a robot that can pass on nothing, and has its stock. Three stations hold observations 0 to 2, two hold 3 to 5, and
/// one holds the others of `item_count`.
fn create_exposed_hub(station_count: usize, item_count: u32) -> Harness {
    let mut satellite = Harness::new(SATELLITE);
    satellite.config.storage_bytes = 1 << 30;
    for index in 2..station_count {
        let member = Member { name: format!("station-{index}"), role: Role::Station, is_revoked: false };
        Arc::make_mut(&mut satellite.config.fleet).nodes.push(member);
    }
    satellite.restart_node();
    (0..item_count)
        .for_each(|sequence| satellite.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(STATION)));
    satellite.open_link(SECOND_ROBOT);
    request_relays(&mut satellite, SECOND_ROBOT);
    for (station, count) in [(STATION, item_count), (THIRD_STATION, 6), (FOURTH_STATION, 3)] {
        satellite.pass_record(SECOND_ROBOT, &sign_incarnations(station, 1, &[1], &[]));
        satellite.pass_record(SECOND_ROBOT, &sign_receipt(station, 1, &Vec::from_iter(0..count)));
    }
    sign_disk_replacement(SECOND_STATION).iter().for_each(|record| satellite.pass_record(SECOND_ROBOT, record));
    let need = RelayNeed { precedes_prefetch: true, max_relay_bytes: Some(0), ..RelayNeed::default() };
    satellite.pass_message(SECOND_ROBOT, Message::RelayNeed(need));
    satellite.pass_message(SECOND_ROBOT, Message::Relaying(create_set(100..2000).to_encoded()));
    (0..2).for_each(|_| satellite.advance_clock(6000));
    satellite
}

#[test]
fn satellite_of_a_large_fleet_takes_no_copy_for_exposed() {
    assert_eq!(create_exposed_hub(5, 9).list_offered(), []);
}

#[test]
fn exposed_copies_precede_prefetch_in_only_a_part_of_a_pass() {
    let mut satellite = create_exposed_hub(4, 600);
    drain_offers(&mut satellite, SECOND_ROBOT);
    let urgent = satellite.iter_offer_entries().filter(|entry| entry.get_class() == TransferClass::Replication);
    let urgent_count = urgent.count();
    assert!((6..300).contains(&urgent_count), "{urgent_count} copies precede prefetch");
}

#[test]
fn satellite_sends_exposed_copies_to_a_robot_that_can_pass_on_nothing_and_has_its_stock() {
    let mut satellite = create_exposed_hub(4, 9);
    let offered = drain_offers(&mut satellite, SECOND_ROBOT);
    let groups: Vec<AliasSet> =
        offered.chunks(3).map(|group| group.iter().copied().map(create_alias).collect()).collect();
    assert_eq!(groups, [create_set(6..9), create_set(3..6)]);
    assert!(satellite.iter_offer_entries().all(|entry| entry.get_class() == TransferClass::Replication));
}

#[test]
fn robot_states_the_volume_of_its_planned_uplinks_less_its_captures() {
    let [idle_bytes, loaded_bytes] = [0, 2].map(|capture_count| {
        let mut robot = Harness::new(ROBOT);
        let pass = Contact {
            start_at: START + CYCLE_MS,
            end_at: START + CYCLE_MS + 100_000,
            node_a: ROBOT,
            node_b: SATELLITE,
            rate_ab_bps: 80_000,
            rate_ba_bps: 8_000_000,
            is_half_duplex: false,
            delay_ms: 8.0,
            loss: 0.0,
        };
        robot.config.plan = Arc::new(ContactPlan::new(vec![pass]));
        robot.restart_node();
        (0..capture_count).for_each(|sequence| robot.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, None));
        robot.open_link(SATELLITE);
        robot.pass_message(SATELLITE, Message::RelayNeed(RelayNeed::default()));
        robot.advance_clock(1000);
        let get_limit = |sent: &Message| if let Message::RelayNeed(need) = sent { need.max_relay_bytes } else { None };
        robot.sent.iter().find_map(get_limit).unwrap()
    });
    assert!((900_000..1_000_000).contains(&idle_bytes), "{idle_bytes}");
    // The two captures stand for those of the next period, and are also this link's backlog.
    assert!((2..=4).contains(&((idle_bytes - loaded_bytes) / u64::from(SIZE_BYTES))), "{loaded_bytes}");
}

#[test]
fn idle_link_uploads_custody_that_no_event_has_queued_once() {
    let mut robot = Harness::new(ROBOT);
    robot.open_link(SATELLITE);
    robot.store_range(0, 0..SIZE_BYTES, StorageClass::Custody, Some(SECOND_ROBOT));
    robot.advance_clock(5000);
    assert_eq!(robot.list_offered(), [(0, TransferClass::Archive)]);
    robot.pass_reply(SATELLITE, OfferStatus::Granted);
    robot.node.poll_transfers(robot.now, SATELLITE, 1, 0, &mut Vec::new());
    (0..2).for_each(|_| robot.advance_clock(5000));
    assert_eq!(robot.list_offered().len(), 1);
}

/// Returns a hub whose backlog and records are so many that it reviews and announces them only once in minutes.
fn create_busy_hub() -> Harness {
    let mut satellite = create_hub(1000..9000, 0..ITEM_COUNT, false);
    let create_entry = |subject| to_version(&sign_record(RecordKind::BOOKING, subject, STATION, START as u64, &()));
    let entries = (0..500).map(create_entry).collect();
    satellite.pass_message(SECOND_ROBOT, Message::Announce(RecordList { entries, is_last: true }));
    satellite.pass_message(SECOND_ROBOT, Message::RelayNeed(RelayNeed { takes_records: true, ..RelayNeed::default() }));
    satellite.open_link(STATION);
    satellite.advance_clock(6000);
    satellite
}

#[test]
fn busy_hub_cancels_its_request_and_tells_the_robot_within_seconds_of_a_receipt() {
    let mut satellite = create_busy_hub();
    satellite.take_sent(SECOND_ROBOT);
    satellite.pass_record(STATION, &sign_receipt(SECOND_STATION, 1, &Vec::from_iter(0..ITEM_COUNT)));
    (0..6).for_each(|_| satellite.advance_clock(1000));
    let sent = satellite.take_sent(SECOND_ROBOT);
    let is_cancellation = |it: &Message| matches!(it, Message::RelayNeed(need) if need.replicated == create_set(0..ITEM_COUNT).to_encoded());
    let has_receipt = |it: &Message| matches!(it, Message::Announce(list) if list.entries.iter().any(|it| it.key().kind == RecordKind::RECEIPT));
    assert_eq!([sent.iter().any(is_cancellation), sent.iter().any(has_receipt)], [true, true]);
}
