//! A station on an old disk has unindexed packs until it has listed its archive completely, and read the newer packs.

use std::sync::Arc;

use object_store::path::Path;

use crate::claims::connect_directory;
use crate::faulty_objects::{Fault, FaultyObjects};
use crate::fixture::*;
use crate::support::*;

const REFUSAL: &str = "status code: 403 Forbidden: AccessDenied";

/// Returns a disk that has sample 0, an archive that also has samples 1 and 2, and the names of their packs.
fn create_old_disk() -> (Disk, Arc<FaultyObjects>, Vec<Path>) {
    let (disk, old_disk, objects) = (Disk::new(STATION), Disk::new(STATION), create_objects());
    Station::open(&disk, &objects).pack_separately([0]);
    copy_directory(disk.path(), old_disk.path());
    let names = Station::open(&disk, &objects).pack_separately(1..3);
    (old_disk, objects, names)
}

fn has_unindexed_packs(station: &Station) -> bool {
    station.archive.has_unindexed_packs().unwrap()
}

#[test]
fn a_start_in_an_outage_waits_for_the_listing_and_the_newer_packs() {
    let (disk, objects, _) = create_old_disk();
    objects.set_faults(|| Fault::RequestLost);
    let station = Station::open_unconnected(&disk, &objects, create_settings("station"));
    station.archive.connect_at_start().unwrap();
    station.archive.register_packs().unwrap_err();
    assert!(has_unindexed_packs(&station));
    objects.set_faults(|| Fault::None);
    station.connect_archive().unwrap();
    assert!(has_unindexed_packs(&station));
    station.archive.register_packs().unwrap();
    assert!(has_unindexed_packs(&station));
    station.archive.check_due_packs().unwrap();
    assert!(!has_unindexed_packs(&station));
    station.check_samples(0..3);
}

#[test]
fn a_restart_waits_for_the_packs_that_the_previous_run_has_only_listed() {
    let (disk, objects, _) = create_old_disk();
    Station::open(&disk, &objects).archive.register_packs().unwrap();
    let station = Station::open(&disk, &objects);
    station.archive.register_packs().unwrap();
    assert!(has_unindexed_packs(&station));
    station.archive.check_due_packs().unwrap();
    assert!(!has_unindexed_packs(&station));
    station.check_samples(0..3);
}

#[test]
fn a_newer_pack_that_cannot_be_read_is_awaited_until_a_read_succeeds_or_its_loss_is_declared() {
    for is_declared in [false, true] {
        let (disk, objects, names) = create_old_disk();
        objects.read_errors.lock().insert(names[1].clone(), REFUSAL);
        let station = Station::open(&disk, &objects);
        station.archive.register_packs().unwrap();
        station.archive.check_due_packs().unwrap();
        assert!(has_unindexed_packs(&station));
        if is_declared {
            station.archive.declare_loss().unwrap();
        } else {
            objects.read_errors.lock().clear();
            station.verify_packs().unwrap();
            station.check_samples(0..3);
        }
        assert!(!has_unindexed_packs(&station));
        drop(station);
        let station = Station::open(&disk, &objects);
        station.archive.register_packs().unwrap();
        assert!(!has_unindexed_packs(&station));
    }
}

#[test]
fn an_incomplete_listing_is_awaited_until_one_is_complete_or_the_loss_is_declared() {
    for is_declared in [false, true] {
        let (root, disk) = (tempfile::tempdir().unwrap(), Disk::new(STATION));
        let names = connect_directory(&disk, root.path(), "north").unwrap().pack_separately([0]);
        let unreadable_path =
            root.path().join(if names[0].as_ref().starts_with("packs/00") { "packs/01" } else { "packs/00" });
        std::os::unix::fs::symlink(&unreadable_path, &unreadable_path).unwrap();
        let station = connect_directory(&disk, root.path(), "north").unwrap();
        station.archive.register_packs().unwrap_err();
        assert!(has_unindexed_packs(&station));
        if is_declared {
            station.archive.declare_loss().unwrap();
        } else {
            std::fs::remove_file(unreadable_path).unwrap();
            station.archive.register_packs().unwrap();
        }
        assert!(!has_unindexed_packs(&station));
    }
}

#[test]
fn a_listing_that_an_unmount_has_emptied_is_not_complete() {
    let (disk, objects, _) = create_old_disk();
    let station = Station::open(&disk, &objects);
    // The first request confirms the location.
    let mut faults = std::iter::once(Fault::None);
    objects.set_faults(move || faults.next().unwrap_or(Fault::Unmounted));
    let _ = station.archive.register_packs();
    assert!(has_unindexed_packs(&station));
}

#[test]
fn newer_packs_are_read_ahead_of_a_check_of_the_whole_archive_and_adopted_ones_are_not_awaited() {
    let (disk, old_disk, objects) = (Disk::new(STATION), Disk::new(STATION), create_objects());
    let station = Station::open(&disk, &objects);
    station.pack_separately(0..9);
    drop(Station::open(&old_disk, &objects));
    station.pack_separately([9]);
    let station = Station::open(&old_disk, &objects);
    station.archive.register_packs().unwrap();
    station.archive.check_due_packs().unwrap();
    assert!(!has_unindexed_packs(&station));
    assert_eq!(station.store.summarize_checks().unwrap().due_count, 6);
}

#[test]
fn an_unreadable_entry_that_can_hold_no_object_leaves_the_listing_complete() {
    let (root, disk) = (tempfile::tempdir().unwrap(), Disk::new(STATION));
    let names = connect_directory(&disk, root.path(), "north").unwrap().pack_separately([0]);
    for name in ["packs/.snapshot", "packs/lost+found", &format!("{}/@eaDir", &names[0].as_ref()[..8])] {
        std::os::unix::fs::symlink(root.path().join(name), root.path().join(name)).unwrap();
    }
    for disk in [&disk, &Disk::new(STATION)] {
        let station = connect_directory(disk, root.path(), "north").unwrap();
        station.archive.register_packs().unwrap();
        assert!(!has_unindexed_packs(&station));
        station.check_samples([0]);
    }
}

#[test]
fn an_intact_pack_whose_index_cannot_be_written_is_served_and_not_awaited() {
    for is_restored in [false, true] {
        let (disk, old_disk, objects) = (Disk::new(STATION), Disk::new(STATION), create_objects());
        drop(Station::open(&disk, &objects));
        copy_directory(disk.path(), old_disk.path());
        *objects.find_write_error.lock() = |name| (name.extension() == Some("parquet")).then_some("QuotaExceeded");
        let station = Station::open(&disk, &objects);
        station.receive_samples(0..2);
        station.upload_packs(true).unwrap_err();
        drop(station);

        let station = Station::open(if is_restored { &old_disk } else { &disk }, &objects);
        station.archive.register_packs().unwrap();
        assert!(has_unindexed_packs(&station));
        station.archive.check_due_packs().unwrap();
        assert!(!has_unindexed_packs(&station));
        station.check_samples(0..2);
        assert_eq!(station.store.summarize_checks().unwrap().failing_count, 1);

        *objects.find_write_error.lock() = |_| None;
        station.pack_everything();
        station.verify_packs().unwrap();
        station.pack_everything();
        station.check_samples(0..2);
        assert_eq!(list_names(&objects.inner, ".parquet").len(), list_names(&objects.inner, ".pack").len());
        assert_eq!(station.store.read_archive_state().unwrap().packed_count, 2);
    }
}
