//! An open link does not idle beside a payload that its peer needs, or keep the terms of an earlier contact.

use std::collections::BTreeSet;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::fleet::{Fleet, Member, NodeId, Role};
use cairn_model::grid::Position;
use cairn_model::item::{CHUNK_BYTES, Item};
use cairn_model::message::{Inventory, Message, Neighbors, Offer, OfferEntry, OfferStatus, Reply};
use cairn_model::observation::Metadata;
use cairn_model::plan::{Contact, ContactPlan};
use cairn_model::record::{Record, RecordKind};
use cairn_model::record_body::{Demand, EncodedTarget, Forecast, RelayRequest, encode_region};
use cairn_model::storage::{StorageClass, get_allocated_bytes};
use cairn_model::transfer::TransferClass;
use prost::Message as _;

use crate::driver::{BudgetChange, Event};
use crate::link::budget::LinkBudget;
use crate::link::scheduler::GRANT_EXCLUSION_MS;
use crate::tests::harness::*;

pub(super) fn create_contact(node_a: NodeId, node_b: NodeId, period_ms: [Timestamp; 2], rate_bps: u64) -> Contact {
    Contact {
        start_at: START + period_ms[0],
        end_at: START + period_ms[1],
        node_a,
        node_b,
        rate_ab_bps: rate_bps,
        rate_ba_bps: rate_bps,
        is_half_duplex: false,
        delay_ms: 8.0,
        loss: 0.0,
    }
}

/// Stores `count` items that are far apart, and returns a demand for the ground of all.
pub(super) fn store_demanded_items(satellite: &mut Harness, count: u32) -> Demand {
    let create_distant_item = |sequence| -> Arc<Item> {
        let position = Position::from_degrees(68.0 + f64::from(sequence) / 100.0, -150.0).unwrap();
        let metadata = Metadata { position, ..create_metadata(sequence) };
        Sample::with_metadata(sequence, SIZE_BYTES, metadata).envelope.to_item(&create_fleet()).into()
    };
    let items = Vec::from_iter((0..count).map(create_distant_item));
    let tiles = encode_region(&items.iter().flat_map(|item| item.cells.iter()).collect());
    for item in items {
        let (range, class) = (0..SIZE_BYTES, StorageClass::Cache);
        satellite.pass_event(Event::Stored { item, range, is_complete: true, class, sender: None });
    }
    let targets = vec![EncodedTarget { probability: 1.0, tiles, ..Default::default() }];
    Demand {
        issued_at: START,
        forecast: Forecast { targets, ..Default::default() }.encode_to_vec().into(),
        ..Default::default()
    }
}

pub(super) fn pass_demand(satellite: &mut Harness, demand: &Demand) {
    satellite
        .pass_record(SECOND_ROBOT, &sign_record(RecordKind::DEMAND, 0, SECOND_ROBOT, satellite.now as u64, demand));
}

/// Grants and takes all that `sender` offers to `peer` in `duration_s`. Returns the sequence numbers.
pub(crate) fn receive_transfers(sender: &mut Harness, peer: NodeId, duration_s: u32) -> Vec<u32> {
    let mut transfers = Vec::new();
    for _ in 0..duration_s {
        for message in std::mem::take(&mut sender.sent) {
            if let Message::Offer(offer) = message {
                let statuses = vec![OfferStatus::Granted.into(); offer.entries.len()];
                sender.pass_message(peer, Message::Reply(Reply { statuses, ..Reply::default() }));
            }
        }
        sender.node.poll_transfers(sender.now, peer, u64::MAX, 0, &mut transfers);
        // The driver polls until it gets nothing.
        sender.node.poll_transfers(sender.now, peer, u64::MAX, 0, &mut transfers);
        sender.advance_clock(1000);
    }
    let first_ranges = transfers.iter().filter(|transfer| transfer.range.start == 0);
    first_ranges.map(|transfer| transfer.item.alias.sequence).collect()
}

#[test]
fn new_demand_gets_an_evicted_payload_again_but_not_one_in_flight() {
    let mut satellite = Harness::new(SATELLITE);
    let demand = store_demanded_items(&mut satellite, 1);
    satellite.open_link(SECOND_ROBOT);
    let received = [2, 60, 2].map(|duration_s| {
        pass_demand(&mut satellite, &demand);
        receive_transfers(&mut satellite, SECOND_ROBOT, duration_s)
    });
    assert_eq!(received, [vec![0], vec![], vec![0]]);
}

#[test]
fn link_that_has_sent_a_whole_plan_gets_another() {
    let mut satellite = Harness::new(SATELLITE);
    // The plan has expired, and its last pass carried about five items.
    let contact = create_contact(SECOND_ROBOT, SATELLITE, [-CYCLE_MS, 60_000 - CYCLE_MS], 100_000);
    satellite.pass_event(Event::PlanChanged {
        plan: Arc::new(ContactPlan::new(vec![Contact { is_half_duplex: true, ..contact }])),
    });
    let demand = store_demanded_items(&mut satellite, 20);
    satellite.open_link(SECOND_ROBOT);
    pass_demand(&mut satellite, &demand);
    assert_eq!(receive_transfers(&mut satellite, SECOND_ROBOT, 200).len(), 20);
}

#[test]
fn retries_do_not_restart_the_search_for_a_first_payload_that_a_full_peer_accepts() {
    const ITEM_COUNT: u32 = 40;
    let mut satellite = Harness::new(SATELLITE);
    let contact = Contact { is_half_duplex: true, ..create_contact(SECOND_ROBOT, SATELLITE, [0, 900_000], 100_000) };
    satellite.pass_event(Event::PlanChanged { plan: Arc::new(ContactPlan::new(vec![contact])) });
    let demand = store_demanded_items(&mut satellite, ITEM_COUNT);
    satellite.open_link(SECOND_ROBOT);
    pass_demand(&mut satellite, &demand);
    let mut offered = Vec::new();
    for step_index in 0..2 * ITEM_COUNT {
        // Each round trip takes 3 s, in which the robot changes the shares.
        satellite.pass_message(SECOND_ROBOT, Message::AirTime([0.05, 0.06][step_index as usize % 2]));
        (0..3).for_each(|_| satellite.advance_clock(1000));
        for message in std::mem::take(&mut satellite.sent) {
            let Message::Offer(offer) = message else { continue };
            offered.extend(offer.entries.iter().map(|entry| entry.alias().sequence));
            let statuses = vec![OfferStatus::NoSpace.into(); offer.entries.len()];
            let reply = Reply { statuses, free_bytes: u64::MAX, ..Reply::default() };
            satellite.pass_message(SECOND_ROBOT, Message::Reply(reply));
        }
    }
    // The plan leaves out a few payloads, and the second plan repeats the first few.
    let max_count = (ITEM_COUNT + ITEM_COUNT / 4) as usize;
    let first_offered = BTreeSet::from_iter(offered.iter().take(max_count));
    assert!(first_offered.len() > ITEM_COUNT as usize * 3 / 4, "{offered:?}");
    assert!(offered.len() > max_count, "the refused payloads are not offered again");
}

#[test]
fn retry_offers_a_full_peer_only_a_few_of_the_refused_payloads() {
    let mut satellite = Harness::new(SATELLITE);
    let contact = create_contact(SECOND_ROBOT, SATELLITE, [0, 900_000], 10_000_000_000);
    satellite.pass_event(Event::PlanChanged { plan: Arc::new(ContactPlan::new(vec![contact])) });
    let demand = store_demanded_items(&mut satellite, 300);
    satellite.open_link(SECOND_ROBOT);
    pass_demand(&mut satellite, &demand);
    let mut entry_counts = Vec::new();
    for _ in 0..60 {
        for message in std::mem::take(&mut satellite.sent) {
            let Message::Offer(offer) = message else { continue };
            entry_counts.push(offer.entries.len());
            let statuses = vec![OfferStatus::NoSpace.into(); offer.entries.len()];
            satellite.pass_message(SECOND_ROBOT, Message::Reply(Reply { statuses, ..Reply::default() }));
        }
        satellite.advance_clock(1000);
    }
    assert!(entry_counts.len() > 5 && entry_counts.iter().all(|count| *count <= entry_counts[0]), "{entry_counts:?}");
}

#[test]
fn budget_is_outdated_once_another_contact_describes_the_link() {
    let mut config = Harness::new(ROBOT).config;
    let contacts = [([1_000_000, 2_000_000], 64_000), ([2_000_000, 9_000_000], 8_000_000)];
    let contacts = contacts.map(|(period_ms, rate_bps)| create_contact(ROBOT, STATION, period_ms, rate_bps));
    config.plan = Arc::new(ContactPlan::new(contacts.into()));
    // Over ten minutes before the first contact, and late in it.
    for (opened_ms, expected_ms) in [(0, 400_000), (1_999_000, 2_000_000)] {
        let budget = LinkBudget::new(&config, STATION, START + opened_ms);
        let is_outdated = |time_ms| budget.is_outdated(&config, STATION, START + time_ms);
        assert_eq!([expected_ms - 1, expected_ms].map(is_outdated), [false, true], "opened_ms {opened_ms}");
        let next = LinkBudget::new(&config, STATION, START + expected_ms);
        assert!(!next.is_outdated(&config, STATION, START + expected_ms + 1));
    }
}

/// Returns the status with which `robot` answers an offer of the delivery `sequence`.
fn offer_delivery(robot: &mut Harness, sequence: u32, is_immediate: bool) -> OfferStatus {
    let entry = OfferEntry::new(create_alias(sequence), SIZE_BYTES, &(0..SIZE_BYTES), TransferClass::Delivery);
    robot.sent.clear();
    robot.pass_message(SATELLITE, Message::Offer(Offer { entries: vec![entry], is_immediate, ..Offer::default() }));
    let get_status = |sent: &Message| if let Message::Reply(reply) = sent { reply.statuses().next() } else { None };
    robot.sent.iter().find_map(get_status).unwrap()
}

#[test]
fn named_payload_is_granted_after_a_pass_has_used_its_share_of_the_budget() {
    let mut robot = Harness::new(SECOND_ROBOT);
    robot.pass_event(Event::DownloadBudgetChanged {
        request: 1,
        change: BudgetChange::Limit { bytes_per_day: 10_000_000 },
    });
    robot.open_link(SATELLITE);
    let granted_count =
        (0..40).take_while(|sequence| offer_delivery(&mut robot, *sequence, false) == OfferStatus::Granted).count();
    assert!((10..25).contains(&granted_count), "granted_count {granted_count}");
    assert_eq!(offer_delivery(&mut robot, 99, true), OfferStatus::Granted);
}

/// Returns the stations for which `station` has asked for relaying.
fn list_relay_targets(station: &Harness) -> Vec<u32> {
    let parse_record =
        |sent: &Message| if let Message::Record(bytes) = sent { Record::parse(bytes.clone()).ok() } else { None };
    let request =
        station.sent.iter().filter_map(parse_record).rfind(|record| record.key.kind == RecordKind::RELAY_REQUEST);
    request.map_or_else(Vec::new, |record| RelayRequest::decode(record.body()).unwrap().running_stations)
}

/// Returns a station whose only terrestrial link leads to a neighbour of the station with the index 5.
fn create_station_with_second_hop() -> Harness {
    let mut station = Harness::new(STATION);
    let mut fleet = Fleet::clone(&station.config.fleet);
    fleet.nodes.push(Member { name: "station-2".into(), role: Role::Station, is_revoked: false });
    station.pass_event(Event::FleetChanged { fleet: fleet.into() });
    station.open_link(SECOND_STATION);
    station
        .pass_message(SECOND_STATION, Message::Neighbors(Neighbors { stations: vec![2, 5], ..Neighbors::default() }));
    station
}

/// Compares `station`, which holds the item 0, with a second station that holds nothing.
fn report_empty_archive(station: &mut Harness) {
    for bucket in 0..64 {
        station.pass_message(SECOND_STATION, Message::Inventory(Inventory { bucket, ..Inventory::default() }));
    }
    station.pass_event(Event::Loaded { items: vec![create_item(0)] });
}

#[test]
fn station_behind_a_full_one_is_a_relay_target() {
    for (status, expected) in [(OfferStatus::Granted, vec![]), (OfferStatus::NoSpace, vec![5])] {
        let mut station = create_station_with_second_hop();
        station.store_in_custody(0);
        station.pass_reply(SECOND_STATION, status);
        (0..6).for_each(|_| station.advance_clock(100_000));
        assert_eq!(list_relay_targets(&station), expected, "{status:?}");
    }
}

#[test]
fn station_behind_a_link_at_a_thousandth_of_its_rate_is_a_relay_target() {
    let mut station = Harness::new(STATION);
    let contact = create_contact(STATION, SECOND_STATION, [0, 100 * CYCLE_MS], 1_000_000);
    station.pass_event(Event::PlanChanged { plan: Arc::new(ContactPlan::new(vec![contact])) });
    station.open_link(SECOND_STATION);
    (0..10).for_each(|sequence| station.store_in_custody(sequence));
    // The driver sends 125 bytes a second of its first transfer, so the other nine would take two cycles.
    let mut transfers = Vec::new();
    for elapsed_s in 0..600 {
        for offer in Vec::from_iter(station.sent.extract_if(.., |sent| matches!(sent, Message::Offer(_)))) {
            let Message::Offer(Offer { entries, .. }) = offer else { continue };
            let statuses = vec![OfferStatus::Granted.into(); entries.len()];
            station.pass_message(SECOND_STATION, Message::Reply(Reply { statuses, ..Reply::default() }));
        }
        let (credit_bytes, unsent_bytes) = if elapsed_s == 0 { (1, 0) } else { (0, 150_000 - 125 * elapsed_s) };
        station.node.poll_transfers(station.now, SECOND_STATION, credit_bytes, unsent_bytes, &mut transfers);
        station.advance_clock(1000);
    }
    assert_eq!(list_relay_targets(&station), [u32::from(SECOND_STATION.0)]);
}

#[test]
fn upload_that_a_pass_left_unacknowledged_goes_on_the_overlapping_pass() {
    let mut robot = Harness::new(ROBOT);
    robot.store_in_custody(0);
    let sent = [SATELLITE, STATION].map(|peer| {
        robot.open_link(peer);
        receive_transfers(&mut robot, peer, 2)
    });
    assert_eq!(sent, [vec![0], vec![]]);
    robot.pass_event(Event::LinkClosed { peer: SATELLITE });
    assert_eq!(receive_transfers(&mut robot, STATION, 2), [0], "the upload was dropped");
}

#[test]
fn satellite_sends_a_range_in_custody_on_a_station_link_that_was_already_open() {
    let mut satellite = Harness::new(SATELLITE);
    [STATION, ROBOT].into_iter().for_each(|peer| satellite.open_link(peer));
    satellite.store_range(0, 0..CHUNK_BYTES, StorageClass::Custody, Some(ROBOT));
    satellite.pass_event(Event::LinkClosed { peer: ROBOT });
    assert_eq!(receive_transfers(&mut satellite, STATION, 2), [0], "the range waits");
}

#[test]
fn download_that_a_put_has_cancelled_is_asked_for_again() {
    let mut robot = Harness::new(SECOND_ROBOT);
    robot.open_link(SATELLITE);
    let granted_count =
        (0..99).take_while(|sequence| offer_delivery(&mut robot, *sequence, false) == OfferStatus::Granted).count();
    let last = granted_count as u32 - 1;
    robot.pass_event(Event::PutRequested { request: 1, size_bytes: 4 * SIZE_BYTES });
    assert_eq!(offer_delivery(&mut robot, last, false), OfferStatus::Held);
    robot.pass_message(SATELLITE, Message::Cancel(AliasSet::from_iter((0..last).map(create_alias)).to_encoded()));
    [1000, GRANT_EXCLUSION_MS].into_iter().for_each(|duration_ms| robot.advance_clock(duration_ms));
    let names_last = |sent: &Message| matches!(sent, Message::Unstored(aliases) if aliases.to_set().unwrap().contains(create_alias(last)));
    assert!(robot.sent.iter().any(names_last), "the cancelled download was not asked for again");
    assert_eq!(offer_delivery(&mut robot, last, false), OfferStatus::Granted);
}

#[test]
fn only_on_a_satellite_does_a_relayed_copy_displace_a_listed_payload() {
    for (id, class, end, expected) in [
        (SATELLITE, TransferClass::Replication, SIZE_BYTES, OfferStatus::Granted),
        (SATELLITE, TransferClass::Replication, cairn_model::item::CHUNK_BYTES, OfferStatus::Granted),
        (SATELLITE, TransferClass::Spare, SIZE_BYTES, OfferStatus::Granted),
        (SATELLITE, TransferClass::Delivery, SIZE_BYTES, OfferStatus::NoSpace),
        (SECOND_ROBOT, TransferClass::Replication, SIZE_BYTES, OfferStatus::NoSpace),
    ] {
        let mut node = Harness::new(id);
        node.open_link(STATION);
        let item_count = (node.node.get_status().capacity_bytes / get_allocated_bytes(SIZE_BYTES)) as u32;
        for station in [STATION, SECOND_STATION] {
            node.pass_record(STATION, &sign_incarnations(station, 1, &[1], &[]));
            node.pass_record(STATION, &sign_receipt(station, 1, &Vec::from_iter(0..item_count)));
        }
        for sequence in 0..item_count {
            node.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(STATION));
        }
        node.pass_event(Event::Pinned { aliases: node.held.clone() });
        node.sent.clear();
        let entries = vec![OfferEntry::new(create_alias(item_count), SIZE_BYTES, &(0..end), class)];
        node.pass_message(STATION, Message::Offer(Offer { entries, ..Offer::default() }));
        let get_status = |sent: &Message| if let Message::Reply(reply) = sent { reply.statuses().next() } else { None };
        assert_eq!(node.sent.iter().find_map(get_status), Some(expected), "{id:?} {class:?} {end}");
    }
}

#[test]
fn new_item_queues_behind_a_saved_one_that_a_station_missed_in_a_short_outage() {
    let (mut station, holders) = (Harness::new(STATION), [5, 6].map(NodeId));
    let mut fleet = Fleet::clone(&station.config.fleet);
    let create_member = |name: &str| Member { name: name.into(), role: Role::Station, is_revoked: false };
    fleet.nodes.extend(["station-2", "station-3"].map(create_member));
    station.pass_event(Event::FleetChanged { fleet: fleet.into() });
    station.store_in_custody(0);
    station.open_link(holders[0]);
    for holder in holders {
        station.pass_record(holders[0], &sign_incarnations(holder, 1, &[1], &[]));
        station.pass_record(holders[0], &sign_receipt(holder, 1, &[0]));
    }
    station.open_link(SECOND_STATION);
    station.sent.clear();
    report_empty_archive(&mut station);
    station.store_range(1, 0..SIZE_BYTES, StorageClass::Custody, Some(holders[0]));
    let get_offer = |sent: &Message| if let Message::Offer(offer) = sent { Some(offer.clone()) } else { None };
    let entries = station.sent.iter().filter_map(get_offer).flat_map(|offer| offer.entries);
    let offered = Vec::from_iter(entries.map(|entry| (entry.alias().sequence, entry.get_class())));
    assert_eq!(offered, [(0, TransferClass::Replication), (1, TransferClass::Replication)]);
}

#[test]
fn payload_is_sent_twice_at_most_in_a_period_in_which_only_the_times_of_demands_change() {
    let mut satellite = Harness::new(SATELLITE);
    let demand = store_demanded_items(&mut satellite, 1);
    satellite.open_link(SECOND_ROBOT);
    let mut count_transfers = |demand: &Demand, demand_count: u32| {
        let count_once = |index| {
            let mut forecast = Forecast::decode(demand.forecast.clone()).unwrap();
            forecast.targets.iter_mut().for_each(|target| target.delay_s = index);
            pass_demand(&mut satellite, &Demand { forecast: forecast.encode_to_vec().into(), ..demand.clone() });
            receive_transfers(&mut satellite, SECOND_ROBOT, 30).len()
        };
        (0..demand_count).map(count_once).sum::<usize>()
    };
    // Twenty demands take one period.
    let periods = [(&demand, 20), (&demand, 5), (&Demand::default(), 1), (&demand, 5)];
    assert_eq!(periods.map(|(demand, demand_count)| count_transfers(demand, demand_count)), [2, 2, 0, 2]);
}

#[test]
fn station_behind_one_whose_writes_fail_is_a_relay_target_until_the_failures_end() {
    let mut station = create_station_with_second_hop();
    station.advance_clock(1000);
    station.store_in_custody(0);
    assert_eq!(receive_transfers(&mut station, SECOND_STATION, 4), [0]);
    report_empty_archive(&mut station);
    assert_eq!(receive_transfers(&mut station, SECOND_STATION, 4), [0]);
    for expected in [vec![5], vec![]] {
        (0..5).for_each(|_| station.advance_clock(100_000));
        assert_eq!(list_relay_targets(&station), expected);
    }
}
