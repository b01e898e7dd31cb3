//! Requests to a node that holds the long history of one valley.

mod history;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use cairn_model::fleet::Role;
use cairn_model::transfer::TransferClass::Delivery;
use cairn_testbed::cluster::{CaptureHistory, Cluster, ClusterNode, ClusterOptions, StateLocation};
use cairn_testbed::scenario::ContactRow;
use rand::prelude::*;
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};

use self::history::{HALF_SIZE_M, Mix, build_rectangle, build_scenario, draw_track, to_degrees};
use crate::archive::{build_import_bodies, measure_import_rate};
use crate::support::*;

const FILLED_FILE: &str = "filled";
/// A row ends early after this time.
const MAX_ROW_DURATION: Duration = Duration::from_secs(6);
const IMPORTED_COUNT: usize = 30_000;
const COSTLY_CLIENT_COUNT: usize = 6;

#[derive(clap::Args)]
pub struct Arguments {
    /// It is filled once, with about 1.2 GB per million observations. Later runs need the same arguments
    state_directory: PathBuf,
    /// Observations of the busy valley. Its neighbour has a tenth of that
    #[arg(long, default_value_t = 2_000_000)]
    observations: usize,
    #[arg(long, default_value_t = 240.0)]
    days: f64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    mix: Mix,
    /// The node that holds them: station-0 or robot-0
    #[arg(long, default_value = "station-0")]
    node: String,
    /// Measure only the rows whose names contain one of these texts
    #[arg(long, default_value = "", value_delimiter = ',')]
    filter: Vec<String>,
    /// Requests per row
    #[arg(long, default_value_t = 200)]
    sample_count: usize,
}

struct Bench<'a> {
    arguments: &'a Arguments,
    node: &'a ClusterNode,
    client: reqwest::Client,
}

impl Bench<'_> {
    fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.client.request(method, format!("{}{path}", self.node.get_url())).bearer_auth(self.node.get_token())
    }

    fn build_query(&self, body: &Value) -> RequestBuilder {
        self.build_request(Method::POST, "/v1/query").json(body)
    }

    fn is_selected(&self, name: &str) -> bool {
        self.arguments.filter.iter().any(|text| name.contains(text))
    }

    /// Prints the times of successive requests, and how far they raise the node's memory.
    async fn measure_row(&self, name: &str, mut build_request: impl FnMut() -> RequestBuilder) -> Result<()> {
        if !self.is_selected(name) {
            return Ok(());
        }
        // This resets the peak to the present size.
        std::fs::write(format!("/proc/{}/clear_refs", self.node.get_pid().context("the node has no process")?), "5")?;
        let (initial_mb, initial_cpu_s) = (read_peak_memory_mb(self.node)?, read_process_cpu_s(self.node)?);
        let (row_started_at, mut durations, mut failure_count) = (Instant::now(), Vec::new(), 0);
        while durations.len() < self.arguments.sample_count && row_started_at.elapsed() < MAX_ROW_DURATION {
            let (request, started_at) = (build_request(), Instant::now());
            let mut response = request.send().await?;
            while response.chunk().await?.is_some() {}
            durations.push(started_at.elapsed());
            failure_count += usize::from(!response.status().is_success());
        }
        let (count, Timing { first_ms, p50_ms, p99_ms }) = (durations.len(), Timing::new(durations));
        let cpu_ms = (read_process_cpu_s(self.node)? - initial_cpu_s) * 1e3 / count as f64;
        let added_mb = read_peak_memory_mb(self.node)? - initial_mb;
        println!(
            "{name:13} {count:3} {failure_count:3} {first_ms:6.1} {p50_ms:6.1} {p99_ms:6.1} {cpu_ms:6.1} {added_mb:4.0}"
        );
        // The allocator returns the freed memory meanwhile.
        tokio::time::sleep(Duration::from_millis(if added_mb > 20.0 { 1500 } else { 0 })).await;
        Ok(())
    }

    async fn measure_queries(&self) -> Result<()> {
        let (now, mut rng) =
            (self.node.get_client().get_status().await?.time, StdRng::seed_from_u64(self.arguments.seed));
        let get_time = |age_days: f64| now - jiff::SignedDuration::from_secs_f64(age_days * 86_400.0);
        let bodies = [
            ("area", json!({"area": "busy", "limit": 20})),
            ("since 3 days", json!({"area": "busy", "limit": 20, "since": get_time(3.0)})),
            ("since 1 day", json!({"area": "busy", "limit": 20, "since": get_time(1.0)})),
            ("since half", json!({"area": "busy", "limit": 20, "since": get_time(self.arguments.days / 2.0)})),
            ("kind scan", json!({"area": "busy", "limit": 20, "kinds": ["terrain_scan"]})),
            ("kind hole", json!({"area": "busy", "limit": 20, "kinds": ["thaw_hole"]})),
            ("include", json!({"area": "busy", "limit": 20, "include": ["missing", "cells"]})),
            ("adjacent", json!({"area": "adjacent", "limit": 20})),
            ("quiet", json!({"area": "quiet"})),
            ("empty", json!({"area": "empty"})),
        ];
        for (name, body) in bodies {
            self.measure_row(name, || self.build_query(&body)).await?;
        }
        let build_polygon_query = || {
            let centre_m = HALF_SIZE_M.map(|size_m| rng.random_range(-size_m..size_m));
            let half_size_m = HALF_SIZE_M.map(|size_m| size_m * rng.random_range(0.03..1.0));
            self.build_query(&json!({"geometry": build_rectangle(centre_m, half_size_m), "limit": 20}))
        };
        self.measure_row("polygons", build_polygon_query).await?;
        let build_route_query = || {
            let coordinates = Vec::from_iter(draw_track(&mut rng, 1.0).into_iter().map(to_degrees));
            let route = json!({"geometry": {"type": "LineString", "coordinates": coordinates}, "buffer_m": 30});
            self.build_query(&json!({"route": route, "limit": 20}))
        };
        self.measure_row("routes", build_route_query).await?;
        self.measure_row("unlimited", || self.build_query(&json!({"area": "busy"}))).await
    }

    /// Other clients repeat the costliest query meanwhile.
    async fn measure_contention(&self) -> Result<()> {
        if !["beside: empty", "beside: busy"].iter().any(|name| self.is_selected(name)) {
            return Ok(());
        }
        let repeat_costly_query = async |request: RequestBuilder| -> Result<()> {
            loop {
                let mut response = request.try_clone().context("the body is a stream")?.send().await?;
                while response.chunk().await?.is_some() {}
            }
        };
        let mut clients = tokio::task::JoinSet::new();
        (0..COSTLY_CLIENT_COUNT)
            .for_each(|_| _ = clients.spawn(repeat_costly_query(self.build_query(&json!({"area": "busy"})))));
        tokio::time::sleep(Duration::from_millis(500)).await;
        self.measure_row("beside: empty", || self.build_query(&json!({"area": "empty"}))).await?;
        self.measure_row("beside: busy", || self.build_query(&json!({"area": "busy", "limit": 20}))).await?;
        clients.shutdown().await;
        crate::stations::wait_until_idle(self.node).await
    }

    async fn measure_other_requests(&self, executable: &Path) -> Result<()> {
        let since = self.node.get_client().get_status().await?.time - jiff::SignedDuration::from_hours(24);
        let format_box = |across_m: f64| {
            let [[west, south], [east, north]] = [-300.0, 300.0].map(|along_m| to_degrees([along_m, across_m]));
            format!("{west},{south},{east},{north}")
        };
        let paths = [
            ("list", format!("/v1/observations?bbox={}", format_box(0.0))),
            ("list a day", format!("/v1/observations?bbox={}&datetime={since}/..", format_box(0.0))),
            ("list quiet", format!("/v1/observations?bbox={}", format_box(30_000.0))),
            ("stac a day", format!("/stac/search?bbox={}&datetime={since}/..", format_box(0.0))),
            ("stac quiet", format!("/stac/search?bbox={}", format_box(30_000.0))),
        ];
        for (name, path) in paths {
            self.measure_row(name, || self.build_request(Method::GET, &path)).await?;
        }
        let build_watch = |body: &Value| self.build_request(Method::POST, "/v1/watch").json(body);
        self.measure_row("watch", || build_watch(&json!({"area": "busy", "timeout_s": 0}))).await?;
        for (name, filter) in
            [("export a day", ["--since", &since.to_string()]), ("export robot", ["--source", "robot-30"])]
        {
            if self.is_selected(name) {
                let (mut command, started_at) = (tokio::process::Command::new(executable), Instant::now());
                command.arg("export").args(filter).env("CAIRN_URL", self.node.get_url());
                let output = command.env("CAIRN_TOKEN", self.node.get_token()).output().await?;
                let line_count = output.stdout.iter().filter(|byte| **byte == b'\n').count();
                println!("{name:13} {line_count} lines in {:.0?}, {}", started_at.elapsed(), output.status);
            }
        }
        Ok(())
    }

    /// Adds observations of all ages to a station, the newest while a client watches the valley.
    async fn measure_arrivals(&self) -> Result<()> {
        if !self.is_selected("arrivals") && !self.is_selected("imports") {
            return Ok(());
        }
        let mut scenario = build_scenario(IMPORTED_COUNT, self.arguments.days, self.arguments.seed + 1)?;
        let mut bodies = build_import_bodies(self.node, &CaptureHistory::split_from(&mut scenario), IMPORTED_COUNT)?;
        let send_watch = async |cursor: &Value| -> Result<Value> {
            let body = json!({"area": "busy", "timeout_s": 0, "cursor": cursor});
            Ok(self.build_request(Method::POST, "/v1/watch").json(&body).send().await?.json().await?)
        };
        print!("watch after 5 arrivals, ms:");
        for _ in 0..if self.is_selected("arrivals") { 3 } else { 0 } {
            let cursor = send_watch(&Value::Null).await?["cursor"].take();
            measure_import_rate(self.node, bodies.split_off(bodies.len() - 5)).await?;
            let started_at = Instant::now();
            let is_reset = send_watch(&cursor).await?["reset"] != false;
            print!(" {}{}", started_at.elapsed().as_millis(), if is_reset { " (reset)" } else { "" });
        }
        println!("; imports per second: {:.0}", measure_import_rate(self.node, bodies).await?);
        self.measure_row("after imports", || self.build_query(&json!({"area": "busy", "limit": 20}))).await
    }

    /// Prints what does not depend on the time of the answer, for a comparison between releases.
    async fn print_answer(&self) -> Result<()> {
        let body = json!({"area": "busy", "limit": 20, "kinds": ["terrain_scan", "thaw_hole"]});
        let answer: Value = self.build_query(&body).send().await?.json().await?;
        for (kind, coverage) in answer["coverage"].as_object().into_iter().flatten() {
            let [count, cells, share] =
                ["observation_count", "covered_cell_count", "covered_share"].map(|name| &coverage[name]);
            println!("{kind}: {count} of {}, {cells} cells, {share}", coverage["known"]["observation_count"]);
        }
        let ids = answer["features"].as_array().into_iter().flatten().filter_map(|feature| feature["id"].as_str());
        println!("first ids: {}", Vec::from_iter(ids.map(|id| &id[..2])).join(" "));
        Ok(())
    }
}

pub async fn measure_valley(arguments: &Arguments, executable: &Path) -> Result<()> {
    let (directory, filled_path) = (&arguments.state_directory, arguments.state_directory.join(FILLED_FILE));
    let is_filled = filled_path.exists();
    let mut scenario =
        build_scenario(if is_filled { 0 } else { arguments.observations }, arguments.days, arguments.seed)?;
    let (mut history, mix) = (CaptureHistory::split_from(&mut scenario), arguments.mix);
    history.edit_metadata = Some(Box::new(move |history, row, metadata| mix.edit_metadata(history, row, metadata)));
    if !is_filled {
        history.prefill_stores(directory, &scenario, &[(&arguments.node, &|_| Some(Delivery))])?;
        std::fs::write(filled_path, "")?;
    }
    drop(history);
    // A station lists its archive only once it has compared with a peer.
    let [satellite, station] = [Role::Satellite, Role::Station].map(|role| scenario.iter_role(role).next());
    scenario.contacts.extend(
        satellite
            .zip(station)
            .map(|(satellite, station)| ContactRow { end_s: 4.0, ..build_contact(satellite, station, 1_000_000) }),
    );
    let options = ClusterOptions {
        state_location: StateLocation::Persistent(directory.clone()),
        started_nodes: Some(vec![arguments.node.clone(), "satellite-0".into()]),
        configure_node: Arc::new(|config| (config.event_log, config.storage_bytes) = (None, 1 << 40)),
        ..ClusterOptions::new(executable)
    };
    let (started_at, cluster) = (Instant::now(), Cluster::start(scenario, options).await?);
    let bench = Bench { arguments, node: cluster.get_node(&arguments.node), client: build_http_client() };
    println!("started in {:.1?}", started_at.elapsed());
    tokio::time::sleep(Duration::from_secs(5)).await;
    // The background work has pauses.
    for _ in 0..3 {
        crate::stations::wait_until_idle(bench.node).await?;
    }
    let (cpu_s, peak_mb) = (read_process_cpu_s(bench.node)?, read_peak_memory_mb(bench.node)?);
    println!("idle after {:.0?}, {cpu_s:.1} s of CPU and {peak_mb:.0} MB", started_at.elapsed());
    println!("row, requests, failures; ms: first, p50, p99, CPU; added MB");
    bench.measure_queries().await?;
    bench.measure_contention().await?;
    bench.measure_other_requests(executable).await?;
    if bench.is_selected("answer") {
        bench.print_answer().await?;
    }
    if arguments.node.starts_with("station") {
        bench.measure_arrivals().await?;
    }
    cluster.stop().await.map(drop)
}
