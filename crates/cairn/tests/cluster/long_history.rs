//! A station that builds the runs of a busy area while it answers queries, and is killed meanwhile.

use std::time::{Duration, Instant};

use cairn_client::{Answer, QueryRequest};
use cairn_model::fleet::NodeId;
use cairn_model::grid::Position;
use cairn_model::transfer::TransferClass;
use cairn_model::value::KindId;
use cairn_testbed::cluster::{CaptureHistory, Cluster, ClusterNode, ClusterOptions, StateLocation};
use cairn_testbed::generate::{GenerateOptions, generate_scenario};
use cairn_testbed::scenario::{Observation, Scenario};
use rand::prelude::*;

use crate::cores::reserve_cores;
use crate::{CORES_PER_FLEET, EXECUTABLE};

const OBSERVATION_COUNT: usize = 50_000;

fn count_sealed_rows(station: &ClusterNode) -> usize {
    let path = station.get_data_directory().join("index.sqlite");
    let index = rusqlite::Connection::open_with_flags(path, rusqlite::OpenFlags::SQLITE_OPEN_READ_ONLY).unwrap();
    let sql = "SELECT total(row_count) FROM tile_runs WHERE NOT is_stale";
    index.query_row(sql, [], |row| row.get::<_, f64>(0)).unwrap() as usize
}

/// Returns what depends on neither the limit nor the time.
fn summarize_coverage(answer: &Answer) -> Vec<(usize, usize, f64, usize, u64)> {
    let summarize = |it: &cairn_client::KindCoverage| {
        (it.observation_count, it.covered_cell_count, it.covered_share, it.known.observation_count, it.known.size_bytes)
    };
    answer.coverage.values().map(summarize).collect()
}

#[tokio::test]
async fn a_limited_answer_begins_like_the_whole_one_at_every_stage_of_the_runs() {
    reserve_cores(CORES_PER_FLEET);
    let options = GenerateOptions { robots: 20, satellites: Some(1), stations: 1, hours: 1.0, ..Default::default() };
    let mut scenario = Scenario { contacts: Vec::new(), ..generate_scenario(&options).unwrap() };
    let (area, mut rng) = (scenario.areas[0].clone(), StdRng::seed_from_u64(1));
    scenario.settings.duration_s = 60.0 * 86_400.0;
    let draw_observation = |_| Observation {
        time_s: rng.random_range(0.0..scenario.settings.duration_s),
        robot: NodeId(rng.random_range(0..20)),
        kind: KindId(rng.random_range(0..3)),
        position: Position::from_coord(
            area.bounds.center() + [0.02, 0.008].map(|size| rng.random_range(-size..size)).into(),
        ),
        radius_m: rng.random_range(5.0..200.0),
        importance: rng.random_range(0.01..1.0),
        size_bytes: 8,
    };
    scenario.observations = (0..OBSERVATION_COUNT).map(draw_observation).collect();
    let (history, directory) = (CaptureHistory::split_from(&mut scenario), tempfile::tempdir().unwrap());
    history.prefill_stores(directory.path(), &scenario, &[("station-0", &|_| Some(TransferClass::Archive))]).unwrap();
    let options = ClusterOptions {
        state_location: StateLocation::Persistent(directory.path().into()),
        started_nodes: Some(vec!["station-0".into()]),
        ..ClusterOptions::new(EXECUTABLE)
    };
    let cluster = Cluster::start(scenario, options).await.unwrap();
    let (station, started_at) = (cluster.get_node("station-0"), Instant::now());

    for round in 0.. {
        let is_sealed = count_sealed_rows(station) > OBSERVATION_COUNT;
        // Within one kind, the order does not change with the time.
        for kind in ["terrain_scan", "thaw_hole"] {
            let request = QueryRequest { kinds: Some(vec![kind.into()]), ..QueryRequest::for_area(&area.name) };
            let whole = station.get_client().query_area(&request).await.unwrap();
            let limited = station.get_client().query_area(&QueryRequest { limit: Some(20), ..request }).await.unwrap();
            assert!(limited.truncated && whole.coverage[kind].known.observation_count > 1000);
            assert_eq!(summarize_coverage(&limited), summarize_coverage(&whole), "round {round}");
            // Under a limit, a redundant scan may stand in for others.
            let list_ids =
                |answer: &Answer| Vec::from_iter(answer.features[..20].iter().map(|feature| feature.id.clone()));
            assert!(kind == "terrain_scan" || list_ids(&limited) == list_ids(&whole), "round {round}");
        }
        if round < 2 {
            station.kill();
            station.start().await.unwrap();
        } else if is_sealed {
            return;
        }
        assert!(started_at.elapsed() < Duration::from_secs(120), "the station has not built its runs");
    }
}
