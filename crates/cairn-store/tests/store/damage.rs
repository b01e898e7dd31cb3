//! Corrupt payloads and damaged indexes.

use std::fs;
use std::path::Path;

use cairn_model::item::CHUNK_BYTES;
use cairn_model::storage::Transaction;
use cairn_model::transfer::TransferClass;
use cairn_store::{Inspector, Notice, StoreError};

use crate::support::*;

/// Runs `sql` on the index with valid page checksums, as a defect of the store would.
fn alter_index(directory: &Path, sql: &str) {
    let path = directory.join("index.sqlite");
    let connection = rusqlite::Connection::open_with_flags_and_vfs(path, Default::default(), "cairn").unwrap();
    connection.execute_batch(sql).unwrap();
}

#[test]
fn corruption_anywhere_in_a_record_is_quarantined_and_repairable() {
    let (disk, sample) = (Disk::new(ROBOT), Sample::new(0, 100_000));
    let (store, inspector) = (disk.open_store(), Inspector::open(disk.path()).unwrap());
    let is_intact = || inspector.verify_payload(&inspector.list_payloads().unwrap()[0]).unwrap();
    // The last payload byte, the first, a chunk hash, the header and the signature.
    for offset in [99_999, 0, -1, -70, -170] {
        put_sample(&store, &sample).unwrap();
        assert!(is_intact());
        disk.corrupt_byte(&sample, offset);
        assert!(!is_intact());
        assert!(matches!(store.open_verified_payload(sample.envelope.id()), Err(StoreError::Corrupt(_))));
        assert!(matches!(check_sample(&store, &sample), Err(StoreError::NotHeld(_))));
        let notices: Vec<_> = disk.notices.try_iter().collect();
        assert_eq!(notices, [Notice::Corrupted { alias: sample.alias(), size_bytes: 100_000 }]);
    }
    assert!(fs::read(disk.path().join("quarantine/0000000000abcdef-0")).unwrap().ends_with(&sample.payload));
}

#[test]
fn repeating_a_put_replaces_a_corrupt_copy() {
    let disk = Disk::new(ROBOT);
    let store = disk.open_store();
    let [first, repeat] = [0, 1].map(|sequence| Sample::with_metadata(sequence, 900, create_metadata(0)));
    put_sample(&store, &first).unwrap();
    disk.corrupt_byte(&first, 5);
    put_sample(&store, &repeat).unwrap();
    check_sample(&store, &repeat).unwrap();
}

#[test]
fn the_scrub_finds_corrupt_whole_and_partial_payloads() {
    let disk = Disk::new(STATION);
    let (store, samples) = (disk.open_store(), [0, 1, 2, 3].map(|sequence| Sample::new(sequence, 70_000)));
    samples[..3].iter().for_each(|sample| drop(receive_sample(&store, sample).unwrap()));
    receive_range(&store, &samples[3], 0..CHUNK_BYTES, TransferClass::Archive).unwrap();
    disk.corrupt_byte(&samples[1], 69_999);
    disk.corrupt_byte(&samples[3], 7);
    for (budget_bytes, expected) in [(1, (1, 0, false)), (u64::MAX, (1, 2, true)), (u64::MAX, (2, 0, true))] {
        let report = store.scrub_payloads(budget_bytes).unwrap();
        assert_eq!((report.verified_count, report.corrupt_count, report.is_cycle_complete), expected);
    }
    assert_eq!(disk.notices.try_iter().count(), 2);
}

#[test]
fn a_damaged_index_is_rebuilt_from_the_records() {
    let damages: [fn(&Path); 6] = [
        |path| fs::remove_file(path.join("index.sqlite")).unwrap(),
        |path| fs::write(path.join("index.sqlite"), "").unwrap(),
        |path| fs::write(path.join("index.sqlite"), vec![7; 90_000]).unwrap(),
        |path| fs::remove_file(path.join("index.sqlite-wal")).unwrap(),
        |path| invert_byte(&path.join("index.sqlite-wal"), 9000),
        |path| alter_index(path, "DROP TABLE alias_words"),
    ];
    for (node, custody) in [(ROBOT, create_set([1, 3, 4])), (STATION, create_set(1..5))] {
        let (disk, samples) = (Disk::new(node), [0, 1, 2, 3, 4].map(|sequence| Sample::new(sequence, 70_000)));
        receive_sample(&disk.open_store(), &samples[0]).unwrap();
        put_sample(&disk.open_store(), &samples[1]).unwrap();
        // The rest is only in the log, and on the robot sample 4 takes the space of sample 0.
        let store = disk.open_store();
        samples[2..4].iter().for_each(|sample| drop(receive_sample(&store, sample).unwrap()));
        let (to_cache, to_custody, deletions) = (create_set([0]), create_set([3]), create_set([0]));
        commit_transaction(&store, Transaction { to_cache, to_custody, deletions, ..Default::default() }).unwrap();
        put_sample(&store, &samples[4]).unwrap();
        for (index, damage) in damages.iter().enumerate() {
            let image = Disk::new(node);
            copy_directory(disk.path(), image.path());
            damage(image.path());
            let (store, state) = image.restore_store();
            assert_eq!((&state.held, &state.custody), (&create_set(1..5), &custody), "damage {index}");
            samples[1..].iter().for_each(|sample| check_sample(&store, sample).unwrap());
        }
    }
}

#[test]
fn a_wrong_address_in_the_index_destroys_no_record() {
    let (disk, samples) = (Disk::new(ROBOT), [0, 1].map(|sequence| Sample::new(sequence, 9000)));
    let store = disk.open_store();
    put_sample(&store, &samples[0]).unwrap();
    receive_sample(&store, &samples[1]).unwrap();
    let entries = vec![("key".into(), Some("value".into()))];
    commit_transaction(&store, Transaction { entries, ..Transaction::default() }).unwrap();
    alter_index(disk.path(), "UPDATE payloads SET address = 4096 WHERE sequence = 1");
    assert!(matches!(delete_aliases(&store, create_set([1])), Err(StoreError::IndexDamaged(_))));
    assert_eq!(disk.notices.try_recv(), Ok(Notice::IndexDamaged));
    drop(store);
    let (store, state) = disk.restore_store();
    assert_eq!(state.entries.len(), 1);
    samples.iter().for_each(|sample| check_sample(&store, sample).unwrap());
}

#[test]
fn a_record_inside_a_payload_is_not_adopted() {
    let (other, disk, image) = (Disk::new(SATELLITE), Disk::new(SATELLITE), Disk::new(SATELLITE));
    (1..3).for_each(|sequence| drop(receive_sample(&other.open_store(), &Sample::new(sequence, 9)).unwrap()));
    // The payload puts the other store's second record at the address that it had there.
    let mut sample = Sample::new(0, 9000);
    let record = fs::read(other.path().join("segments/00000000")).unwrap().split_off(4096);
    sample.payload[4096 - 19 - sample.envelope.as_bytes().len()..][..record.len()].copy_from_slice(&record);
    let _unfinished = write_put(&disk.open_store(), &sample).unwrap();
    copy_directory(disk.path(), image.path());
    assert!(fs::read(image.path().join("segments/00000000")).unwrap()[4096..].starts_with(&record));
    assert_eq!(image.restore_store().1, Default::default());
}

#[test]
fn an_index_of_a_newer_release_is_refused_and_left_unchanged() {
    let (disk, sample) = (Disk::new(ROBOT), Sample::new(0, 900));
    put_sample(&disk.open_store(), &sample).unwrap();
    alter_index(disk.path(), "PRAGMA user_version = 1000");
    let index_bytes = fs::read(disk.path().join("index.sqlite")).unwrap();
    let error = cairn_store::Store::open(&disk.config).err().unwrap();
    assert!(error.to_string().contains("schema version 1000"), "{error}");
    assert!(fs::read(disk.path().join("index.sqlite")).unwrap() == index_bytes);
}
