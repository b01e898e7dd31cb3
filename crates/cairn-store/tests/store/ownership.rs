//! A store's identity and lock survive a new copy of its bundle, and signatures tell its fleet's records from others.

use std::fs;
use std::sync::Arc;

use cairn_model::fleet::NodeId;
use cairn_model::item::CHUNK_BYTES;
use cairn_model::record::{Record, RecordKey, RecordKind, Signer};
use cairn_model::storage::Transaction;
use cairn_model::transfer::TransferClass;
use cairn_store::{OwnerFleet, Store, StoreError, check_directory, repair_directory};

use crate::recovery::*;
use crate::support::*;

struct OtherFleetSigner;

impl Signer for OtherFleetSigner {
    fn sign(&self, _: &[u8]) -> [u8; 64] {
        [0; 64]
    }

    fn verify(&self, _: NodeId, _: &[u8], _: &[u8; 64]) -> bool {
        false
    }
}

fn join_fleet(mut disk: Disk) -> Disk {
    disk.config.owner_fleet = Some(OwnerFleet { hash: blake3::hash(b"own"), signer: Arc::new(HashSigner(ROBOT)) });
    disk
}

/// Replaces the identity files by those of a bundle, which have another nonce, as rsync does.
fn copy_bundle_identity(disk: &Disk) {
    let bundle = Disk::new(disk.config.node);
    for name in ["store.json", "store.copy.json"] {
        fs::rename(bundle.path().join(name), disk.path().join(name)).unwrap();
    }
}

#[test]
fn a_running_store_stays_locked_when_its_files_are_replaced() {
    let disk = Disk::new(ROBOT);
    let _store = disk.open_store();
    copy_bundle_identity(&disk);
    for _ in 0..2 {
        assert!(matches!(Store::open(&disk.config), Err(StoreError::Locked(_))));
        assert!(matches!(repair_directory(&disk.config, false), Err(StoreError::Locked(_))));
        let _ = fs::remove_file(disk.path().join("generation"));
    }
}

#[test]
fn a_start_restores_the_identity_that_a_bundle_has_replaced() {
    let disk = join_fleet(fill_disk(ROBOT));
    drop(disk.open_store());
    let expected = fs::read(disk.path().join("store.json")).unwrap();
    copy_bundle_identity(&disk);
    assert_eq!(check_directory(&disk.config).unwrap().problems.len(), 2);
    drop(disk.open_store());
    assert_eq!(fs::read(disk.path().join("store.json")).unwrap(), expected);
}

#[test]
fn a_rebuild_adopts_records_of_several_nonces() {
    let disk = fill_disk(ROBOT);
    copy_bundle_identity(&disk);
    put_sample(&disk.open_store(), &create_sample(4)).unwrap();
    delete_index(&disk);
    let disk = join_fleet(disk);
    let store = disk.open_store();
    check_samples(&store, 0..5);
    assert_eq!(store.read_damage_report().unwrap().list_unreported_losses(), Vec::<String>::new());
}

#[test]
fn the_directory_of_another_fleet_is_refused() {
    let disk = join_fleet(fill_disk(ROBOT));
    let key = RecordKey { kind: RecordKind(0), author: NodeId::OPERATOR, subject: 0 };
    let page = Record::sign(key, 1, b"manifest", &HashSigner(NodeId::OPERATOR)).as_bytes().clone();
    let entries = vec![("page".into(), Some(page))];
    commit_transaction(&disk.open_store(), Transaction { entries, ..Transaction::default() }).unwrap();
    let mut other = disk.config.clone();
    other.owner_fleet = Some(OwnerFleet { hash: blake3::hash(b"other"), signer: Arc::new(OtherFleetSigner) });
    let check_refusal = || {
        copy_bundle_identity(&disk);
        for error in [Store::open(&other).err(), repair_directory(&other, true).err(), check_directory(&other).err()] {
            assert!(error.expect("a refusal").to_string().contains("another fleet"));
        }
    };
    // Release 0.3.0 wrote no owner.json, and the stored manifest tells the fleet.
    fs::remove_file(disk.path().join("owner.json")).unwrap();
    check_refusal();
    drop(disk.open_store());
    delete_index(&disk);
    check_refusal();
    // With neither, the signatures of the records tell.
    fs::remove_file(disk.path().join("owner.json")).unwrap();
    check_refusal();
    check_samples(&disk.open_store(), 0..4);
}

#[test]
fn a_station_or_satellite_refuses_the_records_of_another_fleet_without_an_index() {
    for node in [STATION, SATELLITE] {
        let mut disk = fill_disk(node);
        delete_index(&disk);
        disk.config.owner_fleet = Some(OwnerFleet { hash: blake3::hash(b"other"), signer: Arc::new(OtherFleetSigner) });
        assert!(Store::open(&disk.config).err().expect("a refusal").to_string().contains("another fleet"));
        check_samples(&join_fleet(disk).open_store(), 0..4);
    }
}

/// Leaves the records of `disk` only in the quarantine, as release 0.3.0 did under a wrong nonce.
fn quarantine_all_records(disk: &Disk, is_index_lost: bool) {
    copy_bundle_identity(disk);
    if is_index_lost {
        delete_index(disk)
    } else {
        mark_index_damaged(disk)
    }
    assert!(disk.restore_store().1.held.is_empty());
    assert!(is_in_quarantine(disk, 0));
}

#[test]
fn a_start_takes_intact_records_back_from_the_quarantine() {
    for (node, is_index_lost) in [(ROBOT, false), (ROBOT, true), (STATION, true)] {
        let disk = fill_disk(node);
        quarantine_all_records(&disk, is_index_lost);
        receive_range(&disk.open_store(), &create_sample(1), 0..CHUNK_BYTES, TransferClass::Archive).unwrap();
        let disk = join_fleet(disk);
        for sequence in 4..6 {
            let (store, state) = disk.restore_store();
            assert_eq!((state.custody, state.lost, state.partials), (create_set(0..sequence), vec![], vec![]));
            put_sample(&store, &create_sample(sequence)).unwrap();
            check_samples(&store, 0..=sequence);
            assert_eq!(store.read_damage_report().unwrap().quarantine.allocated_bytes, 0);
        }
    }
}

#[test]
fn the_quarantine_keeps_records_with_a_wrong_payload_or_envelope() {
    let disk = fill_disk(ROBOT);
    let [payload_address, signature_address] = [locate_record(&disk, 1).1 + 7, locate_record(&disk, 2).0 + 40];
    [payload_address, signature_address].iter().for_each(|address| invert_byte(&disk.path().join(SEGMENT), *address));
    quarantine_all_records(&disk, true);
    let disk = join_fleet(disk);
    assert_eq!(disk.restore_store().1.held, create_set([0, 3]));
    assert!(is_in_quarantine(&disk, 1) && is_in_quarantine(&disk, 2) && !is_in_quarantine(&disk, 3));
}

#[test]
fn a_record_with_another_nonce_needs_a_valid_signature() {
    let mut disk = Disk::new(ROBOT);
    disk.config.owner_fleet = Some(OwnerFleet { hash: blake3::hash(b"other"), signer: Arc::new(OtherFleetSigner) });
    drop(disk.open_store());
    fs::copy(fill_disk(ROBOT).path().join(SEGMENT), disk.path().join(SEGMENT)).unwrap();
    delete_index(&disk);
    assert!(disk.restore_store().1.held.is_empty());
}
