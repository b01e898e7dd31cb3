//! A file that the file system reports as absent may exist: a store writes over no bytes that it has not read.

use std::fs;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};

use cairn_model::storage::Transaction;
use cairn_model::transfer::TransferClass;
use cairn_store::{DurableStep, Extracted, Extraction, IndexView, Notice, Store, check_directory, repair_directory};

use crate::recovery::*;
use crate::support::*;

#[test]
fn no_false_enoent_of_a_segment_during_a_rebuild_costs_a_record() {
    for (node, has_index) in [(ROBOT, true), (ROBOT, false), (STATION, true), (STATION, false)] {
        let original = fill_disk(node);
        if has_index {
            mark_index_damaged(&original)
        } else {
            delete_index(&original)
        }
        for failed_index in 0.. {
            let (mut disk, lookup_count) = (Disk::new(node), Arc::new(AtomicUsize::new(0)));
            copy_directory(original.path(), disk.path());
            let counter = lookup_count.clone();
            disk.config.read_fault_injector = Some(Arc::new(move |range| {
                let is_failing = range == (0..0) && counter.fetch_add(1, Ordering::SeqCst) == failed_index;
                if is_failing { Err(std::io::ErrorKind::NotFound.into()) } else { Ok(()) }
            }));
            match Store::open(&disk.config) {
                Ok((store, _)) => drop(put_sample(&store, &create_sample(9)).unwrap()),
                Err(error) => assert!(error.to_string().contains("segments/00000000"), "{error}"),
            }
            disk.config.read_fault_injector = None;
            let (store, state) = disk.restore_store();
            let context = format!("{node:?}, has_index: {has_index}, lookup {failed_index}");
            assert!(create_set(0..4).difference(&state.custody).is_empty(), "{context}: {:?}", state.custody);
            check_samples(&store, 0..4);
            if lookup_count.load(Ordering::SeqCst) <= failed_index {
                break;
            }
        }
    }
}

#[test]
fn a_segment_that_appears_after_the_start_is_not_overwritten_and_is_indexed_by_the_next_start() {
    for node in [ROBOT, STATION] {
        let (original, disk) = (fill_disk(node), Disk::new(node));
        for name in ["store.json", "store.copy.json"] {
            fs::copy(original.path().join(name), disk.path().join(name)).unwrap();
        }
        let store = disk.open_store();
        fs::copy(original.path().join(SEGMENT), disk.path().join(SEGMENT)).unwrap();
        put_sample(&store, &create_sample(9)).expect_err("the put overwrote a record");
        assert_eq!(disk.notices.try_recv(), Ok(Notice::IndexDamaged));
        drop(store);
        let store = disk.open_store();
        put_sample(&store, &create_sample(4)).unwrap();
        check_samples(&store, 0..5);
    }
}

#[test]
fn a_segment_that_is_missing_with_the_index_is_counted_and_can_be_restored_after_later_writes() {
    for node in [ROBOT, SATELLITE, STATION] {
        let disk = fill_disk(node);
        let (path, moved_path) = (disk.path().join(SEGMENT), disk.path().join("moved"));
        fs::rename(&path, &moved_path).unwrap();
        delete_index(&disk);
        for sequence in 4..6 {
            let store = disk.open_store();
            assert_eq!(store.get_missing_record_count(), 1, "{node:?}");
            put_sample(&store, &create_sample(sequence)).unwrap();
        }
        repair_directory(&disk.config, true).unwrap();
        assert!(!path.exists(), "{node:?}");
        fs::rename(&moved_path, &path).unwrap();
        let store = disk.open_store();
        check_samples(&store, 0..6);
        assert_eq!(store.read_damage_report().unwrap().retained_bytes, 0);
    }
}

#[test]
fn no_put_recreates_a_missing_last_segment_after_the_loss_of_the_log_or_a_later_loss_of_the_index() {
    for is_log_lost in [true, false] {
        let (original, disk) = (Disk::new(ROBOT), Disk::new(ROBOT));
        drop(original.open_store());
        let store = original.open_store();
        (0..4).for_each(|sequence| drop(put_sample(&store, &create_sample(sequence)).unwrap()));
        copy_directory(original.path(), disk.path());
        let (path, moved_path) = (disk.path().join(SEGMENT), disk.path().join("moved"));
        fs::rename(&path, &moved_path).unwrap();
        if is_log_lost {
            ["index.sqlite-wal", "index.sqlite-shm"]
                .iter()
                .for_each(|it| fs::remove_file(disk.path().join(it)).unwrap());
        } else {
            drop(disk.open_store());
            delete_index(&disk);
        }
        put_sample(&disk.open_store(), &create_sample(4)).unwrap();
        assert!(!path.exists() && count_extracted(&disk) == [1, 1], "is_log_lost: {is_log_lost}");
        fs::rename(&moved_path, &path).unwrap();
        repair_directory(&disk.config, false).unwrap();
        check_samples(&disk.open_store(), 0..5);
    }
}

#[test]
fn a_directory_that_has_lost_all_its_data_reports_that_if_its_owner_file_or_its_bundle_remains() {
    for has_bundle in [false, true] {
        let (mut disk, bundle) = (Disk::new(ROBOT), tempfile::tempdir().unwrap());
        disk.config.bundle_directory = has_bundle.then(|| bundle.path().into());
        assert!(!has_missing_records_warning(&disk));
        put_sample(&disk.open_store(), &create_sample(0)).unwrap();
        let (path, moved_path) = (disk.path().join(SEGMENT), bundle.path().join("moved"));
        fs::rename(&path, &moved_path).unwrap();
        delete_index(&disk);
        fs::remove_file(disk.path().join("generation")).unwrap();
        if !has_bundle {
            fs::write(disk.path().join("owner.json"), "").unwrap();
        }
        assert_eq!(check_directory(&disk.config).unwrap().problems, ["the index is missing"]);
        assert!(has_missing_records_warning(&disk), "has_bundle: {has_bundle}");
        put_sample(&disk.open_store(), &create_sample(1)).unwrap();
        fs::rename(&moved_path, &path).unwrap();
        repair_directory(&disk.config, false).unwrap();
        check_samples(&disk.open_store(), 0..2);
    }
}

#[test]
fn the_store_beneath_a_mount_point_is_refused_if_it_is_unused_and_reported_otherwise() {
    for is_hidden_store_used in [false, true] {
        let (mut hidden, mut mounted, bundle) = (Disk::new(ROBOT), Disk::new(ROBOT), tempfile::tempdir().unwrap());
        [&mut hidden, &mut mounted].into_iter().for_each(|it| it.config.bundle_directory = Some(bundle.path().into()));
        let has_warning = |disk: &Disk| disk.open_store().read_damage_report().unwrap().quarantine.has_used_other_disk;
        assert!(!is_hidden_store_used || !has_warning(&hidden));
        cairn_store::record_new_disk(bundle.path(), mounted.path()).unwrap();
        assert!(!has_warning(&mounted));
        if is_hidden_store_used {
            assert!(has_warning(&hidden));
        } else {
            let config = &hidden.config;
            let errors = [
                repair_directory(config, false).err(),
                check_directory(config).err(),
                IndexView::open_own(config).err(),
                Store::open(config).err(),
            ];
            for message in errors.map(|error| error.expect("a refusal").to_string()) {
                assert!(message.contains("names another disk"), "{message}");
            }
        }
        assert_eq!(has_warning(&mounted), is_hidden_store_used);
    }
}

#[test]
fn a_record_that_is_restored_after_a_crash_during_its_removal_is_adopted() {
    for node in [ROBOT, STATION] {
        let mut disk = fill_disk(node);
        let (path, address) = (disk.path().join(SEGMENT), locate_record(&disk, 2).1);
        let intact_bytes = fs::read(&path).unwrap();
        invert_byte(&path, address);
        let images = record_crash_images(&mut disk);
        repair_directory(&disk.config, false).unwrap();
        for (step, image) in images.try_iter() {
            fs::write(image.path().join(SEGMENT), &intact_bytes).unwrap();
            assert_eq!(repair_directory(&image.config, false).unwrap().lost, [], "{node:?}, {step:?}");
            check_samples(&image.open_store(), 0..4);
        }
    }
}

#[test]
fn a_rebuild_counts_the_rows_of_a_missing_segment() {
    let disk = fill_disk(STATION);
    fs::remove_file(disk.path().join(SEGMENT)).unwrap();
    mark_index_damaged(&disk);
    assert_eq!(disk.open_store().get_missing_record_count(), 4);
}

#[test]
fn an_index_that_the_directory_lists_and_a_lookup_does_not_find_is_not_replaced() {
    let disk = fill_disk(ROBOT);
    let (path, moved_path) = (disk.path().join("index.sqlite"), disk.path().join("moved"));
    fs::rename(&path, &moved_path).unwrap();
    std::os::unix::fs::symlink("unmounted/index.sqlite", &path).unwrap();
    let message = Store::open(&disk.config).err().expect("a refusal").to_string();
    assert!(message.contains("index.sqlite"), "{message}");
    fs::rename(&moved_path, &path).unwrap();
    assert_eq!(disk.restore_store().1.entries, [("key".into(), "value".into())]);
}

#[test]
fn one_wrong_read_frees_no_copy_when_the_quarantine_is_full() {
    let mut disk = Disk::with_quota(STATION, 8 << 20);
    receive_sample(&disk.open_store(), &create_sample(0)).unwrap();
    fs::create_dir(disk.path().join("quarantine")).unwrap();
    fs::write(disk.path().join("quarantine/filler"), vec![1; 1 << 20]).unwrap();
    let (path, address) = (disk.path().join(SEGMENT), locate_record(&disk, 0).1);
    // The byte is wrong from the first read of its chunk until the next read.
    let (is_wrong, (sender, triggers)) = (AtomicBool::new(false), mpsc::channel());
    let triggers = parking_lot::Mutex::new(triggers);
    disk.config.read_fault_injector = Some(Arc::new(move |range| {
        let must_be_wrong = range.contains(&address) && triggers.lock().try_recv().is_ok();
        if is_wrong.swap(must_be_wrong, Ordering::SeqCst) != must_be_wrong {
            invert_byte(&path, address);
        }
        Ok(())
    }));
    let store = disk.open_store();
    sender.send(()).unwrap();
    check_samples(&store, 0..1);
    store.retry_retained_records().unwrap();
    check_samples(&store, 0..1);
    assert_eq!(disk.notices.try_iter().count(), 0);

    // The repeated read is wrong too, and only the confirmation is right.
    (0..2).for_each(|_| sender.send(()).unwrap());
    check_sample(&store, &create_sample(0)).unwrap_err();
    store.retry_retained_records().unwrap();
    check_samples(&store, 0..1);
}

/// Returns the number of whole records, and of reports of damage.
fn count_extracted(disk: &Disk) -> [usize; 2] {
    let mut counts = [0; 2];
    let count_record = |record| {
        counts[usize::from(!matches!(record, Extracted::Whole { .. }))] += 1;
        true
    };
    Extraction::new(disk.path()).visit_records(count_record).unwrap();
    counts
}

#[test]
fn records_that_are_zeroed_or_cut_off_while_the_index_is_lost_are_reported_by_an_extraction_and_a_start() {
    for (node, kept_count, is_zeroed) in [(ROBOT, 0, true), (ROBOT, 3, true), (ROBOT, 3, false), (STATION, 0, true)] {
        let disk = fill_disk(node);
        let (path, address) = (disk.path().join(SEGMENT), locate_record(&disk, kept_count).0);
        let mut bytes = fs::read(&path).unwrap();
        if is_zeroed {
            bytes[address as usize..].fill(0)
        } else {
            bytes.truncate(address as usize)
        }
        fs::write(path, bytes).unwrap();
        delete_index(&disk);
        let context = format!("{node:?}, kept_count: {kept_count}, is_zeroed: {is_zeroed}");
        assert_eq!(count_extracted(&disk), [kept_count as usize, 1], "{context}");
        assert_eq!(disk.open_store().get_missing_record_count(), 1, "{context}");
    }
}

#[test]
fn deleted_records_are_not_reported_as_missing_when_the_index_is_lost() {
    let disk = fill_disk(ROBOT);
    let store = disk.open_store();
    commit_transaction(&store, Transaction { to_cache: create_set(0..2), ..Transaction::default() }).unwrap();
    delete_aliases(&store, create_set(0..2)).unwrap();
    drop(store);
    delete_index(&disk);
    assert_eq!(count_extracted(&disk), [2, 0]);
    assert_eq!(disk.open_store().get_missing_record_count(), 0);
}

fn zero_record(disk: &Disk, start_address: u64, end_address: u64) {
    let file = fs::File::options().write(true).open(disk.path().join(SEGMENT)).unwrap();
    let zeros = vec![0; (end_address - start_address) as usize];
    std::os::unix::fs::FileExt::write_all_at(&file, &zeros, start_address).unwrap();
}

fn has_missing_records_warning(disk: &Disk) -> bool {
    let warnings = disk.open_store().read_damage_report().unwrap().list_warnings();
    warnings.iter().any(|warning| warning.contains("quarantine/records-missing"))
}

#[test]
fn an_extraction_trusts_no_index_that_has_lost_its_log() {
    for (is_zeroed, is_truncated, expected) in [(true, false, [4, 1]), (false, true, [4, 1]), (false, false, [5, 0])] {
        let (original, disk) = (fill_disk(ROBOT), Disk::new(ROBOT));
        let store = original.open_store();
        put_sample(&store, &create_sample(4)).unwrap();
        copy_directory(original.path(), disk.path());
        ["index.sqlite-wal", "index.sqlite-shm"].iter().for_each(|it| fs::remove_file(disk.path().join(it)).unwrap());
        let (path, address) = (disk.path().join(SEGMENT), locate_record(&original, 4).0);
        if is_zeroed {
            zero_record(&disk, address, path.metadata().unwrap().len());
        } else if is_truncated {
            fs::File::options().write(true).open(path).unwrap().set_len(address).unwrap();
        }
        assert_eq!(count_extracted(&disk), expected, "is_zeroed: {is_zeroed}, is_truncated: {is_truncated}");
    }
}

#[test]
fn the_last_put_before_a_power_loss_is_reported_if_it_is_zeroed_and_the_index_or_its_log_is_lost() {
    for lost_names in [&["index.sqlite-wal", "index.sqlite-shm"][..], &["index.sqlite"]] {
        let (mut original, synced) = (fill_disk(ROBOT), Arc::new(tempfile::tempdir().unwrap()));
        let (path, synced_path) = (original.path().join("generation"), synced.path().join("generation"));
        original.config.fault_injector = Arc::new(move |step| match step {
            DurableStep::SyncGeneration => fs::copy(&path, &synced_path).map(drop),
            _ => Ok(()),
        });
        let (store, disk) = (original.open_store(), Disk::new(ROBOT));
        put_sample(&store, &create_sample(4)).unwrap();
        copy_directory(original.path(), disk.path());
        copy_directory(synced.path(), disk.path());
        lost_names.iter().for_each(|name| fs::remove_file(disk.path().join(name)).unwrap());
        zero_record(&disk, locate_record(&original, 4).0, disk.path().join(SEGMENT).metadata().unwrap().len());
        assert_eq!(count_extracted(&disk), [4, 1], "{lost_names:?}");
        assert!(has_missing_records_warning(&disk), "{lost_names:?}");
    }
}

#[test]
fn a_loss_that_only_a_rebuild_has_noticed_is_reported_after_later_starts() {
    for is_zeroed in [true, false] {
        let disk = fill_disk(ROBOT);
        // The footprint of this partial payload must not make up for that of the lost record.
        let (store, sample) = (disk.open_store(), Sample::new(9, 400_000));
        receive_range(&store, &sample, 0..cairn_model::item::CHUNK_BYTES, TransferClass::Replication).unwrap();
        drop(store);
        if is_zeroed {
            zero_record(&disk, locate_record(&disk, 1).0, locate_record(&disk, 2).0);
        }
        delete_index(&disk);
        assert_eq!([(); 2].map(|()| has_missing_records_warning(&disk)), [is_zeroed; 2]);
        let mut causes = Vec::new();
        let collect_cause = |record| {
            if let Extracted::Unidentified(cause) = record {
                causes.push(cause);
            }
            true
        };
        Extraction::new(disk.path()).visit_records(collect_cause).unwrap();
        assert_eq!(causes.len(), usize::from(is_zeroed), "{causes:?}");
    }
}

#[test]
fn a_directory_of_an_earlier_release_that_has_lost_its_index_never_counts_as_whole() {
    let remove_bound = |disk: &Disk| {
        fs::File::options().write(true).open(disk.path().join("generation")).unwrap().set_len(8).unwrap();
    };
    for is_rebuilt_by_earlier_release in [false, true] {
        let disk = fill_disk(ROBOT);
        remove_bound(&disk);
        assert_eq!(count_extracted(&disk), [4, 0]);
        assert!(!has_missing_records_warning(&disk));
        delete_index(&disk);
        if is_rebuilt_by_earlier_release {
            assert!(!has_missing_records_warning(&disk));
        }
        remove_bound(&disk);
        assert_eq!(count_extracted(&disk), [4, 1]);
        assert!(has_missing_records_warning(&disk));
        assert_eq!(count_extracted(&disk), [4, 1]);
        fs::remove_file(disk.path().join("quarantine/records-missing")).unwrap();
        assert!(!has_missing_records_warning(&disk));
        assert_eq!(count_extracted(&disk), [4, 0]);
    }
}

#[test]
fn a_station_that_returns_to_an_earlier_disk_learns_of_its_loss_once() {
    let (mut earlier, mut later, bundle) = (Disk::new(STATION), Disk::new(STATION), tempfile::tempdir().unwrap());
    [&mut earlier, &mut later].into_iter().for_each(|it| it.config.bundle_directory = Some(bundle.path().into()));
    let has_loss =
        |disk: &Disk| disk.restore_store().1.entries.iter().any(|it| it.0 == cairn_model::storage::RESTORED_KEY);
    assert!(!has_loss(&earlier));
    cairn_store::record_new_disk(bundle.path(), later.path()).unwrap();
    // One start may open the store repeatedly, or crash before its state machine has taken the entry.
    assert_eq!([&later, &earlier, &earlier].map(has_loss), [false, true, true]);
    let transaction =
        Transaction { entries: vec![(cairn_model::storage::RESTORED_KEY.into(), None)], ..Default::default() };
    commit_transaction(&earlier.open_store(), transaction).unwrap();
    assert!(!has_loss(&earlier));
}

fn has_other_disk_warning(disk: &Disk) -> bool {
    disk.open_store().read_damage_report().unwrap().quarantine.has_used_other_disk
}

#[test]
fn each_copy_of_a_store_warns_once_if_the_previous_start_used_the_other() {
    let (mut original, mut copy, bundle) = (Disk::new(ROBOT), Disk::new(ROBOT), tempfile::tempdir().unwrap());
    [&mut original, &mut copy].into_iter().for_each(|it| it.config.bundle_directory = Some(bundle.path().into()));
    assert!(!has_other_disk_warning(&original));
    let record_path = bundle.path().join("disk.json");
    let early_record = fs::read(&record_path).unwrap();
    copy_directory(original.path(), copy.path());
    assert_eq!([&copy, &copy].map(has_other_disk_warning), [false; 2]);
    for disk in [&original, &copy, &original] {
        repair_directory(&disk.config, true).unwrap();
        assert!(has_other_disk_warning(disk));
        fs::remove_file(disk.path().join("quarantine/other-disk-used")).unwrap();
        assert!(!has_other_disk_warning(disk));
    }
    fs::write(record_path, early_record).unwrap();
    assert!(!has_other_disk_warning(&original), "the bundle alone was restored");
}

#[test]
fn a_new_disk_replaces_the_one_that_a_read_only_bundle_names() {
    let (mut old, mut new, bundle) = (Disk::new(ROBOT), Disk::new(ROBOT), tempfile::tempdir().unwrap());
    [&mut old, &mut new].into_iter().for_each(|it| it.config.bundle_directory = Some(bundle.path().into()));
    drop(old.open_store());
    // Unlike permissions, a directory at the temporary path also stops root's writes.
    fs::create_dir(bundle.path().join("disk.tmp")).unwrap();
    cairn_store::record_new_disk(bundle.path(), new.path()).unwrap();
    IndexView::open_own(&new.config).unwrap();
    assert_eq!([&new; 3].map(has_other_disk_warning), [false; 3]);
}
