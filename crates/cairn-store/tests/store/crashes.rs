//! One workload, with a crash or an I/O error at each of its durable steps.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::{fs, io};

use cairn_model::fleet::NodeId;
use cairn_model::item::CHUNK_BYTES;
use cairn_model::storage::{RestoredState, Transaction, get_allocated_bytes};
use cairn_model::transfer::TransferClass::Archive;
use cairn_store::{DurableStep, Store};

use crate::support::*;

const SIZE_BYTES: u32 = CHUNK_BYTES + 900;

fn create_sample(sequence: u32) -> Sample {
    Sample::new(sequence, SIZE_BYTES)
}

fn release_sample(store: &Store, sequence: u32) -> Result<()> {
    let (aliases, entries) = (create_set([sequence]), vec![("receipt".into(), Some(sequence.to_string().into()))]);
    commit_transaction(
        store,
        Transaction { entries, to_cache: aliases.clone(), deletions: aliases, ..Default::default() },
    )
}

const OPERATIONS: [fn(&Store) -> Result<()>; 7] = [
    |store| put_sample(store, &create_sample(0)).map(drop),
    |store| receive_range(store, &create_sample(1), 0..CHUNK_BYTES, Archive).map(drop),
    |store| receive_sample(store, &create_sample(2)).map(drop),
    |store| release_sample(store, 0),
    |store| finish_put(write_put(store, &create_sample(3))?, &create_sample(3)).map(drop),
    |store| release_sample(store, 2),
    |store| receive_range(store, &create_sample(1), CHUNK_BYTES..SIZE_BYTES, Archive).map(drop),
];

/// Returns the state before each operation and after the last.
fn list_expected_states(node: NodeId) -> Vec<RestoredState> {
    let (disk, mut states) = (Disk::new(node), vec![RestoredState::default()]);
    for operation in OPERATIONS {
        operation(&disk.open_store()).unwrap();
        states.push(disk.restore_store().1);
    }
    assert_eq!(states[OPERATIONS.len()].held, create_set([1, 3]));
    states
}

/// Opens the store, and checks that it has all the bytes that it claims, has leaked none, and takes a put.
fn check_recovery(disk: &Disk) -> RestoredState {
    let (store, state) = disk.restore_store();
    let payload_count = state.held.len() + state.partials.len() as u64;
    assert!(
        measure_disk_bytes(&disk.path().join("segments")) <= payload_count * get_allocated_bytes(SIZE_BYTES) + 16_384
    );
    put_sample(&store, &create_sample(9)).unwrap();
    assert_eq!(store.scrub_payloads(u64::MAX).unwrap().verified_count, payload_count + 1);
    state.held.iter().for_each(|alias| check_sample(&store, &create_sample(alias.sequence)).unwrap());
    state
}

#[test]
fn a_crash_before_any_step_keeps_every_acknowledged_operation() {
    for node in [SATELLITE, STATION] {
        let (mut disk, expected) = (Disk::with_quota(node, 4 << 20), list_expected_states(node));
        let images = record_crash_images(&mut disk);
        let store = disk.open_store();
        for (index, operation) in OPERATIONS.iter().enumerate() {
            operation(&store).unwrap();
            let check_image = |(step, image): &(DurableStep, Disk)| {
                let state = check_recovery(image);
                assert!(expected[index..=index + 1].contains(&state), "operation {index}, {step:?}: {state:?}");
            };
            assert!(images.try_iter().inspect(check_image).count() >= 6);
        }
    }
}

#[test]
fn a_crash_in_a_run_of_puts_keeps_them_all_and_frees_the_zeros_ahead() {
    let mut disk = Disk::with_quota(ROBOT, 16 << 20);
    let (is_recording, images) = (Arc::new(AtomicBool::new(false)), record_crash_images(&mut disk));
    let (flag, record_images) = (is_recording.clone(), disk.config.fault_injector.clone());
    disk.config.fault_injector =
        Arc::new(move |step| if flag.load(Ordering::SeqCst) { record_images(step) } else { Ok(()) });
    let store = disk.open_store();
    for sequence in 0..9 {
        // The eighth put writes zeros, and the ninth overwrites them. The seventh's sync is the images' base.
        is_recording.store(sequence >= 6, Ordering::SeqCst);
        put_sample(&store, &create_sample(sequence)).unwrap();
        let has_zeros = measure_disk_bytes(&disk.path().join("segments")) > store.get_used_bytes() + 16_384;
        assert_eq!(has_zeros, sequence >= 7, "after sequence {sequence}");
        for (step, image) in images.try_iter().filter(|_| has_zeros) {
            let custody = check_recovery(&image).custody;
            assert!([create_set(0..sequence), create_set(0..=sequence)].contains(&custody), "{step:?}: {custody:?}");
        }
    }
}

#[test]
fn an_error_at_any_step_changes_nothing_and_a_retry_succeeds() {
    for (node, kind) in [(SATELLITE, io::ErrorKind::Other), (STATION, io::ErrorKind::StorageFull)] {
        let expected = list_expected_states(node).pop().unwrap();
        // The first two steps belong to opening the store.
        for failing_index in 2.. {
            let (mut disk, step_count) = (Disk::new(node), Arc::new(AtomicUsize::new(0)));
            let counter = step_count.clone();
            let is_failing = move || counter.fetch_add(1, Ordering::SeqCst) == failing_index;
            disk.config.fault_injector = Arc::new(move |_| if is_failing() { Err(kind.into()) } else { Ok(()) });
            let store = disk.open_store();
            OPERATIONS.iter().for_each(|operation| operation(&store).or_else(|_| operation(&store)).unwrap());
            drop(store);
            if step_count.load(Ordering::SeqCst) <= failing_index {
                assert!(failing_index > 25);
                break;
            }
            assert_eq!(check_recovery(&disk), expected, "step {failing_index}");
        }
    }
}

#[test]
fn a_failed_sync_fails_every_write_in_progress_but_no_transaction() {
    let (mut disk, is_failing) = (Disk::new(ROBOT), Arc::new(AtomicBool::new(false)));
    let flag = is_failing.clone();
    disk.config.fault_injector = Arc::new(move |step| match step {
        DurableStep::SyncSegment if flag.load(Ordering::SeqCst) => Err(io::Error::other("injected")),
        _ => Ok(()),
    });
    let store = disk.open_store();
    put_sample(&store, &create_sample(0)).unwrap();
    let in_progress = write_put(&store, &create_sample(1)).unwrap();
    is_failing.store(true, Ordering::SeqCst);
    put_sample(&store, &create_sample(2)).unwrap_err();
    check_sample(&store, &create_sample(0)).unwrap();
    release_sample(&store, 0).unwrap();
    is_failing.store(false, Ordering::SeqCst);
    finish_put(in_progress, &create_sample(1)).unwrap_err();
    put_sample(&store, &create_sample(3)).unwrap();
    drop(store);
    assert_eq!(check_recovery(&disk).held, create_set([3]));
}

#[test]
#[ignore = "fills the file system of TMPDIR, which must be smaller than 64 MiB"]
fn a_full_disk_refuses_puts_and_takes_transactions() {
    let disk = Disk::new(ROBOT);
    let (store, filler_path) = (disk.open_store(), disk.path().join("filler"));
    put_sample(&store, &create_sample(0)).unwrap();
    fs::write(&filler_path, vec![1; 64 << 20]).unwrap_err();
    let check_full_store = |store: &Store| {
        assert!(put_sample(store, &Sample::new(1, 1 << 20)).unwrap_err().is_storage_full());
        for index in 0..2000_u32 {
            let entries = vec![("receipt".into(), Some(index.to_be_bytes().repeat(500).into()))];
            commit_transaction(store, Transaction { entries, ..Transaction::default() }).unwrap();
        }
        check_sample(store, &create_sample(0)).unwrap();
    };
    check_full_store(&store);
    drop(store);
    let store = disk.open_store();
    check_full_store(&store);
    fs::remove_file(filler_path).unwrap();
    put_sample(&store, &create_sample(1)).unwrap();
}
