//! What a station tells others of its holdings.

use std::sync::Arc;

use super::harness::*;
use crate::driver::Event;
use crate::item::Item;
use crate::message::Message;
use crate::record::{Record, RecordKind};
use crate::storage::StorageClass;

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

/// Returns the minutes between two receipts of a stream that has `run_count` runs.
fn measure_signing_period(run_count: u32) -> Option<u32> {
    let (mut station, template) = (Harness::new(STATION), create_item(0));
    for run in 0..run_count {
        let item = Arc::new(Item { alias: create_alias(run * 100), ..Item::clone(&template) });
        let (range, class) = (0..SIZE_BYTES, StorageClass::Custody);
        station.pass_event(Event::Stored { item, range, is_complete: true, class, sender: Some(ROBOT) });
    }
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
