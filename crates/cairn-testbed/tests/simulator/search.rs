//! The fault search, and the deliberate defects that show that it can fail.

use std::collections::HashSet;
use std::mem::discriminant;

use cairn_core::config::Defect;
use cairn_testbed::scenario::{FaultKind, Scenario};
use cairn_testbed::search::{Trial, generate_trial, search_faults};
use cairn_testbed::simulator::{SimulationOptions, simulate_scenario};

use crate::fixture::*;

fn assert_no_violation(seeds: impl Iterator<Item = u64> + Send) {
    let thread_count = std::thread::available_parallelism().unwrap().get();
    assert_eq!(search_faults(seeds, thread_count, || {}).unwrap(), []);
}

#[test]
fn three_hundred_seeds_have_no_violation() {
    assert_no_violation(0..300);
}

/// journal/fault-search.md says what each found.
#[test]
fn seeds_that_once_failed_pass() {
    let seeds = [
        311, 428, 581, 741, 868, 888, 1112, 1134, 1274, 1648, 1789, 1962, 2297, 2764, 2980, 3219, 4940, 5575, 5583,
        5629, 6124, 6557, 6944, 7662, 8071, 8573, 8951, 9087, 9122, 9228, 9520, 10436, 10891, 12756, 12856, 15035,
        17626,
    ];
    assert_no_violation(seeds.into_iter());
}

#[test]
fn trials_include_all_eight_faults() {
    let faults = (0..10).flat_map(|seed| generate_trial(seed).scenario.faults);
    assert_eq!(faults.map(|fault| discriminant(&fault.kind)).collect::<HashSet<_>>().len(), 8);
}

#[test]
fn written_scenario_repeats_the_run_of_its_seed() {
    let (scenario, directory) = (generate_trial(5).scenario, tempfile::tempdir().unwrap());
    scenario.write(directory.path()).unwrap();
    let [original, repeated] = [scenario, Scenario::load(directory.path()).unwrap()]
        .map(|scenario| simulate_scenario(&scenario, &SimulationOptions::default()).unwrap().run);
    assert_eq!(original, repeated);
}

#[test]
fn each_deliberate_defect_is_caught() {
    for (defect, expected_rule) in [
        (Defect::ReleaseAfterOneReceipt, "released before saved"),
        (Defect::SignBeforeSync, "I2: a receipt lists a payload that is not synced"),
        (Defect::EvictCustody, "I4: a payload left custody before any station had synced a part of it"),
        (Defect::SkipVerification, "returned payload altered or incomplete"),
        (Defect::ReverseSendOrder, "sent out of order"),
    ] {
        let mut violations = (0..20).flat_map(|seed| generate_trial(seed).find_violations(Some(defect)));
        assert!(violations.any(|violation| violation.rule == expected_rule), "{defect:?} passed 20 seeds");
    }
}

#[test]
fn fleet_that_cannot_converge_is_reported() {
    let scenario = add_fault(build_scenario(5, 100_000), SOUTH, 0.0..f64::INFINITY, FaultKind::LinkDown { peer: None });
    let violations = Trial { seed: 0, scenario }.find_violations(None);
    let rules: HashSet<_> = violations.iter().map(|violation| violation.rule).collect();
    assert_eq!(rules, ["custody never released", "not at every station", "still catching up"].into());
}
