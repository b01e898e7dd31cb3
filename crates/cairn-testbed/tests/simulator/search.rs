//! The fault search, and the deliberate defects that show that it can fail.

use std::collections::HashSet;
use std::mem::discriminant;
use std::ops::Range;
use std::path::{Path, PathBuf};

use cairn_testbed::check::{REPLICATION_DEADLINE_RULE, RESIDUAL_DEADLINE_RULE, ROUTED_LOSS_RULE};
use cairn_testbed::scenario::{FaultKind, Scenario};
use cairn_testbed::search::{STALLED_STATION_RULE, Stressor, Trial, Violation, generate_trial, search_faults};
use cairn_testbed::simulator::{Defect, SimulationOptions, simulate_scenario};
use clap::ValueEnum;
use rayon::prelude::*;

use crate::fixture::*;

fn search_seeds(seeds: Range<u64>, stressors: &[Stressor]) -> Vec<Violation> {
    search_faults(seeds, stressors, std::thread::available_parallelism().unwrap().get(), || {}).unwrap().violations
}

#[test]
fn three_hundred_seeds_have_no_violation() {
    assert_eq!(search_seeds(0..300, &[]), []);
}

const ENDLESS_STRESSORS: [Stressor; 3] =
    [Stressor::PermanentFaults, Stressor::RestartsBetweenPasses, Stressor::LastingLinks];

#[test]
fn forty_seeds_with_stressors_have_no_violation() {
    let stressors = Stressor::value_variants().iter().copied().filter(|stressor| !ENDLESS_STRESSORS.contains(stressor));
    assert_eq!(
        search_seeds(0..40, &Vec::from_iter(stressors.filter(|it| ![Stressor::Beams, Stressor::Claims].contains(it)))),
        []
    );
}

#[test]
fn forty_seeds_with_beams_have_no_violation() {
    assert!((0..40).filter(|seed| generate_trial(*seed, &[Stressor::Beams]).scenario.beams.is_empty()).count() < 4);
    assert_eq!(search_seeds(0..40, &[Stressor::Beams]), []);
}

#[test]
fn forty_seeds_with_endless_faults_have_no_violation() {
    assert_eq!(search_seeds(0..40, &ENDLESS_STRESSORS), []);
}

#[test]
fn small_satellites_serve_intents_while_a_station_stays_dead() {
    let violation = [244, 233, 316].into_iter().find_map(|seed| {
        let trial = generate_trial(seed, &[Stressor::PermanentFaults, Stressor::CombinedFaults]);
        trial.find_violations(None).into_iter().find(|violation| violation.rule.starts_with("intent starved"))
    });
    assert!(violation.is_none(), "an intent is starved beside a dead station: {violation:?}");
}

#[test]
fn small_satellites_relay_to_the_other_stations_while_one_stays_full() {
    let mut trial = generate_trial(420, &[Stressor::PermanentFaults, Stressor::CombinedFaults]);
    trial.scenario.faults.retain(|fault| matches!(fault.kind, FaultKind::DiskFull { .. }) && fault.end_s.is_none());
    assert_eq!(trial.scenario.faults.len(), 1);
    let violation = trial.find_violations(None).into_iter().find(|violation| violation.rule == "not at every station");
    assert!(violation.is_none(), "a station lacks saved observations beside a full one: {violation:?}");
}

/// Each directory is named by the seed of its run. journal/fault-search.md says what each found.
#[test]
fn scenarios_that_once_failed_have_no_violation() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/regressions");
    let directories: Vec<_> = root.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(!directories.is_empty());
    let load_trial = |directory: &PathBuf| {
        let name = directory.file_name().unwrap().to_str().unwrap();
        Trial { seed: name.split('-').next().unwrap().parse().unwrap(), scenario: Scenario::load(directory).unwrap() }
    };
    let trials: Vec<_> = directories.iter().map(load_trial).collect();
    let violations: Vec<_> = trials.par_iter().flat_map_iter(|trial| trial.find_violations(None)).collect();
    assert_eq!(violations, []);
}

/// Both stations are wiped, and one stays down with valid receipts. Whether a last copy leaves in time depends on the seed.
#[test]
fn silent_remaining_station_causes_no_violation_at_any_run_seed() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/regressions/141123-silent-remaining-station");
    let find_violations = |seed| Trial { seed, scenario: Scenario::load(&directory).unwrap() }.find_violations(None);
    assert_eq!((1..=24).into_par_iter().flat_map_iter(find_violations).collect::<Vec<_>>(), []);
}

/// Every station that holds these observations is wiped, and the last route leads through a second robot.
#[test]
fn observation_reaches_a_third_station_before_the_first_two_are_wiped() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/regressions/109483-wiped-before-relaying");
    let mut trials = (1..=6).map(|seed| Trial { seed, scenario: Scenario::load(&directory).unwrap() });
    let has_loss = trials.any(|trial| trial.find_violations(None).iter().any(|found| found.rule == ROUTED_LOSS_RULE));
    assert!(!has_loss, "observations that had a route to another station are lost");
}

/// All four stations are wiped in turn, so what survives depends on the order of the last loads.
#[test]
fn sole_copy_at_a_station_survives_at_any_run_seed() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/regressions/329626-sole-copy-at-a-station");
    let find_violations = |seed| Trial { seed, scenario: Scenario::load(&directory).unwrap() }.find_violations(None);
    let violations = (1..=48).into_par_iter().flat_map_iter(find_violations);
    let losses: Vec<_> = violations.filter(|found| found.rule.starts_with("no copy left")).collect();
    assert_eq!(losses, []);
}

#[test]
fn trials_include_all_seventeen_faults() {
    let faults = (0..100).flat_map(|seed| generate_trial(seed, Stressor::value_variants()).scenario.faults);
    assert_eq!(faults.map(|fault| discriminant(&fault.kind)).collect::<HashSet<_>>().len(), 17);
}

#[test]
fn written_scenario_has_the_faults_of_its_seed() {
    for seed in 0..40 {
        let (scenario, directory) =
            (generate_trial(seed, Stressor::value_variants()).scenario, tempfile::tempdir().unwrap());
        scenario.write(directory.path()).unwrap();
        assert_eq!(Scenario::load(directory.path()).unwrap().faults, scenario.faults);
    }
}

#[test]
fn written_scenario_repeats_the_run_of_its_seed() {
    let (scenario, directory) = (generate_trial(5, &[]).scenario, tempfile::tempdir().unwrap());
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
        (Defect::OverstateCompleteness, "answer with a false complete_through"),
        (Defect::IgnoreMissingLists, REPLICATION_DEADLINE_RULE),
        (Defect::IgnoreMissingLists, RESIDUAL_DEADLINE_RULE),
    ] {
        let mut violations = (0..20).flat_map(|seed| generate_trial(seed, &[]).find_violations(Some(defect)));
        assert!(violations.any(|violation| violation.rule == expected_rule), "{defect:?} passed 20 seeds");
    }
}

#[test]
fn fleet_that_cannot_converge_is_reported() {
    let scenario = add_fault(build_scenario(5, 100_000), SOUTH, 0.0..f64::INFINITY, FaultKind::LinkDown { peer: None });
    let violations = Trial { seed: 0, scenario }.find_violations(None);
    let rules: HashSet<_> = violations.iter().map(|violation| violation.rule).collect();
    assert_eq!(
        rules,
        ["custody never released", "not at every station", "still catching up", STALLED_STATION_RULE].into()
    );
}

#[test]
fn node_that_cannot_write_must_send_and_one_that_cannot_read_must_receive() {
    let (forever, cut) = (0.0..f64::INFINITY, FaultKind::LinkDown { peer: None });
    let list_rules = |scenario| -> HashSet<_> {
        Trial { seed: 0, scenario }.find_violations(None).iter().map(|violation| violation.rule).collect()
    };
    let unreadable = add_fault(build_scenario(5, 100_000), SOUTH, forever.clone(), FaultKind::ReadError);
    assert!(list_rules(add_fault(unreadable, SOUTH, forever.clone(), cut)).contains("not at every station"));
    // `north` has the only copies from 500 s.
    let mut full =
        add_fault(build_scenario(5, 100_000), NORTH, 500.0..f64::INFINITY, FaultKind::DiskFull { free_bytes: 0 });
    for node in [SCOUT, SATELLITE, ROVER] {
        full = add_fault(full, node, 500.0..f64::INFINITY, FaultKind::Kill);
    }
    assert!(list_rules(add_fault(full, SOUTH, forever, cut)).contains("not at every station"));
}

#[test]
fn shrinking_keeps_only_the_rows_that_a_violation_needs() {
    let scenario = add_fault(build_scenario(9, 100_000), SCOUT, 20.0..30.0, FaultKind::Kill);
    let scenario = add_fault(scenario, SOUTH, 0.0..f64::INFINITY, FaultKind::LinkDown { peer: None });
    let mut trial = Trial { seed: 0, scenario };
    trial.shrink("not at every station");
    let Scenario { faults, observations, visits, .. } = trial.scenario;
    assert_eq!((faults.len(), faults[0].node, observations.len(), visits.len()), (1, SOUTH, 1, 0));
}
