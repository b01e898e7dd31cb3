//! One pass over 100 robots, at real speed and size.

use std::ops::Range;

use cairn_model::fleet::{NodeId, Role};
use cairn_testbed::cluster::{Cluster, ClusterOptions, build_demo_scenario};
use cairn_testbed::scenario::{ContactRow, Fault, FaultKind, NodeRow, Notice, Observation, Scenario, Visit};

use crate::cores::reserve_cores;
use crate::{CORES_PER_FLEET, EXECUTABLE};

const ROBOT_COUNT: u16 = 100;
const PASS_START_S: f64 = 10.0;
const DURATION_S: f64 = 50.0;

/// Returns a scenario without captures that ends with one pass of a satellite over all robots, at 1% loss. The satellite's id
/// follows theirs. Each robot intends to enter a valley of the demo.
pub fn build_pass_scenario(robot_count: u16, pass_s: Range<f64>) -> Scenario {
    let demo = build_demo_scenario();
    let robots = || (0..robot_count).map(NodeId);
    let roles = robots().map(|_| Role::Robot).chain([Role::Satellite, Role::Station, Role::Station]);
    let build_node = |(index, role)| NodeRow {
        name: format!("node-{index}"),
        role,
        storage_bytes: if role == Role::Robot { 16 << 20 } else { 1 << 30 },
        download_bytes_per_day: None,
    };
    let demo_pass = *demo.contacts.iter().find(|contact| contact.rate_ab_bps == 2_000_000).unwrap();
    let pass = ContactRow { start_s: pass_s.start, end_s: pass_s.end, loss: 0.01, ..demo_pass };
    let notice = Some(Notice { declared_s: 2.0, expected_s: 3600.0, probability: None });
    let mut scenario = Scenario {
        nodes: roles.enumerate().map(build_node).collect(),
        contacts: robots().map(|node_a| ContactRow { node_a, node_b: NodeId(robot_count), ..pass }).collect(),
        observations: Vec::new(),
        visits: robots()
            .map(|robot| Visit { robot, area: robot.index() % demo.areas.len(), notice, entry_s: None })
            .collect(),
        ..demo
    };
    (scenario.settings.duration_s, scenario.settings.warmup_s) = (pass_s.end, 0.0);
    scenario
}

/// Each robot has captured in some valleys of the demo. Four in five passes are slow.
fn build_scenario() -> Scenario {
    let robots = || (0..ROBOT_COUNT).map(NodeId);
    let captures =
        build_demo_scenario().observations.into_iter().filter(|observation| observation.size_bytes < 500_000);
    let build_capture = |(capture, robot)| Observation { time_s: 1.0, robot, ..capture };
    let build_fault = |(node, rate_factor)| Fault {
        start_s: 0.0,
        end_s: Some(DURATION_S),
        node,
        kind: FaultKind::LinkSlow { peer: None, rate_factor },
    };
    let rate_factors = robots().zip([0.2, 0.25, 0.35, 0.5, 1.0].into_iter().cycle());
    Scenario {
        observations: captures.zip(robots().cycle()).map(build_capture).collect(),
        faults: rate_factors.filter(|(_, rate_factor)| *rate_factor < 1.0).map(build_fault).collect(),
        ..build_pass_scenario(ROBOT_COUNT, PASS_START_S..DURATION_S)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn payloads_flow_both_ways_within_20_seconds_of_a_crowded_pass() {
    reserve_cores(CORES_PER_FLEET);
    let cluster = Cluster::start(build_scenario(), ClusterOptions::new(EXECUTABLE)).await.unwrap();
    let outcome = cluster.run_scenario().await.unwrap();
    assert!(outcome.report.is_valid(), "{outcome}");
    let first_payloads_s = outcome.run.links.iter().filter_map(|link| link.first_payload_s);
    let timely_count = first_payloads_s.filter(|time_s| *time_s < PASS_START_S + 20.0).count();
    assert_eq!(timely_count, 2 * usize::from(ROBOT_COUNT), "{outcome}");
}
