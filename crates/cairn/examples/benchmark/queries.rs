//! Query latency on a robot that uploads and downloads at 2 Mbit/s meanwhile.

use std::f64::consts::TAU;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cairn_client::{Answer, Client, Intent, PutParameters, QueryRequest, Timestamp};
use cairn_model::fleet::{Area, NodeId};
use cairn_model::geometry::parse_geometry;
use cairn_model::grid::Position;
use cairn_model::transfer::TransferClass::Delivery;
use cairn_model::value::KindId;
use cairn_testbed::cluster::{CaptureHistory, Cluster, ClusterOptions, StateLocation};
use cairn_testbed::scenario::{Observation, Scenario};
use rand::prelude::*;
use reqwest::Method;

use crate::answers::AreaHoldings;
use crate::support::*;

/// Lets the node's threads go idle, as they are before a robot's query.
const PAUSE: Duration = Duration::from_millis(2);
/// Degrees of longitude and latitude: about 1,200 and 50,000 cells.
const VALLEY: [f64; 2] = [0.1, 0.04];
const WATERSHED: [f64; 2] = [0.6, 0.275];
/// The name, extent, observation count and radii of each area. The pass carries the observations of the last.
const AREAS: [(&str, [f64; 2], usize, Range<u16>); 7] = [
    ("sparse valley", VALLEY, 300, 30..150),
    ("dense valley", VALLEY, 2250, 30..150),
    ("sparse watershed", WATERSHED, 3000, 30..150),
    ("wide observations", WATERSHED, 200, 1500..5000),
    ("dense watershed", WATERSHED, 20_700, 30..150),
    ("largest discs", VALLEY, LARGEST_COUNT, MAX_RADIUS_M - 1..MAX_RADIUS_M),
    ("destination", VALLEY, 1000, 30..150),
];
const LARGEST_COUNT: usize = 3000;
const MAX_RADIUS_M: u16 = 9787;
const METRES_PER_DEGREE: f64 = 111_195.0;
const TRANSFERRED_BYTES: u32 = 100_000;

/// `point` is a longitude and latitude, and `angle` is in radians from east.
fn move_point([lon, lat]: [f64; 2], angle: f64, distance_m: f64) -> [f64; 2] {
    let degrees = distance_m / METRES_PER_DEGREE;
    [lon + degrees * angle.cos() / lat.to_radians().cos(), lat + degrees * angle.sin()]
}

fn build_box([west, south]: [f64; 2], [width, height]: [f64; 2]) -> serde_json::Value {
    let (east, north) = (west + width, south + height);
    let ring = [[west, south], [east, south], [east, north], [west, north], [west, south]];
    serde_json::json!({"type": "Polygon", "coordinates": [ring]})
}

/// Puts thaw holes whose footprints are polygons of 64 vertices, each with its boundary across the valley at `corner`.
async fn put_largest_polygons(client: &Client, corner: [f64; 2], captured_at: Timestamp) -> Result<()> {
    let mut rng = StdRng::seed_from_u64(2);
    for _ in 0..LARGEST_COUNT {
        let inside = [0, 1].map(|axis| corner[axis] + rng.random_range(0.0..VALLEY[axis]));
        let centre = move_point(inside, rng.random_range(0.0..TAU), 9500.0);
        let ring: Vec<_> =
            (0..=64).map(|index| move_point(centre, TAU * f64::from(index % 64) / 64.0, 9700.0)).collect();
        let importance = Some(rng.random_range(0.1..1.0));
        let parameters =
            PutParameters { importance, ..PutParameters::new("thaw_hole", centre[1], centre[0], captured_at) };
        client.put_observation(&parameters.with_polygon(ring), "text/plain", "x").await?;
    }
    Ok(())
}

/// Positions, kinds, ages and the order of arrival are uniformly random. Areas whose names lack `filter` stay empty.
fn build_scenario(filter: &str) -> Result<Scenario> {
    let (mut scenario, mut rng) = (build_small_scenario()?, StdRng::seed_from_u64(1));
    let resolution = scenario.settings.model.resolution;
    (scenario.areas, scenario.contacts) = (Vec::new(), vec![build_contact(NodeId(0), NodeId(2), 2_000_000)]);
    for ((name, [width, height], count, radii_m), area_index) in AREAS.into_iter().zip(0..) {
        let (west, south) = (-156.0 + 2.0 * f64::from(area_index), 68.0);
        let (east, north) = (west + width, south + height);
        let geometry = parse_geometry(&build_box([west, south], [width, height]), resolution)?;
        scenario.areas.push(Area::new(name.into(), geometry, resolution));
        let count = if name.contains(filter) || name == "destination" { count } else { 0 };
        for index in 0..count {
            let radius_m = rng.random_range(radii_m.clone());
            let mut point = [rng.random_range(west..east), rng.random_range(south..north)];
            if name == "largest discs" {
                // Each boundary crosses the valley, which is the costliest case.
                point = move_point(point, rng.random_range(0.0..TAU), f64::from(radius_m) - 100.0);
            }
            scenario.observations.push(Observation {
                time_s: rng.random_range(0.0..scenario.settings.duration_s),
                robot: NodeId(if name == "destination" { index as u16 % 2 } else { 1 }),
                kind: KindId(rng.random_range(0..3)),
                position: Position::from_degrees(point[1], point[0])?,
                radius_m: radius_m.into(),
                importance: rng.random_range(0.1..1.0),
                size_bytes: if name == "destination" { TRANSFERRED_BYTES } else { 1 },
            });
        }
    }
    scenario.observations.shuffle(&mut rng);
    Ok(scenario)
}

#[derive(clap::Args)]
pub struct Arguments {
    /// Fill and measure only the areas whose names contain this text
    #[arg(long, default_value = "")]
    filter: String,
    /// Queries per row
    #[arg(long, default_value_t = 400)]
    sample_count: usize,
}

pub async fn measure_queries(arguments: &Arguments, executable: &Path) -> Result<()> {
    let (mut scenario, directory) = (build_scenario(&arguments.filter)?, tempfile::tempdir()?);
    let history = CaptureHistory::split_from(&mut scenario);
    let rows = &history.scenario.observations;
    let is_download = |row: usize| (rows[row].robot, rows[row].size_bytes) == (NodeId(1), TRANSFERRED_BYTES);
    let select_for_robot = |row| (!is_download(row)).then_some(Delivery);
    let select_for_satellite = |row| is_download(row).then_some(Delivery);
    history.prefill_stores(
        directory.path(),
        &scenario,
        &[("robot-0", &select_for_robot), ("satellite-0", &select_for_satellite)],
    )?;
    let state_location = StateLocation::Persistent(directory.path().into());
    let intent = Intent::for_area("destination", Timestamp::from_millisecond(scenario.settings.to_timestamp(3600.0))?);
    let cluster =
        Cluster::start(scenario, ClusterOptions { state_location, ..ClusterOptions::new(executable) }).await?;
    let robot = cluster.get_node("robot-0");
    robot.get_client().put_intent("next", &intent).await?;
    let count_transferred_bytes = async || {
        let counters = robot.get_client().get_status().await?.counters;
        anyhow::Ok([counters.payload_bytes_sent, counters.payload_bytes_received])
    };
    wait_until("the pass carries payloads", async || Ok(!count_transferred_bytes().await?.contains(&0))).await?;

    println!("area               cells listed first_ms p50_ms p99_ms cpu_ms tcp_ms peak_mb");
    let measure_query = async |name: &str, query: QueryRequest| {
        let request = build_request(robot, Method::POST, "/v1/query").json(&query);
        let before = count_transferred_bytes().await?;
        let initial_cpu_s = read_process_cpu_s(robot)?;
        let (timing, body) = time_request(&request, arguments.sample_count, PAUSE).await?;
        let cpu_ms = (read_process_cpu_s(robot)? - initial_cpu_s) * 1e3 / arguments.sample_count as f64;
        let after = count_transferred_bytes().await?;
        ensure!(before[0] < after[0] && before[1] < after[1], "the pass was idle: {before:?} to {after:?} bytes");
        let answer: Answer = serde_json::from_slice(&body)?;
        let Timing { first_ms, p50_ms, p99_ms } = timing;
        let (tcp_ms, peak_mb) = (time_loopback_reply(&body)?.p50_ms, read_peak_memory_mb(robot)?);
        print!("{name:17} {:6} {:6} ", answer.cell_count, answer.features.len());
        println!("{first_ms:8.2} {p50_ms:6.2} {p99_ms:6.2} {cpu_ms:6.2} {tcp_ms:6.2} {peak_mb:7.0}");
        Ok(answer)
    };
    let areas = &history.scenario.areas[..AREAS.len() - 1];
    for area in areas.iter().filter(|area| area.name.contains(&arguments.filter)) {
        let answer = measure_query(&area.name, QueryRequest::for_area(&area.name)).await?;
        AreaHoldings::new(&history, area, |row| !is_download(row))?.check_answer(&answer)?;
    }
    if "largest polygons".contains(&arguments.filter) {
        let corner = [-140.0, 68.0];
        put_largest_polygons(robot.get_client(), corner, robot.get_client().get_status().await?.time).await?;
        let answer = measure_query("largest polygons", QueryRequest::for_geometry(build_box(corner, VALLEY))).await?;
        ensure!(answer.features.len() == LARGEST_COUNT, "{} polygons are listed", answer.features.len());
    }
    Ok(())
}

/// The roofline: a server that replies over bare TCP with a `body` that it already has.
fn time_loopback_reply(body: &[u8]) -> Result<Timing> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    std::thread::scope(|scope| {
        let (mut client, mut server) = (TcpStream::connect(listener.local_addr()?)?, listener.accept()?.0);
        server.set_nodelay(true)?;
        scope.spawn(move || while server.read_exact(&mut [0]).and_then(|()| server.write_all(body)).is_ok() {});
        let mut buffer = body.to_vec();
        let durations = (0..21).map(|_| {
            let started_at = Instant::now();
            client.write_all(&[0]).and_then(|()| client.read_exact(&mut buffer)).map(|()| started_at.elapsed())
        });
        Ok(Timing::new(durations.collect::<Result<_, _>>()?))
    })
}
