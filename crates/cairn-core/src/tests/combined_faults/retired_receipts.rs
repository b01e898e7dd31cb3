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
