//! A robot declares a valley with a season of history: the time and bytes until its check passes, and its query's time.
//!
//! One station holds that valley and an equally busy one beside it, which the robot declares for later. Two satellites
//! take turns: each has a pass with the station, and then one with the robot.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use cairn_client::{Answer, AnswerLimits, Intent, QueryRequest};
use cairn_model::fleet::{Area, NodeId, Role};
use cairn_model::grid::Position;
use cairn_model::transfer::TransferClass;
use cairn_testbed::cluster::{CaptureHistory, Cluster, ClusterNode, ClusterOptions, StateLocation};
use cairn_testbed::generate::{GenerateOptions, generate_scenario};
use cairn_testbed::scenario::{ContactRow, Observation, Scenario};
use geo::Rect;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use reqwest::Method;

use crate::support::*;

const DAY_S: f64 = 86_400.0;
/// Each valley is 5 km long and 2.5 km wide, and 500 m lie between them.
const VALLEYS: [(&str, f64); 2] = [("next", -150.0), ("later", -149.928)];
const VALLEY_SIZE_DEG: (f64, f64) = (0.06, 0.045);
const SOUTH_DEG: f64 = 68.0;
const SOURCE_COUNT: usize = 20;
/// A robot crosses a valley from south to north in this many captures.
const VISIT_CAPTURE_COUNT: usize = 500;
const PASS_S: f64 = 300.0;
const PASS_RATE_BPS: u64 = 2_000_000;
const PASS_COUNT: usize = 24;
const QUERY_SAMPLE_COUNT: usize = 5;

#[derive(clap::Args)]
pub struct Arguments {
    /// A new directory. It takes about 1 GB at the default size
    state_directory: PathBuf,
    /// The age of the fleet
    #[arg(long, default_value_t = 120)]
    days: usize,
    /// In each valley, beside four times as many notes
    #[arg(long, default_value_t = 1000)]
    holes_per_day: usize,
    /// Terrain scans per thaw hole
    #[arg(long, default_value_t = 0)]
    scans_per_hole: usize,
    #[arg(long, default_value_t = 64_000_000_000)]
    robot_bytes: u64,
    /// Scenario seconds per real second
    #[arg(long, default_value_t = 10.0)]
    speed: f64,
}

pub async fn measure_history(arguments: &Arguments, executable: &Path) -> Result<()> {
    let (scenario, history) = generate_history(arguments)?;
    let names = ["robot-0", "satellite-0", "satellite-1", "station-0"];
    history.prefill_stores(&arguments.state_directory, &scenario, &[(names[3], &|_| Some(TransferClass::Archive))])?;
    let options = ClusterOptions {
        state_location: StateLocation::Persistent(arguments.state_directory.clone()),
        started_nodes: Some(names.map(String::from).into()),
        speed: arguments.speed,
        ..ClusterOptions::new(executable)
    };
    let cluster = Cluster::start(scenario.clone(), options).await?;
    let robot = cluster.get_node(names[0]);
    for (index, (name, _)) in VALLEYS.into_iter().enumerate() {
        let expected_at =
            jiff::Timestamp::from_millisecond(scenario.settings.to_timestamp((1 + index) as f64 * DAY_S))?;
        // Without kinds to deliver, the links carry headers alone.
        let intent = Intent { kinds: Some(vec!["photo".into()]), ..Intent::for_area(name, expected_at) };
        robot.get_client().put_intent(name, &intent).await?;
    }
    let (mut passed_count, limits) = (0, AnswerLimits::new(Duration::from_secs_f64(2.0 * PASS_S)));
    for (index, pass) in scenario.contacts.iter().enumerate().filter(|(_, pass)| pass.node_a == robot.get_id()) {
        cluster.sleep_until(pass.end_s).await;
        let answer = robot.get_client().query_area(&QueryRequest::for_area(VALLEYS[0].0)).await?;
        let result = answer.check_limits(&limits);
        let traffic = cluster.get_emulator().list_traffic();
        let [uplink_mb, downlink_mb, request_mb] =
            [(index.wrapping_sub(1), pass.node_b, false), (index, pass.node_b, true), (index, pass.node_b, false)].map(
                |(contact_index, satellite, is_sender)| {
                    let rows = traffic.iter().filter(|row| row.0 == contact_index && (row.1 == satellite) == is_sender);
                    rows.map(|row| row.2.wire_bytes).sum::<u64>() as f64 / 1e6
                },
            );
        println!(
            "{} s: station {uplink_mb:.2} MB, satellite {downlink_mb:.2} MB, robot {request_mb:.3} MB; {} entries; {}",
            pass.end_s,
            answer.features.len() + answer.pending.len(),
            result.as_ref().map_or_else(ToString::to_string, |()| "the check passes".into())
        );
        if result.is_ok() {
            check_holes(&answer, arguments)?;
            passed_count += 1;
        }
        if passed_count == 4 {
            break;
        }
    }
    measure_queries(robot).await
}

fn check_holes(answer: &Answer, arguments: &Arguments) -> Result<()> {
    let hole_count = answer.iter_current().filter(|entry| entry.header.kind == "thaw_hole").count();
    let expected_count = arguments.days * arguments.holes_per_day;
    ensure!(hole_count == expected_count, "the check passes with {hole_count} of {expected_count} thaw holes");
    Ok(())
}

async fn measure_queries(robot: &ClusterNode) -> Result<()> {
    let (name, west) = VALLEYS[0];
    let line = [[west + 0.03, SOUTH_DEG], [west + 0.03, SOUTH_DEG + VALLEY_SIZE_DEG.1]];
    let route = serde_json::json!({"geometry": {"type": "LineString", "coordinates": line}, "buffer_m": 50});
    for (label, body) in [
        ("a route of 5 km", serde_json::json!({"route": route})),
        ("the valley with limit 20", serde_json::json!({"area": name, "limit": 20})),
        ("the valley", serde_json::json!({"area": name})),
    ] {
        let request = build_request(robot, Method::POST, "/v1/query").json(&body);
        let (timing, response) = time_request(&request, QUERY_SAMPLE_COUNT, Duration::ZERO).await?;
        println!(
            "{label}: median {:.0} ms, at most {:.0} ms, {:.1} MB",
            timing.p50_ms,
            timing.p99_ms,
            response.len() as f64 / 1e6
        );
    }
    println!("the robot's peak memory: {:.0} MB", read_peak_memory_mb(robot)?);
    Ok(())
}

fn generate_history(arguments: &Arguments) -> Result<(Scenario, CaptureHistory)> {
    let options = GenerateOptions {
        robots: 1 + SOURCE_COUNT,
        satellites: Some(2),
        stations: 1,
        hours: 1.0,
        ..Default::default()
    };
    let mut scenario = generate_scenario(&options)?;
    let model = &mut scenario.settings.model;
    model.kinds.push(cairn_model::value::Kind::new("photo", 0.25, DAY_S).with_overrides(Some(false), None));
    let [hole, note, scan] =
        ["thaw_hole", "passability_note", "terrain_scan"].map(|name| model.find_kind(name).expect("a default kind"));
    let (width, height) = VALLEY_SIZE_DEG;
    let build_area = |(name, west): (&str, f64)| {
        Area::new(
            name.into(),
            Rect::new((west, SOUTH_DEG), (west + width, SOUTH_DEG + height)).to_polygon().into(),
            model.resolution,
        )
    };
    scenario.areas = VALLEYS.map(build_area).into();
    let kinds = [&[hole][..], &[note; 4], &vec![scan; arguments.scans_per_hole]].concat();
    let row_count = arguments.days * arguments.holes_per_day * kinds.len();
    let (mut random, history_s) = (StdRng::seed_from_u64(1), arguments.days as f64 * DAY_S);
    scenario.observations.clear();
    for (row, (valley, (_, west))) in
        (0..row_count).flat_map(|row| VALLEYS.into_iter().enumerate().map(move |valley| (row, valley)))
    {
        let (visit, progress) =
            (row / VISIT_CAPTURE_COUNT, (row % VISIT_CAPTURE_COUNT) as f64 / VISIT_CAPTURE_COUNT as f64);
        let track_share = 0.1 + 0.8 * (visit as f64 * 0.618).fract() + random.random_range(-0.05..0.05);
        scenario.observations.push(Observation {
            time_s: history_s * row as f64 / row_count as f64,
            robot: NodeId(1 + ((2 * visit + valley) % SOURCE_COUNT) as u16),
            kind: kinds[row % kinds.len()],
            position: Position::from_degrees(SOUTH_DEG + height * progress, west + width * track_share)?,
            radius_m: random.random_range(5.0..50.0),
            importance: random.random_range(0.05..1.0),
            size_bytes: 8,
        });
    }
    scenario.settings.duration_s = history_s;
    scenario.nodes[0].storage_bytes = arguments.robot_bytes;
    let history = CaptureHistory::split_from(&mut scenario);
    let satellites = Vec::from_iter(scenario.iter_role(Role::Satellite));
    let station = scenario.iter_role(Role::Station).next().expect("the fleet has one");
    let build_pass = |index: usize| {
        let (satellite, start_s) = (satellites[index / 2 % 2], PASS_S * index as f64);
        let (node_a, node_b) = if index.is_multiple_of(2) { (satellite, station) } else { (NodeId(0), satellite) };
        ContactRow { start_s, end_s: start_s + PASS_S, ..build_contact(node_a, node_b, PASS_RATE_BPS) }
    };
    scenario.contacts = (0..PASS_COUNT).map(build_pass).collect();
    (scenario.settings.duration_s, scenario.settings.warmup_s) = (PASS_S * PASS_COUNT as f64, 0.0);
    scenario.settings.cycle_s = 4.0 * PASS_S;
    Ok((scenario, history))
}
