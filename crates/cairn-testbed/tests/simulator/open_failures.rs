//! Scenarios of the fault search that still break a promise. The README's "Known issues" describes each.

use std::path::Path;

use cairn_testbed::check::RESIDUAL_DEADLINE_RULE;
use cairn_testbed::scenario::Scenario;
use cairn_testbed::search::{Trial, Violation};
use rayon::prelude::*;

/// Runs each scenario of `group` at the seed that names it.
fn find_violations(group: &str) -> Vec<Violation> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/open_failures").join(group);
    let load_trial = |entry: std::fs::DirEntry| Trial {
        seed: entry.file_name().to_str().unwrap().parse().unwrap(),
        scenario: Scenario::load(&entry.path()).unwrap(),
    };
    let trials: Vec<_> = root.read_dir().unwrap().map(|entry| load_trial(entry.unwrap())).collect();
    trials.par_iter().flat_map_iter(|trial| trial.find_violations(None)).collect()
}

#[test]
#[should_panic(expected = "observations are late although a route had room")]
fn observations_take_a_route_that_has_room_through_full_small_stores() {
    let mut violations = find_violations("late-relays");
    violations.retain(|violation| violation.rule == RESIDUAL_DEADLINE_RULE);
    assert!(violations.is_empty(), "observations are late although a route had room: {violations:?}");
}

/// A wipe interrupts one station's transfer, and the checker counts another station's link as ready in hindsight.
#[test]
#[should_panic(expected = "the checker reports a late first payload")]
fn link_is_not_ready_while_another_station_sends_the_payload() {
    let violations = find_violations("wrong-ready-time");
    assert!(violations.is_empty(), "the checker reports a late first payload: {violations:?}");
}
