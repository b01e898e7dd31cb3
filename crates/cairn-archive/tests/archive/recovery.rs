//! What the archive holds intact is served, whatever the station has concluded before.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use cairn_archive::{ArchiveSettings, ManifestFile};
use cairn_model::storage::Unreadable;
use cairn_model::transfer::TransferClass;
use cairn_store::{Notice, StoreError};
use futures_util::FutureExt;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use object_store::path::Path;

use crate::claims::{connect_directory, connect_with_settings};
use crate::faulty_objects::{Fault, FaultyObjects};
use crate::fixture::*;
use crate::support::*;

const IO_ERROR: &str = "Input/output error (os error 5)";

fn open_with_local_copies(disk: &Disk, objects: &Arc<FaultyObjects>) -> Station {
    let settings = ArchiveSettings { local_share: 0.9, ..create_settings("station") };
    let station = Station::open_unconnected(disk, objects, settings);
    station.connect_archive().unwrap();
    station
}

fn check_due_packs(station: &Station) {
    while station.archive.check_due_packs().unwrap() {}
}

fn copy_object(source: &InMemory, target: &InMemory, name: &Path) {
    let bytes = source.get(name).now_or_never().unwrap().unwrap().bytes().now_or_never().unwrap().unwrap();
    target.put(name, bytes.into()).now_or_never().unwrap().unwrap();
}

fn take_last_unreadable(disk: &Disk) -> Option<Unreadable> {
    let get_unreadable = |notice| if let Notice::ReadabilityChanged(it) = notice { Some(it) } else { None };
    disk.notices.try_iter().filter_map(get_unreadable).last()
}

#[test]
fn a_pack_that_was_missing_altered_or_unreadable_is_served_once_it_is_intact_again() {
    for damage in ["missing", "altered", "erased", "unreadable"] {
        let (disk, objects, backup) = (Disk::new(STATION), create_objects(), InMemory::new());
        let station = Station::open(&disk, &objects);
        station.pack_separately([4]);
        station.receive_samples(0..4);
        station.pack_everything();
        let hash = station.store.find_last_pack().unwrap().unwrap().stored.hash.to_hex();
        let name = Path::from(format!("packs/{}/{hash}.pack", &hash[..2]));
        copy_object(&objects.inner, &backup, &name);
        match damage {
            "missing" => delete_object(&objects.inner, &name),
            "altered" => edit_object(&objects.inner, &name, |bytes| *bytes.last_mut().unwrap() ^= 1),
            "erased" => edit_object(&objects.inner, &name, |bytes| bytes.fill(0)),
            _ => drop(objects.read_errors.lock().insert(name.clone(), IO_ERROR)),
        }
        (0..7).for_each(|_| station.verify_packs().unwrap());
        assert!(list_corrupted(&disk).contains(&3), "{damage}");
        station.archive.register_packs().unwrap();
        assert_eq!(station.store.summarize_checks().unwrap().due_count, 0, "{damage}");

        objects.read_errors.lock().clear();
        copy_object(&backup, &objects.inner, &name);
        station.archive.register_packs().unwrap();
        check_due_packs(&station);
        station.check_samples(0..5);
        let is_recovery = |notice| matches!(notice, Notice::Recovered(item) if item.alias == create_alias(3));
        assert!(disk.notices.try_iter().any(is_recovery), "{damage}");
        assert_eq!(station.store.count_damaged_objects().unwrap(), 1, "{damage}");
    }
}

#[test]
fn a_missing_pack_that_returns_with_one_bad_record_serves_the_others() {
    let (disk, objects, backup) = (Disk::new(STATION), create_objects(), InMemory::new());
    let station = Station::open(&disk, &objects);
    station.receive_samples(0..4);
    station.pack_everything();
    let name = list_names(&objects.inner, ".pack").remove(0);
    copy_object(&objects.inner, &backup, &name);
    delete_object(&objects.inner, &name);
    station.verify_packs().unwrap();
    assert_eq!(list_corrupted(&disk), [0, 1, 2, 3]);

    edit_object(&backup, &name, |bytes| *bytes.last_mut().unwrap() ^= 1);
    copy_object(&backup, &objects.inner, &name);
    station.archive.register_packs().unwrap();
    check_due_packs(&station);
    station.check_samples(0..3);
    station.archive.register_packs().unwrap();
    assert_eq!(station.store.summarize_checks().unwrap().due_count, 0);
}

#[test]
fn a_damaged_local_copy_is_replaced_by_its_packed_copy() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    let station = open_with_local_copies(&disk, &objects);
    station.receive_samples(0..4);
    station.pack_everything();
    disk.corrupt_byte(&create_sample(2), 70_000);
    assert!(matches!(check_sample(&station.store, &create_sample(2)), Err(StoreError::Corrupt(_))));
    check_due_packs(&station);
    station.check_samples(0..4);
}

#[test]
fn a_packed_payload_replaces_a_partial_one() {
    let (disk, backup, objects) = (Disk::new(STATION), Disk::new(STATION), create_objects());
    Station::open(&disk, &objects).pack_separately([2]);
    receive_range(&backup.restore_store().0, &create_sample(2), 0..65_536, TransferClass::Archive).unwrap();
    let station = Station::open(&backup, &objects);
    station.check_samples([2]);
    assert_eq!(station.store.get_used_bytes(), 0);
}

#[test]
fn a_payload_in_two_packs_outlasts_the_one_that_the_index_names() {
    let (disk, objects, other_objects) = (Disk::new(STATION), create_objects(), create_objects());
    let first_name = Station::open(&disk, &objects).pack_separately([1]).remove(0);
    Station::open(&Disk::new(STATION), &other_objects).pack_separately([1]);
    for name in list_names(&other_objects.inner, "").iter().filter(|name| name.as_ref().starts_with("packs")) {
        copy_object(&other_objects.inner, &objects.inner, name);
    }
    let station = Station::open(&disk, &objects);
    station.store.set_archive_synchronized(false).unwrap();
    station.connect_archive().unwrap();
    check_due_packs(&station);
    delete_object(&objects.inner, &first_name);
    check_sample(&station.store, &create_sample(1)).unwrap_err();
    check_due_packs(&station);
    station.check_samples([1]);
}

#[test]
fn an_empty_server_that_answers_in_turn_causes_no_loss() {
    for server_count in 2..5 {
        let (disk, objects) = (Disk::new(STATION), create_objects());
        let station = Station::open(&disk, &objects);
        station.pack_separately(0..3);
        let mut faults =
            [Fault::Unmounted, Fault::None, Fault::None, Fault::None].into_iter().take(server_count).cycle();
        objects.set_faults(move || faults.next().unwrap());
        for sequence in (0..3).cycle().take(30) {
            let _ = check_sample(&station.store, &create_sample(sequence));
            let _ = station.archive.check_due_packs();
        }
        assert!(list_corrupted(&disk).is_empty(), "{server_count} servers");
    }
}

#[test]
fn status_503_for_one_pack_beside_readable_ones_is_a_loss() {
    for error in ["status code: 503 Service Unavailable: SlowDownRead", "status code: 503 Service Unavailable"] {
        let (disk, objects) = (Disk::new(STATION), create_objects());
        let station = Station::open(&disk, &objects);
        let names = station.pack_separately(0..2);
        objects.read_errors.lock().insert(names[0].clone(), error);
        (0..7).for_each(|_| station.verify_packs().unwrap());
        assert_eq!(list_corrupted(&disk), [0], "{error}");
    }
}

#[test]
fn an_outage_names_the_payloads_that_cannot_be_read_also_after_a_restart() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    let station = Station::open(&disk, &objects);
    let names = station.pack_separately(0..3);
    station.receive_samples([3]);
    objects.read_errors.lock().insert(names[1].clone(), "status code: 403 Forbidden: AccessDenied");
    station.verify_packs().unwrap();
    assert_eq!(take_last_unreadable(&disk), Some(Unreadable::Only(create_set([1]))));
    drop(station);
    let station = Station::open(&disk, &objects);
    assert_eq!(take_last_unreadable(&disk), Some(Unreadable::Only(create_set([1]))));

    objects.set_faults(|| Fault::Unmounted);
    station.connect_archive().unwrap_err();
    assert_eq!(take_last_unreadable(&disk), Some(Unreadable::AllExcept(create_set([3]))));
    objects.set_faults(|| panic!("a read in a known outage must make no request"));
    assert!(matches!(check_sample(&station.store, &create_sample(0)), Err(StoreError::ArchiveUnavailable(_))));

    objects.set_faults(|| Fault::None);
    objects.read_errors.lock().clear();
    station.connect_archive().unwrap();
    station.verify_packs().unwrap();
    assert_eq!(take_last_unreadable(&disk), Some(Unreadable::default()));
}

#[test]
fn a_probe_announces_an_outage_and_its_end_without_an_attempt_to_connect() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    let station = Station::open(&disk, &objects);
    station.pack_separately([0]);
    objects.set_faults(|| Fault::RequestLost);
    station.archive.probe_location(Duration::MAX).unwrap();
    station.archive.probe_location(Duration::ZERO).unwrap_err();
    assert_eq!(take_last_unreadable(&disk), Some(Unreadable::AllExcept(create_set([]))));
    objects.set_faults(|| Fault::None);
    station.archive.probe_location(Duration::ZERO).unwrap();
    assert_eq!(take_last_unreadable(&disk), Some(Unreadable::default()));
    station.check_samples([0]);
}

#[test]
fn a_listing_that_leaves_out_a_directory_fails_and_is_repeated() {
    let (root, disk) = (tempfile::tempdir().unwrap(), Disk::new(STATION));
    let names = connect_directory(&Disk::new(STATION), root.path(), "north").unwrap().pack_separately(0..3);
    // Reading the metadata of a link to itself fails, also for root.
    let (directory, moved) = (root.path().join(&names[1].as_ref()[..8]), root.path().join("moved"));
    fs::rename(&directory, &moved).unwrap();
    std::os::unix::fs::symlink(&directory, &directory).unwrap();
    let station = connect_directory(&disk, root.path(), "north").unwrap();
    assert!(format!("{:#}", station.connect_archive().unwrap_err()).contains("cannot list packs/"));
    fs::remove_file(&directory).unwrap();
    fs::rename(&moved, &directory).unwrap();
    station.connect_archive().unwrap();
    station.check_samples(0..3);
}

#[test]
fn an_unmount_during_an_upload_leaves_the_mount_point_empty() {
    let root = tempfile::tempdir().unwrap();
    let [mount_point, volume] = ["archive", "volume"].map(|name| root.path().join(name));
    fs::create_dir(&mount_point).unwrap();
    let is_armed = Arc::new(parking_lot::Mutex::new(false));
    let (mut disk, trigger, paths) = (Disk::new(STATION), is_armed.clone(), (mount_point.clone(), volume));
    // Building a pack reads its payloads, after the location was confirmed and before the pack is written.
    disk.config.read_fault_injector = Some(Arc::new(move |_| {
        if std::mem::take(&mut *trigger.lock()) {
            fs::rename(&paths.0, &paths.1).and_then(|()| fs::create_dir(&paths.0))?;
        }
        Ok(())
    }));
    let station = connect_directory(&disk, &mount_point, "north").unwrap();
    station.pack_separately(0..2);
    station.receive_samples([2]);
    station.archive.plan_packs(true).unwrap();
    *is_armed.lock() = true;
    let _ = station.archive.upload_packs();
    assert!(!*is_armed.lock());
    assert_eq!(fs::read_dir(&mount_point).unwrap().count(), 0);
    station.connect_archive().unwrap_err();
    assert!(list_corrupted(&disk).is_empty());
}

#[test]
fn a_running_station_copies_the_packs_that_a_mount_hides() {
    let (root, disk) = (tempfile::tempdir().unwrap(), Disk::new(STATION));
    let [mount_point, volume, hidden] = ["archive", "volume", "hidden"].map(|name| root.path().join(name));
    [&mount_point, &volume].into_iter().for_each(|path| fs::create_dir(path).unwrap());
    connect_directory(&Disk::new(STATION), &volume, "north").unwrap().pack_separately(0..3);
    let settings = ArchiveSettings { binding_directories: vec![root.path().into()], ..create_settings("north") };
    let station = connect_with_settings(&disk, &mount_point, settings).unwrap();
    station.pack_separately(3..5);
    fs::rename(&mount_point, hidden).unwrap();
    fs::rename(&volume, &mount_point).unwrap();
    station.connect_archive().unwrap();
    station.verify_packs().unwrap();
    station.check_samples(0..5);
    assert!(list_corrupted(&disk).is_empty());
}

#[test]
fn a_backup_from_before_the_replacement_of_the_archive_accepts_the_new_one() {
    let (root, disk, backup) = (tempfile::tempdir().unwrap(), Disk::new(STATION), Disk::new(STATION));
    let [old, new] = ["old", "new"].map(|name| root.path().join(name));
    [&old, &new].into_iter().for_each(|path| fs::create_dir(path).unwrap());
    let settings = ArchiveSettings { binding_directories: vec![root.path().into()], ..create_settings("north") };
    connect_with_settings(&disk, &old, settings.clone()).unwrap().pack_separately(0..2);
    fs::remove_dir_all(backup.path()).unwrap();
    copy_directory(disk.path(), backup.path());
    fs::remove_dir_all(&old).unwrap();
    connect_with_settings(&disk, &old, settings.clone()).unwrap().archive.declare_loss().unwrap();
    connect_with_settings(&disk, &new, settings.clone()).unwrap().pack_separately(0..2);
    cairn_store::repair_directory(&backup.config, false).unwrap();
    let station = connect_with_settings(&backup, &new, settings).unwrap();
    check_due_packs(&station);
    station.check_samples(0..2);
}

#[test]
fn a_manifest_that_cannot_be_read_is_an_error_until_it_can() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    let archive = Station::open(&disk, &objects).archive;
    let manifests = [10, 9].map(|number| ManifestFile { number, bytes: number.to_string().into() });
    manifests.iter().for_each(|manifest| archive.upload_manifest(manifest).unwrap());
    objects.read_errors.lock().insert(list_names(&objects.inner, ".records").remove(0), IO_ERROR);
    let mut published = Vec::new();
    archive.read_newer_manifest(8, |manifest| published.push(manifest.number)).unwrap_err();
    archive.read_newer_manifest(10, |manifest| published.push(manifest.number)).unwrap();
    objects.read_errors.lock().clear();
    archive.read_newer_manifest(9, |manifest| published.push(manifest.number)).unwrap();
    assert_eq!(published, [9, 10]);
}

#[test]
fn damage_counts_also_if_the_payloads_are_still_local() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    let station = open_with_local_copies(&disk, &objects);
    let names = station.pack_separately(0..3);
    station.verify_packs().unwrap();
    assert_eq!(station.store.count_damaged_objects().unwrap(), 0);
    delete_object(&objects.inner, &names[0]);
    edit_object(&objects.inner, &names[1], |bytes| bytes[100] ^= 1);
    list_names(&objects.inner, ".parquet").iter().for_each(|name| delete_object(&objects.inner, name));
    station.verify_packs().unwrap();
    assert_eq!((station.store.count_damaged_objects().unwrap(), list_corrupted(&disk)), (3, vec![]));
}
