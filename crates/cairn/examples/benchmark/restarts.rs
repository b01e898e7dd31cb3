//! A station after many restarts of its robots: start time, memory, and control bytes in a pass.
//!
//! Each robot makes one capture per start. The station receives them a month at a time, signs and retires their
//! streams itself, and is measured after each month. It is the fleet's only station, so that one disk
//! holds the benchmark.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;
use cairn_model::fleet::Role;
use cairn_model::transfer::TransferClass;
use cairn_testbed::cluster::{CaptureHistory, Cluster, ClusterNode, ClusterOptions, StateLocation};
use cairn_testbed::generate::{GenerateOptions, generate_scenario};
use cairn_testbed::scenario::{Observation, Scenario};

use crate::stations::wait_until_idle;
use crate::support::*;

const ROBOT_COUNT: usize = 400;
const STARTS_PER_DAY: usize = 50;
const BATCH_ROW_COUNT: usize = 30 * ROBOT_COUNT * STARTS_PER_DAY;
/// The history ends this long ago. A station indexes recent captures and sends their headers, with or without restarts,
/// which would show in the last months only.
const HISTORY_AGE_DAYS: usize = 120;
const SAMPLE_COUNT: usize = 3;
const DAY_S: f64 = 86_400.0;
/// A stream retires a cycle after its last receipt.
const CYCLE_S: f64 = 8.0;

#[derive(clap::Args)]
pub struct Arguments {
    /// A new directory. Each day takes about 25 MB
    state_directory: PathBuf,
    /// The age of the fleet
    #[arg(long, default_value_t = 365)]
    days: usize,
    /// Make the same captures without any restart, for comparison
    #[arg(long)]
    no_restarts: bool,
}

pub async fn measure_restarts(arguments: &Arguments, executable: &Path) -> Result<()> {
    let (scenario, history) = generate_history(arguments)?;
    let [satellite, station] = [Role::Satellite, Role::Station]
        .map(|role| scenario.get_name(scenario.iter_role(role).next().expect("the fleet has one")).to_owned());
    let options = ClusterOptions {
        state_location: StateLocation::Persistent(arguments.state_directory.clone()),
        started_nodes: Some(vec![satellite.clone(), station.clone()]),
        ..ClusterOptions::new(executable)
    };
    for first_row in (0..history.scenario.observations.len()).step_by(BATCH_ROW_COUNT) {
        let select_row =
            |row| (first_row..first_row + BATCH_ROW_COUNT).contains(&row).then_some(TransferClass::Archive);
        history.prefill_stores(&arguments.state_directory, &scenario, &[(&station, &select_row)])?;
        let cluster = Cluster::start(scenario.clone(), options.clone()).await?;
        let station = cluster.get_node(&station);
        wait_for_retirement(station).await?;
        for _ in 0..SAMPLE_COUNT {
            measure_start(station).await?;
        }
        measure_pass(station, cluster.get_node(&satellite)).await?;
    }
    Ok(())
}

/// Fails only if the number of live streams stops changing.
pub async fn wait_for_retirement(station: &ClusterNode) -> Result<()> {
    let count_live_streams = async || anyhow::Ok(station.get_client().get_status().await?.live_stream_count);
    loop {
        let previous_count = count_live_streams().await?;
        if previous_count == 0 {
            return Ok(());
        }
        wait_until("a stream retires", async || Ok(count_live_streams().await? != previous_count)).await?;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

async fn measure_start(station: &ClusterNode) -> Result<()> {
    station.kill();
    let started_at = Instant::now();
    station.start().await?;
    let observation_count = station.get_client().get_status().await?.observation_count;
    let start_duration = started_at.elapsed();
    wait_until("the station has a link", async || Ok(!station.get_client().get_status().await?.catching_up)).await?;
    tokio::time::sleep(Duration::from_secs(3)).await;
    wait_until_idle(station).await?;
    let control_bytes = station.get_client().get_status().await?.counters.control_bytes_sent;
    println!(
        "{observation_count} observations: start {start_duration:.0?}, peak memory {:.0} MB, {control_bytes} control \
         bytes to the satellite",
        read_peak_memory_mb(station)?
    );
    Ok(())
}

/// The first pass after the station's own start also carries its incarnations record. This measures a later one.
async fn measure_pass(station: &ClusterNode, satellite: &ClusterNode) -> Result<()> {
    let read_control_bytes = async || anyhow::Ok(station.get_client().get_status().await?.counters.control_bytes_sent);
    satellite.kill();
    let previous_bytes = read_control_bytes().await?;
    satellite.start().await?;
    let has_link = async || Ok(!satellite.get_client().get_status().await?.open_links.is_empty());
    wait_until("the satellite has a link", has_link).await?;
    tokio::time::sleep(Duration::from_secs(3)).await;
    wait_until_idle(station).await?;
    println!("a later pass: {} control bytes to the satellite", read_control_bytes().await? - previous_bytes);
    Ok(())
}

fn generate_history(arguments: &Arguments) -> Result<(Scenario, CaptureHistory)> {
    let options = GenerateOptions {
        robots: ROBOT_COUNT as _,
        satellites: Some(1),
        stations: 1,
        hours: 1.0,
        ..Default::default()
    };
    let mut scenario = generate_scenario(&options)?;
    let samples = std::mem::take(&mut scenario.observations);
    let robots: Vec<_> = scenario.iter_role(Role::Robot).collect();
    let build_capture = |row: usize| Observation {
        time_s: row as f64 * DAY_S / (ROBOT_COUNT * STARTS_PER_DAY) as f64,
        robot: robots[row % ROBOT_COUNT],
        size_bytes: 8,
        ..samples[row % samples.len()]
    };
    scenario.observations = (0..arguments.days * ROBOT_COUNT * STARTS_PER_DAY).map(build_capture).collect();
    scenario.settings.duration_s = (arguments.days + HISTORY_AGE_DAYS) as f64 * DAY_S;
    let history = CaptureHistory::split_from(&mut scenario);
    let [satellite, station] =
        [Role::Satellite, Role::Station].map(|role| scenario.iter_role(role).next().expect("one each"));
    scenario.contacts = vec![build_contact(satellite, station, 10_000_000)];
    scenario.settings.cycle_s = CYCLE_S;
    scenario.settings.warmup_s = 0.0;
    Ok((scenario, if arguments.no_restarts { history } else { history.with_restart_per_capture() }))
}
