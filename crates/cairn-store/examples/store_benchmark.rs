//! Measures the store on the file system of `TMPDIR`. docs/benchmarks.md lists the commands and results.

#[path = "../tests/store/support.rs"]
mod support;

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use cairn_model::alias::Alias;
use cairn_model::envelope::Envelope;
use cairn_model::fleet::NodeId;
use cairn_model::frame::Frame;
use cairn_model::grid::{Position, Region, Resolution, compute_coverage};
use cairn_model::observation::Metadata;
use cairn_model::storage::{Transaction, get_allocated_bytes, get_capacity_bytes};
use cairn_model::transfer::TransferClass;
use cairn_store::{ListingFilter, ReceptionWriter, Store, StoreConfig};
use clap::Parser;
use rand::prelude::*;
use support::*;

const RUN_DURATION: Duration = Duration::from_millis(1500);
const VALLEY_ITEM_COUNT: u32 = 3000;

#[derive(Parser)]
enum Command {
    /// A station's synced receptions into segments, against one file per payload and against raw synced writes.
    Layouts,
    /// 400 interleaved receptions on a full satellite, with eviction.
    Ingest,
    /// Fills a store with one-byte payloads, then replaces this process, without closing the store, by `reopen`.
    Fill {
        item_count: u32,
        /// 0 for a robot, 2 for a station.
        node: u16,
    },
    /// Times recovery and queries on the result of `fill`, and deletes it.
    #[command(hide = true)]
    Reopen { directory: PathBuf, node: u16 },
}

/// Returns the calls per second that `thread_count` threads complete. Each call gets a distinct number.
fn measure_rate(thread_count: usize, operation: impl Fn(u32) + Sync) -> f64 {
    let (count, start) = (AtomicU32::new(0), Instant::now());
    let run_operations = || {
        while start.elapsed() < RUN_DURATION {
            operation(count.fetch_add(1, Ordering::Relaxed));
        }
    };
    std::thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_operations))));
    f64::from(count.into_inner()) / start.elapsed().as_secs_f64()
}

fn replace_alias(frame: &Frame, alias: Alias) -> Frame {
    Frame { envelope: Envelope::sign(frame.envelope.header(), alias, &HashSigner(ROBOT)).unwrap(), ..frame.clone() }
}

fn measure_layouts(size_bytes: u32, client_count: usize) {
    let (disk, sample) = (Disk::with_quota(STATION, 64 << 30), Sample::new(0, size_bytes));
    let (store, frame) = (disk.open_store(), sample.to_frame(sample.get_range(), TransferClass::Archive));
    let store_rate = measure_rate(client_count, |sequence| {
        let mut writer = store.begin_reception(replace_alias(&frame, create_alias(sequence))).unwrap();
        writer.write_bytes(&sample.payload).unwrap();
        wait_for_callback(|callback| writer.finish(callback)).unwrap();
    });
    assert_eq!(store.scrub_payloads(u64::MAX).unwrap().corrupt_count, 0);
    drop((store, disk));

    let directory = tempfile::tempdir().unwrap();
    let file_rate = measure_rate(client_count, |sequence| {
        let mut file = File::create(directory.path().join(sequence.to_string())).unwrap();
        file.write_all(&sample.payload).and_then(|()| file.sync_data()).unwrap();
        File::open(&directory).unwrap().sync_all().unwrap();
    });
    drop(directory);

    let file = tempfile::tempfile().unwrap();
    let write_group =
        |_| (0..client_count).try_for_each(|_| (&file).write_all(&sample.payload)).and(file.sync_data()).unwrap();
    let raw_rate = client_count as f64 * measure_rate(1, write_group);
    println!(
        "{size_bytes} B, {client_count} clients: store {store_rate:.0}/s, files {file_rate:.0}/s, raw {raw_rate:.0}/s"
    );
}

fn measure_ingest() {
    const STORAGE_BYTES: u64 = 2 << 30;
    const TOTAL_BYTES: u64 = 4 * STORAGE_BYTES;
    let (disk, mut rng) = (Disk::with_quota(SATELLITE, STORAGE_BYTES), StdRng::seed_from_u64(1));
    let (store, (sender, stored_items)) = (disk.open_store(), mpsc::channel());
    // Log-uniform sizes from 50 KB to 5 MB. Receptions share these payloads, so that the peak memory is the store's.
    let samples =
        [0, 1, 2, 3, 4, 5, 6].map(|index| Sample::new(index, (5e4 * 100_f64.powf(index as f64 / 6.0)) as u32));
    let frames = samples.each_ref().map(|sample| sample.to_frame(sample.get_range(), TransferClass::Delivery));
    let mut receptions: Vec<(ReceptionWriter, &[u8])> = Vec::new();
    let (mut held, mut free_bytes, mut stored_bytes) = (Vec::new(), get_capacity_bytes(STORAGE_BYTES), 0);
    let (mut sequences, start) = (0.., Instant::now());
    while stored_bytes < TOTAL_BYTES {
        let indexes: Vec<usize> = (receptions.len()..400).map(|_| rng.random_range(0..samples.len())).collect();
        let needed_bytes = indexes.iter().map(|index| get_allocated_bytes(frames[*index].range.end)).sum();
        let mut eviction = Transaction::default();
        while free_bytes < needed_bytes {
            let (alias, size_bytes) = held.swap_remove(rng.random_range(0..held.len()));
            eviction.deletions.insert(alias);
            free_bytes += get_allocated_bytes(size_bytes);
        }
        free_bytes -= needed_bytes;
        store.commit_transaction(eviction, Result::unwrap);
        for (index, alias) in indexes.into_iter().zip(sequences.by_ref().map(create_alias)) {
            let frame = replace_alias(&frames[index], alias);
            receptions.push((store.begin_reception(frame).unwrap(), &samples[index].payload));
        }
        for (writer, rest) in &mut receptions {
            writer.write_bytes(rest.split_off(..rest.len().min(8400)).unwrap()).unwrap();
        }
        for (writer, _) in receptions.extract_if(.., |(_, rest)| rest.is_empty()) {
            let sender = sender.clone();
            writer.finish(move |result| drop(sender.send(result.unwrap().item)));
        }
        for item in stored_items.try_iter() {
            stored_bytes += u64::from(item.size_bytes);
            held.push((item.alias, item.size_bytes));
        }
    }
    println!("ingest with eviction: {:.0} MB/s", stored_bytes as f64 / 1e6 / start.elapsed().as_secs_f64());
    let apparent_bytes = disk.path().join("segments/00000000").metadata().unwrap().len();
    let [allocated, apparent] =
        [measure_disk_bytes(disk.path()), apparent_bytes].map(|bytes| bytes as f64 / STORAGE_BYTES as f64);
    println!("share of storage_bytes: allocated {allocated:.3}, apparent {apparent:.3}");
    let report = print_duration("scrub of 2 GB", 1, || store.scrub_payloads(u64::MAX).unwrap());
    assert_eq!(report.corrupt_count, 0);
}

fn get_valley_position(valley: u32) -> Position {
    Position { lat_e7: 600_000_000 + (valley % 60 * 2_000_000) as i32, lon_e7: (valley / 60 * 5_000_000) as i32 }
}

fn fill_store(item_count: u32, node: NodeId) {
    let (disk, mut rng) = (Disk::with_quota(node, 1 << 40), StdRng::seed_from_u64(1));
    let (store, start) = (disk.open_store(), Instant::now());
    let (permits, returned_permits) = mpsc::channel();
    for sequence in 0..item_count {
        let Position { lat_e7, lon_e7 } = get_valley_position(sequence % (item_count / VALLEY_ITEM_COUNT).max(1));
        let [lat_e7, lon_e7] = [lat_e7, lon_e7].map(|centre| centre + rng.random_range(-300_000..300_000));
        let metadata = Metadata { position: Position { lat_e7, lon_e7 }, ..create_metadata(sequence) };
        let (sample, permits) = (Sample::with_metadata(sequence, 1, metadata), permits.clone());
        let mut writer = store.begin_reception(sample.to_frame(0..1, TransferClass::Archive)).unwrap();
        writer.write_bytes(&sample.payload).unwrap();
        writer.finish(move |result| permits.send(result).unwrap());
        if sequence >= 8000 {
            returned_permits.recv().unwrap().unwrap();
        }
    }
    commit_transaction(&store, Transaction::default()).unwrap();
    let (rate, disk_bytes) = (f64::from(item_count) / start.elapsed().as_secs_f64(), measure_disk_bytes(disk.path()));
    println!("fill: {rate:.0} items/s, {} disk bytes per item", disk_bytes / u64::from(item_count));
    print_peak_memory();
    let mut command = std::process::Command::new(std::env::current_exe().unwrap());
    panic!("{}", command.arg("reopen").arg(disk.path()).arg(node.0.to_string()).exec());
}

fn print_duration<T>(name: &str, run_count: usize, operation: impl Fn() -> T) -> T {
    let (mut durations, mut output) = (Vec::new(), None);
    for _ in 0..run_count {
        let start = Instant::now();
        output = Some(operation());
        durations.push(start.elapsed());
    }
    let first = durations[0];
    durations.sort();
    println!("{name}: first {first:.2?}, median of {run_count} {:.2?}", durations[run_count / 2]);
    output.unwrap()
}

fn measure_reads(directory: &Path, node: NodeId) {
    let config = StoreConfig::new(directory, node, create_fleet(), 1 << 40);
    let (store, state) = print_duration("open after a crash", 1, || Store::open(&config).unwrap());
    let region: Region = compute_coverage(get_valley_position(0), 5000.0, Resolution::Ten).iter().collect();
    let items = print_duration("valley query", 101, || store.find_items(&region, |_| true).unwrap());
    assert_eq!(items.len() as u64, state.held.len().div_ceil((state.held.len() / u64::from(VALLEY_ITEM_COUNT)).max(1)));
    println!("the valley has {} of {} items", items.len(), state.held.len());
    print_duration("300 envelopes", 101, || {
        store.read_envelopes(items.iter().take(300).map(|item| item.alias)).unwrap()
    });
    print_duration("load of 10,000 items", 5, || store.load_items(&create_set(0..10_000)).unwrap());
    print_duration("page of 1,000", 11, || store.list_observations(&ListingFilter::default(), 0, 1000).unwrap());
    let filter = ListingFilter { source: Some(SATELLITE), ..ListingFilter::default() };
    print_duration("listing without a match", 1, || store.list_observations(&filter, 0, 1000).unwrap());
    drop(store);
    fs::remove_dir_all(directory).unwrap();
}

fn print_peak_memory() {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    println!("peak memory: {}", status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim());
}

fn main() {
    match Command::parse() {
        Command::Layouts => {
            for (size_bytes, client_count) in [(10_000, 16), (50_000, 1), (50_000, 16), (1_000_000, 1), (1_000_000, 16)]
            {
                measure_layouts(size_bytes, client_count);
            }
        }
        Command::Ingest => measure_ingest(),
        Command::Fill { item_count, node } => fill_store(item_count, NodeId(node)),
        Command::Reopen { directory, node } => measure_reads(&directory, NodeId(node)),
    }
    print_peak_memory();
}
