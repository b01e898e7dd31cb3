//! A station whose archive is in packs: memory, restart time, ingest rate and a valley's query.
//!
//! The archive grows by periods, at the full fleet's rate of observations. Every period repeats the captures of the
//! first, so a valley's history grows with the archive. Packs are written directly, and the store indexes them as in a
//! rebuild. The real node, the fleet's only station, then retires the streams. A later run reuses the directory.

use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cairn_archive::write_pack;
use cairn_client::QueryRequest;
use cairn_model::alias::{Alias, StreamId};
use cairn_model::chunk::ChunkHashes;
use cairn_model::envelope::Envelope;
use cairn_model::fleet::Role;
use cairn_model::frame::Frame;
use cairn_model::observation::Header;
use cairn_model::transfer::TransferClass;
use cairn_node::fleet::{Bundle, Keyring};
use cairn_store::{BuiltPack, Store, StoreConfig};
use cairn_testbed::cluster::{CaptureHistory, Cluster, ClusterNode, ClusterOptions, StateLocation};
use cairn_testbed::generate::{GenerateOptions, generate_scenario};
use cairn_testbed::scenario::Scenario;
use futures_util::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use reqwest::Method;

use crate::restarts::wait_for_retirement;
use crate::support::*;

const PERIOD_COUNT_FILE: &str = "period_count";
const DAY_S: f64 = 86_400.0;
/// A stream retires a cycle after its last receipt.
const CYCLE_S: f64 = 8.0;
const PACK_ROW_COUNT: usize = 16_384;
const BATCH_ROW_COUNT: usize = 48 * PACK_ROW_COUNT;
const FILL_CACHE_BYTES: u64 = 4 << 30;
const SAMPLE_COUNT: usize = 3;
const QUERIED_AREA_COUNT: usize = 200;
const IMPORTED_COUNT: usize = 30_000;
const CONCURRENT_IMPORT_COUNT: usize = 64;

#[derive(clap::Args)]
pub struct Arguments {
    /// Each million observations takes about 0.5 GB here
    state_directory: PathBuf,
    /// An empty directory or s3://BUCKET, which takes about as much
    location: String,
    #[arg(long, default_value_t = 1)]
    periods: u32,
    /// The default gives 5 million observations
    #[arg(long, default_value_t = 80.0)]
    period_hours: f64,
}

pub async fn measure_archive(arguments: &Arguments, executable: &Path) -> Result<()> {
    let (directory, (scenario, mut history)) = (&arguments.state_directory, generate_history(arguments)?);
    let [satellite, station] = [Role::Satellite, Role::Station]
        .map(|role| scenario.get_name(scenario.iter_role(role).next().expect("the fleet has one")).to_owned());
    let settings = serde_json::json!({"location": arguments.location, "local_share": 0.0, "pack_delay_s": 1});
    let options = ClusterOptions {
        state_location: StateLocation::Persistent(directory.clone()),
        started_nodes: Some(vec![satellite, station.clone()]),
        configure_node: Arc::new(move |config| {
            (config.event_log, config.storage_bytes) = (None, 1 << 40);
            config.archive = serde_json::from_value(settings.clone()).ok().filter(|_| config.name.contains("station"));
        }),
        ..ClusterOptions::new(executable)
    };
    let count_path = directory.join(PERIOD_COUNT_FILE);
    let stored_period_count = std::fs::read_to_string(&count_path).map_or(Ok(0), |text| text.parse())?;
    if stored_period_count == 0 {
        // The station claims the empty location.
        Cluster::start(scenario.clone(), options.clone()).await?.stop().await?;
    }
    for period in 1..=arguments.periods {
        history.advance_period();
        if period > stored_period_count {
            let started_at = Instant::now();
            fill_archive(&directory.join("fleet/bundles").join(&station), &history)?;
            std::fs::write(&count_path, period.to_string())?;
            println!("period {period}: packed and indexed in {:.0?}", started_at.elapsed());
        }
    }
    let cluster = Cluster::start(scenario, options).await?;
    let station = cluster.get_node(&station);
    wait_for_retirement(station).await?;
    station.set_clock_offset(f64::from(arguments.periods) * history.scenario.settings.duration_s)?;
    for is_cached in [true, false] {
        for _ in 0..SAMPLE_COUNT {
            measure_station(station, &history, is_cached).await?;
        }
    }
    Ok(())
}

pub fn load_keyrings(bundle_directory: &Path, scenario: &Scenario) -> Result<Vec<Arc<Keyring>>> {
    scenario
        .nodes
        .par_iter()
        .map(|node| Ok(Bundle::load(&bundle_directory.with_file_name(&node.name))?.keyring))
        .collect()
}

/// Writes the next batch of packs while the store indexes the previous one.
fn fill_archive(bundle_directory: &Path, history: &CaptureHistory) -> Result<()> {
    let Bundle { config, id, assembler, .. } = Bundle::load(bundle_directory)?;
    let (bucket, keyrings) = (config.open_bucket()?, load_keyrings(bundle_directory, &history.scenario)?);
    let config = StoreConfig::new(config.data_directory, id, assembler.get_fleet(), config.storage_bytes);
    let (store, _) = Store::open(&StoreConfig { index_cache_bytes: FILL_CACHE_BYTES, ..config })?;
    let sign_observation = |&row: &usize| {
        let ((header, payload), alias) = (history.build_observation(row)?, history.get_alias(row));
        Ok((Envelope::sign(&header, alias, &*keyrings[alias.stream.source().index()])?, payload))
    };
    let upload_rows = |rows: &[usize]| {
        let built = BuiltPack::from_observations(rows.iter().map(sign_observation).collect::<Result<Vec<_>>>()?);
        Ok(store.prepare_pack(write_pack(&bucket, &built)?.context("a pack was altered")?, built.entries))
    };
    let (rows, (sender, batches)) = (Vec::from_iter(0..history.scenario.observations.len()), mpsc::sync_channel(0));
    std::thread::scope(|scope| {
        let upload_batch =
            move |rows: &[usize]| rows.par_chunks(PACK_ROW_COUNT).map(upload_rows).collect::<Result<Vec<_>>>();
        scope.spawn(move || rows.chunks(BATCH_ROW_COUNT).try_for_each(|rows| sender.send(upload_batch(rows)).ok()));
        batches.into_iter().try_for_each(|packs| anyhow::Ok(store.adopt_packs(packs?)?))
    })?;
    // `write_pack` has read each of them back.
    let (packs, now) = (store.list_due_packs(1..=i64::MAX, u32::MAX)?, jiff::Timestamp::now().as_millisecond());
    Ok(packs.iter().try_for_each(|pack| store.record_verification(pack.number, now, None))?)
}

fn generate_history(arguments: &Arguments) -> Result<(Scenario, CaptureHistory)> {
    let options =
        GenerateOptions { satellites: Some(1), stations: 1, hours: arguments.period_hours, ..Default::default() };
    let mut scenario = generate_scenario(&options)?;
    scenario.observations.iter_mut().for_each(|row| row.size_bytes = 8);
    let history = CaptureHistory::split_from(&mut scenario);
    let [satellite, station] =
        [Role::Satellite, Role::Station].map(|role| scenario.iter_role(role).next().expect("the fleet has one"));
    scenario.contacts = vec![build_contact(satellite, station, 10_000_000)];
    scenario.settings.cycle_s = CYCLE_S;
    scenario.settings.warmup_s = 0.0;
    Ok((scenario, history))
}

/// Fails only if the number of local payloads stops changing.
async fn wait_for_packs(station: &ClusterNode) -> Result<()> {
    let count_local_payloads = async || {
        let status = station.get_client().get_status().await?;
        anyhow::Ok(status.observation_count - status.archive.map_or(0, |archive| archive.packed_count))
    };
    loop {
        let previous_count = count_local_payloads().await?;
        if previous_count == 0 {
            return Ok(());
        }
        wait_until("a pack is released", async || Ok(count_local_payloads().await? != previous_count)).await?;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// Reads the whole index into the page cache, or drops it from there.
fn set_index_cached(station: &ClusterNode, is_cached: bool) -> Result<u64> {
    let mut file = std::fs::File::open(station.get_data_directory().join("index.sqlite"))?;
    file.sync_all()?;
    if is_cached {
        std::io::copy(&mut file, &mut std::io::sink())?;
    } else {
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(file.metadata()?.len())
}

async fn measure_station(station: &ClusterNode, history: &CaptureHistory, is_cached: bool) -> Result<()> {
    wait_for_packs(station).await?;
    station.kill();
    let index_gb = set_index_cached(station, is_cached)? as f64 / 1e9;
    let started_at = Instant::now();
    station.start().await?;
    let observation_count = station.get_client().get_status().await?.observation_count;
    let start_duration = started_at.elapsed();
    let is_idle = async || {
        let cpu_s = read_cpu_s(station, "")?;
        tokio::time::sleep(Duration::from_secs(1)).await;
        Ok((read_cpu_s(station, "")? - cpu_s).abs() < 0.2)
    };
    wait_until("the station is idle", is_idle).await?;
    let (memory_mb, idle_duration) = (read_peak_memory_mb(station)?, started_at.elapsed());
    let settings = &history.scenario.settings;
    let since = jiff::Timestamp::from_millisecond(settings.to_timestamp(settings.duration_s - 3.0 * DAY_S))?;
    let recent_queries = describe_queries(station, history, Some(since)).await?;
    let default_queries = describe_queries(station, history, None).await?;
    let import_rate = measure_import_rate(station, build_import_bodies(station, history, IMPORTED_COUNT)?).await?;
    println!(
        "{observation_count} observations, index {index_gb:.2} GB, cached {is_cached}: start {start_duration:.0?}, \
         idle after {idle_duration:.0?}; \
         memory {memory_mb:.0} MB idle, {:.0} MB at the end; ingest {import_rate:.0}/s; query of 3 days \
         {recent_queries}; default query {default_queries}",
        read_peak_memory_mb(station)?
    );
    Ok(())
}

/// Returns the mean duration and size of the answers for a sample of valleys.
async fn describe_queries(
    station: &ClusterNode,
    history: &CaptureHistory,
    since: Option<jiff::Timestamp>,
) -> Result<String> {
    let (mut total_ms, mut total_bytes) = (0.0, 0);
    for area in history.scenario.areas.iter().take(QUERIED_AREA_COUNT) {
        let query = QueryRequest { since, ..QueryRequest::for_area(&area.name) };
        let request = build_request(station, Method::POST, "/v1/query").json(&query);
        let (timing, body) = time_request(&request, 1, Duration::ZERO).await?;
        total_ms += timing.first_ms;
        total_bytes += body.len();
    }
    Ok(format!("{:.1} ms for {} KB", total_ms / QUERIED_AREA_COUNT as f64, total_bytes / QUERIED_AREA_COUNT / 1000))
}

/// Returns new observations with the metadata of the last `count` rows of `history`, as bodies of imports.
pub fn build_import_bodies(station: &ClusterNode, history: &CaptureHistory, count: usize) -> Result<Vec<Bytes>> {
    let scenario = &history.scenario;
    let keyrings = load_keyrings(station.get_bundle_directory(), scenario)?;
    let (nonce, row_count) = (rand::random::<u64>(), scenario.observations.len());
    let build_body = |row| {
        let (robot, payload) = (history.get_alias(row).stream.source(), nonce.to_be_bytes());
        let header = Header::for_payload(history.build_observation(row)?.0.metadata, &payload);
        let alias = Alias { stream: StreamId::new(robot, nonce >> 16), ..history.get_alias(row) };
        let envelope = Envelope::sign(&header, alias, &*keyrings[robot.index()])?;
        let (range, hashes) = (0..header.size_bytes, ChunkHashes::for_payload(&payload));
        let frame = Frame { envelope, range, class: TransferClass::Replication, hashes };
        Ok(Bytes::from([&frame.encode()[..], &payload].concat()))
    };
    (row_count - count..row_count).into_par_iter().map(build_body).collect()
}

/// Returns the observations per second that the station verifies and syncs through its API.
pub async fn measure_import_rate(station: &ClusterNode, bodies: Vec<Bytes>) -> Result<f64> {
    let import_body = async |body| {
        ensure!(station.get_client().import_observation(body).await?, "the station already held a new observation");
        Ok(())
    };
    let (count, started_at) = (bodies.len(), Instant::now());
    stream::iter(bodies).map(Ok).try_for_each_concurrent(CONCURRENT_IMPORT_COUNT, import_body).await?;
    Ok(count as f64 / started_at.elapsed().as_secs_f64())
}
