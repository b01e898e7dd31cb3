//! A station's retired streams.

use cairn_model::alias::AliasSet;
use cairn_model::storage::{RetiredSelection, RetiredStream, Transaction};
use cairn_store::Store;

use crate::support::*;

const SIZE_BYTES: u32 = 900;

fn create_retired(sequences: &[u32]) -> RetiredStream {
    let stream = create_alias(0).stream;
    RetiredStream { number: 1, stream, sequences: sequences.iter().collect(), receipts: "receipts".into() }
}

/// Returns a station's store with sequences 0 to 2, whose stream it was told to retire with `sequences`.
fn open_and_retire(disk: &Disk, sequences: &[u32]) -> Store {
    let store = disk.open_store();
    for sequence in 0..3 {
        receive_sample(&store, &Sample::new(sequence, SIZE_BYTES)).unwrap();
    }
    commit_transaction(&store, Transaction { retired: vec![create_retired(sequences)], ..Default::default() }).unwrap();
    store
}

#[test]
fn start_skips_a_retired_stream_until_it_is_revived() {
    let disk = Disk::new(STATION);
    drop(open_and_retire(&disk, &[0, 1, 2]));
    let (store, state) = disk.restore_store();
    assert_eq!((state.held, state.custody), (AliasSet::new(), AliasSet::new()));
    assert_eq!((state.retired_item_count, state.changed_retired_streams), (3, Vec::new()));
    check_sample(&store, &Sample::new(1, SIZE_BYTES)).unwrap();
    let stream = create_alias(0).stream;
    for (selection, expected) in [
        (RetiredSelection::Streams(vec![stream]), vec![create_retired(&[0, 1, 2])]),
        (RetiredSelection::Before { number: u64::MAX, limit: 8 }, vec![create_retired(&[0, 1, 2])]),
        (RetiredSelection::Before { number: 1, limit: 8 }, Vec::new()),
    ] {
        assert_eq!(store.load_retired_streams(&selection).unwrap(), expected, "{selection:?}");
    }

    commit_transaction(&store, Transaction { revived: vec![stream], ..Default::default() }).unwrap();
    assert_eq!(store.load_retired_streams(&RetiredSelection::Streams(vec![stream])).unwrap(), []);
    drop(store);
    let state = disk.restore_store().1;
    assert_eq!((state.held, state.retired_item_count), (create_set(0..3), 0));
}

#[test]
fn start_reports_a_retired_stream_whose_payloads_have_changed() {
    let check_change = |retired: &[u32], change: fn(&Disk, &Store), expected_held: &[u32]| {
        let disk = Disk::new(STATION);
        change(&disk, &open_and_retire(&disk, retired));
        let state = disk.restore_store().1;
        assert_eq!(state.held, create_set(expected_held.iter().copied()));
        assert_eq!(state.changed_retired_streams, [create_retired(retired)]);
    };
    check_change(&[0, 1], |_, _| {}, &[0, 1, 2]);
    let add_payload = |_: &Disk, store: &Store| _ = receive_sample(store, &Sample::new(3, SIZE_BYTES)).unwrap();
    check_change(&[0, 1, 2], add_payload, &[0, 1, 2, 3]);
    let corrupt_payload = |disk: &Disk, store: &Store| {
        let sample = Sample::new(1, SIZE_BYTES);
        disk.corrupt_byte(&sample, 0);
        check_sample(store, &sample).unwrap_err();
    };
    check_change(&[0, 1, 2], corrupt_payload, &[0, 2]);
}
