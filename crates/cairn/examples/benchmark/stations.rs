//! Two stations with a large archive: memory, reconciliation and restart.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cairn_client::QueryRequest;
use cairn_model::alias::AliasSet;
use cairn_model::fleet::Role;
use cairn_model::storage::Transaction;
use cairn_node::fleet::Bundle;
use cairn_operator::Operator;
use cairn_store::{Store, StoreConfig};
use cairn_testbed::cluster::{CaptureHistory, Cluster, ClusterNode, ClusterOptions, StateLocation};
use futures_util::{StreamExt, TryStreamExt, stream};
use rand::prelude::*;

use crate::answers::AreaHoldings;
use crate::prefill::{ARGUMENTS_FILE, generate_history};
use crate::support::*;

const STATIONS: [&str; 2] = ["station-0", "station-1"];

#[derive(clap::Args)]
pub struct Arguments {
    state_directory: PathBuf,
    /// Random observations to delete before the start, half of them on each station
    #[arg(long, default_value_t = 30_000)]
    differences: usize,
}

pub async fn measure_stations(arguments: &Arguments, executable: &Path) -> Result<()> {
    let directory = &arguments.state_directory;
    let prefill: crate::prefill::Arguments = serde_json::from_slice(&std::fs::read(directory.join(ARGUMENTS_FILE))?)?;
    ensure!(prefill.second_station, "{} was prefilled without --second-station", directory.display());
    let (mut scenario, history, holders) = generate_history(&prefill)?;
    let archived: Vec<_> = (0..holders.len()).filter(|row| holders[*row].is_archived).collect();
    let deleted: Vec<_> = archived.sample(&mut StdRng::seed_from_u64(1), arguments.differences).copied().collect();
    let deleted: [&[usize]; 2] = deleted.split_at(deleted.len() / 2).into();
    let collect_aliases = |rows: &[usize]| rows.iter().map(|row| history.get_alias(*row)).collect::<AliasSet>();
    for (name, rows) in STATIONS.into_iter().zip(deleted) {
        reset_store(directory, name, &collect_aliases(&archived).difference(&collect_aliases(rows)))?;
    }
    let newest = history.scenario.observations[archived[archived.len() - 1]].position;
    let get_distance = |area: &cairn_model::fleet::Area| {
        (area.bounds.center().x - newest.lon()).hypot(area.bounds.center().y - newest.lat())
    };
    let area = history.scenario.areas.iter().min_by_key(|area| get_distance(area).to_bits()).expect("there are areas");
    let holdings = AreaHoldings::new(&history, area, |row| holders[row].is_archived)?;

    let ids: Vec<_> = scenario.iter_role(Role::Station).collect();
    scenario.contacts = vec![build_contact(ids[0], ids[1], 100_000_000)];
    let (state_location, started_nodes) =
        (StateLocation::Persistent(directory.clone()), Some(STATIONS.map(String::from).into()));
    let cluster =
        Cluster::start(scenario, ClusterOptions { state_location, started_nodes, ..ClusterOptions::new(executable) })
            .await?;
    let stations = STATIONS.map(|name| cluster.get_node(name));

    for label in ["different", "equal"] {
        reconcile_stations(&cluster, label, archived.len() as u64).await?;
    }
    for (station, rows) in stations.into_iter().zip(deleted) {
        check_payloads(station, &history, rows).await?;
    }
    let id = history.build_observation(archived[0])?.0.compute_id()?;
    crate::commands::measure_commands(stations[0], executable, area, &id.to_string()).await?;
    println!("peak memory: {:.0} MB", read_peak_memory_mb(stations[0])?);

    stations[1].kill();
    for age_days in [0, 60] {
        stations[0].set_clock_offset(f64::from(age_days) * 86_400.0)?;
        let duration = time_restart(stations[0], &area.name, &holdings).await?;
        wait_until_idle(stations[0]).await?;
        let (peak_mb, cpu_s) = (read_peak_memory_mb(stations[0])?, read_cpu_s(stations[0], "")?);
        println!(
            "restart {age_days} days later: answer after {duration:.0?}, idle after {cpu_s:.1} s of CPU in {peak_mb:.0} MB"
        );
    }
    Ok(())
}

/// Deletes every payload but `retained`, and the control records of earlier runs.
fn reset_store(state_directory: &Path, name: &str, retained: &AliasSet) -> Result<()> {
    let bundle_directory = Operator::open(&state_directory.join("fleet"))?.get_bundle_directory(name);
    let Bundle { config, id, assembler, .. } = Bundle::load(&bundle_directory)?;
    let (store, state) =
        Store::open(&StoreConfig::new(config.data_directory, id, assembler.get_fleet(), config.storage_bytes))?;
    let deletions = state.held.difference(retained);
    let entries = state.entries.into_iter().map(|(key, _)| (key, None)).collect();
    let transaction = Transaction { entries, to_cache: deletions.clone(), deletions, ..Default::default() };
    let (sender, receiver) = std::sync::mpsc::channel();
    store.commit_transaction(transaction, move |result| drop(sender.send(result)));
    Ok(receiver.recv()??)
}

/// Returns once a station has loaded its planner's index.
pub async fn wait_until_idle(station: &ClusterNode) -> Result<()> {
    let is_idle = async || {
        let cpu_s = read_cpu_s(station, "")?;
        tokio::time::sleep(Duration::from_millis(400)).await;
        Ok((read_cpu_s(station, "")? - cpu_s).abs() < 0.01)
    };
    wait_until("the station is idle", is_idle).await
}

/// Returns the sums over both stations of summary, control and wire bytes, and of the state machine's and all CPU time.
async fn read_totals(cluster: &Cluster) -> Result<[f64; 5]> {
    let mut totals = [0.0; 5];
    totals[2] = cluster.get_emulator().list_traffic().iter().map(|(.., traffic)| traffic.wire_bytes as f64).sum();
    for station in STATIONS.map(|name| cluster.get_node(name)) {
        let counters = station.get_client().get_status().await?.counters;
        totals[0] += counters.summary_bytes_sent as f64;
        totals[1] += counters.control_bytes_sent as f64;
        totals[3] += read_cpu_s(station, "cairn-driver")?;
        totals[4] += read_cpu_s(station, "")?;
    }
    Ok(totals)
}

/// Cuts the link, restores it, and prints the cost until both stations hold `expected_count` and are idle.
async fn reconcile_stations(cluster: &Cluster, label: &str, expected_count: u64) -> Result<()> {
    let stations = STATIONS.map(|name| cluster.get_node(name));
    let set_rate_factor = |factor| {
        for (sender, receiver) in stations.iter().zip(stations.iter().rev()) {
            cluster.get_emulator().override_link(sender.get_id(), receiver.get_id(), |link| link.rate_factor = factor);
        }
    };
    set_rate_factor(0.0);
    for station in stations {
        wait_until("the link is closed", async || Ok(station.get_client().get_status().await?.open_links.is_empty()))
            .await?;
        wait_until_idle(station).await?;
    }
    let (before, started_at) = (read_totals(cluster).await?, Instant::now());
    set_rate_factor(1.0);
    for station in stations {
        let is_complete = async || {
            let status = station.get_client().get_status().await?;
            Ok(status.observation_count == expected_count && !status.catching_up && !status.open_links.is_empty())
        };
        wait_until("the station holds everything", is_complete).await?;
    }
    let duration = started_at.elapsed();
    wait_until_idle(stations[0]).await?;
    let after = read_totals(cluster).await?;
    let [summary, control, wire, core_s, cpu_s] = std::array::from_fn(|index| after[index] - before[index]);
    println!(
        "{label}: {duration:.1?}; bytes: {summary} summaries, {control} control, {wire} wire; \
         CPU: {core_s:.3} s state machines, {cpu_s:.2} s all"
    );
    Ok(())
}

async fn check_payloads(station: &ClusterNode, history: &CaptureHistory, rows: &[usize]) -> Result<()> {
    let check_payload = async |row: &usize| {
        let (client, (header, expected)) = (station.get_client(), history.build_observation(*row)?);
        let observation = client.get_observation(&header.compute_id()?.to_string()).await?;
        ensure!(client.get_payload(&observation.header).await? == expected, "the payload of row {row} has changed");
        Ok(())
    };
    stream::iter(rows).map(Ok).try_for_each_concurrent(16, check_payload).await
}

/// Kills the station, and returns the time from the signal to its first answer, which it checks.
async fn time_restart(station: &ClusterNode, area_name: &str, holdings: &AreaHoldings) -> Result<Duration> {
    let started_at = Instant::now();
    station.kill();
    station.start().await?;
    let answer = station.get_client().query_area(&QueryRequest::for_area(area_name)).await?;
    let duration = started_at.elapsed();
    holdings.check_answer(&answer)?;
    Ok(duration)
}
