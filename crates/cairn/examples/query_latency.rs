//! Times area queries through HTTP on one robot: `cargo run --release -p cairn --example query_latency`.
//!
//! Observations have uniformly random positions, kinds, radii (30 to 150 m) and ages, and one-byte payloads, which a
//! query does not read. A latency ends when the client has the whole response, before it parses the JSON.

#[allow(dead_code)]
#[path = "../tests/api/fixture.rs"]
mod fixture;

use std::time::Instant;

use cairn_client::{Answer, PutParameters};
use cairn_node::config::Scope;
use fixture::{AREAS, TestNode, build_parameters, build_polygon};
use futures_util::StreamExt;
use rand::prelude::*;
use serde_json::{Value, json};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SAMPLE_COUNT: usize = 200;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    println!("area       held   request    cells  listed  p50_ms  p99_ms");
    for (area_index, held_count) in [(0, 300), (0, 3000), (1, 3000), (1, 30_000)] {
        let (node, (name, bounds)) = (TestNode::start_robot(), AREAS[area_index]);
        fill_area(&node, bounds, held_count).await;
        for (label, request) in [
            ("name", json!({"area": name})),
            ("geometry", json!({"geometry": build_polygon(bounds)})),
            ("limit 100", json!({"area": name, "limit": 100})),
        ] {
            let (answer, latencies_ms) = time_query(&node, &request).await;
            let [p50_ms, p99_ms] = [50, 99].map(|percent| latencies_ms[SAMPLE_COUNT * percent / 100 - 1]);
            let (cell_count, listed_count) = (answer.cell_count, answer.features.len());
            println!("{name:9} {held_count:5}   {label:9} {cell_count:6} {listed_count:7} {p50_ms:7.2} {p99_ms:7.2}");
        }
    }
}

async fn fill_area(node: &TestNode, [west, south, east, north]: [f64; 4], observation_count: usize) {
    let (client, mut random) = (node.build_client(Scope::Write), StdRng::seed_from_u64(1));
    let captures = (0..observation_count).map(|index| PutParameters {
        lat: random.random_range(south..north),
        lon: random.random_range(west..east),
        radius_m: Some(random.random_range(30.0..150.0)),
        importance: Some(random.random_range(0.1..1.0)),
        ..build_parameters(["scan", "hole", "note"][index % 3], random.random_range(0..48))
    });
    let put_capture = async |parameters| drop(client.put_observation(&parameters, "text/plain", "x").await.unwrap());
    futures_util::stream::iter(captures).for_each_concurrent(64, put_capture).await;
}

/// Returns the last answer, and the sorted latencies.
async fn time_query(node: &TestNode, body: &Value) -> (Answer, Vec<f64>) {
    let request = node.build_request("POST", "/v1/query").json(body);
    let (mut latencies_ms, mut response) = (Vec::new(), Default::default());
    for _ in 0..SAMPLE_COUNT {
        let started_at = Instant::now();
        response =
            request.try_clone().unwrap().send().await.unwrap().error_for_status().unwrap().bytes().await.unwrap();
        latencies_ms.push(started_at.elapsed().as_secs_f64() * 1000.0);
    }
    latencies_ms.sort_by(f64::total_cmp);
    (serde_json::from_slice(&response).unwrap(), latencies_ms)
}
