//! Headers that are too long for the index, and whose records the disk cannot read.

use std::sync::atomic::Ordering;

use cairn_model::header_message::AliasWord;
use cairn_model::header_storage::HeaderWrite;
use cairn_model::observation::Metadata;
use cairn_model::query_area::QueryArea;
use cairn_model::shape::Shape;
use cairn_store::{ScanFilter, Store};

use crate::header_table::{receive_envelopes, write_headers};
use crate::read_errors::add_read_switch;
use crate::support::*;

fn create_long_sample(sequence: u32) -> Sample {
    let properties = format!(r#"{{"note":"{}"}}"#, "x".repeat(900)).parse().unwrap();
    Sample::with_metadata(sequence, 900, Metadata { properties, ..create_metadata(sequence) })
}

/// Returns the sequence numbers of the matches whose headers a query gets.
fn list_loaded_sequences(store: &Store) -> Vec<u32> {
    let shape = Shape::from_disc(create_metadata(0).position.to_coord(), 5.0);
    let area = QueryArea::from_shape(shape, create_fleet().model.resolution);
    let mut scan = store.scan_area(&area, ScanFilter::default(), |_| true).unwrap();
    let indexes = Vec::from_iter(0..scan.rows.len());
    let keys = store.load_headers(&mut scan, &indexes).unwrap();
    scan.rows.iter().zip(keys).filter_map(|(row, key)| key.map(|_| row.alias.sequence)).collect()
}

#[test]
fn an_unreadable_sole_copy_fails_no_scan_and_takes_its_header_from_the_table() {
    let (mut disk, samples) = (Disk::new(ROBOT), [create_long_sample(0), create_long_sample(1), Sample::new(2, 900)]);
    let is_failing = add_read_switch(&mut disk);
    let store = disk.open_store();
    samples.iter().for_each(|sample| drop(put_sample(&store, sample).unwrap()));
    receive_envelopes(&store, [samples[0].envelope.as_bytes().as_ref()]);
    is_failing.store(true, Ordering::SeqCst);
    assert_eq!(list_loaded_sequences(&store), [0, 2]);
    assert_eq!(store.list_unreadable_sole_copies(), create_set(0..2));
    is_failing.store(false, Ordering::SeqCst);
    assert_eq!(list_loaded_sequences(&store), [0, 1, 2]);
}

#[test]
fn an_unreadable_sole_copy_blocks_no_copy_of_another_header() {
    let mut disk = Disk::new(ROBOT);
    let is_failing = add_read_switch(&mut disk);
    let store = disk.open_store();
    [create_long_sample(0), Sample::new(1, 900)].iter().for_each(|sample| drop(put_sample(&store, sample).unwrap()));
    is_failing.store(true, Ordering::SeqCst);
    let written = write_headers(&store, HeaderWrite::CopyPayloads { aliases: create_set(0..3), min_captured_at: 0 });
    assert_eq!((written.headers, written.unread), (vec![AliasWord::from_alias(create_alias(1))], create_set([0])));
}

#[test]
fn a_payload_that_a_scan_removes_is_counted_when_the_scan_returns() {
    let mut disk = Disk::new(STATION);
    let is_failing = add_read_switch(&mut disk);
    let store = disk.open_store();
    receive_sample(&store, &create_long_sample(0)).unwrap();
    store.acknowledge_quarantine();
    is_failing.store(true, Ordering::SeqCst);
    assert_eq!(list_loaded_sequences(&store), [0u32; 0]);
    assert_eq!((store.count_quarantines(), store.count_acknowledged_quarantines()), (1, 0));
    store.acknowledge_quarantine();
    assert_eq!(store.count_acknowledged_quarantines(), 1);
}

#[test]
fn a_listing_takes_an_unreadable_header_from_the_table_or_is_partial() {
    let (mut disk, samples) = (Disk::new(ROBOT), [create_long_sample(0), create_long_sample(1), Sample::new(2, 900)]);
    let is_failing = add_read_switch(&mut disk);
    let store = disk.open_store();
    samples.iter().for_each(|sample| drop(put_sample(&store, sample).unwrap()));
    receive_envelopes(&store, [samples[0].envelope.as_bytes().as_ref()]);
    let list_sequences = |limit| {
        let page = store.list_observations(&Default::default(), 0, limit).unwrap();
        (Vec::from_iter(page.envelopes.iter().map(|envelope| envelope.alias().sequence)), page.is_partial)
    };
    is_failing.store(true, Ordering::SeqCst);
    assert_eq!([list_sequences(1), list_sequences(9)], [(vec![0], false), (vec![0, 2], true)]);
    is_failing.store(false, Ordering::SeqCst);
    assert_eq!(list_sequences(9), (vec![0, 1, 2], false));
}
