//! Small fleets, timing, and a process's resource usage.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cairn_model::fleet::NodeId;
use cairn_testbed::cluster::ClusterNode;
use cairn_testbed::generate::{GenerateOptions, generate_scenario};
use cairn_testbed::scenario::{ContactRow, Scenario};
use reqwest::{Method, RequestBuilder};

const WAIT_TIMEOUT: Duration = Duration::from_secs(300);

/// Returns two robots, a satellite and two stations, with ids in that order, and without contacts or a workload.
pub fn build_small_scenario() -> Result<Scenario> {
    let scenario =
        generate_scenario(&GenerateOptions { robots: 2, satellites: Some(1), stations: 2, ..Default::default() })?;
    Ok(Scenario { contacts: Vec::new(), observations: Vec::new(), visits: Vec::new(), ..scenario })
}

/// Returns a lossless contact that opens after a second and lasts an hour.
pub fn build_contact(node_a: NodeId, node_b: NodeId, rate_bps: u64) -> ContactRow {
    let (start_s, end_s, rate_ab_bps, rate_ba_bps, delay_ms) = (1.0, 3600.0, rate_bps, rate_bps, 15.0);
    ContactRow {
        start_s,
        end_s,
        node_a,
        node_b,
        rate_ab_bps,
        rate_ba_bps,
        is_half_duplex: false,
        delay_ms,
        loss: 0.0,
        is_published: true,
    }
}

/// A cluster must have started, because its clients install the TLS provider that reqwest requires.
pub fn build_http_client() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().tls_certs_only([]).build().expect("the settings are valid")
}

pub fn build_request(node: &ClusterNode, method: Method, path: &str) -> RequestBuilder {
    build_http_client().request(method, format!("{}{path}", node.get_url())).bearer_auth(node.get_token())
}

pub struct Timing {
    pub first_ms: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

impl Timing {
    pub fn new(mut durations: Vec<Duration>) -> Self {
        let first_ms = durations[0].as_secs_f64() * 1e3;
        durations.sort();
        let [p50_ms, p99_ms] =
            [50, 99].map(|percent| durations[(durations.len() * percent).div_ceil(100) - 1].as_secs_f64() * 1e3);
        Self { first_ms, p50_ms, p99_ms }
    }
}

/// Also returns the last body. A latency ends when the client has all of it, before it is parsed.
pub async fn time_request(request: &RequestBuilder, sample_count: usize, pause: Duration) -> Result<(Timing, Vec<u8>)> {
    let (mut durations, mut body) = (Vec::new(), Vec::new());
    for _ in 0..sample_count {
        tokio::time::sleep(pause).await;
        body.clear();
        let started_at = Instant::now();
        let mut response = request.try_clone().context("the body is a stream")?.send().await?.error_for_status()?;
        while let Some(chunk) = response.chunk().await? {
            body.extend_from_slice(&chunk);
        }
        durations.push(started_at.elapsed());
    }
    Ok((Timing::new(durations), body))
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> Result<bool>) -> Result<()> {
    let started_at = Instant::now();
    while !condition().await? {
        ensure!(started_at.elapsed() < WAIT_TIMEOUT, "timed out after {WAIT_TIMEOUT:?} waiting until {description}");
        tokio::time::sleep(started_at.elapsed() / 10).await;
    }
    Ok(())
}

fn get_process_directory(node: &ClusterNode) -> Result<String> {
    Ok(format!("/proc/{}", node.get_pid().context("the node has no process")?))
}

pub fn read_peak_memory_mb(node: &ClusterNode) -> Result<f64> {
    let status = std::fs::read_to_string(get_process_directory(node)? + "/status")?;
    let kibibytes = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1);
    Ok(kibibytes.context("VmHWM is missing")?.parse::<f64>()? * 1024.0 / 1e6)
}

/// Returns the CPU time of all the node's threads, those that have ended too, in steps of 10 ms.
pub fn read_process_cpu_s(node: &ClusterNode) -> Result<f64> {
    let stat = std::fs::read_to_string(get_process_directory(node)? + "/stat")?;
    // `utime` and `stime` are the 12th and 13th fields after the command name.
    let fields = stat.rsplit_once(") ").context("the command name is missing")?.1.split(' ');
    Ok(fields.skip(11).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()? / 100.0)
}

/// Returns the CPU time of the node's existing threads whose names start with `prefix`.
pub fn read_cpu_s(node: &ClusterNode, prefix: &str) -> Result<f64> {
    let read_thread_s = |thread: std::fs::DirEntry| {
        let read_file = |name| std::fs::read_to_string(thread.path().join(name)).ok();
        read_file("comm").filter(|name| name.starts_with(prefix))?;
        Some(read_file("schedstat")?.split(' ').next()?.parse::<f64>().ok()? / 1e9)
    };
    Ok(std::fs::read_dir(get_process_directory(node)? + "/task")?.flatten().filter_map(read_thread_s).sum())
}
