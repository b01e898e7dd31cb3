//! A disk without room for any commit: cached records are freed before their rows are deleted.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use cairn_model::station_losses::{STATION_LOSSES_KEY, StoredLosses};
use cairn_model::storage::Transaction;
use cairn_store::{DurableStep, Store};
use prost::Message as _;

use crate::support::*;

/// Sample 0 is cache, and too small for a start's sample of heads. Sample 1 is custody.
fn create_disk() -> (Disk, [Sample; 2]) {
    let (disk, samples) = (Disk::new(ROBOT), [Sample::new(0, 1000), Sample::new(1, 4 << 20)]);
    let store = disk.open_store();
    receive_sample(&store, &samples[0]).unwrap();
    put_sample(&store, &samples[1]).unwrap();
    drop(store);
    (disk, samples)
}

/// Returns the number of holes that must be punched before a commit succeeds. It starts at 0.
fn inject_full_disk(disk: &mut Disk) -> Arc<AtomicUsize> {
    let hole_count = Arc::new(AtomicUsize::new(0));
    let remaining = hole_count.clone();
    disk.config.fault_injector = Arc::new(move |step| {
        let count = remaining.load(Ordering::SeqCst);
        match step {
            DurableStep::PunchHole => remaining.store(count.saturating_sub(1), Ordering::SeqCst),
            DurableStep::CommitIndex { .. } if count > 0 => return Err(ErrorKind::StorageFull.into()),
            _ => {}
        }
        Ok(())
    });
    hole_count
}

fn check_only_custody_is_held(disk: &Disk, custody: &Sample) {
    let (store, state) = disk.restore_store();
    assert_eq!((state.held, state.lost, store.get_missing_record_count()), (create_set([1]), vec![], 0));
    check_sample(&store, custody).unwrap();
}

#[test]
fn a_deletion_frees_the_room_for_its_own_commit() {
    let (mut disk, [_, custody]) = create_disk();
    let hole_count = inject_full_disk(&mut disk);
    let store = disk.open_store();
    hole_count.store(1, Ordering::SeqCst);
    delete_aliases(&store, create_set([0])).unwrap();
    drop(store);
    check_only_custody_is_held(&disk, &custody);
}

#[test]
fn a_failed_commit_frees_no_custody_and_a_start_lists_no_freed_record() {
    let (mut disk, [_, custody]) = create_disk();
    let hole_count = inject_full_disk(&mut disk);
    let store = disk.open_store();
    hole_count.store(100, Ordering::SeqCst);
    let transaction =
        Transaction { to_cache: create_set([1]), deletions: create_set([0, 1]), ..Transaction::default() };
    assert!(commit_transaction(&store, transaction).unwrap_err().is_storage_full());
    drop(store);
    assert_eq!(hole_count.swap(0, Ordering::SeqCst), 99);
    check_only_custody_is_held(&disk, &custody);
}

#[test]
fn a_start_frees_cache_for_its_commits_and_no_custody() {
    for required_hole_count in [1, 2] {
        let (mut disk, [_, custody]) = create_disk();
        let hole_count = inject_full_disk(&mut disk);
        hole_count.store(required_hole_count, Ordering::SeqCst);
        assert_eq!(Store::open(&disk.config).is_ok(), required_hole_count == 1);
        hole_count.store(0, Ordering::SeqCst);
        check_only_custody_is_held(&disk, &custody);
    }
}

/// Stores `losses` as the core does. Returns whether a start that must free a record then succeeds, and what it leaves.
fn start_on_full_disk(mut disk: Disk, losses: &StoredLosses) -> (bool, Vec<u32>) {
    let entries = vec![(STATION_LOSSES_KEY.into(), Some(losses.encode_to_vec().into()))];
    commit_transaction(&disk.open_store(), Transaction { entries, ..Transaction::default() }).unwrap();
    let hole_count = inject_full_disk(&mut disk);
    hole_count.store(1, Ordering::SeqCst);
    let has_started = Store::open(&disk.config).is_ok();
    hole_count.store(0, Ordering::SeqCst);
    (has_started, disk.restore_store().1.held.iter().map(|alias| alias.sequence).collect())
}

#[test]
fn a_start_frees_no_copy_at_risk_that_release_0_4_0_left_in_the_cache() {
    let losses = StoredLosses { at_risk: create_set([0]).to_encoded(), ..StoredLosses::default() };
    assert_eq!(start_on_full_disk(create_disk().0, &losses), (false, vec![0, 1]));
    let (disk, _) = create_disk();
    receive_sample(&disk.open_store(), &Sample::new(2, 1000)).unwrap();
    assert_eq!(start_on_full_disk(disk, &losses), (true, vec![0, 1]));
}

#[test]
fn a_start_frees_no_cache_until_the_node_has_compared_it_with_a_revocation() {
    for (revoked, expected) in [(vec![], (false, vec![0, 1])), (vec![STATION.0.into()], (true, vec![1]))] {
        let (mut disk, _) = create_disk();
        Arc::make_mut(&mut disk.config.fleet).nodes[STATION.index()].is_revoked = true;
        assert_eq!(start_on_full_disk(disk, &StoredLosses { revoked, ..StoredLosses::default() }), expected);
    }
}

#[test]
fn a_start_frees_no_download_that_the_node_has_yet_to_compare_with_a_loss() {
    let named = StoredLosses { named: create_set([0]).to_encoded(), ..StoredLosses::default() };
    let unnamed = StoredLosses { reviewed: Some(create_set([2]).to_encoded()), ..StoredLosses::default() };
    for losses in [named, unnamed] {
        let (disk, _) = create_disk();
        receive_sample(&disk.open_store(), &Sample::new(2, 1000)).unwrap();
        assert_eq!(start_on_full_disk(disk, &losses), (true, vec![0, 1]));
    }
}

#[test]
fn a_start_that_can_free_too_little_names_the_cause() {
    let (mut disk, _) = create_disk();
    inject_full_disk(&mut disk).store(2, Ordering::SeqCst);
    let error = Store::open(&disk.config).err().unwrap();
    assert!(error.is_storage_full() && error.to_string().contains("is full; free some space on it"), "{error}");
}
