//! A station on an old disk has unindexed packs until it has listed its archive completely, and read the newer packs.

use std::sync::Arc;

use cairn_model::storage::Unreadable;
use cairn_store::Notice;
use object_store::path::Path;

use crate::claims::{connect_directory, connect_with_settings};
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

#[test]
fn no_id_is_certainly_absent_while_a_pack_may_be_unindexed() {
    let (disk, objects, _) = create_old_disk();
    let station = Station::open(&disk, &objects);
    let is_absent = |sequence| {
        station.store.announce_unindexed_packs(has_unindexed_packs(&station));
        station.store.is_certainly_absent(create_sample(sequence).envelope.id()).unwrap()
    };
    assert_eq!([1, 9].map(is_absent), [false, false]);
    station.archive.register_packs().unwrap();
    station.archive.check_due_packs().unwrap();
    assert_eq!([1, 9].map(is_absent), [false, true]);
}

#[test]
fn a_damaged_local_copy_is_not_certainly_absent_until_its_pack_is_checked_even_after_a_restart() {
    for is_pack_lost in [false, true] {
        let (disk, objects) = (Disk::new(STATION), create_objects());
        let settings = cairn_archive::ArchiveSettings { local_share: 0.9, ..create_settings("station") };
        let station = Station::open_unconnected(&disk, &objects, settings);
        station.connect_archive().unwrap();
        let names = station.pack_separately([1]);
        let inspector = cairn_store::Inspector::open(disk.path()).unwrap();
        let (path, offset) = inspector.locate_byte(&inspector.list_payloads().unwrap()[0], 0);
        invert_byte(&path, offset);
        objects.read_errors.lock().insert(names[0].clone(), REFUSAL);
        check_sample(&station.store, &create_sample(1)).unwrap_err();
        station.archive.check_due_packs().unwrap();
        drop(station);
        let station = Station::open(&disk, &objects);
        let is_absent = |sequence| station.store.is_certainly_absent(create_sample(sequence).envelope.id()).unwrap();
        assert_eq!(([1, 9].map(is_absent), station.restored.held.len()), ([false, true], 0));
        assert_eq!(station.restored.entries, []);
        objects.read_errors.lock().clear();
        if is_pack_lost {
            delete_object(&objects.inner, &names[0]);
        }
        station.verify_packs().unwrap();
        assert_eq!(is_absent(1), is_pack_lost);
        assert!(!station.store.awaits_packed_copy(create_sample(1).envelope.id()).unwrap());
    }
}

#[test]
fn a_start_announces_the_packs_that_a_moved_or_rolled_back_location_lacks() {
    for is_moved in [true, false] {
        let (root, disk) = (tempfile::tempdir().unwrap(), Disk::new(STATION));
        let [original, copy] = ["original", "copy"].map(|name| root.path().join(name));
        std::fs::create_dir(&original).unwrap();
        let names = connect_directory(&disk, &original, "north").unwrap().pack_separately(0..3);
        copy_directory(&original, &copy);
        let location = if is_moved { copy } else { original };
        std::fs::remove_file(location.join(names[1].as_ref())).unwrap();
        let station = connect_directory(&disk, &location, "north").unwrap();
        if !is_moved {
            assert!(has_unindexed_packs(&station));
            station.archive.register_packs().unwrap();
        }
        let announcements = disk.notices.try_iter().filter(|it| matches!(it, Notice::ReadabilityChanged(_)));
        assert_eq!(announcements.last(), Some(Notice::ReadabilityChanged(Unreadable::Only(create_set([1])))));
        station.archive.check_due_packs().unwrap();
        assert_eq!(list_corrupted(&disk), [1]);
    }
}

#[test]
fn a_disk_and_bundle_from_before_the_replacement_of_the_archive_accept_its_successor() {
    for new_name in ["old", "new"] {
        let (root, disk, backup) = (tempfile::tempdir().unwrap(), Disk::new(STATION), Disk::new(STATION));
        let start_station = |disk: &Disk, name| {
            let binding_directories = vec![disk.path().into()];
            let settings = cairn_archive::ArchiveSettings { binding_directories, ..create_settings("north") };
            connect_with_settings(disk, &root.path().join(name), settings).unwrap()
        };
        std::fs::create_dir_all(root.path().join("old/packs")).unwrap();
        start_station(&disk, "old").pack_separately(0..2);
        copy_directory(disk.path(), backup.path());
        std::fs::remove_dir_all(root.path().join("old")).unwrap();
        start_station(&disk, "old").archive.declare_loss().unwrap();
        std::fs::create_dir_all(root.path().join(new_name).join("packs")).unwrap();
        start_station(&disk, new_name).pack_separately(0..3);
        let station = start_station(&backup, new_name);
        station.verify_packs().unwrap();
        station.check_samples(0..3);
    }
}

#[test]
fn a_check_reads_the_packs_that_a_rebuilt_index_lacks() {
    let (root, disk) = (tempfile::tempdir().unwrap(), Disk::new(STATION));
    let names = connect_directory(&disk, root.path(), "north").unwrap().pack_separately(0..3);
    std::fs::write(root.path().join(names[0].as_ref()), "short").unwrap();
    std::fs::remove_file(root.path().join(names[1].as_ref())).unwrap();
    cairn_store::repair_directory(&disk.config, true).unwrap();
    let bucket = cairn_archive::Bucket::open(cairn_archive::Location::Directory(root.path().into())).unwrap();
    let report = cairn_archive::check_packs(&bucket, &disk.config).unwrap();
    assert_eq!((report.intact_count, report.problems.len()), (1, 2), "{report:?}");
}
