//! Retired streams on a link to a robot. A step of the clock can retire one while a request for its receipts is on the way.

use std::collections::BTreeSet;

use cairn_model::message::{OfferStatus, RecordList, RecordVersion, Reply};

use cairn_model::plan::{Contact, ContactPlan};
use cairn_model::record_body::{Demand, EncodedTarget, Forecast, encode_region};

use super::station_losses::{advance_cycles, create_holders};
use super::*;

/// Passes a demand for the receipts of observation 0 to `station`, and returns the receipts that it then announces.
fn demand_receipts(station: &mut Harness) -> Vec<RecordVersion> {
    let demand = Demand { open_streams: vec![create_alias(0).stream.0], ..Demand::default() };
    station.pass_record(ROBOT, &sign_record(RecordKind::DEMAND, 0, ROBOT, station.now as u64, &demand));
    (0..10).for_each(|_| station.advance_clock(1000));
    let entries = station.sent.drain(..).flat_map(|message| match message {
        Message::Announce(list) => list.entries,
        _ => Vec::new(),
    });
    entries.filter(|entry| entry.key().kind == RecordKind::RECEIPT).collect()
}

/// Returns a station of three that all hold observation 0, whose stream has retired.
fn create_station_with_retired_stream() -> Harness {
    let mut stations = create_three_stations();
    stations.iter_mut().for_each(|station| station.store_in_custody(0));
    let [mut station, mut second, mut third] = stations;
    for _ in 0..2 {
        run_contact(&mut station, &mut second);
        run_contact(&mut station, &mut third);
    }
    (0..32).for_each(|_| station.advance_clock(CYCLE_MS / 8));
    assert_eq!(station.retired.len(), 1);
    station
}

#[test]
fn revocation_announces_other_receipts_of_a_retired_stream_that_the_robot_has_not_asked_for() {
    let mut station = create_station_with_retired_stream();
    Arc::make_mut(&mut station.config.fleet).nodes[SECOND_STATION.index()].is_revoked = true;
    station.pass_event(Event::FleetChanged { fleet: station.config.fleet.clone() });
    station.open_link(ROBOT);
    station.pass_record(ROBOT, &sign_record(RecordKind::DEMAND, 0, ROBOT, station.now as u64, &Demand::default()));
    let mut authors = BTreeSet::new();
    for message in std::mem::take(&mut station.sent) {
        let Message::Announce(list) = message else { continue };
        let keys = list.entries.iter().map(RecordVersion::key).filter(|key| key.kind == RecordKind::RECEIPT);
        authors.extend(keys.map(|key| key.author));
    }
    assert_eq!(authors, [STATION, THIRD_STATION].into());
}

#[test]
fn only_running_station_loads_backup_copies_of_a_retired_stream() {
    let mut station = create_station_with_retired_stream();
    station.answers_loads = true;
    [9, 1].into_iter().for_each(|cycle_count| station.advance_clock(cycle_count * CYCLE_MS));
    station.open_link(SATELLITE);
    let inventory = Inventory { is_last: true, free_bytes: 1 << 30, ..Inventory::default() };
    station.pass_message(SATELLITE, Message::Inventory(inventory));
    (0..120).for_each(|_| station.advance_clock(1000));
    assert_eq!(station.list_offered(), [(0, cairn_model::transfer::TransferClass::Spare)]);
}

#[test]
fn receipts_that_retired_before_their_request_are_announced_again_on_the_same_link() {
    let [mut station, mut other] = [STATION, SECOND_STATION].map(Harness::new);
    [&mut station, &mut other].into_iter().for_each(|station| station.store_in_custody(0));
    run_contact(&mut station, &mut other);
    station.open_link(ROBOT);
    let entries = demand_receipts(&mut station);
    assert_eq!(entries.len(), 2);
    station.advance_clock(30 * CYCLE_MS);
    (0..300).for_each(|_| station.advance_clock(1000));
    assert_eq!(station.retired.len(), 1);
    station.pass_message(ROBOT, Message::Request(RecordList { entries, is_last: false }));
    let authors: BTreeSet<_> = demand_receipts(&mut station).iter().map(|entry| entry.key().author).collect();
    assert_eq!(authors, [STATION, SECOND_STATION].into());
}

/// Every plan would otherwise be full of such payloads, and leave out those that the robot takes.
#[test]
fn retired_payload_whose_ranges_a_robot_has_declined_is_not_offered_again() {
    let [mut station, _] = create_holders(&[0]);
    station.answers_loads = true;
    advance_cycles(&mut station, 2);
    assert_eq!(station.retired.len(), 1);
    // An eighth of this pass is less than the payload.
    let contact = Contact {
        start_at: station.now,
        end_at: station.now + 60_000,
        node_a: SECOND_ROBOT,
        node_b: STATION,
        rate_ab_bps: 100_000,
        rate_ba_bps: 100_000,
        is_half_duplex: false,
        delay_ms: 8.0,
        loss: 0.0,
    };
    station.pass_event(Event::PlanChanged { plan: ContactPlan::new(vec![contact]).into() });
    station.open_link(SECOND_ROBOT);
    let tiles = encode_region(&create_item(0).cells.iter().collect());
    let targets = vec![EncodedTarget { probability: 1.0, tiles, ..EncodedTarget::default() }];
    let forecast = prost::Message::encode_to_vec(&Forecast { targets, ..Forecast::default() }).into();
    let demand = Demand { issued_at: station.now, forecast, ..Demand::default() };
    station.pass_record(SECOND_ROBOT, &sign_record(RecordKind::DEMAND, 0, SECOND_ROBOT, station.now as u64, &demand));
    let range_counts = [(); 2].map(|()| {
        let mut range_count = 0;
        for _ in 0..10 {
            for message in station.take_sent(SECOND_ROBOT) {
                let Message::Offer(offer) = message else { continue };
                range_count += offer.entries.len();
                let statuses = vec![OfferStatus::Held.into(); offer.entries.len()];
                station.pass_message(SECOND_ROBOT, Message::Reply(Reply { statuses, ..Reply::default() }));
            }
            station.advance_clock(1000);
        }
        // It causes a new plan.
        station.pass_message(SECOND_ROBOT, Message::Unstored(AliasSet::new().to_encoded()));
        range_count
    });
    assert_eq!(range_counts, [3, 0]);
}
