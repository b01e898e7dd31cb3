//! Measures tiering, cold reads and a rebuild beside plain requests to the same object store.
//!
//!     cargo run --release -p cairn-archive --example archive_benchmark -- s3://BUCKET --size-bytes 1000000 --count 1000
//!
//! The location must be empty, and keeps the objects. The local store is in `TMPDIR`.

#[path = "../../cairn-store/tests/store/support.rs"]
mod support;

use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cairn_archive::{Archive, ArchiveSettings, Bucket, Location, Owner, list_packs};
use cairn_model::transfer::TransferClass;
use cairn_store::Store;
use clap::Parser;
use rand::prelude::*;
use support::*;

const PACK_BYTES: usize = 64 << 20;
const PLAIN_THREAD_COUNT: usize = 4;
const READ_COUNT: usize = 200;

#[derive(Parser)]
struct Arguments {
    location: String,
    #[arg(long)]
    size_bytes: u32,
    #[arg(long)]
    count: u32,
}

fn connect_archive(store: &Store, location: &Location) -> Archive {
    let owner = Owner { node: "benchmark".into(), fleet: "benchmark".into() };
    let settings = ArchiveSettings {
        owner,
        local_share: 0.0,
        pack_delay: Duration::ZERO,
        scrub_bytes_per_day: 0,
        scrub_period: Duration::ZERO,
        binding_directories: Vec::new(),
    };
    let archive = Archive::new(store.clone(), Bucket::open(location.clone()).unwrap(), settings);
    archive.connect_at_start().unwrap();
    archive
}

fn fill_store(store: &Store, arguments: &Arguments) {
    let (sender, results) = mpsc::channel();
    for sequence in 0..arguments.count {
        let (sample, sender) = (Sample::new(sequence, arguments.size_bytes), sender.clone());
        let mut writer = store.begin_reception(sample.to_frame(sample.get_range(), TransferClass::Archive)).unwrap();
        writer.write_bytes(&sample.payload).unwrap();
        writer.finish(move |result| sender.send(result.map(drop)).unwrap());
    }
    drop(sender);
    results.iter().for_each(|result| result.unwrap());
}

/// Returns bytes per second, with as many requests of the same size in progress as tiering has.
fn measure_plain_writes(bucket: &Bucket, total_bytes: usize) -> f64 {
    let object_count = (total_bytes / PACK_BYTES / PLAIN_THREAD_COUNT).max(1);
    let (bytes, started_at) = (Bytes::from(vec![7; PACK_BYTES]), Instant::now());
    std::thread::scope(|scope| {
        for thread_index in 0..PLAIN_THREAD_COUNT {
            let bytes = bytes.clone();
            let write_object =
                move |index| bucket.create_object(&format!("plain/{thread_index}-{index}"), bytes.clone()).unwrap();
            scope.spawn(move || (0..object_count).for_each(write_object));
        }
    });
    (PLAIN_THREAD_COUNT * object_count * PACK_BYTES) as f64 / started_at.elapsed().as_secs_f64()
}

/// Alternates the two reads, and prints their medians.
fn measure_reads(store: &Store, bucket: &Bucket, arguments: &Arguments) {
    let (packs, mut rng) = (list_packs(bucket, |_| true).unwrap().packs, StdRng::seed_from_u64(1));
    let size_bytes = u64::from(arguments.size_bytes);
    let (mut cold, mut plain) = (Vec::new(), Vec::new());
    for _ in 0..READ_COUNT {
        let (alias, started_at) = (create_alias(rng.random_range(0..arguments.count)), Instant::now());
        store.open_payload(alias, 0..arguments.size_bytes).unwrap().read_to_end().unwrap();
        cold.push(started_at.elapsed());
        let pack = packs.choose(&mut rng).unwrap();
        let (start, started_at) = (rng.random_range(0..pack.size_bytes.unwrap() - size_bytes), Instant::now());
        bucket.read_range(&pack.get_name(), start..start + size_bytes).unwrap();
        plain.push(started_at.elapsed());
    }
    let [cold, plain] = [cold, plain].map(|mut durations| *durations.select_nth_unstable(READ_COUNT / 2).1);
    println!("cold read {cold:.2?}, plain ranged read {plain:.2?}: {:.2} times", cold.div_duration_f64(plain));
}

fn main() {
    let arguments = Arguments::parse();
    let location = Location::parse(&arguments.location, Path::new(""), None, None).unwrap();
    if let Location::Directory(path) = &location {
        std::fs::create_dir_all(path.join("packs")).unwrap();
    }
    let (disk, bucket) = (Disk::with_quota(STATION, 1 << 40), Bucket::open(location.clone()).unwrap());
    let store = disk.open_store();
    let archive = connect_archive(&store, &location);
    fill_store(&store, &arguments);
    let started_at = Instant::now();
    while archive.plan_packs(true).and_then(|_| archive.upload_packs()).unwrap() {}
    archive.release_packs().unwrap();
    let (duration_s, total_bytes) =
        (started_at.elapsed().as_secs_f64(), arguments.count as usize * arguments.size_bytes as usize);
    let (rate, plain_rate) = (total_bytes as f64 / duration_s / 1e6, measure_plain_writes(&bucket, total_bytes) / 1e6);
    let count = f64::from(arguments.count);
    println!(
        "tiering {rate:.0} MB/s ({:.0} observations/s), plain writes {plain_rate:.0} MB/s: {:.2} times",
        count / duration_s,
        rate / plain_rate
    );
    measure_reads(&store, &bucket, &arguments);

    let new_disk = Disk::with_quota(STATION, 1 << 40);
    let (new_store, started_at) = (new_disk.open_store(), Instant::now());
    connect_archive(&new_store, &location);
    println!("rebuild {:.0} observations/s", count / started_at.elapsed().as_secs_f64());
    assert_eq!(new_store.read_archive_state().unwrap().packed_count, u64::from(arguments.count));
}
