//! A failed read and a missing file prove nothing about a record: its bytes stay, and it returns when they are readable.

use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::symlink;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use cairn_model::fleet::NodeId;
use cairn_model::item::CHUNK_BYTES;
use cairn_model::observation::Metadata;
use cairn_model::storage::StorageClass;
use cairn_model::transfer::TransferClass;
use cairn_store::{DurableStep, Notice, Store, StoreError, repair_directory};

use crate::recovery::*;
use crate::support::*;

const SEGMENT_BYTES: u64 = 16 << 30;

fn inject_eio(disk: &mut Disk, is_failing: impl Fn(Range<u64>) -> bool + Send + Sync + 'static) {
    let inject = move |range| if is_failing(range) { Err(io::Error::from_raw_os_error(libc::EIO)) } else { Ok(()) };
    disk.config.read_fault_injector = Some(Arc::new(inject));
}

/// Every read of the segments fails while the returned flag is set.
pub fn add_read_switch(disk: &mut Disk) -> Arc<AtomicBool> {
    let is_failing = Arc::new(AtomicBool::new(false));
    let flag = is_failing.clone();
    inject_eio(disk, move |range| !range.is_empty() && flag.load(Ordering::SeqCst));
    is_failing
}

fn list_restored(disk: &Disk) -> Vec<(u32, StorageClass)> {
    let describe = |notice| match notice {
        Notice::Restored { item, class } => Some((item.alias.sequence, class)),
        _ => None,
    };
    disk.notices.try_iter().filter_map(describe).collect()
}

fn count_quarantined_files(disk: &Disk) -> usize {
    fs::read_dir(disk.path().join("quarantine")).map_or(0, Iterator::count)
}

#[test]
fn one_failed_read_removes_nothing() {
    let (mut disk, is_armed) = (fill_disk(STATION), Arc::new(AtomicBool::new(false)));
    let flag = is_armed.clone();
    inject_eio(&mut disk, move |_| flag.swap(false, Ordering::SeqCst));
    let store = disk.open_store();
    is_armed.store(true, Ordering::SeqCst);
    check_samples(&store, 0..4);
    assert_eq!(disk.notices.try_iter().count(), 0);
}

#[test]
fn an_unreadable_copy_is_reported_and_returns_with_or_without_a_restart() {
    use {StorageClass::*, TransferClass::*};
    let cases = [(STATION, Archive, Custody), (SATELLITE, Archive, Custody), (ROBOT, Delivery, Cache)];
    for ((node, transfer_class, class), is_restarted) in
        cases.into_iter().flat_map(|case| [(case, false), (case, true)])
    {
        let (mut disk, sample) = (Disk::new(node), create_sample(0));
        let is_failing = add_read_switch(&mut disk);
        let mut store = disk.open_store();
        receive_range(&store, &sample, sample.get_range(), transfer_class).unwrap();
        let used_bytes = store.get_used_bytes();
        is_failing.store(true, Ordering::SeqCst);
        check_sample(&store, &sample).unwrap_err();
        assert_eq!(disk.notices.try_recv(), Ok(Notice::Corrupted { alias: sample.alias(), size_bytes: SIZE_BYTES }));
        store.retry_retained_records().unwrap();
        receive_sample(&store, &create_sample(1)).unwrap();
        is_failing.store(false, Ordering::SeqCst);
        if is_restarted {
            drop(store);
            store = disk.open_store();
        } else {
            store.retry_retained_records().unwrap();
            assert_eq!(list_restored(&disk), [(0, class)]);
        }
        check_samples(&store, 0..2);
        assert_eq!(store.is_in_custody(sample.alias()).unwrap(), class == Custody);
        assert_eq!(store.get_used_bytes(), 2 * used_bytes);
        assert_eq!(store.read_damage_report().unwrap().list_warnings(), Vec::<String>::new());
        drop(store);
        assert_eq!(disk.restore_store().1.held, create_set(0..2));
    }
}

#[test]
fn a_retained_record_replaces_a_partial_copy_and_is_freed_beside_a_whole_one() {
    let mut disk = fill_disk(STATION);
    let is_failing = add_read_switch(&mut disk);
    let store = disk.open_store();
    let (used_bytes, disk_bytes) = (store.get_used_bytes(), measure_disk_bytes(&disk.path().join("segments")));
    is_failing.store(true, Ordering::SeqCst);
    assert_eq!(store.scrub_payloads(u64::MAX).unwrap().verified_count, 0);
    is_failing.store(false, Ordering::SeqCst);
    receive_sample(&store, &create_sample(1)).unwrap();
    receive_range(&store, &create_sample(2), 0..CHUNK_BYTES, TransferClass::Archive).unwrap();
    store.retry_retained_records().unwrap();
    assert_eq!(list_restored(&disk), [0, 2, 3].map(|sequence| (sequence, StorageClass::Custody)));
    check_samples(&store, 0..4);
    assert_eq!((store.get_used_bytes(), store.read_damage_report().unwrap().retained_bytes), (used_bytes, 0));
    assert!(measure_disk_bytes(&disk.path().join("segments")) <= disk_bytes + 16_384);
}

/// Returns a closed store whose index lists samples 0 and 1, and lacks samples 2 and 3, as after a kill.
fn create_unindexed_records(node: NodeId) -> Disk {
    let (disk, image) = (Disk::new(node), Disk::new(node));
    let store = disk.open_store();
    (0..2).for_each(|sequence| drop(put_sample(&store, &create_sample(sequence)).unwrap()));
    copy_directory(disk.path(), image.path());
    (2..4).for_each(|sequence| drop(put_sample(&store, &create_sample(sequence)).unwrap()));
    copy_directory(&disk.path().join("segments"), &image.path().join("segments"));
    image
}

#[test]
fn no_burst_of_failed_reads_during_a_start_costs_a_record() {
    for (node, is_rebuilt) in [(ROBOT, false), (ROBOT, true), (STATION, false), (STATION, true)] {
        let original = create_unindexed_records(node);
        if is_rebuilt {
            mark_index_damaged(&original);
        }
        for (burst_length, step) in [(2, 1), (300, 8)] {
            // The probe reads its first heads many times.
            for first_index in [0].into_iter().chain(if is_rebuilt { 1..25 } else { 256..272 }.step_by(step)) {
                let (mut disk, read_count) = (Disk::new(node), AtomicUsize::new(0));
                copy_directory(original.path(), disk.path());
                let burst = first_index..first_index + burst_length;
                let context = format!("{node:?}, rebuilt: {is_rebuilt}, reads {burst:?}");
                inject_eio(&mut disk, move |range| {
                    !range.is_empty() && burst.contains(&read_count.fetch_add(1, Ordering::SeqCst))
                });
                // A new record must not take the space of one that was not read.
                let _ = put_sample(&disk.open_store(), &Sample::new(9, 900));
                disk.config.read_fault_injector = None;
                let (store, state) = disk.restore_store();
                assert!(create_set(0..4).difference(&state.custody).is_empty(), "{context}: {:?}", state.custody);
                assert_eq!((state.lost, count_quarantined_files(&disk)), (vec![], 0), "{context}");
                check_samples(&store, 0..4);
            }
        }
    }
}

#[test]
fn sole_copies_that_a_start_cannot_read_stay_indexed() {
    let mut disk = fill_disk(ROBOT);
    let is_failing = add_read_switch(&mut disk);
    is_failing.store(true, Ordering::SeqCst);
    let (store, state) = disk.restore_store();
    assert_eq!((state.custody, state.lost), (create_set(0..4), vec![]));
    assert_eq!(store.read_damage_report().unwrap().list_unreported_losses().len(), 4);
    is_failing.store(false, Ordering::SeqCst);
    check_samples(&store, 0..4);
    store.retry_retained_records().unwrap();
    assert_eq!(store.read_damage_report().unwrap().list_unreported_losses().len(), 0);
}

#[test]
fn a_start_fails_if_it_cannot_read_the_length_of_a_segment() {
    let mut disk = fill_disk(ROBOT);
    inject_eio(&mut disk, |_| true);
    let message = Store::open(&disk.config).err().expect("a refusal").to_string();
    assert!(message.contains("segments/00000000"), "{message}");
    disk.config.read_fault_injector = None;
    check_samples(&disk.open_store(), 0..4);
}

#[test]
fn a_segment_that_is_short_for_a_moment_loses_nothing() {
    for node in [ROBOT, STATION] {
        let disk = fill_disk(node);
        let (store, path) = (disk.open_store(), disk.path().join(SEGMENT));
        let bytes = fs::read(&path).unwrap();
        fs::write(&path, []).unwrap();
        assert_eq!(store.scrub_payloads(u64::MAX).unwrap().verified_count, 0);
        fs::write(&path, bytes).unwrap();
        store.retry_retained_records().unwrap();
        check_samples(&store, 0..4);
        assert_eq!(count_quarantined_files(&disk), 0);
    }
}

/// Makes the next records of the closed store start `margin_bytes` before the end of `segment`.
fn extend_segment(disk: &Disk, segment: u32, margin_bytes: u64) {
    let path = disk.path().join(format!("segments/{segment:08}"));
    fs::File::options().append(true).create(true).open(path).unwrap().set_len(SEGMENT_BYTES - margin_bytes).unwrap();
}

#[test]
fn a_running_store_keeps_its_files_when_another_directory_takes_its_path() {
    let (disk, moved) = (Disk::new(STATION), tempfile::tempdir().unwrap());
    // A store keeps 32 files open.
    for sequence in 0..34 {
        receive_sample(&disk.open_store(), &create_sample(sequence)).unwrap();
        extend_segment(&disk, sequence, 0);
    }
    let store = disk.open_store();
    fs::rename(disk.path(), moved.path().join("data")).unwrap();
    fs::create_dir_all(disk.path().join("segments")).unwrap();
    receive_sample(&store, &create_sample(34)).unwrap();
    // Concurrent reads open further connections to the index.
    std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(|| check_samples(&store, 0..35)))));
    assert_eq!(disk.notices.try_iter().collect::<Vec<_>>(), []);
    drop(store);
    fs::remove_dir_all(disk.path()).unwrap();
    fs::rename(moved.path().join("data"), disk.path()).unwrap();
    check_samples(&disk.open_store(), 0..35);
}

#[test]
fn a_missing_segment_can_be_restored_after_later_writes_with_the_record_that_crosses_it() {
    for (missing_segment, is_rebuilt) in [(0, false), (1, false), (0, true), (1, true)] {
        let disk = Disk::new(STATION);
        receive_sample(&disk.open_store(), &create_sample(0)).unwrap();
        extend_segment(&disk, 0, 69_632);
        let store = disk.open_store();
        (1..3).for_each(|sequence| drop(receive_sample(&store, &create_sample(sequence)).unwrap()));
        drop(store);
        let (path, moved_path) =
            (disk.path().join(format!("segments/{missing_segment:08}")), disk.path().join("moved"));
        fs::rename(&path, &moved_path).unwrap();
        if is_rebuilt {
            mark_index_damaged(&disk);
        }
        for sequence in 3..5 {
            let (store, state) = disk.restore_store();
            assert!(!state.held.contains(create_alias(1)));
            receive_sample(&store, &create_sample(sequence)).unwrap();
        }
        assert!(!path.exists(), "segment {missing_segment}, rebuilt: {is_rebuilt}");
        fs::rename(&moved_path, &path).unwrap();
        assert_eq!(repair_directory(&disk.config, false).unwrap().verified_count, 5);
        assert_eq!(count_quarantined_files(&disk), 0);
    }
}

#[test]
fn a_robot_writes_no_put_where_its_missing_segment_was() {
    let disk = fill_disk(ROBOT);
    let (path, moved_path) = (disk.path().join(SEGMENT), disk.path().join("moved"));
    fs::rename(&path, &moved_path).unwrap();
    (4..6).for_each(|sequence| drop(put_sample(&disk.open_store(), &create_sample(sequence)).unwrap()));
    fs::rename(&moved_path, &path).unwrap();
    let (store, state) = disk.restore_store();
    assert_eq!((state.custody, state.lost), (create_set(0..6), vec![]));
    check_samples(&store, 0..6);
}

#[test]
fn a_missing_segment_stays_reserved_after_its_payloads_are_held_again() {
    for (node, is_rebuilt) in [(ROBOT, false), (ROBOT, true), (SATELLITE, false), (STATION, false), (STATION, true)] {
        let disk = fill_disk(node);
        let (path, moved_path) = (disk.path().join(SEGMENT), disk.path().join("moved"));
        fs::rename(&path, &moved_path).unwrap();
        let store = disk.open_store();
        (0..4).for_each(|sequence| drop(receive_sample(&store, &create_sample(sequence)).unwrap()));
        drop(store);
        for sequence in 4..7 {
            if is_rebuilt {
                mark_index_damaged(&disk);
            }
            let store = disk.open_store();
            put_sample(&store, &create_sample(sequence)).unwrap();
            assert_eq!(store.read_damage_report().unwrap().list_warnings(), Vec::<String>::new());
            assert!(!path.exists(), "{node:?}, rebuilt: {is_rebuilt}");
        }
        fs::rename(&moved_path, &path).unwrap();
        assert_eq!(repair_directory(&disk.config, false).unwrap().verified_count, 7);
        assert_eq!((disk.restore_store().1.lost, count_quarantined_files(&disk)), (vec![], 0));
    }
}

#[test]
fn a_media_error_on_the_index_of_a_running_store_causes_a_restart_but_no_rebuild() {
    let disk = fill_disk(ROBOT);
    let store = disk.open_store();
    let (epoch, path) = (store.read_epoch().unwrap(), disk.path().canonicalize().unwrap());
    // A read of this file at a low offset fails with EIO.
    let unreadable_file = fs::File::open("/proc/self/mem").unwrap();
    let mut originals = Vec::new();
    for entry in fs::read_dir("/proc/self/fd").unwrap().flatten() {
        let is_index = |target| ["index.sqlite", "index.sqlite-wal"].iter().any(|name| target == path.join(name));
        if fs::read_link(entry.path()).is_ok_and(is_index) {
            originals.push((entry.file_name().to_str().unwrap().parse().unwrap(), -1));
        }
    }
    // SAFETY: the store keeps the descriptors open, and gets its own files back before it closes them.
    let result = unsafe {
        for (descriptor, copy) in &mut originals {
            *copy = libc::dup(*descriptor);
            libc::dup2(unreadable_file.as_raw_fd(), *descriptor);
        }
        let result = store.load_items(&create_set(0..4));
        for (descriptor, copy) in originals {
            libc::dup2(copy, descriptor);
            libc::close(copy);
        }
        result
    };
    assert!(matches!(result, Err(StoreError::IndexUnreadable(_))), "{result:?}");
    assert_eq!(disk.notices.try_recv(), Ok(Notice::IndexDamaged));
    drop(store);
    assert!(disk.open_store().is_cursor_valid(epoch, 0).unwrap(), "the index was rebuilt");
    assert!(!path.join("unreadable-index").exists());
}

#[test]
fn an_index_that_cannot_be_read_keeps_its_control_records_until_the_timeout() {
    let disk = fill_disk(ROBOT);
    let (path, moved_path) = (disk.path().join("index.sqlite"), disk.path().join("moved"));
    // A link to itself fails every `stat` with ELOOP, and a read of /proc/self/mem at offset 0 fails with EIO.
    let replace_index = |target: &str| fs::rename(&path, &moved_path).and_then(|()| symlink(target, &path)).unwrap();
    for target in ["index.sqlite", "/proc/self/mem"] {
        replace_index(target);
        assert!(Store::open(&disk.config).is_err(), "{target}");
        assert!(repair_directory(&disk.config, false).is_err(), "{target}");
        fs::rename(&moved_path, &path).unwrap();
        assert_eq!(disk.restore_store().1.entries.len(), 1, "{target}");
    }
    replace_index("/proc/self/mem");
    assert!(matches!(Store::open(&disk.config), Err(StoreError::UnusableDirectory { .. })));
    let first_failure = SystemTime::now() - Duration::from_secs(301);
    fs::File::open(disk.path().join("unreadable-index")).unwrap().set_modified(first_failure).unwrap();
    let store = disk.open_store();
    check_samples(&store, 0..4);
    assert!(store.read_damage_report().unwrap().quarantine.are_control_records_lost);
}

#[test]
fn a_corrupt_copy_is_reported_and_never_counts_again_although_its_removal_cannot_be_committed() {
    let (mut disk, is_read_only) = (fill_disk(STATION), Arc::new(AtomicBool::new(false)));
    let (flag, sample) = (is_read_only.clone(), create_sample(1));
    disk.config.fault_injector = Arc::new(move |step| match step {
        DurableStep::CommitIndex { .. } if flag.load(Ordering::SeqCst) => Err(io::ErrorKind::ReadOnlyFilesystem.into()),
        _ => Ok(()),
    });
    let store = disk.open_store();
    disk.corrupt_byte(&sample, 7);
    is_read_only.store(true, Ordering::SeqCst);
    check_sample(&store, &sample).unwrap_err();
    assert_eq!(disk.notices.try_recv(), Ok(Notice::Corrupted { alias: sample.alias(), size_bytes: SIZE_BYTES }));
    is_read_only.store(false, Ordering::SeqCst);
    // The first reception finds the row, and so discards its bytes.
    assert!(matches!(receive_sample(&store, &sample), Err(StoreError::NotHeld(_))));
    receive_sample(&store, &sample).unwrap();
    check_samples(&store, 0..4);
}

#[test]
fn a_repair_adopts_a_corrupt_record_that_a_backup_has_restored() {
    let disk = fill_disk(STATION);
    let backup = fs::read(disk.path().join(SEGMENT)).unwrap();
    disk.corrupt_byte(&create_sample(1), 7);
    assert_eq!(disk.open_store().scrub_payloads(u64::MAX).unwrap().corrupt_count, 1);
    fs::write(disk.path().join(SEGMENT), backup).unwrap();
    drop(disk.open_store());
    assert_eq!(repair_directory(&disk.config, false).unwrap().verified_count, 4);
}

#[test]
fn a_rebuild_writes_no_record_where_a_missing_segment_was() {
    for (node, is_started_first) in [(ROBOT, true), (STATION, true), (STATION, false), (SATELLITE, false)] {
        let disk = fill_disk(node);
        let (path, moved_path) = (disk.path().join(SEGMENT), disk.path().join("moved"));
        fs::rename(&path, &moved_path).unwrap();
        if is_started_first {
            drop(disk.open_store());
        }
        for sequence in 4..6 {
            repair_directory(&disk.config, true).unwrap();
            put_sample(&disk.open_store(), &create_sample(sequence)).unwrap();
            assert!(!path.exists(), "{node:?}, started first: {is_started_first}");
        }
        fs::rename(&moved_path, &path).unwrap();
        check_samples(&disk.open_store(), 0..6);
    }
}

#[test]
fn a_stalled_reception_does_not_cost_the_retained_record_that_it_shares() {
    for (node, is_restarted) in [(STATION, false), (SATELLITE, false), (SATELLITE, true)] {
        let (mut disk, sample) = (Disk::new(node), create_sample(0));
        let is_failing = add_read_switch(&mut disk);
        let mut store = disk.open_store();
        let mut stalled = store.begin_reception(sample.to_frame(sample.get_range(), TransferClass::Archive)).unwrap();
        stalled.write_bytes(sample.get_bytes(0..CHUNK_BYTES)).unwrap();
        receive_range(&store, &sample, sample.get_range(), TransferClass::Archive).unwrap();
        is_failing.store(true, Ordering::SeqCst);
        check_sample(&store, &sample).unwrap_err();
        is_failing.store(false, Ordering::SeqCst);
        if node == STATION {
            let _ = receive_sample(&store, &sample);
        }
        let _ = wait_for_callback(|callback| stalled.finish(callback));
        if is_restarted {
            drop(store);
            store = disk.open_store();
        }
        store.retry_retained_records().unwrap();
        check_samples(&store, [0]);
        assert!(store.is_in_custody(sample.alias()).unwrap(), "{node:?}, restarted: {is_restarted}");
    }
}

#[test]
fn zeros_that_a_start_could_not_read_are_no_loss_once_they_are_readable() {
    let mut disk = fill_disk(ROBOT);
    let mut file = fs::File::options().append(true).open(disk.path().join(SEGMENT)).unwrap();
    io::Write::write_all(&mut file, &vec![0; 200_000]).unwrap();
    let is_failing = add_read_switch(&mut disk);
    is_failing.store(true, Ordering::SeqCst);
    let store = disk.open_store();
    store.retry_retained_records().unwrap();
    assert_eq!(store.read_damage_report().unwrap().list_unreported_losses().len(), 5);
    is_failing.store(false, Ordering::SeqCst);
    store.retry_retained_records().unwrap();
    let report = store.read_damage_report().unwrap();
    assert_eq!((report.list_unreported_losses(), report.list_warnings()), (vec![], vec![]));
}

#[test]
fn source_of_a_stream_is_found_past_an_unreadable_record() {
    let (mut disk, failing_end) = (Disk::new(ROBOT), Arc::new(AtomicUsize::new(0)));
    let end = failing_end.clone();
    inject_eio(&mut disk, move |range| range.start < end.load(Ordering::SeqCst) as u64);
    let store = disk.open_store();
    // The index does not hold envelopes of this size.
    let samples = [0, 1].map(|sequence| {
        let metadata = Metadata { properties: format!("{{{:900}}}", ""), ..create_metadata(sequence) };
        Sample::with_metadata(sequence, 10_000, metadata)
    });
    samples.iter().for_each(|sample| drop(put_sample(&store, sample).unwrap()));
    let (stream, mut next_sequence) = (samples[0].alias().stream, 0);
    let expected = Some(samples[0].envelope.header().metadata.source.clone());

    failing_end.store(usize::MAX, Ordering::SeqCst);
    (0..4).for_each(|_| drop(store.read_stream_source(stream, &mut next_sequence).unwrap_err()));
    failing_end.store(4096, Ordering::SeqCst);
    store.read_stream_source(stream, &mut next_sequence).unwrap_err();
    assert_eq!(store.read_stream_source(stream, &mut next_sequence).unwrap(), expected);
}
