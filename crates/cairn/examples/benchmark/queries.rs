//! Query latency on a robot that uploads and downloads at 2 Mbit/s meanwhile.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cairn_client::{Answer, Intent, QueryRequest, Timestamp};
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

const SAMPLE_COUNT: usize = 200;
/// Lets the node's threads go idle, as they are before a robot's query.
const PAUSE: Duration = Duration::from_millis(2);
/// Degrees of longitude and latitude: about 1,200 and 50,000 cells.
const VALLEY: [f64; 2] = [0.1, 0.04];
const WATERSHED: [f64; 2] = [0.6, 0.275];
/// The name, extent, observation count and radii of each area. The pass carries the observations of the last.
const AREAS: [(&str, [f64; 2], usize, Range<u16>); 7] = [
    ("sparse valley", VALLEY, 300, 30..150),
    ("dense valley", VALLEY, 1300, 30..150),
    ("saturated valley", VALLEY, 3000, 30..150),
    ("sparse watershed", WATERSHED, 3000, 30..150),
    ("wide observations", WATERSHED, 200, 1500..5000),
    ("dense watershed", WATERSHED, 30_000, 30..150),
    ("destination", VALLEY, 1000, 30..150),
];
const TRANSFERRED_BYTES: u32 = 100_000;

/// Positions, kinds, ages and the order of arrival are uniformly random.
fn build_scenario() -> Result<Scenario> {
    let (mut scenario, mut rng) = (build_small_scenario()?, StdRng::seed_from_u64(1));
    let resolution = scenario.settings.model.resolution;
    (scenario.areas, scenario.contacts) = (Vec::new(), vec![build_contact(NodeId(0), NodeId(2), 2_000_000)]);
    for ((name, [width, height], count, radii_m), area_index) in AREAS.into_iter().zip(0..) {
        let (west, south) = (-152.0 + f64::from(area_index), 68.0);
        let (east, north) = (west + width, south + height);
        let ring = [[west, south], [east, south], [east, north], [west, north], [west, south]];
        let geometry = parse_geometry(&serde_json::json!({"type": "Polygon", "coordinates": [ring]}), resolution)?;
        scenario.areas.push(Area::new(name.into(), geometry, resolution));
        for index in 0..count {
            scenario.observations.push(Observation {
                time_s: rng.random_range(0.0..scenario.settings.duration_s),
                robot: NodeId(if name == "destination" { index as u16 % 2 } else { 1 }),
                kind: KindId(rng.random_range(0..3)),
                position: Position::from_degrees(rng.random_range(south..north), rng.random_range(west..east))?,
                radius_m: rng.random_range(radii_m.clone()).into(),
                importance: rng.random_range(0.1..1.0),
                size_bytes: if name == "destination" { TRANSFERRED_BYTES } else { 1 },
            });
        }
    }
    scenario.observations.shuffle(&mut rng);
    Ok(scenario)
}

pub async fn measure_queries(executable: &Path) -> Result<()> {
    let (mut scenario, directory) = (build_scenario()?, tempfile::tempdir()?);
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

    println!("area               cells   held listed first_ms p50_ms p99_ms tcp_ms peak_mb");
    for area in &history.scenario.areas[..AREAS.len() - 1] {
        let request = build_request(robot, Method::POST, "/v1/query").json(&QueryRequest::for_area(&area.name));
        let before = count_transferred_bytes().await?;
        let (Timing { first_ms, p50_ms, p99_ms }, body) = time_request(&request, SAMPLE_COUNT, PAUSE).await?;
        let after = count_transferred_bytes().await?;
        ensure!(before[0] < after[0] && before[1] < after[1], "the pass was idle: {before:?} to {after:?} bytes");
        let answer: Answer = serde_json::from_slice(&body)?;
        let holdings = AreaHoldings::new(&history, area, |row| !is_download(row))?;
        holdings.check_answer(&answer)?;
        let (name, cell_count, held_count) = (&area.name, answer.cell_count, holdings.observations.len());
        let (tcp_ms, peak_mb) = (time_loopback_reply(&body)?.p50_ms, read_peak_memory_mb(robot)?);
        print!("{name:17} {cell_count:6} {held_count:6} {:6} ", answer.features.len());
        println!("{first_ms:8.2} {p50_ms:6.2} {p99_ms:6.2} {tcp_ms:6.2} {peak_mb:7.0}");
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
