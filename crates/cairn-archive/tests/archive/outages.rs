//! Objects that cannot be read or written, and which of those failures are losses.

use cairn_archive::{ArchiveSettings, ArchiveWorker, ManifestFile, NodeCallbacks};
use cairn_model::storage::Unreadable;
use cairn_store::Notice;
use object_store::path::Path;

use crate::claims::connect_with_settings;
use crate::faulty_objects::{Fault, FaultyObjects};
use crate::fixture::*;
use crate::support::*;

const CLAIM: &str = "cairn-archive.json";
const IO_ERROR: &str = "Input/output error (os error 5)";
const REFUSALS: [&str; 6] = [
    "status code: 403 Forbidden: AccessDenied",
    "status code: 403 Forbidden: InvalidObjectState",
    "status code: 403 Forbidden: RequestTimeTooSkewed",
    "status code: 400 Bad Request: RequestTimeout",
    "status code: 400 Bad Request: XMinioAdminBucketQuotaExceeded",
    "status code: 503 Service Unavailable: SlowDown",
];

fn create_callbacks() -> NodeCallbacks {
    NodeCallbacks {
        request_restart: Box::new(|| ()),
        poll_manifest: Box::new(|| None),
        publish_manifest: Box::new(drop),
    }
}

#[test]
fn an_expiry_rule_that_deletes_the_claim_and_the_oldest_packs_is_a_loss() {
    for write_error in [None, Some(REFUSALS[4])] {
        let (disk, objects) = (Disk::new(STATION), create_objects());
        let station = Station::open(&disk, &objects);
        let names = station.pack_separately(0..4);
        names[..3].iter().chain([&CLAIM.into()]).for_each(|name| delete_object(&objects.inner, name));
        *objects.write_error.lock() = write_error;
        assert_eq!(station.archive.connect_location().unwrap().is_some(), write_error.is_some());
        station.archive.probe_packs_after(0).unwrap();
        assert_eq!(list_corrupted(&disk), [0, 1, 2]);
    }
}

#[test]
fn a_restored_disk_whose_packs_and_claim_are_gone_has_a_loss_if_later_packs_remain() {
    for has_later_pack in [true, false] {
        let (restored_disk, later_disk, objects) = (Disk::new(STATION), Disk::new(STATION), create_objects());
        let station = Station::open(&restored_disk, &objects);
        let names = station.pack_separately(0..2);
        Station::open(&later_disk, &objects).pack_separately(has_later_pack.then_some(2));
        names.iter().chain([&CLAIM.into()]).for_each(|name| delete_object(&objects.inner, name));
        assert_eq!(station.archive.connect_location().is_ok(), has_later_pack);
        assert_eq!(station.verify_packs().is_ok(), has_later_pack);
        assert_eq!(list_corrupted(&restored_disk), if has_later_pack { vec![0, 1] } else { vec![] });
    }
}

#[test]
fn a_pack_that_stays_unreadable_is_lost_and_a_refused_one_only_by_declaration() {
    for error in [IO_ERROR].into_iter().chain(REFUSALS) {
        let (disk, objects) = (Disk::new(STATION), create_objects());
        let station = Station::open(&disk, &objects);
        let names = station.pack_separately(0..3);
        objects.read_errors.lock().insert(names[0].clone(), error);
        delete_object(&objects.inner, &names[1]);
        station.verify_packs().unwrap();
        assert_eq!((list_corrupted(&disk), station.store.summarize_checks().unwrap().failing_count), (vec![1], 1));
        (0..6).for_each(|_| station.verify_packs().unwrap());
        if error != IO_ERROR {
            assert!(list_corrupted(&disk).is_empty(), "{error}");
            station.archive.declare_loss().unwrap();
        }
        assert_eq!(
            (list_corrupted(&disk), station.store.summarize_checks().unwrap().error),
            (vec![0], None),
            "{error}"
        );
        station.check_samples([2]);
    }
}

#[test]
fn packs_that_are_all_unreadable_are_an_outage() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    let station = Station::open(&disk, &objects);
    let names = station.pack_separately(0..3);
    objects.read_errors.lock().extend(names.into_iter().map(|name| (name, IO_ERROR)));
    (0..8).for_each(|_| station.verify_packs().unwrap());
    objects.read_errors.lock().clear();
    station.verify_packs().unwrap();
    assert_eq!((list_corrupted(&disk), station.store.summarize_checks().unwrap().error), (vec![], None));
}

#[test]
fn a_location_that_returns_after_its_loss_was_declared_is_indexed_again() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    let station = Station::open(&disk, &objects);
    station.pack_separately(0..2);
    objects.set_faults(|| Fault::RequestLost);
    assert_eq!((station.archive.declare_loss().unwrap(), list_corrupted(&disk)), (2, vec![0, 1]));
    objects.set_faults(|| Fault::None);
    station.connect_archive().unwrap();
    station.check_samples(0..2);
}

#[test]
fn a_location_that_has_worked_prevents_no_start_even_on_a_new_disk() {
    let (disk, objects, bundle) = (Disk::new(STATION), create_objects(), tempfile::tempdir().unwrap());
    let settings = ArchiveSettings { binding_directories: vec![bundle.path().into()], ..create_settings("station") };
    let start_station =
        |disk: &Disk| Station::open_unconnected(disk, &objects, settings.clone()).archive.connect_at_start();
    *objects.write_error.lock() = Some(REFUSALS[0]);
    start_station(&disk).unwrap_err();
    *objects.write_error.lock() = None;
    start_station(&disk).unwrap();
    for error in REFUSALS {
        *objects.write_error.lock() = Some(error);
        objects.read_errors.lock().insert(CLAIM.into(), error);
        start_station(&disk).unwrap();
        start_station(&Disk::new(STATION)).unwrap();
    }
}

#[test]
fn refused_objects_block_neither_the_adoption_nor_the_upload_of_others() {
    let (old_disk, disk, objects) = (Disk::new(STATION), Disk::new(STATION), create_objects());
    let station = Station::open(&old_disk, &objects);
    station.pack_separately([0]);
    let oldest_names = [list_names(&objects.inner, ".pack"), list_names(&objects.inner, ".parquet")].concat();
    station.pack_separately(1..3);
    objects.read_errors.lock().extend(oldest_names.into_iter().map(|name| (name, REFUSALS[1])));
    let station = Station::open_unconnected(&disk, &objects, create_settings("station"));
    station.connect_archive().unwrap_err();
    objects.read_errors.lock().insert(CLAIM.into(), REFUSALS[1]);
    assert!(station.archive.connect_location().unwrap().is_some());
    station.pack_separately([3]);
    station.check_samples(1..4);
    assert_eq!(station.store.get_used_bytes(), 0);
    objects.read_errors.lock().clear();
    station.connect_archive().unwrap();
    station.check_samples([0]);
}

#[test]
fn a_start_gets_the_newest_intact_manifest() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    let archive = Station::open(&disk, &objects).archive;
    let [old, new] = [9, 10].map(|number| ManifestFile { number, bytes: number.to_string().into() });
    archive.upload_manifest(&new).unwrap();
    let name: Path = list_names(&objects.inner, ".records").remove(0);
    archive.upload_manifest(&old).unwrap();
    assert_eq!(archive.connect_at_start().unwrap(), std::slice::from_ref(&new));
    edit_object(&objects.inner, &name, |bytes| bytes[0] ^= 1);
    assert_eq!(archive.connect_at_start().unwrap(), [old]);
    archive.upload_manifest(&new).unwrap();
    assert_eq!(archive.connect_at_start().unwrap(), [new]);
}

fn list_announcements(disk: &Disk) -> Vec<Unreadable> {
    let get_unreadable = |notice| if let Notice::ReadabilityChanged(it) = notice { Some(it) } else { None };
    disk.notices.try_iter().filter_map(get_unreadable).collect()
}

#[test]
fn one_failed_attempt_to_connect_is_no_outage() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    let station = Station::open(&disk, &objects);
    station.pack_separately(0..2);
    list_announcements(&disk);
    // One attempt reads the claim, and then lists the packs.
    let mut faults = [Fault::RequestLost; 2].into_iter();
    objects.set_faults(move || faults.next().unwrap_or(Fault::None));
    station.archive.connect_location().unwrap();
    assert_eq!(list_announcements(&disk), []);
    objects.set_faults(|| Fault::RequestLost);
    station.archive.connect_location().unwrap_err();
    assert_eq!(list_announcements(&disk), [Unreadable::AllExcept(create_set([]))]);
}

#[test]
fn any_number_of_refused_packs_hides_neither_readable_ones_nor_a_later_outage() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    let station = Station::open(&disk, &objects);
    let names = station.pack_separately(0..68);
    objects.read_errors.lock().extend(names[..66].iter().map(|name| (name.clone(), REFUSALS[0])));
    station.verify_packs().unwrap();
    assert_eq!(list_announcements(&disk).pop(), Some(Unreadable::Only(create_set(0..66))));
    objects.set_faults(|| Fault::RequestLost);
    station.archive.connect_location().unwrap_err();
    assert_eq!(list_announcements(&disk), [Unreadable::AllExcept(create_set([]))]);
}

/// Returns a station on a new disk, whose archive has samples 0 to 2, and fails to read sample 0 with `error`.
fn open_with_unreadable_pack(disk: &Disk, error: &'static str) -> (Station, std::sync::Arc<FaultyObjects>, Vec<Path>) {
    let objects = create_objects();
    let old_disk = Disk::new(STATION);
    let station = Station::open(&old_disk, &objects);
    let mut names = station.pack_separately([0]);
    let unreadable_names = [names.clone(), list_names(&objects.inner, ".parquet")].concat();
    names.extend(station.pack_separately(1..3));
    objects.read_errors.lock().extend(unreadable_names.into_iter().map(|name| (name, error)));
    (Station::open_unconnected(disk, &objects, create_settings("station")), objects, names)
}

#[test]
fn a_repeated_adoption_does_not_index_a_damaged_pack_again() {
    let disk = Disk::new(STATION);
    let (station, objects, names) = open_with_unreadable_pack(&disk, REFUSALS[0]);
    edit_object(&objects.inner, &names[1], |bytes| *bytes.last_mut().unwrap() ^= 1);
    station.connect_archive().unwrap_err();
    station.verify_packs().unwrap();
    // The worker restarts the node whenever this number grows.
    let find_last_number = || station.store.find_last_pack().unwrap().unwrap().number;
    let expected = find_last_number();
    station.connect_archive().unwrap_err();
    assert_eq!(find_last_number(), expected);
}

#[test]
fn a_pack_that_cannot_be_indexed_stays_unindexed_until_it_counts_as_lost() {
    for error in [IO_ERROR, REFUSALS[0]] {
        let disk = Disk::new(STATION);
        let (station, ..) = open_with_unreadable_pack(&disk, error);
        station.connect_archive().unwrap_err();
        assert!(station.archive.has_unindexed_packs().unwrap());
        (0..10).for_each(|_| drop(station.connect_archive()));
        assert_eq!(station.archive.has_unindexed_packs().unwrap(), error != IO_ERROR);
        station.archive.declare_loss().unwrap();
        station.connect_archive().unwrap();
        assert!(!station.archive.has_unindexed_packs().unwrap());
    }
}

#[test]
fn a_location_that_was_never_listed_has_unindexed_packs_until_its_loss_is_declared() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    objects.set_faults(|| Fault::RequestLost);
    let archive = Station::open_unconnected(&disk, &objects, create_settings("station")).archive;
    archive.connect_at_start().unwrap();
    assert!(archive.has_unindexed_packs().unwrap());
    archive.declare_loss().unwrap();
    assert!(!archive.has_unindexed_packs().unwrap());
}

#[test]
fn a_declared_loss_outlasts_a_stop_that_precedes_its_effect() {
    let (root, disk) = (tempfile::tempdir().unwrap(), Disk::new(STATION));
    let [old, new] = ["old", "new"].map(|name| root.path().join(name));
    [&old, &new].into_iter().for_each(|path| std::fs::create_dir_all(path.join("packs")).unwrap());
    let settings = ArchiveSettings { binding_directories: vec![disk.path().into()], ..create_settings("north") };
    let station = connect_with_settings(&disk, &old, settings.clone()).unwrap();
    station.pack_separately(0..2);
    std::fs::remove_dir_all(&old).unwrap();
    let control = ArchiveWorker::spawn(station.archive, create_callbacks()).unwrap().get_control();
    control.declare_loss();
    drop(station.store);
    let station = connect_with_settings(&disk, &new, settings.clone()).unwrap();
    assert_eq!(list_corrupted(&disk), [0, 1]);

    // It does not apply to the next outage.
    station.pack_separately([2]);
    drop(station);
    std::fs::remove_dir_all(&new).unwrap();
    assert_eq!(
        connect_with_settings(&disk, &new, settings).unwrap().store.read_archive_state().unwrap().packed_count,
        1
    );
}

#[test]
fn a_pack_that_is_gone_after_an_outage_is_never_announced_as_readable() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    let station = Station::open(&disk, &objects);
    let names = station.pack_separately(0..3);
    objects.set_faults(|| Fault::RequestLost);
    station.archive.connect_location().unwrap_err();
    delete_object(&objects.inner, &names[1]);
    objects.set_faults(|| Fault::None);
    list_announcements(&disk);
    station.archive.connect_location().unwrap();
    assert_eq!(list_announcements(&disk), [Unreadable::Only(create_set([1]))]);
    station.archive.check_due_packs().unwrap();
    assert_eq!(list_corrupted(&disk), [1]);
}

#[test]
fn no_local_copy_is_freed_until_the_end_of_an_outage_is_announced() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    let station = Station::open(&disk, &objects);
    station.pack_separately([0]);
    drop(station);
    let settings = ArchiveSettings { local_share: 0.9, ..create_settings("station") };
    let station = Station::open_unconnected(&disk, &objects, settings);
    station.connect_archive().unwrap();
    station.pack_separately([1]);
    drop(station);
    let station = Station::open(&disk, &objects);
    objects.set_faults(|| Fault::RequestLost);
    station.archive.probe_location(std::time::Duration::ZERO).unwrap_err();
    objects.set_faults(|| Fault::None);
    station.archive.release_packs().unwrap();
    assert_eq!(list_announcements(&disk).pop(), Some(Unreadable::AllExcept(create_set([1]))));
    station.check_samples([1]);
    station.archive.connect_location().unwrap();
    station.archive.release_packs().unwrap();
    assert_eq!(station.store.get_used_bytes(), 0);
}

#[test]
fn a_start_on_an_old_disk_has_unindexed_packs_until_it_has_read_the_newer_ones() {
    let (disk, restored_disk, objects) = (Disk::new(STATION), Disk::new(STATION), create_objects());
    Station::open(&disk, &objects).pack_separately([0]);
    copy_directory(disk.path(), restored_disk.path());
    Station::open(&disk, &objects).pack_separately(1..3);
    let station = Station::open(&restored_disk, &objects);
    let _worker = ArchiveWorker::spawn(station.archive, create_callbacks()).unwrap();
    let notices =
        std::iter::repeat_with(|| restored_disk.notices.recv_timeout(std::time::Duration::from_secs(60)).unwrap());
    let earlier = notices.take_while(|notice| *notice != Notice::UnindexedPacksChanged { has_unindexed_packs: false });
    assert_eq!(earlier.filter(|notice| matches!(notice, Notice::Recovered(_))).count(), 2);
}

#[test]
fn a_read_succeeds_as_soon_as_the_location_returns() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    let station = Station::open(&disk, &objects);
    station.pack_separately(0..2);
    let Station { archive, store, .. } = station;
    objects.set_faults(|| Fault::Unmounted);
    archive.connect_location().unwrap_err();
    let _worker = ArchiveWorker::spawn(archive, create_callbacks()).unwrap();
    assert!(check_sample(&store, &create_sample(0)).is_err());
    objects.set_faults(|| Fault::None);
    check_sample(&store, &create_sample(0)).unwrap();
    assert_eq!(list_corrupted(&disk), [0; 0]);
}
