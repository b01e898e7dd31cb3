//! A step of the clock retires a stream while a robot's request for its receipts is on the way.

use std::collections::BTreeSet;

use cairn_model::message::{RecordList, RecordVersion};
use cairn_model::record_body::Demand;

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
