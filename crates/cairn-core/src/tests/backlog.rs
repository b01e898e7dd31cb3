//! A station's summaries, receipts and admissions under a large backlog.

use std::sync::Arc;

use cairn_model::item::Item;
use cairn_model::message::{Message, OfferStatus};
use cairn_model::record::{Record, RecordKind};
use cairn_model::storage::StorageClass;

use super::harness::*;
use crate::driver::Event;

fn read_item_hashes(station: &mut Harness) -> Vec<u64> {
    station.reopen_link(SECOND_STATION, 0);
    let find_hashes = |message: &Message| match message {
        Message::Digest(digest) => Some(digest.item_hashes.clone()),
        _ => None,
    };
    station.sent.iter().find_map(find_hashes).unwrap()
}

#[test]
fn digest_follows_each_gain_and_loss() {
    let mut station = Harness::new(STATION);
    let empty_hashes = read_item_hashes(&mut station);
    station.store_in_custody(0);
    assert_ne!(read_item_hashes(&mut station), empty_hashes);
    station.pass_event(Event::Corrupted { alias: create_alias(0), size_bytes: SIZE_BYTES });
    assert_eq!(read_item_hashes(&mut station), empty_hashes);
}

fn store_scattered_items(station: &mut Harness, item_count: u32) {
    let template = create_item(0);
    for index in 0..item_count {
        let item = Arc::new(Item { alias: create_alias(index * 100), ..Item::clone(&template) });
        let (range, class) = (0..SIZE_BYTES, StorageClass::Custody);
        station.pass_event(Event::Stored { item, range, is_complete: true, class, sender: Some(ROBOT) });
    }
}

/// Returns the minutes between two receipts of a stream that has `run_count` runs.
fn measure_signing_period(run_count: u32) -> Option<u32> {
    let mut station = Harness::new(STATION);
    store_scattered_items(&mut station, run_count);
    station.open_link(SECOND_STATION);
    station.finish_comparison(SECOND_STATION);
    station.store_in_custody(1);
    station.sent.clear();
    (1..=20).find(|_| {
        station.advance_clock(60_000);
        station.sent.iter().any(|message| {
            matches!(message, Message::Record(bytes) if Record::parse(bytes.clone()).unwrap().key.kind == RecordKind::RECEIPT)
        })
    })
}

#[test]
fn large_receipts_are_signed_less_often() {
    assert_eq!(measure_signing_period(10), Some(1));
    assert_eq!(measure_signing_period(110_000), Some(4));
}

#[test]
fn station_with_a_slow_link_to_another_grants_every_offer() {
    let mut station = Harness::new(STATION);
    station.config.storage_bytes = 1 << 40;
    station.restart_node();
    station.open_link(SECOND_STATION);
    store_scattered_items(&mut station, 4000);
    station.advance_clock(1000);
    station.open_link(SATELLITE);
    (1..=2).for_each(|sequence| station.pass_message(SATELLITE, Message::Offer(create_offer(sequence))));
    let statuses = station.sent.iter().flat_map(|message| match message {
        Message::Reply(reply) => reply.statuses().collect(),
        _ => Vec::new(),
    });
    assert_eq!(statuses.collect::<Vec<_>>(), [OfferStatus::Granted; 2]);
}
