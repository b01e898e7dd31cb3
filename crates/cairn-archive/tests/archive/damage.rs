//! Packs that are missing, truncated or altered.

use std::time::Duration;

use cairn_archive::{ArchiveSettings, Bucket, Location, check_packs};
use cairn_store::{Notice, StoreError};

use crate::fixture::*;
use crate::support::*;

#[test]
fn a_read_or_the_scrub_removes_exactly_the_payloads_that_a_pack_has_lost() {
    for (damage, expected) in [("deleted", vec![0, 1, 2, 3]), ("truncated", vec![2, 3]), ("altered", vec![3])] {
        for is_found_by_read in [false, true] {
            let (disk, objects) = (Disk::new(STATION), create_objects());
            let station = Station::open(&disk, &objects);
            station.receive_samples(0..4);
            station.pack_everything();
            let name = list_names(&objects.inner, ".pack").remove(0);
            match damage {
                "deleted" => delete_object(&objects.inner, &name),
                "truncated" => edit_object(&objects.inner, &name, |bytes| bytes.truncate(50_000)),
                _ => edit_object(&objects.inner, &name, |bytes| *bytes.last_mut().unwrap() ^= 1),
            }
            if is_found_by_read {
                assert!(matches!(check_sample(&station.store, &create_sample(3)), Err(StoreError::Corrupt(_))));
                station.archive.check_due_packs().unwrap();
            } else {
                station.verify_packs().unwrap();
            }
            assert_eq!(list_corrupted(&disk), expected, "{damage}");
            // A peer supplies them again, and a later disk must prefer the new pack.
            std::thread::sleep(Duration::from_millis(2));
            station.receive_samples(expected.clone());
            station.pack_everything();
            station.check_samples(0..4);
            Station::open(&Disk::new(STATION), &objects).check_samples(0..4);
        }
    }
}

#[test]
fn a_pack_that_is_deleted_or_altered_before_its_release_is_uploaded_again() {
    for is_deleted in [true, false] {
        let (disk, objects) = (Disk::new(STATION), create_objects());
        let settings = ArchiveSettings { local_share: 0.9, ..create_settings("station") };
        let station = Station::open_unconnected(&disk, &objects, settings);
        station.connect_archive().unwrap();
        station.receive_samples(0..4);
        station.pack_everything();
        drop(station);
        let name = list_names(&objects.inner, ".pack").remove(0);
        if is_deleted {
            delete_object(&objects.inner, &name);
        } else {
            edit_object(&objects.inner, &name, |bytes| bytes.fill(0));
        }
        let station = Station::open(&disk, &objects);
        station.archive.release_packs().unwrap();
        station.pack_everything();
        station.check_samples(0..4);
        assert_eq!((station.store.get_used_bytes(), list_corrupted(&disk)), (0, vec![]));
    }
}

#[test]
fn adopted_payloads_stay_unverified_across_restarts_until_their_pack_is_read() {
    let (old_disk, disk, objects) = (Disk::new(STATION), Disk::new(STATION), create_objects());
    let station = Station::open(&old_disk, &objects);
    station.receive_samples(61..66);
    station.pack_everything();
    edit_object(&objects.inner, &list_names(&objects.inner, ".pack")[0], |bytes| *bytes.last_mut().unwrap() ^= 1);
    let station = Station::open(&disk, &objects);
    assert_eq!(station.store.read_unverified_aliases().unwrap(), create_set(61..66));
    station.archive.check_due_packs().unwrap();
    let expected = [
        Notice::VerificationChanged { aliases: create_set(61..66), is_verified: false },
        Notice::Corrupted { alias: create_alias(65), size_bytes: create_sample(65).get_range().end },
        Notice::VerificationChanged { aliases: create_set(61..65), is_verified: true },
    ];
    let notices = disk.notices.try_iter().filter(|notice| *notice != Notice::ReadabilityChanged(Default::default()));
    assert_eq!(notices.collect::<Vec<_>>(), expected);
    assert!(station.store.read_unverified_aliases().unwrap().is_empty());
}

#[test]
fn a_disk_from_a_backup_learns_of_known_damage_before_it_starts() {
    let (disk, backup, objects) = (Disk::new(STATION), Disk::new(STATION), create_objects());
    let names = Station::open(&disk, &objects).pack_separately(0..2);
    std::fs::remove_dir_all(backup.path()).unwrap();
    copy_directory(disk.path(), backup.path());
    edit_object(&objects.inner, &names[1], |bytes| *bytes.last_mut().unwrap() ^= 1);
    Station::open(&disk, &objects).verify_packs().unwrap();
    Station::open(&backup, &objects).archive.connect_at_start().unwrap();
    assert_eq!(list_corrupted(&backup), [1]);
}

#[test]
fn the_scrub_period_covers_packs_and_indexes_and_an_offline_check_agrees() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    let names = Station::open(&disk, &objects).pack_separately(0..3);
    let is_first_index = |name: &_| format!("{name}").starts_with(names[0].as_ref().trim_end_matches("pack"));
    for name in list_names(&objects.inner, ".parquet").into_iter().filter(is_first_index).chain([names[1].clone()]) {
        edit_object(&objects.inner, &name, |bytes| bytes[100] ^= 1);
    }
    let bucket = Bucket::with_object_store(Location::Directory(std::env::temp_dir()), objects.clone()).unwrap();
    assert_eq!(check_packs(&bucket, &disk.config).unwrap().problems.len(), 2);

    assert!(!Station::open(&disk, &objects).archive.check_due_packs().unwrap());
    let settings = ArchiveSettings { scrub_period: Duration::ZERO, ..create_settings("station") };
    let station = Station::open_unconnected(&disk, &objects, settings);
    station.connect_archive().unwrap();
    let previous = station.store.summarize_checks().unwrap();
    station.archive.check_due_packs().unwrap();
    assert!(station.store.summarize_checks().unwrap().oldest_verified_at > previous.oldest_verified_at);
    assert_eq!(list_corrupted(&disk), [1]);
    drop(station);
    let report = check_packs(&bucket, &disk.config).unwrap();
    assert_eq!((report.intact_count, report.problems), (2, vec![]));
}

#[test]
fn a_corrupt_local_payload_is_left_out_and_a_missing_index_is_written_again() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    let station = Station::open(&disk, &objects);
    station.receive_samples(0..4);
    disk.corrupt_byte(&create_sample(2), 70_000);
    station.pack_everything();
    assert_eq!(list_corrupted(&disk), [2]);
    let indexes = list_names(&objects.inner, ".parquet");
    delete_object(&objects.inner, &indexes[0]);
    station.archive.probe_packs_after(0).unwrap();
    assert_eq!(list_names(&objects.inner, ".parquet"), indexes);
    station.check_samples([0, 1, 3]);
}

#[test]
fn a_second_upload_of_a_released_payload_frees_nothing_twice() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    let station = Station::open(&disk, &objects);
    station.receive_samples(0..2);
    station.store.plan_pack(1 << 20, true).unwrap();
    let plan = station.store.list_pack_plans(1).unwrap().remove(0);
    let late_upload = station.store.build_pack(&plan).unwrap();
    station.pack_everything();
    let stored = station.store.find_pack_after(0).unwrap().unwrap().stored;
    station.store.record_upload(&plan, &late_upload, stored).unwrap();
    assert_eq!(station.store.find_releasable_pack_after(0).unwrap(), None);
}

#[test]
fn a_rebuild_takes_the_intact_record_although_the_damaged_pack_is_newer() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    let station = Station::open(&disk, &objects);
    station.receive_samples(0..4);
    station.pack_everything();
    let name = list_names(&objects.inner, ".pack").remove(0);
    edit_object(&objects.inner, &name, |bytes| *bytes.last_mut().unwrap() ^= 1);
    station.verify_packs().unwrap();
    station.receive_samples(list_corrupted(&disk));
    station.pack_everything();
    // Moving or restoring an archive gives its objects new modification times, in any order.
    std::thread::sleep(Duration::from_millis(2));
    edit_object(&objects.inner, &name, |_| {});
    Station::open(&Disk::new(STATION), &objects).check_samples(0..4);
}
