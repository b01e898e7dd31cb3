//! Moving payloads to packs, reading them there, and indexing them again.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use cairn_archive::ArchiveSettings;
use cairn_model::footprint::Outline;
use cairn_model::grid::Position;
use cairn_model::item::CHUNK_BYTES;
use cairn_model::observation::Metadata;
use cairn_store::{ListingFilter, Planning, StoreError, check_directory};

use crate::faulty_objects::{Fault, FaultyObjects};
use crate::fixture::*;
use crate::support::*;

#[test]
fn a_station_archives_several_times_its_disk_and_serves_all_of_it() {
    let (disk, objects) = (Disk::with_quota(STATION, STORAGE_BYTES), create_objects());
    let station =
        Station::open_unconnected(&disk, &objects, ArchiveSettings { local_share: 0.5, ..create_settings("station") });
    station.connect_archive().unwrap();
    for batch in 0..20 {
        station.receive_samples(batch * 10..batch * 10 + 10);
        station.pack_everything();
        assert!(measure_disk_bytes(disk.path()) < STORAGE_BYTES * 3 / 4, "after batch {batch}");
    }
    let capacity = station.store.measure_capacity();
    assert!(capacity.packed_bytes > 3 * STORAGE_BYTES && capacity.used_bytes > STORAGE_BYTES / 8, "{capacity:?}");
    station.check_samples(0..200);
    drop(station);
    assert_eq!(check_directory(&disk.config).unwrap().problems, Vec::<String>::new());
    let station = Station::open(&disk, &objects);
    assert_eq!((&station.restored.held, station.store.measure_capacity()), (&create_set(0..200), capacity));
}

#[test]
fn releasing_small_records_frees_the_blocks_that_they_share() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    let station = Station::open(&disk, &objects);
    for sequence in 0..300 {
        receive_sample(&station.store, &Sample::new(sequence, 900)).unwrap();
        if sequence % 7 == 0 || sequence == 299 {
            station.pack_everything();
        }
    }
    assert!(measure_disk_bytes(&disk.path().join("segments")) <= 4 * 4096);
}

#[test]
fn a_packed_payload_takes_one_request_and_a_range_of_it_two() {
    let (disk, objects, sample) = (Disk::new(STATION), create_objects(), create_sample(7));
    let station = Station::open(&disk, &objects);
    station.receive_samples([6, 7]);
    let mut overtaken = station.store.open_payload(sample.alias(), sample.get_range()).unwrap();
    overtaken.read_chunk().unwrap();
    station.pack_everything();
    assert!(overtaken.read_to_end().unwrap() == sample.payload[CHUNK_BYTES as usize..]);
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    objects.set_faults(move || (counter.fetch_add(1, Ordering::SeqCst), Fault::None).1);
    station.check_samples([6]);
    assert_eq!(request_count.swap(0, Ordering::SeqCst), 1);
    check_range(&station.store, &sample, CHUNK_BYTES..sample.get_range().end).unwrap();
    assert_eq!(request_count.load(Ordering::SeqCst), 2);
}

#[test]
fn an_outage_removes_nothing_and_stops_neither_a_start_nor_listings_nor_ingest() {
    for fault in [Fault::RequestLost, Fault::Unmounted] {
        let (disk, objects) = (Disk::new(STATION), create_objects());
        let mut station = Station::open(&disk, &objects);
        station.receive_samples(0..6);
        station.pack_everything();
        objects.set_faults(move || fault);
        for sequence in [6, 7] {
            station.receive_samples([sequence]);
            assert!(matches!(check_sample(&station.store, &create_sample(3)), Err(StoreError::ArchiveUnavailable(_))));
            station.upload_packs(true).unwrap_err();
            station.verify_packs().unwrap_err();
            let page = station.store.list_observations(&ListingFilter::default(), 0, 99).unwrap();
            assert_eq!(page.envelopes.len() as u32, sequence + 1);
            drop(station);
            station = Station::open_unconnected(&disk, &objects, create_settings("station"));
            station.archive.connect_at_start().unwrap();
        }
        objects.set_faults(|| Fault::None);
        station.connect_archive().unwrap();
        station.pack_everything();
        station.check_samples(0..8);
        let notices =
            disk.notices.try_iter().filter(|notice| !matches!(notice, cairn_store::Notice::ReadabilityChanged(_)));
        assert_eq!((notices.count(), station.store.get_used_bytes()), (0, 0));
    }
}

#[test]
fn a_new_disk_indexes_the_packs_without_reading_them() {
    let objects = create_objects();
    let expected = {
        let disk = Disk::with_quota(STATION, STORAGE_BYTES);
        let station = Station::open(&disk, &objects);
        station.receive_samples(0..20);
        station.pack_everything();
        station.store.load_items(&create_set(0..20)).unwrap()
    };
    // With the packs zeroed, only their indexes can supply the rows.
    let zeroed = FaultyObjects::new(objects.inner.fork().into());
    list_names(&zeroed.inner, ".pack").iter().for_each(|name| edit_object(&zeroed.inner, name, |bytes| bytes.fill(0)));
    assert_eq!(Station::open(&Disk::new(STATION), &zeroed).store.load_items(&create_set(0..20)).unwrap(), expected);

    let indexes = list_names(&objects.inner, ".parquet");
    delete_object(&objects.inner, &indexes[0]);
    edit_object(&objects.inner, &indexes[1], |bytes| bytes[100] ^= 1);
    let disk = Disk::new(STATION);
    let station = Station::open(&disk, &objects);
    assert_eq!((&station.restored.held, &station.restored.custody), (&create_set(0..20), &create_set(0..20)));
    station.check_samples(0..20);
    assert_eq!(station.upload_packs(true).unwrap(), Planning::NothingToPack);
}

#[test]
fn an_index_rebuild_uploads_nothing_twice() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    let station =
        Station::open_unconnected(&disk, &objects, ArchiveSettings { local_share: 0.9, ..create_settings("station") });
    station.connect_archive().unwrap();
    station.receive_samples(0..9);
    station.pack_everything();
    drop(station);
    fs::remove_file(disk.path().join("index.sqlite")).unwrap();
    let station = Station::open(&disk, &objects);
    assert!(station.store.get_used_bytes() > 0);
    station.pack_everything();
    assert_eq!((station.store.get_used_bytes(), list_names(&objects.inner, ".pack").len()), (0, 1));
    station.check_samples(0..9);
}

#[test]
fn a_power_loss_before_any_local_step_of_tiering_loses_nothing_and_duplicates_no_pack() {
    let (mut disk, objects) = (Disk::with_quota(STATION, STORAGE_BYTES), create_objects());
    let (images, (sender, object_images)) = (record_crash_images(&mut disk), std::sync::mpsc::channel());
    let (record_images, inner) = (disk.config.fault_injector.clone(), objects.inner.clone());
    disk.config.fault_injector = Arc::new(move |step| {
        let image = inner.fork();
        // There are six images of the disk per step.
        (0..6).for_each(|_| sender.send(image.fork()).unwrap());
        record_images(step)
    });
    let station = Station::open(&disk, &objects);
    station.receive_samples([0, 1]);
    images.try_iter().zip(object_images.try_iter()).for_each(drop);
    station.pack_everything();
    station.store.set_archive_synchronized(true).unwrap();
    let check_image = |((step, image), object_image): ((_, Disk), object_store::memory::InMemory)| {
        let objects = FaultyObjects::new(object_image.into());
        let station = Station::open(&image, &objects);
        assert_eq!(station.restored.held, create_set([0, 1]), "{step:?}");
        station.check_samples([0, 1]);
        station.pack_everything();
        station.check_samples([0, 1]);
        assert_eq!(list_names(&objects.inner, ".pack").len(), 1, "{step:?}");
        assert!(measure_disk_bytes(&image.path().join("segments")) <= 3 * 4096, "{step:?}");
    };
    assert!(images.try_iter().zip(object_images.try_iter()).map(check_image).count() >= 30);
}

#[test]
fn packed_rows_with_long_envelopes_stay_within_the_quota() {
    const STORAGE_BYTES: u64 = 4 << 20;
    let (disk, objects) = (Disk::with_quota(STATION, STORAGE_BYTES), create_objects());
    let station = Station::open(&disk, &objects);
    let create_scan = |sequence| {
        let metadata = Metadata { kind: "terrain_scan".into(), ..create_metadata(sequence) };
        let create_vertex = |index| {
            let (sine, cosine) = (f64::from(index) / 64.0 * std::f64::consts::TAU).sin_cos();
            Position::from_degrees(metadata.position.lat() + 0.0012 * sine, metadata.position.lon() + 0.003 * cosine)
        };
        let outline = Outline::Polygon { rings: vec![(0..64).map(|index| create_vertex(index).unwrap()).collect()] };
        let properties = format!("{{{:700}}}", "");
        Sample::with_metadata(sequence, 900, Metadata { outline: Some(outline), properties, ..metadata })
    };
    let has_room = || {
        let capacity = station.store.measure_capacity();
        capacity.used_bytes + 6144 <= capacity.capacity_bytes
    };
    let mut sequences = 0..;
    while has_room() {
        while has_room() {
            receive_sample(&station.store, &create_scan(sequences.next().unwrap())).unwrap();
        }
        station.pack_everything();
    }
    assert!(sequences.start > 700, "{sequences:?}");
    let disk_bytes = measure_disk_bytes(disk.path());
    assert!(disk_bytes <= STORAGE_BYTES, "{disk_bytes} bytes for {sequences:?}");
}
