//! No start, rebuild or repair destroys an acknowledged byte or hides a loss.

use std::fs;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use cairn_model::fleet::NodeId;
use cairn_model::item::CHUNK_BYTES;
use cairn_model::storage::{LostPayload, Transaction};
use cairn_model::transfer::TransferClass;
use cairn_store::{Inspector, Store, StoreError, check_directory, repair_directory};
use rand::prelude::*;

use crate::support::*;

pub const SEGMENT: &str = "segments/00000000";
pub const SIZE_BYTES: u32 = 2 * CHUNK_BYTES + 900;

pub fn create_sample(sequence: u32) -> Sample {
    Sample::new(sequence, SIZE_BYTES)
}

pub fn describe_loss(sequence: u32) -> LostPayload {
    let sample = create_sample(sequence);
    LostPayload { alias: sample.alias(), id_prefix: Some(sample.envelope.id().to_prefix()) }
}

/// Returns a closed store with samples 0 to 3 in custody, and one control record.
pub fn fill_disk(node: NodeId) -> Disk {
    let disk = Disk::new(node);
    let store = disk.open_store();
    (0..4).for_each(|sequence| drop(put_sample(&store, &create_sample(sequence)).unwrap()));
    let entries = vec![("key".into(), Some("value".into()))];
    commit_transaction(&store, Transaction { entries, ..Transaction::default() }).unwrap();
    disk
}

/// Returns the addresses of the first byte of the record of `sequence`, and of its payload.
pub fn locate_record(disk: &Disk, sequence: u32) -> (u64, u64) {
    let (inspector, sample) = (Inspector::open(disk.path()).unwrap(), create_sample(sequence));
    let payload = inspector.list_payloads().unwrap().into_iter().find(|payload| payload.alias == sample.alias());
    let payload_address = inspector.locate_byte(&payload.unwrap(), 0).1;
    (payload_address - 19 - 3 * 32 - sample.envelope.as_bytes().len() as u64, payload_address)
}

pub fn zero_sector(disk: &Disk, address: u64) {
    let file = fs::File::options().write(true).open(disk.path().join(SEGMENT)).unwrap();
    file.write_all_at(&[0; 512], address).unwrap();
}

pub fn delete_index(disk: &Disk) {
    for name in ["index.sqlite", "index.sqlite-wal", "index.sqlite-shm"] {
        let _ = fs::remove_file(disk.path().join(name));
    }
}

/// Makes the next start rebuild the index, as a read that meets a damaged page does.
pub fn mark_index_damaged(disk: &Disk) {
    fs::write(disk.path().join("generation"), i64::MAX.to_be_bytes()).unwrap();
}

fn fail_reads(disk: &mut Disk, sector: Range<u64>) {
    disk.config.read_fault_injector = Some(Arc::new(move |range| {
        let is_hit = range.start < sector.end && sector.start < range.end;
        if is_hit { Err(io::Error::from_raw_os_error(libc::EIO)) } else { Ok(()) }
    }));
}

pub fn check_samples(store: &Store, sequences: impl IntoIterator<Item = u32>) {
    sequences.into_iter().for_each(|sequence| check_sample(store, &create_sample(sequence)).unwrap());
}

/// Returns whether a file in the quarantine has the last chunks of the payload of `sequence`.
pub fn is_in_quarantine(disk: &Disk, sequence: u32) -> bool {
    let expected = create_sample(sequence).payload.split_off(CHUNK_BYTES as usize);
    let mut files = fs::read_dir(disk.path().join("quarantine")).unwrap();
    files.any(|entry| fs::read(entry.unwrap().path()).unwrap().windows(expected.len()).any(|bytes| bytes == expected))
}

#[test]
fn a_rebuild_quarantines_a_damaged_sole_copy_and_reports_it_until_acknowledged() {
    for damage_index in [delete_index, mark_index_damaged] {
        for is_zeroed in [false, true] {
            let disk = fill_disk(ROBOT);
            let address = locate_record(&disk, 1).1.next_multiple_of(512);
            if is_zeroed {
                zero_sector(&disk, address)
            } else {
                invert_byte(&disk.path().join(SEGMENT), address)
            }
            damage_index(&disk);
            for _ in 0..2 {
                let (store, state) = disk.restore_store();
                assert_eq!((state.custody, state.lost), (create_set([0, 2, 3]), vec![describe_loss(1)]));
                check_samples(&store, [0, 2, 3]);
            }
            assert!(is_in_quarantine(&disk, 1));
            let transaction = Transaction { acknowledged_losses: create_set([1]), ..Transaction::default() };
            commit_transaction(&disk.open_store(), transaction).unwrap();
            assert_eq!(disk.restore_store().1.lost, []);
        }
    }
}

#[test]
fn a_record_without_a_head_is_quarantined_and_named_if_the_index_knew_it() {
    let damages: [fn(&Disk); 3] = [|_| {}, mark_index_damaged, delete_index];
    for (index, damage_index) in damages.into_iter().enumerate() {
        let disk = fill_disk(ROBOT);
        zero_sector(&disk, locate_record(&disk, 2).0);
        damage_index(&disk);
        let (store, state) = disk.restore_store();
        check_samples(&store, [0, 1, 3]);
        assert!(is_in_quarantine(&disk, 2));
        let quarantine = store.read_damage_report().unwrap().quarantine;
        let is_index_lost = index == 2;
        assert_eq!(state.lost, if is_index_lost { vec![] } else { vec![describe_loss(2)] });
        assert_eq!(quarantine.unidentified_files.len(), usize::from(is_index_lost));
        assert_eq!(quarantine.are_control_records_lost, is_index_lost);
    }
}

#[test]
fn a_rebuild_recovers_records_whose_nonce_or_chunk_hashes_are_damaged() {
    for node in [ROBOT, STATION] {
        let disk = fill_disk(node);
        invert_byte(&disk.path().join(SEGMENT), locate_record(&disk, 1).0 + 3);
        invert_byte(&disk.path().join(SEGMENT), locate_record(&disk, 2).1 - 1);
        delete_index(&disk);
        check_samples(&disk.open_store(), 0..4);
    }
}

#[test]
fn a_rebuild_keeps_the_chunks_of_partial_payloads() {
    let disk = Disk::new(SATELLITE);
    let store = disk.open_store();
    receive_range(&store, &create_sample(0), CHUNK_BYTES..2 * CHUNK_BYTES, TransferClass::Archive).unwrap();
    receive_range(&store, &create_sample(1), 0..CHUNK_BYTES, TransferClass::Delivery).unwrap();
    drop(store);
    let expected = disk.restore_store().1;
    delete_index(&disk);
    let (store, state) = disk.restore_store();
    assert_eq!((state.partials, state.custody), (expected.partials, create_set([0])));
    assert!(
        receive_range(&store, &create_sample(1), CHUNK_BYTES..SIZE_BYTES, TransferClass::Spare).unwrap().is_complete
    );
    check_samples(&store, [1]);
}

#[test]
fn an_unreadable_sector_costs_one_record_which_returns_once_it_is_readable() {
    for node in [ROBOT, STATION] {
        for is_in_head in [false, true] {
            let mut disk = fill_disk(node);
            let (head_address, payload_address) = locate_record(&disk, 1);
            let address = if is_in_head { head_address } else { payload_address.next_multiple_of(512) + 4096 };
            fail_reads(&mut disk, address..address + 512);
            mark_index_damaged(&disk);
            for sequence in [8, 9] {
                let (store, state) = disk.restore_store();
                check_samples(&store, [0, 2, 3]);
                assert!(!state.held.contains(create_alias(1)));
                assert_eq!(state.lost, if node == ROBOT { vec![describe_loss(1)] } else { vec![] });
                assert!(store.read_damage_report().unwrap().retained_bytes > u64::from(CHUNK_BYTES));
                // A new record must not take the damaged one's space.
                put_sample(&store, &Sample::new(sequence, 900)).unwrap();
            }
            disk.config.read_fault_injector = None;
            let (store, state) = disk.restore_store();
            check_samples(&store, 0..4);
            assert_eq!((state.lost.len(), store.read_damage_report().unwrap().retained_bytes), (0, 0));
        }
    }
}

#[test]
fn a_running_robot_keeps_and_reports_an_unreadable_sole_copy() {
    let mut disk = fill_disk(ROBOT);
    let address = locate_record(&disk, 1).1 + 9000;
    fail_reads(&mut disk, address..address + 1);
    let store = disk.open_store();
    assert_eq!(store.scrub_payloads(u64::MAX).unwrap().verified_count, 3);
    let report = store.read_damage_report().unwrap();
    assert_eq!(report.unreadable_id_prefixes, [describe_loss(1).id_prefix.unwrap()]);
    assert!(store.is_in_custody(create_alias(1)).unwrap());
}

#[test]
fn a_start_finds_a_missing_truncated_or_zeroed_segment() {
    for node in [ROBOT, STATION] {
        for damage in ["deleted", "directory deleted", "truncated", "zeroed"] {
            let disk = fill_disk(node);
            let path = disk.path().join(SEGMENT);
            let kept_count = if damage == "truncated" { 2 } else { 0 };
            match damage {
                "deleted" => fs::remove_file(&path).unwrap(),
                "directory deleted" => fs::remove_dir_all(path.parent().unwrap()).unwrap(),
                "zeroed" => fs::write(&path, vec![0; path.metadata().unwrap().len() as usize]).unwrap(),
                _ => {
                    fs::File::options().write(true).open(&path).unwrap().set_len(locate_record(&disk, 2).1 + 9).unwrap()
                }
            }
            let (store, state) = disk.restore_store();
            assert_eq!((state.held, state.entries.len()), (create_set(0..kept_count), 1), "{damage}");
            let expected_lost: Vec<_> = (kept_count..4).filter(|_| node == ROBOT).map(describe_loss).collect();
            assert_eq!(state.lost, expected_lost, "{damage}");
            assert_eq!(
                store.list_observations(&Default::default(), 0, 9).unwrap().envelopes.len(),
                kept_count as usize
            );
            (kept_count..4).for_each(|sequence| drop(put_sample(&store, &create_sample(sequence)).unwrap()));
            drop(store);
            let (store, state) = disk.restore_store();
            check_samples(&store, 0..4);
            assert_eq!(state.lost, []);
        }
    }
}

#[test]
fn a_repair_adopts_a_segment_that_was_restored_after_a_start_without_it() {
    let disk = fill_disk(STATION);
    let (path, moved_path) = (disk.path().join(SEGMENT), disk.path().join("moved"));
    fs::rename(&path, &moved_path).unwrap();
    assert!(disk.restore_store().1.held.is_empty());
    fs::rename(&moved_path, &path).unwrap();
    assert_eq!(repair_directory(&disk.config, false).unwrap().verified_count, 4);
    check_samples(&disk.open_store(), 0..4);
}

#[test]
fn an_older_index_destroys_no_record_that_has_reused_its_addresses() {
    let (disk, backup) = (Disk::new(ROBOT), tempfile::tempdir().unwrap());
    (0..3).for_each(|sequence| drop(receive_sample(&disk.open_store(), &Sample::new(sequence, 50_000)).unwrap()));
    copy_directory(disk.path(), backup.path());
    delete_aliases(&disk.open_store(), create_set(0..3)).unwrap();
    (4..6).for_each(|sequence| drop(put_sample(&disk.open_store(), &create_sample(sequence)).unwrap()));
    for name in ["index.sqlite", "generation"] {
        fs::copy(backup.path().join(name), disk.path().join(name)).unwrap();
    }
    let (store, state) = disk.restore_store();
    assert_eq!((state.held, state.lost), (create_set(4..6), vec![]));
    check_samples(&store, 4..6);
}

#[test]
fn an_interrupted_rebuild_loses_neither_control_records_nor_damaged_bytes() {
    for failing_index in 0.. {
        let mut disk = fill_disk(ROBOT);
        zero_sector(&disk, locate_record(&disk, 1).0);
        mark_index_damaged(&disk);
        let step_count = AtomicUsize::new(0);
        let is_failing = move || step_count.fetch_add(1, Ordering::SeqCst) == failing_index;
        disk.config.fault_injector =
            Arc::new(move |_| if is_failing() { Err(io::Error::other("injected")) } else { Ok(()) });
        if Store::open(&disk.config).is_ok() {
            assert!(failing_index > 6);
            break;
        }
        let (store, state) = disk.restore_store();
        assert_eq!((state.entries.len(), state.lost), (1, vec![describe_loss(1)]), "step {failing_index}");
        assert!(is_in_quarantine(&disk, 1));
        check_samples(&store, [0, 2, 3]);
    }
}

#[test]
fn any_damage_to_one_identity_file_is_repaired_by_the_next_start() {
    let disk = fill_disk(ROBOT);
    for name in ["store.json", "store.copy.json"] {
        let path = disk.path().join(name);
        let intact = fs::read(&path).unwrap();
        let flip_bit = |offset: usize| {
            let mut bytes = intact.clone();
            bytes[offset] ^= 1;
            Some(bytes)
        };
        for damaged in (0..intact.len()).step_by(2).map(flip_bit).chain([Some(Vec::new()), None]) {
            damaged.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
            assert_eq!(disk.restore_store().1.custody, create_set(0..4));
            assert_eq!(fs::read(&path).unwrap(), intact);
        }
    }
}

#[test]
fn without_an_identity_or_an_index_the_records_supply_the_nonce() {
    let first_format = r#"{"format":1,"node":"robot-0","role":"robot","nonce":12345}"#;
    for content in [first_format, ""] {
        let disk = fill_disk(ROBOT);
        fs::remove_file(disk.path().join("store.copy.json")).unwrap();
        fs::write(disk.path().join("store.json"), content).unwrap();
        delete_index(&disk);
        if content.is_empty() {
            assert!(matches!(Store::open(&disk.config), Err(StoreError::IdentityDamaged { .. })));
            assert_eq!(check_directory(&disk.config).unwrap().problems.len(), 2);
            assert_eq!(repair_directory(&disk.config, false).unwrap().verified_count, 4);
        }
        check_samples(&disk.open_store(), 0..4);
        assert_eq!(check_directory(&disk.config).unwrap().problems, Vec::<String>::new());
    }
}

#[test]
fn no_damage_to_a_page_of_the_index_changes_what_a_store_holds_or_lists() {
    for node in [ROBOT, STATION] {
        let disk = Disk::new(node);
        let store = disk.open_store();
        (0..40).for_each(|sequence| drop(put_sample(&store, &Sample::new(sequence, 9)).unwrap()));
        drop(store);
        let read_contents = |disk: &Disk| {
            let (store, state) = disk.restore_store();
            let listed = store.list_observations(&Default::default(), 0, 99).unwrap().envelopes;
            (store.load_items(&create_set(0..64)).unwrap(), listed, state.held, state.custody, state.lost)
        };
        let expected = read_contents(&disk);
        let intact = fs::read(disk.path().join("index.sqlite")).unwrap();
        let mut rng = StdRng::seed_from_u64(1);
        for page_offset in (0..intact.len()).step_by(4096) {
            // Rows are at the end of a page, before its 16-byte trailer.
            let offset = page_offset + rng.random_range(4040..4080);
            for mask in [1 << rng.random_range(0..8), 0b11] {
                let (image, mut damaged) = (Disk::new(node), intact.clone());
                copy_directory(disk.path(), image.path());
                damaged[offset] ^= mask;
                fs::write(image.path().join("index.sqlite"), damaged).unwrap();
                assert_eq!(check_directory(&image.config).unwrap().problems.len(), 1, "offset {offset}");
                assert!(read_contents(&image) == expected, "offset {offset}, mask {mask}");
            }
        }
    }
}

#[test]
fn a_start_after_a_kill_takes_its_commits_from_the_log_and_so_does_a_plain_sqlite() {
    let (disk, image) = (fill_disk(ROBOT), Disk::new(ROBOT));
    let store = disk.open_store();
    for index in 0..50_u8 {
        let entries = vec![(vec![index].into(), Some(vec![index; 3000].into()))];
        commit_transaction(&store, Transaction { entries, ..Transaction::default() }).unwrap();
    }
    copy_directory(disk.path(), image.path());
    let connection = rusqlite::Connection::open(image.path().join("index.sqlite")).unwrap();
    connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
    drop(connection);
    assert_eq!(check_directory(&image.config).unwrap().problems, Vec::<String>::new());
    assert_eq!(image.restore_store().1.entries.len(), 51);
}

#[test]
fn a_sparse_copy_gets_its_reserved_blocks_back() {
    let (disk, image) = (fill_disk(ROBOT), Disk::new(ROBOT));
    copy_directory(disk.path(), image.path());
    assert_eq!(measure_disk_bytes(&image.path().join("ballast")), 0);
    drop(image.open_store());
    assert!(measure_disk_bytes(&image.path().join("ballast")) > 1 << 20);
}

#[test]
fn a_loss_that_nothing_can_name_is_still_reported() {
    let read_report = |disk: &Disk| disk.open_store().read_damage_report().unwrap();
    let mut unreadable_head = fill_disk(ROBOT);
    fail_reads(&mut unreadable_head, 0..512);
    delete_index(&unreadable_head);
    assert_eq!(read_report(&unreadable_head).list_unreported_losses(), ["unidentified-0"]);

    let emptied = fill_disk(ROBOT);
    fs::remove_file(emptied.path().join(SEGMENT)).unwrap();
    delete_index(&emptied);
    assert!(read_report(&emptied).quarantine.are_control_records_lost);

    let (disk, without_log) = (fill_disk(ROBOT), Disk::new(ROBOT));
    let store = disk.open_store();
    commit_transaction(&store, Transaction { entries: vec![("key".into(), None)], ..Transaction::default() }).unwrap();
    copy_directory(disk.path(), without_log.path());
    fs::remove_file(without_log.path().join("index.sqlite-wal")).unwrap();
    assert!(read_report(&without_log).quarantine.are_control_records_lost);
}
