//! A seeded search over tiering steps, failed requests, outages, restarts, lost indexes and lost objects.
//!
//! `CAIRN_ARCHIVE_SEEDS` sets the number of seeds.

use std::collections::BTreeSet;
use std::fs;

use cairn_archive::ArchiveSettings;
use cairn_store::{Notice, StoreError};
use rand::prelude::*;

use crate::faulty_objects::Fault;
use crate::fixture::*;
use crate::support::*;

const STEP_COUNT: usize = 60;

fn run_trial(seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    let (disk, objects) = (Disk::with_quota(STATION, STORAGE_BYTES), create_objects());
    let settings = ArchiveSettings { local_share: *[0.0, 0.1].choose(&mut rng).unwrap(), ..create_settings("station") };
    let may_lose_objects = seed.is_multiple_of(2);
    drop(Station::open(&disk, &objects));
    let mut station = Station::open_unconnected(&disk, &objects, settings.clone());
    let (mut acknowledged, mut has_lost_object) = (BTreeSet::new(), false);
    for sequence in 0..STEP_COUNT as u32 {
        // As in the worker, no step runs until the archive is connected.
        let is_connected = station.connect_archive().is_ok();
        match rng.random_range(0..20) {
            0..8 => {
                station.receive_samples([sequence]);
                acknowledged.insert(sequence);
            }
            8..12 if is_connected => drop(station.upload_packs(rng.random())),
            12 if is_connected => drop(station.archive.release_packs()),
            13 if is_connected => drop(station.verify_packs()),
            14 => {
                let result = acknowledged
                    .iter()
                    .choose(&mut rng)
                    .map(|sequence| check_sample(&station.store, &create_sample(*sequence)));
                let is_expected = matches!(result, None | Some(Ok(()) | Err(StoreError::ArchiveUnavailable(_))));
                assert!(is_expected || has_lost_object || !is_connected, "seed {seed}: {result:?}");
            }
            15 | 16 => {
                let mut fault_rng = StdRng::seed_from_u64(rng.random());
                let faults = [Fault::RequestLost, Fault::ResponseLost, Fault::WriteAltered];
                match rng.random_range(0..4) {
                    0 => objects.set_faults(|| Fault::None),
                    1 => objects.set_faults(|| Fault::Unmounted),
                    _ => objects.set_faults(move || *faults.get(fault_rng.random_range(0..20)).unwrap_or(&Fault::None)),
                }
            }
            17 | 18 => {
                drop(station);
                if rng.random_bool(0.2) {
                    fs::write(disk.path().join("generation"), i64::MAX.to_be_bytes()).unwrap();
                }
                station = Station::open_unconnected(&disk, &objects, settings.clone());
            }
            19 if may_lose_objects => {
                if let Some(name) = list_names(&objects.inner, "")
                    .iter()
                    .filter(|name| name.as_ref().starts_with("packs"))
                    .choose(&mut rng)
                {
                    delete_object(&objects.inner, name);
                    has_lost_object |= name.as_ref().ends_with(".pack");
                }
            }
            _ => {}
        }
    }
    objects.set_faults(|| Fault::None);
    drop(station);
    let station = Station::open(&disk, &objects);
    station.verify_packs().unwrap();
    let corrupted_count = disk.notices.try_iter().filter(|notice| matches!(notice, Notice::Corrupted { .. })).count();
    assert!(has_lost_object || corrupted_count == 0, "seed {seed}: an outage removed a payload");
    // Whatever the store still lists must be readable. The rest comes from a peer.
    for sequence in acknowledged.iter().copied() {
        match check_sample(&station.store, &create_sample(sequence)) {
            Err(StoreError::NotHeld(_)) if has_lost_object => station.receive_samples([sequence]),
            result => result.unwrap_or_else(|error| panic!("seed {seed}, sequence {sequence}: {error}")),
        }
    }
    // An altered write may have taken the name of a planned pack.
    while station.upload_packs(true).is_err() {}
    station.pack_everything();
    assert_eq!(station.store.get_used_bytes(), 0, "seed {seed}");
    assert_eq!(station.store.read_archive_state().unwrap().packed_count, acknowledged.len() as u64, "seed {seed}");
    Station::open(&Disk::new(STATION), &objects).check_samples(acknowledged);
}

#[test]
fn no_sequence_of_faults_loses_a_payload_unless_its_pack_is_deleted() {
    let seed_count = std::env::var("CAIRN_ARCHIVE_SEEDS").map_or(16, |text| text.parse().unwrap());
    (0..seed_count).for_each(run_trial);
}
