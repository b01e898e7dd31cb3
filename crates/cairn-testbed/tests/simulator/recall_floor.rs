//! Floors for the headline figure, on generated fleets that are small enough for every test run.

use cairn_testbed::generate::{GenerateOptions, generate_scenario};
use cairn_testbed::simulator::{SimulationOptions, simulate_scenario};
use clap::Parser;

/// Each floor is about 0.02 below the measured recall. The simulator is deterministic, so a lower result is no noise.
#[test]
fn entry_recall_stays_above_its_floor() {
    for (link_arguments, floor) in [("--feeder-up-mbps 2", 0.84), ("--feeder-up-mbps 0.1 --duplex half", 0.59)] {
        let arguments = format!("generate --seed 7 --robots 30 --hours 14 --warmup-share 0.3 {link_arguments}");
        let scenario = generate_scenario(&GenerateOptions::parse_from(arguments.split(' '))).unwrap();
        let report = simulate_scenario(&scenario, &SimulationOptions::default()).unwrap().report;
        let recall = report.get_figure("entry_recall").unwrap();
        assert!(report.is_valid(), "{link_arguments}: broken promises {:?}", report.verdicts.list_broken());
        assert!(recall >= floor, "{link_arguments}: entry_recall {recall} is below the floor {floor}");
    }
}
