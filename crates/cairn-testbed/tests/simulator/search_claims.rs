//! The fault search's trials of claims, and what shows that their rules can fail.

use std::collections::BTreeSet;

use cairn_model::fleet::{NodeId, Role};
use cairn_testbed::check::OMITTED_HAZARD_RULE;
use cairn_testbed::scenario::{FaultKind, Scenario};
use cairn_testbed::search::{
    STALLED_ROBOT_RULE, STALLED_STATION_RULE, Stressor, Trial, UNFOUNDED_CLAIM_RULE, generate_trial, search_faults,
};
use cairn_testbed::simulator::Defect;
use rayon::prelude::*;

use crate::fixture::*;

const FOREVER: f64 = f64::INFINITY;

fn list_rules(trial: &Trial, defect: Option<Defect>) -> BTreeSet<&'static str> {
    trial.find_violations(defect).iter().map(|violation| violation.rule).collect()
}

/// Returns a trial of three stations in a mesh, without its faults.
fn build_trial(add_faults: impl Fn(Scenario, [NodeId; 3]) -> Scenario) -> Trial {
    let is_mesh = |trial: &Trial| {
        let is_station = |node| trial.scenario.get_role(node) == Role::Station;
        let link_count = trial.scenario.contacts.iter().filter(|contact| is_station(contact.node_a)).count();
        (trial.scenario.iter_role(Role::Station).count(), link_count) == (3, 3)
    };
    let Trial { seed, mut scenario } =
        (0..).map(|seed| generate_trial(seed, &[Stressor::Claims])).find(is_mesh).unwrap();
    scenario.faults.clear();
    scenario.settings.max_unheard_stations = 1;
    let stations = Vec::from_iter(scenario.iter_role(Role::Station)).try_into().unwrap();
    Trial { seed, scenario: add_faults(scenario, stations) }
}

#[test]
fn hundred_seeds_of_claims_have_no_violation() {
    let thread_count = std::thread::available_parallelism().unwrap().get();
    assert_eq!(search_faults(0..100, &[Stressor::Claims], thread_count, || {}).unwrap().violations, []);
}

#[test]
fn trials_have_up_to_twelve_stations_and_each_limit_of_unheard_ones() {
    let scenarios = Vec::from_iter((0..100).map(|seed| generate_trial(seed, &[Stressor::Claims]).scenario));
    let station_counts = BTreeSet::from_iter(scenarios.iter().map(|it| it.iter_role(Role::Station).count()));
    assert_eq!((station_counts.first(), station_counts.last()), (Some(&2), Some(&12)));
    assert_eq!(BTreeSet::from_iter(scenarios.iter().map(|it| it.settings.max_unheard_stations)), [1, 2, 3].into());
}

#[test]
fn only_the_invariant_catches_a_claim_that_ignores_a_station() {
    for defect in [Defect::HideUnheardStations, Defect::ExceedMaxUnheard] {
        let is_caught = |seed| {
            let trial = generate_trial(seed, &[Stressor::Claims]);
            list_rules(&trial, Some(defect)) == [OMITTED_HAZARD_RULE].into()
        };
        assert!((0..100).par_bridge().any(is_caught), "{defect:?} passed 100 seeds");
    }
}

#[test]
fn claims_must_stop_after_a_death_and_a_wipe_and_resume_after_the_revocation() {
    let add_faults = |scenario, [dead, wiped, _]: [_; 3]| {
        add_fault(add_fault(scenario, dead, 1000.0..FOREVER, FaultKind::Kill), wiped, 1500.0..1600.0, FaultKind::Wipe)
    };
    let trial = build_trial(add_faults);
    assert!(!list_rules(&trial, None).contains(UNFOUNDED_CLAIM_RULE));
    assert!(list_rules(&trial, Some(Defect::ExceedMaxUnheard)).contains(UNFOUNDED_CLAIM_RULE));
    let revoked = build_trial(|scenario, stations| {
        add_fault(add_faults(scenario, stations), stations[0], 2000.0..FOREVER, FaultKind::Revoke)
    });
    assert!(!list_rules(&revoked, None).contains(STALLED_STATION_RULE));
}

#[test]
fn claims_that_do_not_resume_are_reported() {
    let cut = FaultKind::LinkDown { peer: None };
    let trial = build_trial(|scenario, [station, ..]| add_fault(scenario, station, 1000.0..FOREVER, cut));
    assert!(list_rules(&trial, None).contains(STALLED_STATION_RULE));
    let trial = build_trial(|scenario, _| add_fault(scenario, SCOUT, 1000.0..FOREVER, cut));
    assert!(list_rules(&trial, None).contains(STALLED_ROBOT_RULE));
}
