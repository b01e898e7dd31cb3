//! One pass over robots that share a beam, at real speed and size, against the same pass in the simulator.

use std::ops::Range;

use cairn_model::fleet::NodeId;
use cairn_model::plan::Beam;
use cairn_testbed::cluster::{Cluster, ClusterOptions, build_demo_scenario};
use cairn_testbed::scenario::{Observation, Scenario};
use cairn_testbed::simulator::{SimulationOptions, simulate_scenario};

use crate::cores::reserve_cores;
use crate::crowd::build_pass_scenario;
use crate::{CORES_PER_FLEET, EXECUTABLE};

/// What an uplink of 2 Mbit/s carries.
const UPLOAD_BYTES_PER_S: f64 = 250_000.0;

/// Each robot has captured enough to fill its uplink, and together they want far more than the beam carries.
fn build_scenario(robot_count: u16, pass_s: Range<f64>, beam: Beam) -> Scenario {
    let mut scenario = build_pass_scenario(robot_count, pass_s.clone());
    scenario.beams.insert(NodeId(robot_count), beam);
    scenario.nodes.iter_mut().for_each(|node| node.storage_bytes = 4 << 30);
    let mut captures = build_demo_scenario().observations.into_iter().cycle();
    for robot in (0..robot_count).map(NodeId) {
        let mut remaining_bytes = UPLOAD_BYTES_PER_S * (pass_s.end - pass_s.start);
        while let Some(capture) = captures.next().filter(|_| remaining_bytes > 0.0) {
            remaining_bytes -= f64::from(capture.size_bytes);
            scenario.observations.push(Observation { time_s: 1.0, robot, ..capture });
        }
    }
    scenario
}

/// `tolerance` is the share by which the payload per byte of the beam, and the beam's use, may differ from the simulator's.
async fn compare_with_simulator(scenario: Scenario, tolerance: f64) {
    reserve_cores(CORES_PER_FLEET);
    let is_multicast = scenario.beams.values().any(|beam| beam.is_multicast);
    let simulated = simulate_scenario(&scenario, &SimulationOptions::default()).unwrap().report;
    let options = ClusterOptions { is_traced: true, ..ClusterOptions::new(EXECUTABLE) };
    let outcome = Cluster::start(scenario, options).await.unwrap().run_scenario().await.unwrap();
    println!(
        "Simulator:\n{simulated}\nCluster:\n{outcome}\nOverflowing packets: {}",
        outcome.fidelity.overflow_packet_count
    );
    assert!(simulated.is_valid() && outcome.is_valid());
    for key in ["beam_payload_per_byte", "beam_used_share"] {
        let [expected, actual] = [&simulated, &outcome.report].map(|report| report.get_figure(key).unwrap());
        assert!(actual >= expected * (1.0 - tolerance), "{key} is {actual} on the cluster and {expected} simulated");
    }
    let mut transfers = outcome.run.transfers.iter().flatten();
    assert_eq!(transfers.any(|transfer| transfer.transmission.is_some()), is_multicast);
    let downlinks = outcome.run.links.iter().filter(|link| link.sender.index() == outcome.run.links.len() / 2);
    assert_eq!(downlinks.filter(|link| link.first_payload_s.is_some()).count(), outcome.run.links.len() / 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn twelve_robots_share_a_beam_as_in_the_simulator() {
    compare_with_simulator(build_scenario(12, 4.0..24.0, Beam { down_bps: 3_000_000, is_multicast: false }), 0.2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn twelve_robots_share_multicasts_as_in_the_simulator() {
    compare_with_simulator(build_scenario(12, 4.0..24.0, Beam { down_bps: 3_000_000, is_multicast: true }), 0.2).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement of two minutes, which needs six cores and 8 GB of temporary files"]
async fn hundred_robots_share_multicasts_as_in_the_simulator() {
    compare_with_simulator(build_scenario(100, 20.0..100.0, Beam { down_bps: 8_200_000, is_multicast: true }), 0.1)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement of two minutes, which needs three cores and 5 GB of temporary files"]
async fn hundred_robots_share_a_beam_as_in_the_simulator() {
    compare_with_simulator(build_scenario(100, 20.0..100.0, Beam { down_bps: 8_200_000, is_multicast: false }), 0.1)
        .await;
}
