//! Opening, puts, receptions and transactions on a healthy disk.

use std::fs;

use cairn_model::item::CHUNK_BYTES;
use cairn_model::storage::{StorageClass, Transaction, get_allocated_bytes};
use cairn_model::transfer::TransferClass::{Archive, Delivery};
use cairn_store::{ListingFilter, Store, StoreConfig, StoreError};

use crate::support::*;

#[test]
fn open_refuses_directories_that_it_must_not_use() {
    let disk = Disk::new(ROBOT);
    let check_refusal = |config: &StoreConfig, expected: &str| {
        let message = Store::open(config).err().unwrap().to_string();
        assert!(message.contains(expected), "{message}");
    };
    let empty = tempfile::tempdir().unwrap();
    check_refusal(&StoreConfig { directory: empty.path().into(), ..disk.config.clone() }, "never initialised");
    assert_eq!(fs::read_dir(empty.path()).unwrap().count(), 0);
    check_refusal(&StoreConfig { node: STATION, ..disk.config.clone() }, "robot-0");

    let store = disk.open_store();
    check_refusal(&disk.config, "in use by another process");
    let repeated = Store::initialize(disk.path(), "robot-0", cairn_model::fleet::Role::Robot);
    assert!(matches!(repeated, Err(StoreError::AlreadyInitialized(_))));
    drop(store);

    fs::write(disk.path().join("store.json"), r#"{"format": 3}"#).unwrap();
    check_refusal(&disk.config, "format 3");
}

#[test]
fn puts_survive_a_restart() {
    let sizes = [1, 4000, CHUNK_BYTES, CHUNK_BYTES + 1, 1_000_000];
    let (disk, samples) = (Disk::new(ROBOT), sizes.map(|size_bytes| Sample::new(size_bytes, size_bytes)));
    let items = samples.each_ref().map(|sample| put_sample(&disk.open_store(), sample).unwrap().item);
    let (store, state) = disk.restore_store();
    assert_eq!(state.items, items);
    assert_eq!((state.held, state.custody), (create_set(sizes), create_set(sizes)));
    assert_eq!(state.held_allocated_bytes, sizes.map(get_allocated_bytes).iter().sum::<u64>());
    for sample in samples {
        let reader = store.open_verified_payload(sample.envelope.id()).unwrap().unwrap();
        assert_eq!(reader.to_frame(Archive), sample.to_frame(sample.get_range(), Archive));
        assert!(reader.read_to_end().unwrap() == sample.payload);
    }
}

#[test]
fn a_put_of_the_wrong_length_stores_nothing() {
    let (disk, sample) = (Disk::new(ROBOT), Sample::new(0, 200_000));
    for declared_bytes in [199_999, 200_001] {
        let mut writer = disk.open_store().begin_put(create_metadata(0), declared_bytes).unwrap();
        assert_eq!(writer.write_bytes(&sample.payload).is_ok(), declared_bytes > 200_000);
        assert!(matches!(finish_put(writer, &sample), Err(StoreError::LengthMismatch { received_bytes: 200_000, .. })));
    }
    assert!(measure_disk_bytes(&disk.path().join("segments")) < 20_000);
    assert_eq!(disk.restore_store().1, Default::default());
}

#[test]
fn concurrent_repeats_of_a_put_store_one_copy() {
    let disk = Disk::new(ROBOT);
    let (store, (sender, results)) = (disk.open_store(), std::sync::mpsc::channel());
    let writers: Vec<_> = (0..8).map(|_| (write_put(&store, &Sample::new(0, 500)).unwrap(), sender.clone())).collect();
    for ((writer, sender), sequence) in writers.into_iter().zip(0..) {
        writer.finish(create_alias(sequence), &HashSigner(ROBOT), move |result| sender.send(result).unwrap());
    }
    drop((store, sender));
    assert_eq!(results.iter().filter(|result| matches!(result, Err(StoreError::RepeatedPut(_)))).count(), 7);
    assert_eq!(disk.restore_store().1.held, create_set([0]));
}

#[test]
fn ranges_are_forwarded_and_assembled_across_restarts() {
    let (disk, mut sample) = (Disk::new(SATELLITE), Sample::new(0, 4 * CHUNK_BYTES + 5));
    let tail = 3 * CHUNK_BYTES..sample.get_range().end;
    assert!(!receive_range(&disk.open_store(), &sample, tail.clone(), Archive).unwrap().is_complete);

    let (store, state) = disk.restore_store();
    assert_eq!((state.held.len(), state.held_allocated_bytes, state.custody), (0, 0, create_set([0])));
    assert_eq!(state.partials[0].chunks, [3, 4].into());
    check_range(&store, &sample, tail).unwrap();
    assert!(matches!(check_sample(&store, &sample), Err(StoreError::NotHeld(_))));
    assert_eq!(store.find_envelopes(sample.envelope.id()).unwrap(), []);
    assert_eq!(store.list_observations(&ListingFilter::default(), 0, 9).unwrap().envelopes, []);

    // The rest arrives by another path, whose envelope is longer.
    sample.envelope = add_stamp(&sample.envelope, START);
    let stored = receive_range(&store, &sample, 0..4 * CHUNK_BYTES, Delivery).unwrap();
    assert_eq!((stored.is_complete, stored.duplicate_bytes), (true, CHUNK_BYTES));
    drop(store);
    let (store, state) = disk.restore_store();
    assert_eq!((state.held, state.custody, state.partials), (create_set([0]), create_set([0]), vec![]));
    check_sample(&store, &sample).unwrap();
}

#[test]
fn a_bad_chunk_ends_a_reception_and_its_prefix_stays_as_cache() {
    let (disk, sample) = (Disk::new(SATELLITE), Sample::new(0, 4 * CHUNK_BYTES));
    let store = disk.open_store();
    let receive_altered = |offset: usize| {
        let mut writer = store.begin_reception(sample.to_frame(sample.get_range(), Archive)).unwrap();
        let mut bytes = sample.payload.clone();
        bytes[offset] ^= 1;
        assert!(matches!(writer.write_bytes(&bytes), Err(StoreError::InvalidChunk { .. })));
        wait_for_callback(|callback| writer.finish(callback))
    };
    let stored = receive_altered(150_000).unwrap();
    assert_eq!((&stored.range, stored.class), (&(0..2 * CHUNK_BYTES), StorageClass::Cache));
    assert!(matches!(receive_altered(0), Err(StoreError::InvalidChunk { offset: 0, .. })));
    check_range(&store, &sample, stored.range).unwrap();
}

#[test]
fn a_reception_outlives_the_deletion_of_its_alias() {
    let (disk, sample) = (Disk::new(SATELLITE), Sample::new(0, 3 * CHUNK_BYTES));
    let store = disk.open_store();
    for other_range in [0..CHUNK_BYTES, sample.get_range()] {
        let mut writer = store.begin_reception(sample.to_frame(sample.get_range(), Delivery)).unwrap();
        writer.write_bytes(&sample.payload).unwrap();
        receive_range(&store, &sample, other_range.clone(), Delivery).unwrap();
        delete_aliases(&store, create_set([0])).unwrap();
        receive_sample(&store, &Sample::new(other_range.end, CHUNK_BYTES)).unwrap();
        assert!(wait_for_callback(|callback| writer.finish(callback)).unwrap().is_complete);
        check_sample(&store, &sample).unwrap();
        delete_aliases(&store, create_set([0])).unwrap();
    }
}

#[test]
fn a_duplicate_reception_can_raise_the_class_but_not_rebind_the_alias() {
    let (disk, sample) = (Disk::new(SATELLITE), Sample::new(0, 900));
    let store = disk.open_store();
    receive_sample(&store, &sample).unwrap();
    assert_eq!(receive_range(&store, &sample, 0..900, Archive).unwrap().duplicate_bytes, 900);
    assert!(matches!(delete_aliases(&store, create_set([0])), Err(StoreError::CustodyDeletion(_))));
    assert!(matches!(receive_sample(&store, &Sample::new(0, 901)), Err(StoreError::AliasConflict(_))));
    check_sample(&store, &sample).unwrap();
}

#[test]
fn transactions_are_atomic_and_never_delete_custody() {
    let disk = Disk::new(ROBOT);
    let store = disk.open_store();
    for sequence in [0, 63, 64] {
        put_sample(&store, &Sample::new(sequence, 10)).unwrap();
    }
    let create_entry = |key: &'static str| (key.into(), Some("value".into()));
    let refused = Transaction {
        entries: vec![create_entry("refused")],
        to_cache: create_set([0, 63, 64]),
        to_custody: create_set([63]),
        deletions: create_set([0, 63]),
        ..Transaction::default()
    };
    let result = commit_transaction(&store, refused);
    assert!(matches!(result, Err(StoreError::CustodyDeletion(alias)) if alias.sequence == 63));
    let accepted = Transaction {
        entries: vec![create_entry("kept"), create_entry("removed"), ("removed".into(), None)],
        to_cache: create_set([63]),
        to_custody: create_set([1]),
        deletions: create_set([63, 999]),
        ..Transaction::default()
    };
    commit_transaction(&store, accepted).unwrap();
    drop(store);
    let state = disk.restore_store().1;
    assert_eq!((state.held, state.custody), (create_set([0, 64]), create_set([0, 64])));
    assert_eq!(state.entries, [("kept".into(), "value".into())]);
}
