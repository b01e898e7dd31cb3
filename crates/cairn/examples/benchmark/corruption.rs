//! The repair of a station whose every payload is corrupt: time, CPU and control bytes.
//!
//! A client reads each payload, so the station finds the damage one payload at a time, while it repairs it.

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Result, ensure};
use cairn_model::fleet::Role;
use cairn_model::transfer::TransferClass;
use cairn_testbed::cluster::{CaptureHistory, Cluster, ClusterNode, ClusterOptions, StateLocation};
use cairn_testbed::generate::{GenerateOptions, generate_scenario};
use cairn_testbed::scenario::{Observation, Scenario};
use futures_util::{StreamExt, stream};

use crate::stations::wait_until_idle;
use crate::support::*;

const STATIONS: [&str; 2] = ["station-0", "station-1"];

#[derive(clap::Args)]
pub struct Arguments {
    /// A new directory
    state_directory: PathBuf,
    #[arg(long, default_value_t = 200_000)]
    payloads: usize,
}

pub async fn measure_repair(arguments: &Arguments, executable: &Path) -> Result<()> {
    let (scenario, history) = generate_history(arguments.payloads)?;
    let select_row = |_| Some(TransferClass::Archive);
    history.prefill_stores(&arguments.state_directory, &scenario, &STATIONS.map(|name| (name, &select_row as _)))?;
    let options = ClusterOptions {
        state_location: StateLocation::Persistent(arguments.state_directory.clone()),
        started_nodes: Some(STATIONS.map(String::from).into()),
        ..ClusterOptions::new(executable)
    };
    let cluster = Cluster::start(scenario, options).await?;
    let stations @ [intact, damaged] = STATIONS.map(|name| cluster.get_node(name));
    wait_until_whole(damaged, arguments.payloads).await?;
    wait_until_idle(intact).await?;
    let ids = damaged.corrupt_payloads(arguments.payloads)?;

    let (before, started_at) = (read_totals(stations).await?, Instant::now());
    let read_payload = async |id: String| {
        let client = damaged.get_client();
        client.get_payload(&client.get_observation(&id).await?.header).await
    };
    stream::iter(&ids).for_each_concurrent(16, async |id| drop(read_payload(id.to_string()).await)).await;
    wait_until_whole(damaged, arguments.payloads).await?;
    let duration = started_at.elapsed();
    let last_id = ids[ids.len() - 1].to_string();
    let is_saved =
        async || Ok(intact.get_client().get_explanation(&last_id).await?.receipted_by.len() == STATIONS.len());
    wait_until("the other station counts the new receipts", is_saved).await?;
    let after = read_totals(stations).await?;
    ensure!(damaged.list_intact_ids()?.len() == ids.len(), "a payload is still corrupt");
    let [control_bytes, core_s] = std::array::from_fn(|index| after[index] - before[index]);
    println!(
        "{} payloads repaired in {duration:.1?}: {control_bytes} control bytes, {core_s:.2} s of CPU in the state machines",
        ids.len()
    );
    Ok(())
}

async fn wait_until_whole(station: &ClusterNode, expected_count: usize) -> Result<()> {
    let is_whole = async || {
        let status = station.get_client().get_status().await?;
        Ok(status.observation_count == expected_count as u64 && !status.catching_up)
    };
    wait_until("the station holds everything", is_whole).await
}

/// Returns the sums over `stations` of control bytes and of the state machine's CPU time.
async fn read_totals(stations: [&ClusterNode; 2]) -> Result<[f64; 2]> {
    let mut totals = [0.0; 2];
    for station in stations {
        totals[0] += station.get_client().get_status().await?.counters.control_bytes_sent as f64;
        totals[1] += read_cpu_s(station, "cairn-driver")?;
    }
    Ok(totals)
}

fn generate_history(payload_count: usize) -> Result<(Scenario, CaptureHistory)> {
    let options = GenerateOptions { robots: 40, satellites: Some(1), stations: 2, hours: 1.0, ..Default::default() };
    let mut scenario = generate_scenario(&options)?;
    let samples = std::mem::take(&mut scenario.observations);
    let build_capture =
        |row: usize| Observation { time_s: row as f64, size_bytes: 200, ..samples[row % samples.len()] };
    scenario.observations = (0..payload_count).map(build_capture).collect();
    scenario.settings.duration_s = payload_count as f64;
    let history = CaptureHistory::split_from(&mut scenario);
    let stations: Vec<_> = scenario.iter_role(Role::Station).collect();
    scenario.contacts = vec![build_contact(stations[0], stations[1], 100_000_000)];
    scenario.settings.warmup_s = 0.0;
    Ok((scenario, history))
}
