//! A station's summaries, receipts and admissions under a large backlog.

mod header_quota;

use std::sync::Arc;

use cairn_model::item::Item;
use cairn_model::message::{Inventory, Message, OfferStatus};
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

#[test]
fn news_of_a_wipe_repeats_the_comparison_of_a_new_terrestrial_link_at_once() {
    let mut station = Harness::new(STATION);
    station.open_link(SECOND_STATION);
    station.pass_record(SECOND_STATION, &sign_incarnations(SECOND_STATION, 2, &[2], &[1]));
    for expected_count in [1, 0] {
        station.sent.clear();
        station.advance_clock(1000);
        assert_eq!(station.sent.iter().filter(|message| matches!(message, Message::Digest(_))).count(), expected_count);
    }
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

/// A satellite with `free_bytes` delivers 200 MB, while the station signs only every few minutes. Returns whether the
/// satellite is told of a receipt within five seconds.
fn has_prompt_receipt(free_bytes: u64) -> bool {
    let mut station = Harness::new(STATION);
    station.config.storage_bytes = 1 << 40;
    station.restart_node();
    store_scattered_items(&mut station, 40_000);
    station.open_link(SECOND_STATION);
    station.finish_comparison(SECOND_STATION);
    station.open_link(SATELLITE);
    let inventory = Inventory { free_bytes, is_last: true, ..Inventory::default() };
    station.pass_message(SATELLITE, Message::Inventory(inventory));
    (0..5).for_each(|_| station.advance_clock(1000));
    station.sent.clear();
    let item = Arc::new(Item { size_bytes: 200_000_000, ..Item::clone(&create_item(1)) });
    let (range, class) = (0..item.size_bytes, StorageClass::Custody);
    station.pass_event(Event::Stored { item, range, is_complete: true, class, sender: Some(SATELLITE) });
    (0..5).for_each(|_| station.advance_clock(1000));
    station.sent.iter().any(|message| match message {
        Message::Announce(announcement) => {
            announcement.entries.iter().any(|entry| entry.key().kind == RecordKind::RECEIPT)
        }
        _ => false,
    })
}

#[test]
fn only_a_satellite_that_is_short_of_space_gets_its_receipts_at_once() {
    assert!(has_prompt_receipt(100_000_000));
    assert!(!has_prompt_receipt(100_000_000_000));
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
