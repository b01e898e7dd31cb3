//! Whole scenarios on real processes.

use std::sync::{Arc, mpsc};

use cairn_model::fleet::NodeId;
use cairn_node::event_log::NodeEvent;
use cairn_testbed::cluster::{Cluster, ClusterNode, ClusterOptions, build_demo_scenario};
use cairn_testbed::run::PutStatus;
use cairn_testbed::scenario::{Fault, FaultKind};
use cairn_testbed::simulator::{SimulationOptions, simulate_scenario};

use crate::cores::reserve_cores;
use crate::{CORES_PER_FLEET, EXECUTABLE};

/// At this speed, the 20 seconds to the first payload are 0.8 real seconds.
fn build_options() -> ClusterOptions {
    ClusterOptions { speed: 25.0, payload_scale: 0.1, is_traced: true, ..ClusterOptions::new(EXECUTABLE) }
}

#[tokio::test(flavor = "multi_thread")]
async fn simulator_and_cluster_agree() {
    reserve_cores(CORES_PER_FLEET);
    let scenario = build_demo_scenario();
    let simulated = simulate_scenario(&scenario, &SimulationOptions::default()).unwrap().report;
    let outcome = Cluster::start(scenario, build_options()).await.unwrap().run_scenario().await.unwrap();
    println!("Simulator:\n{simulated}\nCluster:\n{outcome}");
    assert!(simulated.is_valid() && outcome.is_valid() && outcome.request_failures.is_empty());
    assert!(outcome.fidelity.packet_count > 100_000);

    let get_figures = |key| [&simulated, &outcome.report].map(|report| report.get_figure(key).unwrap());
    for (key, tolerance) in [("entry_recall", 0.03), ("saved_share", 0.02)] {
        let [expected, actual] = get_figures(key);
        assert!((0.3..0.95).contains(&expected), "{key} {expected} is too near a bound to show a difference");
        assert!((actual - expected).abs() <= tolerance, "{key} is {actual} on the cluster and {expected} simulated");
    }
    let [expected, actual] = get_figures("wire_bytes");
    println!("wire_bytes is {actual} on the cluster and {expected} simulated");
    assert!((actual / expected - 1.0).abs() <= 0.05);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_fault_takes_effect_and_every_promise_holds() {
    reserve_cores(CORES_PER_FLEET);
    let mut scenario = build_demo_scenario();
    let find_node = |name| scenario.iter_nodes().find(|node| scenario.get_name(*node) == name).unwrap();
    let faults = [
        ("robot-0", 200.0, Some(300.0), FaultKind::Kill),
        ("robot-1", 200.0, Some(300.0), FaultKind::Pause),
        ("robot-2", 0.0, Some(400.0), FaultKind::LinkDown { peer: None }),
        ("robot-3", 400.0, Some(700.0), FaultKind::LinkSlow { peer: None, rate_factor: 0.1 }),
        ("robot-4", 400.0, Some(700.0), FaultKind::ClockSkew { offset_s: 600.0 }),
        ("robot-5", 100.0, None, FaultKind::Corrupt { payload_count: 2 }),
        ("satellite-1", 600.0, Some(620.0), FaultKind::Rollback { age_s: 100.0 }),
        ("station-0", 540.0, Some(600.0), FaultKind::Wipe),
    ];
    scenario.faults =
        faults.map(|(name, start_s, end_s, kind)| Fault { start_s, end_s, node: find_node(name), kind }).into();
    let (count_sender, count_receiver) = mpsc::channel();
    let count_payloads = move |node: &ClusterNode| {
        count_sender.send((node.get_name().to_owned(), node.list_intact_ids().unwrap().len())).unwrap()
    };
    let options = ClusterOptions { inspect_replaced_data: Some(Arc::new(count_payloads)), ..build_options() };
    let cluster = Cluster::start(scenario.clone(), options).await.unwrap();
    let outcome = cluster.run_scenario().await.unwrap();
    let mut counts = Vec::from_iter(count_receiver.try_iter());
    counts.sort_by(|left, right| left.0.cmp(&right.0));
    let [(_, before_rollback), (_, after_rollback), (_, before_wipe), (_, after_wipe)] = counts[..] else {
        panic!("expected two counts of satellite-1 and two of station-0: {counts:?}")
    };
    assert!(outcome.is_valid(), "{outcome}");
    assert!(before_wipe > 0 && after_wipe == 0, "{before_wipe} payloads before the wipe, {after_wipe} after");
    assert!((1..before_rollback).contains(&after_rollback), "{before_rollback} before, {after_rollback} after");

    for (observation, result) in scenario.observations.iter().zip(&outcome.run.outcomes) {
        let is_down = |margin_s| {
            observation.robot <= NodeId(1) && (200.0 - margin_s..300.0 + margin_s).contains(&observation.time_s)
        };
        if is_down(-30.0) || !is_down(30.0) {
            assert_eq!(
                result.status,
                if is_down(0.0) { PutStatus::Down } else { PutStatus::Accepted },
                "{observation:?}"
            );
        }
    }
    let get_upload_bytes = |robot, pass_index| {
        outcome.run.links.iter().filter(|link| link.sender == NodeId(robot)).nth(pass_index).unwrap().wire_bytes
    };
    assert!(get_upload_bytes(2, 0) == 0 && get_upload_bytes(2, 1) > 30_000_000);
    assert!((1..=4_500_000).contains(&get_upload_bytes(3, 1)) && get_upload_bytes(3, 2) > 30_000_000);

    let read_events = |name| cluster.get_node(name).read_events().unwrap().into_iter();
    let is_skewed = read_events("robot-4")
        .map(|line| scenario.settings.to_seconds(line.node_time) - cluster.to_time_s(line.real_us) > 500.0);
    let mut is_skewed: Vec<_> = is_skewed.collect();
    is_skewed.dedup();
    assert_eq!(is_skewed, [false, true, false]);
    assert_eq!(read_events("robot-5").filter(|line| matches!(line.event, NodeEvent::Quarantined { .. })).count(), 2);
    let start_counts =
        ["robot-0", "robot-1"].map(|name| read_events(name).filter(|line| line.event == NodeEvent::Started).count());
    assert_eq!(start_counts, [2, 1]);
}
