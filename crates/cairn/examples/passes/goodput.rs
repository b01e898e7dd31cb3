//! Goodput, CPU and memory of simultaneous passes, on a generated day of captures.

use std::cmp::Reverse;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use cairn_client::Intent;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::grid::Position;
use cairn_model::plan::Beam;
use cairn_model::storage::get_allocated_bytes;
use cairn_model::transfer::TransferClass::{self, Archive, Delivery};
use cairn_node::event_log::NodeEvent;
use cairn_testbed::cluster::{CaptureHistory, Cluster, ClusterOptions, PrefillTarget, StateLocation};
use cairn_testbed::generate::{GenerateOptions, generate_scenario};
use cairn_testbed::scenario::Scenario;
use futures_util::future::try_join_all;
use rand::prelude::*;

use crate::link::LinkArguments;
use crate::measurement::{
    compute_volume_bytes, find_event_s, format_quantiles, read_cpu_s, read_peak_megabytes, read_timed_events,
    verify_run,
};

const PASS_START_S: f64 = 5.0;
/// Each robot declares this many of the most visited areas.
const INTENT_COUNT: usize = 4;
const POPULAR_AREA_COUNT: usize = 40;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 12)]
    robots: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The robots' passes last from this to --max-pass-s, evenly spaced
    #[arg(long, default_value_t = 180.0)]
    pass_s: f64,
    #[arg(long)]
    max_pass_s: Option<f64>,
    /// Each robot's backlog over the volume of its pass
    #[arg(long, default_value_t = 2.0)]
    backlog_factor: f64,
    #[command(flatten)]
    link: LinkArguments,
    /// The robots' downlinks share a beam of this rate
    #[arg(long)]
    beam_mbps: Option<f64>,
    /// As in `cairn cluster run`; times are reported in scenario seconds
    #[arg(long, default_value_t = 1.0)]
    speed: f64,
    /// As in `cairn cluster run`
    #[arg(long, default_value_t = 1.0, conflicts_with = "evicting")]
    payload_scale: f64,
    /// The satellite's cache, a random sample of the day
    #[arg(long, default_value_t = 2.0)]
    cache_gb: f64,
    /// Further observations in the satellite's custody, of 200 bytes each and on ground that no robot asks for
    #[arg(long, default_value_t = 0)]
    filler_items: usize,
    /// Start with the satellite full
    #[arg(long)]
    evicting: bool,
    /// Restrict the satellite to these CPUs, in the notation of taskset
    #[arg(long)]
    satellite_cpus: Option<String>,
    /// Keep the satellite's data here, on a disk of its own; the other nodes' data is in $TMPDIR
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    satellite_directory: PathBuf,
    /// The nodes' [tuning] table, as TOML
    #[arg(long, default_value = "")]
    tuning: String,
}

type Holder = Option<(NodeId, TransferClass)>;

pub async fn measure_goodput(arguments: &Arguments, mut options: ClusterOptions) -> Result<()> {
    let &Arguments { robots, seed, pass_s, .. } = arguments;
    let fleet = GenerateOptions { robots, seed, hours: 24.0, satellites: Some(1), stations: 2, ..Default::default() };
    let (mut scenario, satellite) = (generate_scenario(&fleet)?, NodeId(robots as u16));
    let step_s = (arguments.max_pass_s.unwrap_or(pass_s) - pass_s) / (robots.max(2) - 1) as f64;
    let build_pass = |robot: NodeId| {
        let end_s = PASS_START_S + pass_s + step_s * f64::from(robot.0);
        arguments.link.build_contact(robot, satellite, PASS_START_S..end_s)
    };
    scenario.contacts = scenario.iter_role(Role::Robot).map(build_pass).collect();
    let build_beam = |rate_mbps: f64| (satellite, Beam { down_bps: (rate_mbps * 1e6) as u64, is_multicast: false });
    scenario.beams.extend(arguments.beam_mbps.map(build_beam));
    let mut areas: Vec<_> = (0..scenario.areas.len()).collect();
    areas.sort_by_cached_key(|area| Reverse(scenario.visits.iter().filter(|visit| visit.area == *area).count()));
    areas.truncate(POPULAR_AREA_COUNT.min(robots));

    let (directory, satellite_directory) =
        (tempfile::tempdir()?, tempfile::tempdir_in(&arguments.satellite_directory)?);
    let mut history = CaptureHistory::split_from(&mut scenario);
    let holders = &assign_holders(arguments, &mut scenario, &mut history)?;
    for row in &mut history.scenario.observations {
        row.size_bytes = (f64::from(row.size_bytes) * arguments.payload_scale).ceil() as u32;
    }
    let selectors: Vec<_> = (0..=satellite.0)
        .map(|node| move |row: usize| holders[row].filter(|holder| holder.0.0 == node).map(|holder| holder.1))
        .collect();
    let targets: Vec<PrefillTarget> =
        scenario.nodes.iter().zip(&selectors).map(|(node, select)| (&*node.name, select as _)).collect();
    history.prefill_stores(directory.path(), &scenario, &[])?;
    let data_directory = directory.path().join("fleet/bundles").join(scenario.get_name(satellite)).join("data");
    relocate_directory(&data_directory, satellite_directory.path())?;
    for targets in targets.chunks(64) {
        history.prefill_stores(directory.path(), &scenario, targets)?;
    }

    options.state_location = StateLocation::Persistent(directory.path().into());
    (options.speed, options.payload_scale) = (arguments.speed, arguments.payload_scale);
    let tuning: cairn_core::config::Tuning = toml::from_str(&arguments.tuning)?;
    options.configure_node = std::sync::Arc::new(move |config| config.tuning = tuning.clone());
    options.published_contacts =
        Some(scenario.contacts.iter().map(|pass| arguments.link.publish_contact(pass)).collect());
    let cluster = Cluster::start(scenario, options).await?;
    let passes = &cluster.get_scenario().contacts;
    try_join_all(passes.iter().map(|pass| declare_demand(&cluster, &history, pass.node_a, &areas))).await?;
    run_passes(arguments, &cluster).await?;
    report_goodput(arguments, &cluster)?;
    verify_run(&cluster, (0..=satellite.0).map(NodeId))
}

/// Moves `source` to the empty directory `destination`, and leaves a symbolic link.
fn relocate_directory(source: &Path, destination: &Path) -> Result<()> {
    let status = Command::new("mv").arg("--no-target-directory").args([source, destination]).status()?;
    ensure!(status.success(), "cannot move {} to {}", source.display(), destination.display());
    Ok(std::os::unix::fs::symlink(destination, source)?)
}

/// Gives each robot its newest captures, and the satellite a sample of the others. Returns the holder of each row.
fn assign_holders(arguments: &Arguments, scenario: &mut Scenario, history: &mut CaptureHistory) -> Result<Vec<Holder>> {
    let (rows, satellite) = (&mut history.scenario.observations, scenario.contacts[0].node_b);
    let mut holders = vec![None; rows.len()];
    let factor = arguments.backlog_factor * arguments.link.rate_factor;
    let mut missing_bytes: Vec<_> = scenario.contacts.iter().map(|pass| factor * compute_volume_bytes(pass)).collect();
    for (row, holder) in rows.iter().zip(&mut holders).rev() {
        *holder = (missing_bytes[row.robot.index()] > 0.0).then_some((row.robot, Archive));
        missing_bytes[row.robot.index()] -= f64::from(row.size_bytes);
    }
    let mut others: Vec<_> = rows.iter_mut().zip(&mut holders).filter(|(_, holder)| holder.is_none()).collect();
    ensure!(arguments.filler_items <= others.len(), "--filler-items exceeds the {} captures of a day", others.len());
    others.shuffle(&mut StdRng::seed_from_u64(arguments.seed));
    let (mut filler_bytes, mut cache_bytes) = (0, 0);
    for (index, (row, holder)) in others.into_iter().enumerate() {
        if index < arguments.filler_items {
            (row.size_bytes, row.position) = (200, Position::from_degrees(-row.position.lat(), row.position.lon())?);
            *holder = Some((satellite, Archive));
            filler_bytes += get_allocated_bytes(row.size_bytes);
        } else if (cache_bytes as f64) < arguments.cache_gb * 1e9 {
            *holder = Some((satellite, Delivery));
            cache_bytes += get_allocated_bytes(row.size_bytes);
        }
    }
    if arguments.evicting {
        scenario.nodes[satellite.index()].storage_bytes = (filler_bytes + cache_bytes) / 99 * 100 + 100;
        history.scenario.nodes.clone_from(&scenario.nodes);
    }
    Ok(holders)
}

async fn declare_demand(cluster: &Cluster, history: &CaptureHistory, robot: NodeId, areas: &[usize]) -> Result<()> {
    let (scenario, client) = (cluster.get_scenario(), cluster.get_nodes()[robot.index()].get_client());
    if let Some(row) = history.scenario.observations.iter().rfind(|row| row.robot == robot) {
        client.put_position(cairn_client::Position { lat: row.position.lat(), lon: row.position.lon() }).await?;
    }
    let expected_at = jiff::Timestamp::from_millisecond(scenario.settings.to_timestamp(3600.0))?;
    for area in areas.iter().cycle().skip(robot.index()).take(INTENT_COUNT) {
        let name = &scenario.areas[*area].name;
        client.put_intent(name, &Intent::for_area(name, expected_at)).await?;
    }
    Ok(())
}

async fn run_passes(arguments: &Arguments, cluster: &Cluster) -> Result<()> {
    let (passes, satellite) = (&cluster.get_scenario().contacts, &cluster.get_nodes()[arguments.robots]);
    if let (Some(cpus), Some(pid)) = (&arguments.satellite_cpus, satellite.get_pid()) {
        let output =
            Command::new("taskset").args(["--all-tasks", "--pid", "--cpu-list", cpus, &pid.to_string()]).output()?;
        ensure!(output.status.success(), "taskset refused --satellite-cpus {cpus}");
    }
    arguments.link.apply_conditions(cluster);
    cluster.sleep_until(PASS_START_S).await;
    let (start_cpu_s, end_s) = (read_cpu_s(satellite)?, passes[passes.len() - 1].end_s);
    arguments.link.apply_changes(cluster).await?;
    cluster.sleep_until(end_s).await;
    let core_count = (read_cpu_s(satellite)? - start_cpu_s) * arguments.speed / (end_s - PASS_START_S);
    // The last payloads are being synced.
    cluster.sleep_until(end_s + 2.0).await;
    let status = satellite.get_client().get_status().await?;
    println!(
        "satellite: {core_count:.2} cores, {:.0} MB, {} observations, {} evicted",
        read_peak_megabytes(satellite)?,
        status.observation_count,
        status.removals.evicted
    );
    let robot_megabytes = cluster.get_nodes()[..arguments.robots].iter().map(read_peak_megabytes);
    println!("robot MB: {}", format_quantiles(robot_megabytes.collect::<Result<_>>()?));
    cluster.stop().await
}

fn report_goodput(arguments: &Arguments, cluster: &Cluster) -> Result<()> {
    let passes = &cluster.get_scenario().contacts;
    let satellite = passes[0].node_b;
    let events = (0..=satellite.0).map(|node| read_timed_events(cluster, NodeId(node))).collect::<Result<Vec<_>>>()?;
    let volume_factor = arguments.link.rate_factor * arguments.payload_scale;
    let volume_bytes = volume_factor * passes.iter().map(compute_volume_bytes).sum::<f64>();
    for (name, is_up) in [("up", true), ("down", false)] {
        let (mut percentages, mut delays_s, mut complete_bytes, mut stored_bytes) = (Vec::new(), Vec::new(), 0, 0);
        for pass in passes {
            let sender = if is_up { pass.node_a } else { satellite };
            let (events, mut pass_bytes) = (&events[pass.get_peer(sender).index()], 0);
            for (_, event) in events {
                if let NodeEvent::RangeStored { peer, range, is_complete, is_duplicate: false, .. } = event
                    && *peer == sender
                {
                    stored_bytes += range.len() as u64;
                    pass_bytes += if *is_complete { u64::from(range.end) } else { 0 };
                }
            }
            complete_bytes += pass_bytes;
            percentages.push(100.0 * pass_bytes as f64 / volume_factor / compute_volume_bytes(pass));
            delays_s.push(find_event_s(events, pass, NodeEvent::FirstPayloadReceived { peer: sender }) - pass.start_s);
        }
        let traffic = cluster.get_emulator().list_traffic().into_iter();
        let wire_bytes = traffic.filter(|row| (row.1 != satellite) == is_up).map(|row| row.2.wire_bytes).sum();
        let [complete, stored, wire] =
            [complete_bytes, stored_bytes, wire_bytes].map(|bytes| 100.0 * bytes as f64 / volume_bytes);
        println!("{name}: complete {complete:.2}%, with ranges {stored:.2}%, wire {wire:.2}%");
        println!("  complete % by pass: {}", format_quantiles(percentages));
        println!("  first payload s: {}", format_quantiles(delays_s));
        if let Some(beam_mbps) = arguments.beam_mbps.filter(|_| !is_up) {
            let duration_s = passes[passes.len() - 1].end_s - PASS_START_S;
            let beam_bytes = beam_mbps * 1e6 / 8.0 * duration_s * arguments.payload_scale;
            let [stored, wire] = [stored_bytes, wire_bytes].map(|bytes| 100.0 * bytes as f64 / beam_bytes);
            let traffic = cluster.get_emulator().list_beam_traffic();
            let overflow_count: u64 = traffic.iter().map(|(_, traffic)| traffic.overflow_packet_count).sum();
            println!("beam: with ranges {stored:.2}%, wire {wire:.2}%, {overflow_count} packets overflowed");
        }
    }
    Ok(())
}
