//! Scenarios of the fault search that wipe every station. The checker blames no node for their losses, so these tests
//! bound the count. journal/backup-copies.md has the traces.

use std::path::Path;

use cairn_testbed::scenario::Scenario;
use cairn_testbed::simulator::{SimulationOptions, simulate_scenario};
use rayon::prelude::*;

/// Returns the largest number of saved observations without a copy, over the run seeds 1 to 3.
fn find_max_lost_count(path: &str) -> usize {
    let scenario = Scenario::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(path)).unwrap();
    let count_lost = |seed| {
        let simulation = simulate_scenario(&scenario, &SimulationOptions { seed, ..Default::default() }).unwrap();
        simulation.run.count_lost().unwrap()
    };
    (1..=3).into_par_iter().map(count_lost).max().unwrap()
}

/// Only the robot with a full uplink keeps its disk. Without the exposed copies on it, about 300 observations are lost.
#[test]
fn exposed_copies_reach_a_robot_that_cannot_pass_them_on() {
    let lost_count = find_max_lost_count("losses/38200633-exposed-copies-stay-on-a-satellite");
    assert!(lost_count <= 100, "{lost_count} saved observations are lost");
}

/// One station holds over 1,024 observations for a cycle while the others are silent, and is then wiped too.
#[test]
fn archive_of_the_only_running_station_survives_on_satellites() {
    assert_eq!(find_max_lost_count("losses/39102149-one-station-remains"), 0);
}

/// Every station and satellite is empty at one time. About 50 are lost unless robots have the exposed copies by then.
#[test]
fn robots_keep_most_saved_observations_when_all_hubs_are_wiped() {
    let lost_count = find_max_lost_count("regressions/109483-wiped-before-relaying");
    assert!(lost_count <= 30, "{lost_count} saved observations are lost");
}
