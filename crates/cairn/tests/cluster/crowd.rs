//! One pass over 100 robots, at real speed and size.

use cairn_model::fleet::{NodeId, Role};
use cairn_testbed::cluster::{Cluster, ClusterOptions, build_demo_scenario};
use cairn_testbed::scenario::{ContactRow, Fault, FaultKind, NodeRow, Notice, Observation, Scenario, Visit};

use crate::{EXECUTABLE, reserve_cores};

const ROBOT_COUNT: u16 = 100;
const SATELLITE: NodeId = NodeId(ROBOT_COUNT);
const PASS_START_S: f64 = 10.0;
const DURATION_S: f64 = 50.0;

/// Each robot has captured in some valleys of the demo, and intends to enter one. Four in five passes are slow.
fn build_scenario() -> Scenario {
    let demo = build_demo_scenario();
    let robots = || (0..ROBOT_COUNT).map(NodeId);
    let roles = robots().map(|_| Role::Robot).chain([Role::Satellite, Role::Station, Role::Station]);
    let build_node = |(index, role)| NodeRow {
        name: format!("node-{index}"),
        role,
        storage_bytes: if role == Role::Robot { 16 << 20 } else { 1 << 30 },
        download_bytes_per_day: None,
    };
    let demo_pass = *demo.contacts.iter().find(|contact| contact.rate_ab_bps == 2_000_000).unwrap();
    let pass = ContactRow { start_s: PASS_START_S, end_s: DURATION_S, loss: 0.01, ..demo_pass };
    let captures = demo.observations.iter().filter(|observation| observation.size_bytes < 500_000);
    let build_capture = |(capture, robot): (&Observation, NodeId)| Observation { time_s: 1.0, robot, ..*capture };
    let notice = Some(Notice { declared_s: 2.0, expected_s: 3600.0, probability: None });
    let build_fault = |(node, rate_factor)| Fault {
        start_s: 0.0,
        end_s: Some(DURATION_S),
        node,
        kind: FaultKind::LinkSlow { peer: None, rate_factor },
    };
    let rate_factors = robots().zip([0.2, 0.25, 0.35, 0.5, 1.0].into_iter().cycle());
    let mut scenario = Scenario {
        nodes: roles.enumerate().map(build_node).collect(),
        contacts: robots().map(|node_a| ContactRow { node_a, node_b: SATELLITE, ..pass }).collect(),
        observations: captures.zip(robots().cycle()).map(build_capture).collect(),
        visits: robots()
            .map(|robot| Visit { robot, area: robot.index() % demo.areas.len(), notice, entry_s: None })
            .collect(),
        beams: Default::default(),
        faults: rate_factors.filter(|(_, rate_factor)| *rate_factor < 1.0).map(build_fault).collect(),
        ..demo
    };
    (scenario.settings.duration_s, scenario.settings.warmup_s) = (DURATION_S, 0.0);
    scenario
}

#[tokio::test(flavor = "multi_thread")]
async fn payloads_flow_both_ways_within_20_seconds_of_a_crowded_pass() {
    let _cores = reserve_cores().await;
    let cluster = Cluster::start(build_scenario(), ClusterOptions::new(EXECUTABLE)).await.unwrap();
    let outcome = cluster.run_scenario().await.unwrap();
    assert!(outcome.report.is_valid(), "{outcome}");
    let first_payloads_s = outcome.run.links.iter().filter_map(|link| link.first_payload_s);
    let timely_count = first_payloads_s.filter(|time_s| *time_s < PASS_START_S + 20.0).count();
    assert_eq!(timely_count, 2 * usize::from(ROBOT_COUNT), "{outcome}");
}
