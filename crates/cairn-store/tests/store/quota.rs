//! Limits on disk space and file descriptors, and eviction under concurrency.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};

use cairn_model::item::CHUNK_BYTES;
use cairn_model::observation::Metadata;
use cairn_model::storage::{get_allocated_bytes, get_capacity_bytes};
use cairn_model::transfer::TransferClass;
use cairn_store::StoreError;
use rand::prelude::*;

use crate::support::*;

#[test]
fn the_disk_stays_within_the_quota_and_admits_what_the_accounting_does() {
    const STORAGE_BYTES: u64 = 4 << 20;
    let (disk, mut rng) = (Disk::with_quota(SATELLITE, STORAGE_BYTES), StdRng::seed_from_u64(1));
    let store = disk.open_store();
    let (mut held, mut free_bytes) = (Vec::new(), get_capacity_bytes(STORAGE_BYTES));
    for sequence in 0..1000 {
        // First the largest index rows on small payloads, then large payloads, for which the index has to shrink.
        let size_bytes = if sequence < 850 { rng.random_range(2400..2558) } else { rng.random_range(1..400_000) };
        let properties = format!("{{{:width$}}}", "", width = if sequence % 8 == 0 { 1022 } else { 220 });
        let metadata = Metadata { properties, radius_mm: 1_450_000, ..create_metadata(sequence) };
        let mut evicted = Vec::new();
        while free_bytes < get_allocated_bytes(size_bytes) {
            let (sequence, footprint_bytes) = held.swap_remove(rng.random_range(0..held.len()));
            evicted.push(sequence);
            free_bytes += footprint_bytes;
        }
        // The reception does not wait for the deletion's callback.
        let transaction = cairn_model::storage::Transaction { deletions: create_set(evicted), ..Default::default() };
        store.commit_transaction(transaction, drop);
        receive_sample(&store, &Sample::with_metadata(sequence, size_bytes, metadata)).unwrap();
        held.push((sequence, get_allocated_bytes(size_bytes)));
        free_bytes -= get_allocated_bytes(size_bytes);
        let disk_bytes = measure_disk_bytes(disk.path());
        assert!(disk_bytes + free_bytes <= STORAGE_BYTES, "{disk_bytes} bytes after sequence {sequence}");
    }
    let excess = receive_sample(&store, &Sample::new(1000, free_bytes as u32 + 1));
    assert!(matches!(excess, Err(StoreError::QuotaExceeded { .. })));
}

#[test]
fn serial_and_concurrent_small_puts_into_holes_damage_no_record_and_stay_within_the_quota() {
    const STORAGE_BYTES: u64 = 16 << 20;
    let disk = Disk::with_quota(ROBOT, STORAGE_BYTES);
    let store = disk.open_store();
    (0..8).for_each(|sequence| drop(receive_sample(&store, &Sample::new(sequence, 200_000 * (sequence + 1))).unwrap()));
    delete_aliases(&store, create_set([0, 2, 4, 6])).unwrap();
    let put_samples = |first_sequence: u32| {
        for sequence in first_sequence..first_sequence + 40 {
            put_sample(&store, &Sample::new(sequence, 1 + sequence * 7919 % 60_000)).unwrap();
        }
    };
    [100, 200].into_iter().for_each(put_samples);
    std::thread::scope(|scope| [300, 400].map(|sequence| drop(scope.spawn(move || put_samples(sequence)))));
    let report = store.scrub_payloads(u64::MAX).unwrap();
    assert_eq!((report.verified_count, report.corrupt_count), (164, 0));
    let free_bytes = get_capacity_bytes(STORAGE_BYTES) - store.get_used_bytes();
    assert!(measure_disk_bytes(disk.path()) + free_bytes <= STORAGE_BYTES);
}

#[test]
fn concurrent_receptions_share_a_few_file_descriptors() {
    let disk = Disk::new(SATELLITE);
    let store = disk.open_store();
    let samples: Vec<_> = (0..400).map(|sequence| Sample::new(sequence, 70_000)).collect();
    let begin = |sample: &Sample| store.begin_reception(sample.to_frame(0..70_000, TransferClass::Archive)).unwrap();
    let mut writers: Vec<_> = samples.iter().map(begin).collect();
    for range in [0..30_000, 30_000..66_000, 66_000..70_000] {
        for (writer, sample) in writers.iter_mut().zip(&samples) {
            writer.write_bytes(sample.get_bytes(range.clone())).unwrap();
        }
    }
    let targets = fs::read_dir("/proc/self/fd").unwrap().filter_map(|entry| entry.unwrap().path().read_link().ok());
    assert!((1..16).contains(&targets.filter(|target| target.starts_with(disk.path())).count()));
    writers.into_iter().for_each(|writer| writer.finish(drop));
    drop(store);
    let store = disk.open_store();
    samples.iter().for_each(|sample| check_sample(&store, sample).unwrap());
}

#[test]
fn a_slow_reader_gets_a_clean_error_when_its_space_is_reused() {
    let disk = Disk::new(SATELLITE);
    let (store, [first, second]) = (disk.open_store(), [0, 1].map(|index| Sample::new(index, 2 * CHUNK_BYTES)));
    receive_sample(&store, &first).unwrap();
    let mut reader = store.open_payload(first.alias(), first.get_range()).unwrap();
    reader.read_chunk().unwrap();
    delete_aliases(&store, create_set([0])).unwrap();
    receive_sample(&store, &second).unwrap();
    receive_sample(&store, &first).unwrap();
    assert!(matches!(reader.read_chunk(), Err(StoreError::NotHeld(_))));
    [first, second].iter().for_each(|sample| check_sample(&store, sample).unwrap());
}

#[test]
fn eviction_races_receptions_and_readers() {
    let disk = Disk::new(SATELLITE);
    let (store, has_read) = (disk.open_store(), AtomicBool::new(false));
    let samples = [0, 1, 2].map(|sequence| Sample::new(sequence, 3 * CHUNK_BYTES));
    let run_operations = |mut rng: StdRng| {
        for _ in 0..300 {
            let (sample, start) = (samples.choose(&mut rng).unwrap(), rng.random_range(0..3) * CHUNK_BYTES);
            let result = match rng.random_range(0..5) {
                0 => receive_sample(&store, sample).map(drop),
                1 => receive_range(&store, sample, start..start + CHUNK_BYTES, TransferClass::Spare).map(drop),
                2 => delete_aliases(&store, create_set([sample.alias().sequence])),
                3 => store.scrub_payloads(u64::MAX).map(drop),
                _ => check_sample(&store, sample).map(|()| has_read.store(true, Ordering::Relaxed)),
            };
            assert!(matches!(result, Ok(()) | Err(StoreError::NotHeld(_))), "{result:?}");
        }
    };
    std::thread::scope(|scope| {
        (0..6).map(StdRng::seed_from_u64).for_each(|rng| drop(scope.spawn(|| run_operations(rng))));
    });
    assert!(has_read.into_inner());
    assert_eq!(disk.notices.try_recv().ok(), None);
    delete_aliases(&store, create_set(0..3)).unwrap();
    assert!(measure_disk_bytes(&disk.path().join("segments")) < u64::from(CHUNK_BYTES));
}
