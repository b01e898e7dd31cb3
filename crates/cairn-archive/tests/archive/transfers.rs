//! Manifests that are damaged, names that are refused, and reads that share a slow link.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::{Arc, Barrier};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cairn_archive::{Bucket, Credentials, Location, ManifestFile, read_newest_manifest};

use crate::faulty_objects::FaultyObjects;
use crate::fixture::*;
use crate::support::*;

fn open_bucket(objects: &Arc<FaultyObjects>) -> Bucket {
    Bucket::with_object_store(Location::Directory(std::env::temp_dir()), objects.clone()).unwrap()
}

#[test]
fn damaged_manifest_is_an_error_unless_an_intact_copy_or_a_newer_one_exists() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    let (archive, bucket) = (Station::open(&disk, &objects).archive, open_bucket(&objects));
    let [old, middle, new] = [7, 8, 9].map(|number| ManifestFile { number, bytes: number.to_string().into() });
    let damage_last_copy = || {
        let name = list_names(&objects.inner, ".records").pop().unwrap();
        edit_object(&objects.inner, &name, |bytes| bytes[0] ^= 1);
        name
    };
    [&old, &middle].into_iter().for_each(|manifest| archive.upload_manifest(manifest).unwrap());
    let name = damage_last_copy();
    let search = read_newest_manifest(&bucket, 0).unwrap();
    assert_eq!(search.files, [old]);
    assert!(search.error.expect("the damage is an error").to_string().contains(name.as_ref()));
    archive.read_newer_manifest(7, drop).unwrap_err();
    archive.read_newer_manifest(8, drop).unwrap();

    archive.upload_manifest(&middle).unwrap();
    let search = read_newest_manifest(&bucket, 0).unwrap();
    assert_eq!((search.files, search.error), (vec![middle], None));
    damage_last_copy();
    archive.upload_manifest(&new).unwrap();
    let search = read_newest_manifest(&bucket, 0).unwrap();
    assert_eq!((search.files, search.error), (vec![new], None));
}

#[test]
fn parallel_reads_of_a_slow_link_outlast_the_timeout_of_one() {
    let objects = create_objects();
    let (bucket, bytes) = (open_bucket(&objects), Bytes::from_iter((0..200_000).map(|index| index as u8)));
    bucket.create_object("slow", bytes.clone()).unwrap();
    // The link carries 100 kB/s, so each read takes 16 s. Its size alone allows 15 s.
    *objects.part_duration.lock() = Some(Duration::from_millis(100));
    let started_at = Instant::now();
    thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| assert_eq!(bucket.read_range("slow", 1..200_000).map(|read| read == bytes[1..]), Ok(true)));
        }
    });
    assert!(started_at.elapsed() > Duration::from_millis(15_500));
}

#[test]
fn read_that_stalls_times_out() {
    let objects = create_objects();
    let bucket = open_bucket(&objects);
    bucket.create_object("stalled", vec![0; 100].into()).unwrap();
    *objects.part_duration.lock() = Some(Duration::from_secs(3600));
    assert_eq!(bucket.read_range("stalled", 0..100).unwrap_err().to_string(), "a request took longer than 15s");
}

/// The server stands for a firewall that has forgotten each connection by its second request.
#[test]
fn request_after_a_pause_uses_none_of_the_idle_connections() {
    const CONNECTION_COUNT: usize = 8;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = Some(format!("http://{}", listener.local_addr().unwrap()).parse().unwrap());
    thread::spawn(move || {
        let barrier = Arc::new(Barrier::new(CONNECTION_COUNT));
        for (index, stream) in listener.incoming().enumerate() {
            let (mut stream, barrier) = (stream.unwrap(), barrier.clone());
            thread::spawn(move || {
                BufReader::new(&stream).lines().map_while(std::io::Result::ok).find(String::is_empty);
                if index < CONNECTION_COUNT {
                    barrier.wait();
                }
                let headers = "Content-Length: 7\r\nETag: \"a\"\r\nLast-Modified: Thu, 01 Jan 2026 00:00:00 GMT";
                stream.write_all(format!("HTTP/1.1 200 OK\r\n{headers}\r\n\r\n").as_bytes())?;
                stream.read(&mut [0])
            });
        }
    });
    let credentials =
        Credentials { access_key_id: "test-id".into(), secret_access_key: "test-key".into(), session_token: None };
    let (bucket, region) = ("north".into(), "us-east-1".into());
    let bucket = Bucket::open(Location::S3 { bucket, endpoint, region, credentials }).unwrap();
    thread::scope(|scope| {
        for _ in 0..CONNECTION_COUNT {
            scope.spawn(|| assert_eq!(bucket.read_size("object"), Ok(7)));
        }
    });
    thread::sleep(Duration::from_secs(11));
    assert_eq!(bucket.read_size("object"), Ok(7));
}

/// Plans one pack for each sample.
fn plan_separately(station: &Station, sequences: std::ops::Range<u32>) {
    for sequence in sequences {
        station.receive_samples([sequence]);
        station.store.plan_pack(1 << 20, true).unwrap();
    }
}

#[test]
fn refused_names_block_no_upload() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    let station = Station::open(&disk, &objects);
    *objects.find_write_error.lock() =
        |name| (name.as_ref().starts_with("packs/") && name.as_ref() < "packs/8").then_some("Permission denied");
    plan_separately(&station, 0..36);
    // The names are random. Each step tries at least one, so the limit is beyond any run of refusals.
    (0..1000).find(|_| matches!(station.archive.upload_packs(), Ok(false))).expect("every plan is uploaded");
    station.archive.release_packs().unwrap();
    assert_eq!(station.store.measure_capacity().packed_count, 36);
    assert_eq!(list_names(&objects.inner, ".pack").len(), 36);
    station.check_samples(0..36);
}

#[test]
fn packs_that_are_written_and_unreadable_block_no_upload() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    let station = Station::open(&disk, &objects);
    plan_separately(&station, 0..6);
    for plan in station.store.list_pack_plans(4).unwrap() {
        let hash = blake3::hash(&station.store.build_pack(&plan).unwrap().bytes).to_hex();
        objects.read_errors.lock().insert(format!("packs/{}/{hash}.pack", &hash[..2]).into(), "Input/output error");
    }
    (0..2).for_each(|_| drop(station.archive.upload_packs()));
    assert_eq!(station.store.list_pack_plans(6).unwrap().len(), 4);
    (0..20).find(|_| matches!(station.archive.upload_packs(), Ok(false))).expect("every plan is uploaded");
    station.archive.release_packs().unwrap();
    assert_eq!(station.store.measure_capacity().packed_count, 6);
    station.check_samples(0..6);
}

#[test]
fn lasting_failure_after_each_write_leaves_few_packs() {
    let (disk, objects) = (Disk::new(STATION), create_objects());
    let station = Station::open(&disk, &objects);
    *objects.find_write_error.lock() = |name| (name.extension() == Some("parquet")).then_some("Permission denied");
    plan_separately(&station, 0..1);
    (0..200).for_each(|_| drop(station.archive.upload_packs().unwrap_err()));
    assert!(list_names(&objects.inner, ".pack").len() <= 4);
}
