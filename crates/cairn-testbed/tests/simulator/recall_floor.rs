//! Floors for the headline figure and ceilings for its cost, on generated fleets that are small enough for every test run.

use cairn_model::fleet::Role;
use cairn_testbed::generate::{GenerateOptions, generate_scenario};
use cairn_testbed::scenario::Scenario;
use cairn_testbed::simulator::{Simulation, SimulationOptions, simulate_scenario};
use clap::Parser;

/// A cost may exceed its measured value by this factor.
const MAX_COST_GROWTH: f64 = 1.2;

/// Returns the control bytes per robot pass in both directions, and the fleet's control messages per transfer.
fn compute_costs(scenario: &Scenario, simulation: &Simulation) -> [(&'static str, f64); 2] {
    let (mut pass_bytes, mut message_count, mut transfer_count) = (0, 0, 0);
    for (node, summary) in scenario.iter_nodes().zip(&simulation.nodes) {
        for peer_role in [Role::Robot, Role::Satellite, Role::Station] {
            let traffic = &summary.traffic[peer_role as usize];
            if [scenario.get_role(node), peer_role].contains(&Role::Robot) {
                pass_bytes += traffic.control_bytes;
            }
            message_count += traffic.message_count;
            transfer_count += traffic.transfer_count;
        }
    }
    let is_robot = |node| scenario.get_role(node) == Role::Robot;
    let pass_count = scenario.contacts.iter().filter(|row| is_robot(row.node_a) || is_robot(row.node_b)).count();
    [
        ("control_bytes_per_pass", pass_bytes as f64 / pass_count as f64),
        ("messages_per_transfer", message_count as f64 / transfer_count as f64),
    ]
}

/// Each floor is about 0.02 below the measured recall. The simulator is deterministic, so a worse result is no noise.
#[test]
fn entry_recall_stays_above_its_floor_and_costs_below_their_ceilings() {
    let cases = [
        ("--feeder-up-mbps 2", 0.84, [58_000.0, 2.04]),
        ("--feeder-up-mbps 0.1 --duplex half", 0.59, [50_400.0, 2.33]),
    ];
    for (link_arguments, floor, measured_costs) in cases {
        let arguments = format!("generate --seed 7 --robots 30 --hours 14 --warmup-share 0.3 {link_arguments}");
        let scenario = generate_scenario(&GenerateOptions::parse_from(arguments.split(' '))).unwrap();
        let simulation = simulate_scenario(&scenario, &SimulationOptions::default()).unwrap();
        for ((name, cost), measured) in compute_costs(&scenario, &simulation).into_iter().zip(measured_costs) {
            println!("{link_arguments}: {name} is {cost}");
            assert!(cost <= MAX_COST_GROWTH * measured, "{link_arguments}: {name} has grown from {measured} to {cost}");
        }
        let report = simulation.report;
        let recall = report.get_figure("entry_recall").unwrap();
        assert!(report.is_valid(), "{link_arguments}: broken promises {:?}", report.verdicts.list_broken());
        assert!(recall >= floor, "{link_arguments}: entry_recall {recall} is below the floor {floor}");
    }
}
