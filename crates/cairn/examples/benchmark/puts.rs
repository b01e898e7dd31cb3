//! Puts through HTTP, on the file system of `TMPDIR`.

use std::io::Write;
use std::net::{Ipv6Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Instant;

use anyhow::{Result, ensure};
use cairn_client::{PutParameters, Timestamp};
use cairn_testbed::cluster::{Cluster, ClusterOptions, generate_payload};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::support::*;

/// The payload size, the number of clients, and the number of puts.
const CASES: [(u32, usize, usize); 4] =
    [(50_000, 1, 1500), (50_000, 16, 8000), (1_000_000, 1, 400), (1_000_000, 16, 1200)];
const DTN7_PUT_COUNT: usize = 160;

#[derive(clap::Args)]
pub struct Arguments {
    /// The `dtnd` program of dtn7 0.21, to measure too, with each of its persistent stores
    #[arg(long)]
    dtnd: Option<PathBuf>,
}

pub async fn measure_puts(arguments: &Arguments, executable: &Path) -> Result<()> {
    for (size_bytes, client_count, put_count) in CASES {
        let payload = &*generate_payload(0, size_bytes).leak();
        let raw_rate = measure_raw_writes(payload, client_count, put_count)?;
        let (rate, peak_mb) = measure_cairn(executable, payload, client_count, put_count).await?;
        print!("{size_bytes} B, {client_count} clients: {rate:.0}/s in {peak_mb:.0} MB, raw {raw_rate:.0}/s");
        if let Some(dtnd) = &arguments.dtnd {
            for store in ["sled", "sneakers"] {
                let [acknowledged_rate, stored_rate] = measure_dtn7(dtnd, store, payload, client_count).await?;
                print!(", dtn7 {store} {stored_rate:.0}/s ({acknowledged_rate:.0}/s acknowledged)");
            }
        }
        println!();
    }
    Ok(())
}

/// The roofline: appends to one file, with one sync per round of clients.
fn measure_raw_writes(payload: &[u8], client_count: usize, put_count: usize) -> Result<f64> {
    let (mut file, started_at) = (tempfile::tempfile()?, Instant::now());
    for _ in 0..put_count / client_count {
        (0..client_count).try_for_each(|_| file.write_all(payload))?;
        file.sync_data()?;
    }
    Ok(put_count as f64 / started_at.elapsed().as_secs_f64())
}

/// Returns the puts per second and the node's peak memory, after reading every payload back from the restarted node.
async fn measure_cairn(
    executable: &Path,
    payload: &'static [u8],
    client_count: usize,
    put_count: usize,
) -> Result<(f64, f64)> {
    let cluster = Cluster::start(build_small_scenario()?, ClusterOptions::new(executable)).await?;
    let robot = cluster.get_node("robot-0");
    let (client, started_at) = (robot.get_client(), Instant::now());
    let puts = stream::iter(0..put_count).map(async |index| {
        let required = PutParameters::new("terrain_scan", 68.0 + index as f64 * 2e-4, -150.0, Timestamp::now());
        let parameters = PutParameters { radius_m: Some(120.0), ..required };
        client.put_observation(&parameters, "application/octet-stream", payload).await
    });
    let responses: Vec<_> = puts.buffer_unordered(client_count).try_collect().await?;
    let figures = (put_count as f64 / started_at.elapsed().as_secs_f64(), read_peak_memory_mb(robot)?);
    robot.kill();
    robot.start().await?;
    ensure!(client.get_status().await?.observation_count == put_count as u64);
    let reads = stream::iter(responses).map(Ok).try_for_each_concurrent(8, async |response| {
        let actual = client.get_payload(&client.get_observation(&response.id).await?.header).await?;
        ensure!(actual == payload, "the payload of {} has changed", response.id);
        Ok(())
    });
    reads.await.map(|()| figures)
}

/// Returns the rates at which bundles are acknowledged, and at which they then enter the store.
async fn measure_dtn7(dtnd: &Path, store: &str, payload: &'static [u8], client_count: usize) -> Result<[f64; 2]> {
    let (directory, port) = (tempfile::tempdir()?, TcpListener::bind((Ipv6Addr::LOCALHOST, 0))?.local_addr()?.port());
    let mut command = tokio::process::Command::new(dtnd);
    // Only with `--ipv6` alone does it listen on loopback instead of on every address.
    command.args(["--nodeid", "origin", "--ipv6", "--disable_nd", "--db", store, "--web-port", &port.to_string()]);
    let mut process =
        command.arg("--workdir").arg(directory.path()).stderr(Stdio::null()).kill_on_drop(true).spawn()?;
    let (client, url) = (build_http_client(), format!("http://[::1]:{port}"));
    let list_bundles = async || client.get(format!("{url}/status/store")).send().await?.json::<Vec<String>>().await;
    wait_until("dtnd answers", async || Ok(list_bundles().await.is_ok())).await?;
    let started_at = Instant::now();
    let send_bundle = async |_| {
        let response = client.post(format!("{url}/send?dst=dtn://station/archive")).body(payload).send().await?;
        response.error_for_status()?.bytes().await.map(drop)
    };
    stream::iter(0..DTN7_PUT_COUNT).map(Ok).try_for_each_concurrent(client_count, send_bundle).await?;
    let acknowledged_after = started_at.elapsed();
    wait_until("dtnd lists every bundle", async || Ok(list_bundles().await?.len() == DTN7_PUT_COUNT)).await?;
    let durations = [acknowledged_after, started_at.elapsed()];
    process.kill().await?;
    Ok(durations.map(|duration| DTN7_PUT_COUNT as f64 / duration.as_secs_f64()))
}
