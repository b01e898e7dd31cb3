//! What must be durable before a put is acknowledged or a change of custody is reported.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, io};

use cairn_model::storage::Transaction;
use cairn_store::DurableStep;

use crate::recovery::*;
use crate::support::*;

#[test]
fn an_acknowledged_put_that_is_damaged_after_a_power_loss_is_reported() {
    let mut disk = Disk::with_quota(ROBOT, 4 << 20);
    let images = record_crash_images(&mut disk);
    let store = disk.open_store();
    (0..2).for_each(|sequence| drop(put_sample(&store, &create_sample(sequence)).unwrap()));
    let address = locate_record(&disk, 1).1.next_multiple_of(512) + 4096;
    images.try_iter().for_each(drop);
    // The first step of the next put yields the six images of a crash after the acknowledgement.
    put_sample(&store, &create_sample(2)).unwrap();
    for (_, image) in images.iter().take(6) {
        zero_sector(&image, address);
        image.open_store().scrub_payloads(u64::MAX).unwrap();
        assert_eq!(image.restore_store().1.lost, [describe_loss(1)]);
        assert!(is_in_quarantine(&image, 1));
    }
}

#[test]
fn a_put_at_the_address_of_a_deleted_record_survives_the_loss_of_its_commit() {
    let (mut disk, synced) = (Disk::new(ROBOT), Arc::new(tempfile::tempdir().unwrap()));
    let (path, synced_path) = (disk.path().join("generation"), synced.path().join("generation"));
    disk.config.fault_injector = Arc::new(move |step| match step {
        DurableStep::SyncGeneration => fs::copy(&path, &synced_path).map(drop),
        _ => Ok(()),
    });
    let (store, image) = (disk.open_store(), Disk::new(ROBOT));
    receive_sample(&store, &create_sample(0)).unwrap();
    delete_aliases(&store, create_set([0])).unwrap();
    // A wrong bit in the log takes the index back to here, where it has the tombstone.
    copy_directory(disk.path(), image.path());
    put_sample(&store, &create_sample(1)).unwrap();
    assert_eq!(locate_record(&disk, 1).0, 0);
    copy_directory(&disk.path().join("segments"), &image.path().join("segments"));
    copy_directory(synced.path(), image.path());
    check_samples(&image.open_store(), [1]);
}

#[test]
fn custody_survives_a_crash_at_any_step_and_the_loss_of_the_index() {
    let mut disk = Disk::with_quota(ROBOT, 4 << 20);
    let images = record_crash_images(&mut disk);
    let store = disk.open_store();
    receive_sample(&store, &create_sample(0)).unwrap();
    commit_transaction(&store, Transaction { to_custody: create_set([0]), ..Transaction::default() }).unwrap();
    receive_sample(&store, &create_sample(1)).unwrap();
    let mut custody_count = 0;
    for (step, image) in images.try_iter() {
        if image.restore_store().1.custody.contains(create_alias(0)) {
            delete_index(&image);
            assert_eq!(image.restore_store().1.custody, create_set([0]), "{step:?}");
            custody_count += 1;
        }
    }
    assert!(custody_count >= 6);
}

#[test]
fn a_rebuild_keeps_custody_whose_mark_could_not_be_written() {
    for node in [ROBOT, SATELLITE] {
        let (mut disk, is_failing) = (Disk::new(node), Arc::new(AtomicBool::new(false)));
        let flag = is_failing.clone();
        disk.config.fault_injector = Arc::new(move |step| match step {
            DurableStep::WriteSegment if flag.swap(false, Ordering::SeqCst) => Err(io::Error::other("injected")),
            _ => Ok(()),
        });
        let store = disk.open_store();
        (0..2).for_each(|sequence| drop(receive_sample(&store, &create_sample(sequence)).unwrap()));
        is_failing.store(true, Ordering::SeqCst);
        commit_transaction(&store, Transaction { to_custody: create_set([1]), ..Transaction::default() }).unwrap();
        drop(store);
        for damage_index in [mark_index_damaged, delete_index] {
            damage_index(&disk);
            assert_eq!(disk.restore_store().1.custody, create_set([1]));
        }
    }
}

#[test]
fn a_custody_mark_that_failed_until_a_stop_is_written_after_the_next_start() {
    let mut disk = Disk::new(ROBOT);
    receive_sample(&disk.open_store(), &create_sample(0)).unwrap();
    disk.config.fault_injector = Arc::new(move |step| match step {
        DurableStep::WriteSegment => Err(io::Error::other("injected")),
        _ => Ok(()),
    });
    let transaction = Transaction { to_custody: create_set([0]), ..Transaction::default() };
    commit_transaction(&disk.open_store(), transaction).unwrap();
    disk.config.fault_injector = Arc::new(|_| Ok(()));
    assert_eq!(disk.restore_store().1.entries, []);
    delete_index(&disk);
    assert_eq!(disk.restore_store().1.custody, create_set([0]));
}

#[test]
fn a_custody_mark_that_was_never_written_survives_the_loss_of_the_index() {
    let mut disk = Disk::new(ROBOT);
    (0..2).for_each(|sequence| drop(receive_sample(&disk.open_store(), &create_sample(sequence)).unwrap()));
    disk.config.fault_injector = Arc::new(move |step| match step {
        DurableStep::WriteSegment => Err(io::Error::other("injected")),
        _ => Ok(()),
    });
    let transaction = Transaction { to_custody: create_set([0]), ..Transaction::default() };
    commit_transaction(&disk.open_store(), transaction).unwrap();
    disk.config.fault_injector = Arc::new(|_| Ok(()));
    for _ in 0..2 {
        delete_index(&disk);
        assert_eq!(disk.restore_store().1.custody, create_set([0]));
    }
}

#[test]
fn a_custody_mark_that_failed_is_written_by_the_next_group() {
    let (mut disk, is_failing) = (Disk::new(ROBOT), Arc::new(AtomicBool::new(false)));
    let flag = is_failing.clone();
    disk.config.fault_injector = Arc::new(move |step| match step {
        DurableStep::WriteSegment if flag.load(Ordering::SeqCst) => Err(io::Error::other("injected")),
        _ => Ok(()),
    });
    let store = disk.open_store();
    receive_sample(&store, &create_sample(0)).unwrap();
    is_failing.store(true, Ordering::SeqCst);
    commit_transaction(&store, Transaction { to_custody: create_set([0]), ..Transaction::default() }).unwrap();
    is_failing.store(false, Ordering::SeqCst);
    commit_transaction(&store, Transaction::default()).unwrap();
    drop(store);
    delete_index(&disk);
    assert_eq!(disk.restore_store().1.custody, create_set([0]));
}
