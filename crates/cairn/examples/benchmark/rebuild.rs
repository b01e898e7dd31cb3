//! A station that starts without its index or with a damaged one, beside a robot that puts, a satellite and a second station.
//!
//! The archive grows by periods, as in `archive`. Its records and packs are written directly, so the first run of a directory
//! has no index. The second station is empty: it only gives the second receipt.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cairn_archive::write_pack;
use cairn_client::{PutParameters, State};
use cairn_model::chunk::ChunkHashes;
use cairn_model::envelope::Envelope;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::observation::DEFAULT_MEDIA_TYPE;
use cairn_node::fleet::Bundle;
use cairn_store::BuiltPack;
use cairn_testbed::cluster::{CaptureHistory, Cluster, ClusterNode, ClusterOptions, StateLocation};
use cairn_testbed::generate::{GenerateOptions, generate_scenario};
use cairn_testbed::scenario::Scenario;
use rand::prelude::*;
use rayon::prelude::*;

use crate::archive::load_keyrings;
use crate::support::*;

const FILLED_FILE: &str = "filled";
const STATION: &str = "station-0";
/// See docs/formats.md for these three.
const SEGMENT_BYTES: u64 = 16 << 30;
const ALIGNMENT_BYTES: usize = 512;
const PAGE_BYTES: u64 = 4096;
const BATCH_BYTES: usize = 256 << 20;
const CHECKED_PAYLOAD_COUNT: usize = 1000;
const POLL_PERIOD: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, clap::ValueEnum)]
enum Damage {
    /// Times an ordinary start, or an upgrade
    None,
    Lost,
    /// Overwrites --page-count random pages, and marks the index as a read of one would
    Pages,
}

#[derive(clap::Args)]
pub struct Arguments {
    /// It is filled once, with about 1.2 GB per million observations. Later runs need the same sizes
    state_directory: PathBuf,
    #[arg(long, value_enum, default_value_t = Damage::Lost)]
    damage: Damage,
    #[arg(long, default_value_t = 100)]
    page_count: u32,
    #[arg(long, default_value_t = 1)]
    periods: u32,
    /// The default gives 5 million observations
    #[arg(long, default_value_t = 80.0)]
    period_hours: f64,
    #[arg(long, default_value_t = 200)]
    payload_bytes: u32,
    /// An empty directory or s3://BUCKET, for all periods but the last
    #[arg(long)]
    location: Option<String>,
    #[arg(long, default_value_t = 1024)]
    pack_rows: usize,
}

pub async fn measure_rebuild(arguments: &Arguments, executable: &Path) -> Result<()> {
    let (directory, (scenario, mut history)) = (&arguments.state_directory, generate_history(arguments)?);
    let satellite =
        scenario.get_name(scenario.iter_role(Role::Satellite).next().expect("the fleet has one")).to_owned();
    let (peers, is_filled) = (["robot-0", &satellite, "station-1"], directory.join(FILLED_FILE).exists());
    let settings = arguments.location.as_ref().map(|location| serde_json::json!({"location": location}));
    let options = ClusterOptions {
        state_location: StateLocation::Persistent(directory.clone()),
        started_nodes: Some(peers.into_iter().chain((!is_filled).then_some(STATION)).map(String::from).collect()),
        configure_node: Arc::new(move |config| {
            (config.event_log, config.storage_bytes) = (None, 1 << 42);
            config.archive =
                settings.clone().filter(|_| config.name == STATION).and_then(|it| serde_json::from_value(it).ok());
        }),
        ..ClusterOptions::new(executable)
    };
    let cluster = Cluster::start(scenario, options).await?;
    let (station, robot) = (cluster.get_node(STATION), cluster.get_node(peers[0]));
    if !is_filled {
        // The station's first record has its nonce.
        save_observation(robot, &history).await?;
        station.stop().await?;
    }
    for period in 1..=arguments.periods {
        history.advance_period();
        if !is_filled {
            fill_period(station, &history, arguments, arguments.location.is_some() && period < arguments.periods)?;
        }
    }
    fs::write(directory.join(FILLED_FILE), [])?;
    let archived_count = u64::from(arguments.periods) * history.scenario.observations.len() as u64;
    damage_index(
        station.get_data_directory(),
        if is_filled { arguments.damage } else { Damage::Lost },
        arguments.page_count,
    )?;

    let started_at = Instant::now();
    if let Err(error) = station.start().await {
        ensure!(station.get_pid().is_some(), error);
    }
    let mut saving_durations = Vec::new();
    let save_continuously = async {
        loop {
            let put_at = if saving_durations.is_empty() { started_at } else { Instant::now() };
            save_observation(robot, &history).await?;
            saving_durations.push(put_at.elapsed());
        }
    };
    let progress = tokio::select! {
        result = save_continuously => result,
        result = wait_until_whole(station, archived_count, started_at) => result,
    };
    let Progress { first_answer, longest_absence, peak_mb } = progress?;
    let (duration, cpu_s) = (started_at.elapsed(), read_process_cpu_s(station)?);
    // The station would now send its archive to the other.
    peers.iter().for_each(|name| cluster.get_node(name).kill());
    check_payloads(station, &history).await?;
    println!(
        "{archived_count} observations, index {:.2} GB: first answer after {first_answer:.1?}, first save after {:.1?}, \
         {} later saves in at most {:.1?}; whole after {duration:.1?}, {:.0} a second, with a restart of {longest_absence:.1?}; \
         {cpu_s:.0} s of CPU, {peak_mb:.0} MB",
        station.get_data_directory().join("index.sqlite").metadata()?.len() as f64 / 1e9,
        saving_durations.first(),
        saving_durations.len().saturating_sub(1),
        saving_durations.iter().skip(1).max(),
        archived_count as f64 / duration.as_secs_f64(),
    );
    station.stop().await
}

fn generate_history(arguments: &Arguments) -> Result<(Scenario, CaptureHistory)> {
    let options =
        GenerateOptions { satellites: Some(1), stations: 2, hours: arguments.period_hours, ..Default::default() };
    let mut scenario = generate_scenario(&options)?;
    scenario.observations.iter_mut().for_each(|row| row.size_bytes = arguments.payload_bytes);
    let history = CaptureHistory::split_from(&mut scenario);
    let satellite = scenario.iter_role(Role::Satellite).next().expect("the fleet has one");
    let stations = Vec::from_iter(scenario.iter_role(Role::Station));
    let pairs =
        [(NodeId(0), satellite), (satellite, stations[0]), (satellite, stations[1]), (stations[0], stations[1])];
    scenario.contacts = pairs.map(|(node_a, node_b)| build_contact(node_a, node_b, 10_000_000)).into();
    scenario.settings.warmup_s = 0.0;
    Ok((scenario, history))
}

fn fill_period(station: &ClusterNode, history: &CaptureHistory, arguments: &Arguments, is_packed: bool) -> Result<()> {
    let keyrings = load_keyrings(station.get_bundle_directory(), &history.scenario)?;
    let sign_observation = |&row: &usize| {
        let ((header, payload), alias) = (history.build_observation(row)?, history.get_alias(row));
        anyhow::Ok((Envelope::sign(&header, alias, &*keyrings[alias.stream.source().index()])?, payload))
    };
    let rows = Vec::from_iter(0..history.scenario.observations.len());
    if is_packed {
        let bucket = Bundle::load(station.get_bundle_directory())?.config.open_bucket()?;
        return rows.par_chunks(arguments.pack_rows).try_for_each(|rows| {
            let built = BuiltPack::from_observations(rows.iter().map(sign_observation).collect::<Result<Vec<_>>>()?);
            write_pack(&bucket, &built)?.map(drop).context("a pack was altered")
        });
    }
    let batch_row_count = BATCH_BYTES / (arguments.payload_bytes as usize + ALIGNMENT_BYTES);
    rows.chunks(batch_row_count).try_for_each(|rows| {
        append_records(station.get_data_directory(), rows.par_iter().map(sign_observation).collect::<Result<_>>()?)
    })
}

fn append_records(data_directory: &Path, observations: Vec<(Envelope, Vec<u8>)>) -> Result<()> {
    let open_segment = |segment: u64| {
        let path = data_directory.join(format!("segments/{segment:08}"));
        File::options().read(true).write(true).create(true).truncate(false).open(path)
    };
    let (last_segment, mut nonce) = (fs::read_dir(data_directory.join("segments"))?.count() as u64 - 1, [0; 8]);
    open_segment(0)?.read_exact_at(&mut nonce, 0)?;
    let file_bytes = open_segment(last_segment)?.metadata()?.len().next_multiple_of(ALIGNMENT_BYTES as u64);
    let (address, mut bytes) = (last_segment * SEGMENT_BYTES + file_bytes, Vec::new());
    for (envelope, payload) in observations {
        let (record_address, envelope) = (address + bytes.len() as u64, &envelope.as_bytes()[..]);
        let checksum = blake3::Hasher::new().update(&record_address.to_be_bytes()).update(envelope).finalize();
        let (length, hashes) = ((envelope.len() as u16).to_be_bytes(), ChunkHashes::for_payload(&payload));
        for part in [&nonce[..], &[0], &checksum.as_bytes()[..8], &length, envelope, hashes.as_table(), &payload] {
            bytes.extend_from_slice(part);
        }
        bytes.resize(bytes.len().next_multiple_of(ALIGNMENT_BYTES), 0);
    }
    let (first_part, second_part) = bytes.split_at(bytes.len().min((SEGMENT_BYTES - file_bytes) as usize));
    for (segment, offset, part) in [(last_segment, file_bytes, first_part), (last_segment + 1, 0, second_part)] {
        if !part.is_empty() {
            let file = open_segment(segment)?;
            file.write_all_at(part, offset).and_then(|()| file.sync_data())?;
        }
    }
    Ok(())
}

fn damage_index(data_directory: &Path, damage: Damage, damaged_count: u32) -> Result<()> {
    let open_file = |name| File::options().write(true).open(data_directory.join(name));
    match damage {
        Damage::None => {}
        Damage::Lost => ["", "-wal", "-shm"]
            .iter()
            .for_each(|suffix| _ = fs::remove_file(data_directory.join(format!("index.sqlite{suffix}")))),
        Damage::Pages => {
            let (file, mut random) = (open_file("index.sqlite")?, StdRng::seed_from_u64(1));
            let page_count = file.metadata()?.len() / PAGE_BYTES;
            (0..damaged_count)
                .try_for_each(|_| file.write_all_at(&[0x5a; 512], random.random_range(0..page_count) * PAGE_BYTES))?;
            open_file("generation")?.write_all_at(&i64::MAX.to_be_bytes(), 0)?;
        }
    }
    Ok(())
}

/// Returns once the robot has the receipts of both stations for a new observation.
async fn save_observation(robot: &ClusterNode, history: &CaptureHistory) -> Result<()> {
    let (client, metadata) = (robot.get_client(), history.build_observation(0)?.0.metadata);
    let time = client.get_status().await?.time;
    let parameters = PutParameters::new(&metadata.kind, metadata.position.lat(), metadata.position.lon(), time);
    let id = client.put_observation(&parameters, DEFAULT_MEDIA_TYPE, vec![1; 50_000]).await?.id;
    while client.get_explanation(&id).await?.state != State::Saved {
        tokio::time::sleep(POLL_PERIOD).await;
    }
    Ok(())
}

#[derive(Default)]
struct Progress {
    first_answer: Option<Duration>,
    /// After the first answer.
    longest_absence: Duration,
    peak_mb: f64,
}

/// Fails if the station presents a part of its `archived_count` observations as whole.
async fn wait_until_whole(station: &ClusterNode, archived_count: u64, started_at: Instant) -> Result<Progress> {
    let (mut progress, mut answered_at) = (Progress::default(), None::<Instant>);
    loop {
        station.check_process()?;
        progress.peak_mb = progress.peak_mb.max(read_peak_memory_mb(station).unwrap_or(0.0));
        if let Ok(status) = station.get_client().get_status().await {
            progress.first_answer.get_or_insert(started_at.elapsed());
            let absence = answered_at.replace(Instant::now()).map_or(Duration::ZERO, |time| time.elapsed());
            progress.longest_absence = progress.longest_absence.max(absence);
            if status.observation_count >= archived_count {
                return Ok(progress);
            }
            ensure!(
                status.catching_up,
                "the station has {} observations, and is not catching up",
                status.observation_count
            );
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
}

async fn check_payloads(station: &ClusterNode, history: &CaptureHistory) -> Result<()> {
    let (client, mut random) = (station.get_client(), StdRng::seed_from_u64(1));
    for row in (0..CHECKED_PAYLOAD_COUNT).map(|_| random.random_range(0..history.scenario.observations.len())) {
        let (header, expected) = history.build_observation(row)?;
        let observation = client.get_observation(&header.compute_id()?.to_string()).await?;
        ensure!(client.get_payload(&observation.header).await? == expected, "the payload of row {row} has changed");
    }
    Ok(())
}
