//! Packs that are missing, truncated or altered.

use cairn_archive::ArchiveSettings;
use cairn_store::{Notice, StoreError};

use crate::fixture::*;
use crate::support::*;

fn list_corrupted(disk: &Disk) -> Vec<u32> {
    let get_sequence = |notice| match notice {
        Notice::Corrupted { alias, .. } => alias.sequence,
        notice => panic!("{notice:?}"),
    };
    let mut sequences: Vec<_> = disk.notices.try_iter().map(get_sequence).collect();
    sequences.sort_unstable();
    sequences
}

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
                station.archive.check_suspect_packs().unwrap();
            } else {
                station.archive.scrub_next_pack().unwrap();
            }
            assert_eq!(list_corrupted(&disk), expected, "{damage}");
            // A peer supplies them again, and a later disk must prefer the new pack.
            std::thread::sleep(std::time::Duration::from_millis(2));
            station.receive_samples(expected.clone());
            station.pack_everything();
            station.check_samples(0..4);
            Station::open(&Disk::new(STATION), &objects).check_samples(0..4);
        }
    }
}

#[test]
fn a_pack_that_is_lost_before_its_release_is_uploaded_again() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    let station =
        Station::open_unconnected(&disk, &objects, ArchiveSettings { local_share: 0.9, ..create_settings("station") });
    station.archive.connect().unwrap();
    station.receive_samples(0..4);
    station.pack_everything();
    drop(station);
    delete_object(&objects.inner, &list_names(&objects.inner, ".pack")[0]);
    let station = Station::open(&disk, &objects);
    station.archive.release_packs().unwrap();
    station.pack_everything();
    station.check_samples(0..4);
    assert_eq!((station.store.get_used_bytes(), list_corrupted(&disk)), (0, vec![]));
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
    station.archive.probe_pack_after(0).unwrap();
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
    assert_eq!(station.store.find_releasable_pack().unwrap(), None);
}
