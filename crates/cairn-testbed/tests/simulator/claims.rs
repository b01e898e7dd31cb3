//! What a robot's check says while stations are cut off, dead, wiped, rolled back or full.
//!
//! The scout is docked at the first station, and captures a hazard every 100 s. The rover enters the area as often, and hears
//! only of the last station, through a satellite that meets each once a cycle.

use std::ops::Range;

use cairn_model::fleet::{NodeId, Role};
use cairn_testbed::run::Answer;
use cairn_testbed::scenario::{FaultKind, NodeRow, Notice, Observation, Scenario, Visit};
use cairn_testbed::simulator::{SimulationOptions, simulate_scenario};
use rand::{RngExt, SeedableRng};

use crate::fixture::{ROVER, SATELLITE, SCOUT, add_fault, build_contact, build_observation, build_scenario};

const CYCLE_S: f64 = 600.0;
const STEP_S: f64 = 100.0;
const MAX_AGE_S: f64 = 2.0 * CYCLE_S;
const FOREVER: f64 = f64::INFINITY;

fn get_station(index: u16) -> NodeId {
    NodeId(3 + index)
}

fn list_ring_links(station_count: u16) -> Vec<(u16, u16)> {
    (0..station_count).map(|index| (index, (index + 1) % station_count)).collect()
}

fn add_passes(scenario: &mut Scenario, satellite: NodeId, peer: NodeId, offset_s: f64) {
    let starts_s =
        (0..(scenario.settings.duration_s / CYCLE_S) as u32).map(|cycle| f64::from(cycle) * CYCLE_S + offset_s);
    scenario
        .contacts
        .extend(starts_s.map(|start_s| build_contact(start_s..start_s + 90.0, peer, satellite, 2_000_000)));
    scenario.contacts.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
}

/// Adds a satellite without passes.
fn add_ferry(scenario: &mut Scenario) -> NodeId {
    scenario.nodes.push(NodeRow { name: "ferry".into(), role: Role::Satellite, ..scenario.nodes[0].clone() });
    NodeId(scenario.nodes.len() as u16 - 1)
}

/// Headers are retained for 8 cycles, or 4,800 s.
fn build_fleet(station_count: u16, links: &[(u16, u16)], duration_s: f64) -> Scenario {
    let mut scenario = build_scenario(0, 0);
    (scenario.settings.duration_s, scenario.settings.cycle_s) = (duration_s, CYCLE_S);
    scenario.settings.model.kinds = vec![cairn_model::value::Kind::new("hole", 1.0, 1000.0)];
    let template = scenario.nodes.pop().unwrap();
    scenario.nodes.truncate(3);
    scenario
        .nodes
        .extend((0..station_count).map(|index| NodeRow { name: format!("station-{index}"), ..template.clone() }));
    let pairs =
        links.iter().map(|(left, right)| (get_station(*left), get_station(*right))).chain([(SCOUT, get_station(0))]);
    scenario.contacts = pairs.map(|(left, right)| build_contact(0.0..duration_s, left, right, 2_000_000)).collect();
    add_passes(&mut scenario, SATELLITE, get_station(station_count - 1), 0.0);
    add_passes(&mut scenario, SATELLITE, ROVER, 300.0);
    let times_s = (1..(duration_s / STEP_S) as u32).map(|index| (index, f64::from(index) * STEP_S));
    let to_observation = |(index, time_s)| Observation { time_s, ..build_observation(index % 100, 20_000) };
    scenario.observations = times_s.clone().map(to_observation).collect();
    let to_visit = |(_, entry_s): (u32, f64)| {
        let notice = Notice { declared_s: (entry_s - 2.0 * STEP_S).max(0.0), expected_s: entry_s, probability: None };
        Visit { robot: ROVER, area: 0, notice: Some(notice), entry_s: Some(entry_s) }
    };
    scenario.visits = times_s.map(to_visit).collect();
    scenario
}

fn cut_link(scenario: Scenario, left: u16, right: u16, period: Range<f64>) -> Scenario {
    add_fault(scenario, get_station(left), period, FaultKind::LinkDown { peer: Some(get_station(right)) })
}

/// One of the rover's entries.
#[derive(Debug)]
struct Check {
    entry_s: f64,
    /// Infinite without a claim of the whole history.
    age_s: f64,
}

struct Checks(Vec<Check>);

impl Checks {
    /// Asserts that no claim omits a hazard that was saved before its `through`.
    fn simulate(scenario: &Scenario) -> Self {
        let run = simulate_scenario(scenario, &SimulationOptions::default()).unwrap().run;
        let check_answer = |answer: &Answer| {
            let entry_s = scenario.visits[answer.visit as usize].entry_s.unwrap();
            let Some(claim) = answer.completeness.first() else { return Check { entry_s, age_s: FOREVER } };
            for (index, (observation, outcome)) in (0..).zip(scenario.observations.iter().zip(&run.outcomes)) {
                let is_saved = outcome.saved.to_seconds() < claim.through_s;
                let is_listed = answer.observations.contains(&index) || answer.headers.contains(&index);
                assert!(
                    is_listed || !is_saved || observation.time_s <= claim.since_s,
                    "at {entry_s} s, {claim:?} omits the hazard of {} s; faults {:?}",
                    observation.time_s,
                    scenario.faults
                );
            }
            Check { entry_s, age_s: if claim.since_s < 0.0 { entry_s - claim.through_s } else { FOREVER } }
        };
        Self(run.answers.iter().map(check_answer).collect())
    }

    #[track_caller]
    fn assert_results(&self, period: Range<f64>, expected: bool) {
        let checks = Vec::from_iter(self.0.iter().filter(|check| period.contains(&check.entry_s)));
        let unexpected = Vec::from_iter(checks.iter().filter(|check| (check.age_s <= MAX_AGE_S) != expected));
        assert!(!checks.is_empty() && unexpected.is_empty(), "{unexpected:?}");
    }
}

#[test]
fn station_that_is_cut_off_for_just_over_an_hour_claims_nothing_later() {
    let scenario = build_fleet(3, &list_ring_links(3), 8000.0);
    let checks = Checks::simulate(&cut_link(cut_link(scenario, 2, 0, 2000.0..5900.0), 2, 1, 2000.0..5900.0));
    checks.assert_results(1000.0..3100.0, true);
    checks.assert_results(3250.0..6300.0, false);
    checks.assert_results(7000.0..FOREVER, true);
}

#[test]
fn returning_station_fetches_old_headers_ahead_of_their_payloads() {
    // By then the others have deleted the old headers. The payloads would take 4 hours.
    let mut scenario = build_fleet(3, &[(0, 1), (1, 2)], 56_000.0);
    scenario.observations.truncate(60);
    scenario.observations.iter_mut().for_each(|observation| observation.size_bytes = 3_000_000);
    scenario.contacts.iter_mut().filter(|it| it.node_b == get_station(2)).for_each(|it| it.rate_ab_bps = 100_000);
    scenario.visits.retain(|visit| visit.entry_s > Some(49_000.0));
    let checks = Checks::simulate(&cut_link(scenario, 1, 2, 60.0..52_000.0));
    checks.assert_results(0.0..52_000.0, false);
    checks.assert_results(53_500.0..FOREVER, true);
}

/// Each of the two remedies resumes the claims from `remedy_s` on: a higher limit, and the revocation of `dead`.
fn check_remedies(scenario: &Scenario, dead: NodeId, remedy_s: f64) {
    let mut tolerant = scenario.clone();
    tolerant.settings.max_unheard_stations = 2;
    for scenario in [tolerant, add_fault(scenario.clone(), dead, remedy_s..FOREVER, FaultKind::Revoke)] {
        Checks::simulate(&scenario).assert_results(remedy_s + 1.5 * CYCLE_S..FOREVER, true);
    }
}

#[test]
fn ring_with_a_dead_station_claims_through_restarts_until_a_wipe() {
    let mut scenario =
        add_fault(build_fleet(6, &list_ring_links(6), 9000.0), get_station(2), 900.0..FOREVER, FaultKind::Kill);
    for (station, start_s) in [(0, 1500.0), (1, 2100.0), (3, 2700.0), (4, 3300.0), (5, 3900.0)] {
        scenario = add_fault(scenario, get_station(station), start_s..start_s + 60.0, FaultKind::Kill);
    }
    let checks = Checks::simulate(&add_fault(scenario.clone(), get_station(3), 7000.0..FOREVER, FaultKind::Kill));
    checks.assert_results(1000.0..7500.0, true);
    checks.assert_results(8250.0..FOREVER, false);

    scenario = add_fault(scenario, get_station(5), 5700.0..5760.0, FaultKind::Wipe);
    let checks = Checks::simulate(&scenario);
    checks.assert_results(1000.0..6500.0, true);
    checks.assert_results(6950.0..FOREVER, false);
    check_remedies(&scenario, get_station(2), 7000.0);
}

#[test]
fn stations_that_have_lost_their_disks_do_not_confirm_each_other() {
    let rollback = FaultKind::Rollback { age_s: 1500.0 };
    for (loss, return_s) in [(FaultKind::Wipe, 2100.0), (rollback, 2100.0), (rollback, 3500.0)] {
        let mut scenario = build_fleet(3, &list_ring_links(3), 7000.0);
        // The scout knows of the starts after the backup, and so reveals a rollback. The rover has nothing from before the loss.
        scenario.contacts.insert(0, build_contact(0.0..7000.0, SCOUT, get_station(2), 2_000_000));
        scenario = add_fault(scenario, get_station(0), 2000.0..5000.0, FaultKind::Kill);
        for node in [get_station(1), get_station(2)] {
            scenario = add_fault(scenario, node, 1000.0..1010.0, FaultKind::Kill);
            scenario = add_fault(scenario, node, 2000.0..2100.0, loss);
        }
        for node in [SATELLITE, ROVER] {
            scenario = add_fault(scenario, node, 2000.0..return_s, FaultKind::Wipe);
        }
        scenario = add_fault(scenario, SCOUT, 2000.0..return_s, FaultKind::Kill);
        let checks = Checks::simulate(&scenario);
        checks.assert_results(return_s + STEP_S..5000.0, false);
        checks.assert_results(6500.0..FOREVER, true);
    }
}

fn build_lost_pair() -> Scenario {
    add_lost_pair(build_fleet(3, &list_ring_links(3), 9000.0), 1500.0)
}

/// From `cut_s`, the first two stations save hazards that the last never gets. The first then dies, and the second returns wiped.
fn add_lost_pair(scenario: Scenario, cut_s: f64) -> Scenario {
    let scenario = cut_link(cut_link(scenario, 2, 0, cut_s..3100.0), 2, 1, cut_s..3100.0);
    add_fault(
        add_fault(scenario, get_station(0), 3000.0..7000.0, FaultKind::Kill),
        get_station(1),
        3000.0..3100.0,
        FaultKind::Wipe,
    )
}

#[test]
fn wiped_station_is_not_repaired_by_one_that_was_cut_off_while_the_other_holder_ran() {
    for restarted_station in [None, Some((2, 2500.0)), Some((2, 4000.0)), Some((1, 4000.0))] {
        let mut scenario = build_lost_pair();
        if let Some((station, start_s)) = restarted_station {
            scenario = add_fault(scenario, get_station(station), start_s..start_s + 60.0, FaultKind::Kill);
        }
        let checks = Checks::simulate(&scenario);
        checks.assert_results(3000.0..7000.0, false);
        checks.assert_results(8000.0..FOREVER, true);
    }
}

#[test]
fn wiped_station_is_not_repaired_by_one_that_was_cut_off_just_after_the_first_starts() {
    for (late_station, delay_s) in [(0, 2.5), (1, 0.1), (1, 1.5), (1, 3.5), (2, 1.5), (2, 3.5)] {
        let scenario = build_fleet(3, &list_ring_links(3), 4500.0);
        let scenario = add_fault(scenario, get_station(late_station), 0.0..200.0, FaultKind::Kill);
        Checks::simulate(&add_lost_pair(scenario, 200.0 + delay_s)).assert_results(3000.0..FOREVER, false);
    }
}

/// One satellite brings the last station a state of the second from before the first's return, and one of the first.
#[test]
fn wiped_station_is_not_repaired_by_one_that_heard_the_return_of_the_other_holder() {
    let mut scenario = build_fleet(3, &[(0, 1)], 6900.0);
    let ferry = add_ferry(&mut scenario);
    for (station, offset_s) in [(1, 0.0), (0, 100.0), (2, 200.0)] {
        add_passes(&mut scenario, ferry, get_station(station), offset_s);
    }
    scenario = add_fault(scenario, get_station(0), 1400.0..1895.0, FaultKind::Kill);
    scenario = add_fault(cut_link(scenario, 0, 1, 1400.0..2100.0), ferry, 2100.0..3100.0, FaultKind::Kill);
    Checks::simulate(&add_lost_pair(scenario, 0.0)).assert_results(4500.0..FOREVER, false);
}

/// Only a satellite that then fails knows what the two saved last. Another has an earlier state of the first station.
#[test]
fn wiped_station_is_not_repaired_by_an_earlier_state_whose_horizon_reaches_its_start() {
    let mut scenario = build_fleet(2, &[], 5000.0);
    scenario.contacts.iter_mut().filter(|it| it.node_a == SCOUT).for_each(|it| it.node_b = get_station(1));
    let [ferry, late_ferry] = [(); 2].map(|()| add_ferry(&mut scenario));
    add_passes(&mut scenario, ferry, get_station(1), 100.0);
    add_passes(&mut scenario, ferry, get_station(0), 200.0);
    for (period, station) in [(2100.0..2190.0, 0), (2750.0..2840.0, 1)] {
        scenario.contacts.push(build_contact(period, get_station(station), late_ferry, 2_000_000));
    }
    scenario.contacts.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
    for node in [SCOUT, ferry, get_station(0)] {
        scenario = add_fault(scenario, node, 2700.0..FOREVER, FaultKind::Kill);
    }
    for node in [get_station(1), SATELLITE, ROVER] {
        scenario = add_fault(scenario, node, 2700.0..2740.0, FaultKind::Wipe);
    }
    let checks = Checks::simulate(&scenario);
    checks.assert_results(2000.0..2700.0, true);
    checks.assert_results(4400.0..FOREVER, false);
}

#[test]
fn second_wipe_does_not_forget_the_pair_that_ran_during_a_cut() {
    let mut scenario = build_fleet(4, &[(0, 1), (1, 2), (1, 3), (2, 3)], 9000.0);
    scenario = cut_link(cut_link(scenario, 1, 2, 1500.0..5000.0), 1, 3, 1500.0..5000.0);
    scenario = add_fault(scenario, get_station(0), 3000.0..FOREVER, FaultKind::Kill);
    scenario = add_fault(scenario, get_station(1), 3000.0..5000.0, FaultKind::Wipe);
    scenario = add_fault(scenario, get_station(3), 3300.0..3400.0, FaultKind::Wipe);
    Checks::simulate(&scenario).assert_results(3000.0..FOREVER, false);
}

#[test]
fn station_that_was_down_while_another_died_claims_after_its_wipe_only_with_a_remedy() {
    for (dead_s, wiped_s) in [(1500.0, 2000.0), (2000.0, 1500.0)] {
        let mut scenario =
            add_fault(build_fleet(3, &list_ring_links(3), 6000.0), get_station(1), dead_s..FOREVER, FaultKind::Kill);
        scenario = add_fault(scenario, get_station(2), wiped_s..3000.0, FaultKind::Wipe);
        scenario = add_fault(scenario, get_station(0), 2500.0..2600.0, FaultKind::Kill);
        Checks::simulate(&scenario).assert_results(4000.0..FOREVER, false);
        check_remedies(&scenario, get_station(1), 3100.0);
    }
}

#[test]
fn claim_awaits_what_a_dead_station_saved_during_a_return_that_only_a_wiped_one_saw() {
    let checks = Checks::simulate(&add_fault(build_lost_pair(), get_station(0), 1000.0..1600.0, FaultKind::Kill));
    checks.assert_results(3000.0..7000.0, false);
    checks.assert_results(8000.0..FOREVER, true);
}

#[test]
fn revoked_station_stays_unheard_until_every_other_has_given_a_state() {
    let mut scenario = cut_link(build_fleet(4, &[(0, 1), (1, 2), (2, 3)], 10_000.0), 1, 2, 1500.0..5000.0);
    scenario = add_fault(scenario, get_station(0), 2500.0..FOREVER, FaultKind::Revoke);
    // The settlement outlasts a restart, so a later death is again the only fault.
    scenario = add_fault(scenario, get_station(1), 6500.0..FOREVER, FaultKind::Kill);
    for station in [2, 3] {
        scenario = add_fault(scenario, get_station(station), 7000.0..7060.0, FaultKind::Kill);
    }
    let checks = Checks::simulate(&scenario);
    checks.assert_results(2750.0..5000.0, false);
    checks.assert_results(6000.0..FOREVER, true);
}

/// Adds a station with links to `peers`, which is enrolled at `enrolled_s`.
fn add_later_station(mut scenario: Scenario, peers: &[u16], enrolled_s: f64) -> (Scenario, NodeId) {
    let station = NodeId(scenario.nodes.len() as u16);
    scenario
        .nodes
        .push(NodeRow { name: format!("later-{}", station.0), ..scenario.nodes[get_station(0).index()].clone() });
    let period = 0.0..scenario.settings.duration_s;
    let links = peers.iter().map(|peer| build_contact(period.clone(), get_station(*peer), station, 2_000_000));
    scenario.contacts.splice(..0, links);
    (add_fault(scenario, station, 0.0..enrolled_s, FaultKind::Unenrolled), station)
}

#[test]
fn station_that_is_enrolled_behind_a_cut_signs_nothing_until_the_others_know_of_it() {
    let scenario = cut_link(build_fleet(3, &[(0, 1), (1, 2)], 7000.0), 0, 1, 1500.0..5000.0);
    let (mut scenario, _) = add_later_station(scenario, &[0], 2000.0);
    for station in [1, 2] {
        scenario = add_fault(scenario, get_station(station), 1500.0..5000.0, FaultKind::LateManifest);
    }
    assert_unsaved_until_reconnection(&scenario);
}

#[test]
fn station_that_is_readmitted_behind_a_cut_signs_nothing_until_the_others_know_of_it() {
    let mut scenario = cut_link(build_fleet(4, &[(0, 1), (1, 3), (0, 2)], 7000.0), 0, 1, 1500.0..5000.0);
    scenario = add_fault(scenario, get_station(2), 900.0..2000.0, FaultKind::Revoke);
    for station in [1, 3] {
        scenario = add_fault(scenario, get_station(station), 1500.0..5000.0, FaultKind::LateManifest);
    }
    assert_unsaved_until_reconnection(&scenario);
}

/// Two disks hold the hazards from 1,600 s to 5,000 s, so only their release shows whether the second station has signed.
fn assert_unsaved_until_reconnection(scenario: &Scenario) {
    let outcomes = simulate_scenario(scenario, &SimulationOptions::default()).unwrap().run.outcomes;
    for (observation, outcome) in scenario.observations.iter().zip(outcomes) {
        if (1600.0..5000.0).contains(&observation.time_s) {
            assert!(outcome.saved.to_seconds() < 5000.0 && outcome.released.to_seconds() > 5000.0, "{outcome:?}");
            assert!(outcome.released.to_seconds() < 5500.0, "{outcome:?}");
        }
    }
}

#[test]
fn enrolments_beside_a_dead_station_stop_no_robot_whether_or_not_a_new_station_starts() {
    let scenario =
        add_fault(build_fleet(3, &list_ring_links(3), 6000.0), get_station(1), 900.0..FOREVER, FaultKind::Kill);
    let (scenario, station) = add_later_station(scenario, &[0, 2], 2000.0);
    for scenario in [add_fault(scenario.clone(), station, 0.0..FOREVER, FaultKind::Kill), scenario] {
        Checks::simulate(&scenario).assert_results(1000.0..FOREVER, true);
        Checks::simulate(&add_later_station(scenario, &[0], 2000.0).0).assert_results(1000.0..FOREVER, true);
    }
}

#[test]
fn first_disk_beside_a_dead_station_stays_heard_after_a_corruption_and_a_retraction() {
    let scenario =
        add_fault(build_fleet(3, &list_ring_links(3), 6000.0), get_station(1), 900.0..FOREVER, FaultKind::Kill);
    let (mut scenario, station) = add_later_station(scenario, &[0, 2], 1500.0);
    scenario = add_fault(scenario, station, 2000.0..FOREVER, FaultKind::Corrupt { payload_count: 5 });
    scenario = add_fault(scenario, ROVER, 3500.0..FOREVER, FaultKind::Retract { age_s: 100.0 });
    Checks::simulate(&scenario).assert_results(5000.0..FOREVER, true);
}

#[test]
fn full_station_keeps_claiming() {
    let mut scenario = build_fleet(3, &list_ring_links(3), 5000.0);
    scenario.nodes[get_station(2).index()].storage_bytes = 20_000_000;
    scenario.observations.iter_mut().for_each(|observation| observation.size_bytes = 2_000_000);
    Checks::simulate(&scenario).assert_results(1000.0..FOREVER, true);
}

#[test]
fn satellite_that_restarts_between_its_passes_repeats_its_claim() {
    let mut scenario = build_fleet(2, &[(0, 1)], 5000.0);
    for start_s in (0..8).map(|cycle| f64::from(cycle) * CYCLE_S + 95.0) {
        scenario = add_fault(scenario, SATELLITE, start_s..start_s + 200.0, FaultKind::Kill);
    }
    Checks::simulate(&scenario).assert_results(1000.0..FOREVER, true);
}

/// `scenario` has four stations. They get a satellite that meets them all, until it fails.
fn check_claims_through_satellite(mut scenario: Scenario) {
    let ferry = add_ferry(&mut scenario);
    (0..4).for_each(|index| add_passes(&mut scenario, ferry, get_station(3 - index), 140.0 * f64::from(index)));
    let checks = Checks::simulate(&add_fault(scenario, ferry, 8000.0..FOREVER, FaultKind::Kill));
    checks.assert_results(3000.0..8000.0, true);
    // The states' time on the satellite shows in the age of the claims.
    assert!(checks.0.iter().any(|check| (3000.0..8000.0).contains(&check.entry_s) && check.age_s > 1.5 * CYCLE_S));
    checks.assert_results(10_000.0..FOREVER, false);
}

#[test]
fn stations_without_terrestrial_links_claim_while_the_planned_passes_bring_states() {
    check_claims_through_satellite(build_fleet(4, &[], 12_000.0));
}

#[test]
fn halves_of_a_cut_ring_claim_while_the_planned_passes_bring_states() {
    let scenario = build_fleet(4, &list_ring_links(4), 12_000.0);
    check_claims_through_satellite(cut_link(cut_link(scenario, 1, 2, 700.0..FOREVER), 3, 0, 700.0..FOREVER));
}

#[test]
fn wrong_clock_of_a_station_neither_stops_claims_nor_prolongs_them() {
    for offset_s in [-86_400.0, 86_400.0] {
        let mut scenario =
            add_fault(build_fleet(4, &list_ring_links(4), 7000.0), get_station(2), 900.0..FOREVER, FaultKind::Kill);
        scenario = add_fault(scenario, get_station(1), 0.0..FOREVER, FaultKind::ClockSkew { offset_s });
        let checks = Checks::simulate(&cut_link(scenario, 0, 1, 4000.0..FOREVER));
        checks.assert_results(1000.0..4500.0, true);
        checks.assert_results(5250.0..FOREVER, false);
    }
}

#[test]
fn claims_cover_the_saved_hazards_under_random_cuts_and_one_lost_disk() {
    for seed in 0..12 {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let station_count = rng.random_range(3..=6);
        let links = list_ring_links(station_count);
        let mut scenario = build_fleet(station_count, &links, 9000.0);
        let loss = if rng.random() { FaultKind::Wipe } else { FaultKind::Rollback { age_s: 500.0 } };
        scenario = add_fault(scenario, get_station(rng.random_range(0..station_count)), 1000.0..1100.0, loss);
        for (index, (left, right)) in (0..).zip(links) {
            let period = rng.random_range(1500.0..4000.0)..rng.random_range(4001.0..7000.0);
            scenario = match rng.random_range(0..3) {
                0 => cut_link(scenario, left, right, period),
                1 => add_fault(scenario, get_station(index), period, FaultKind::Kill),
                _ => scenario,
            };
        }
        Checks::simulate(&scenario).assert_results(8200.0..FOREVER, true);
    }
}

/// `CLAIM_SEEDS=COUNT` runs more seeds of a test.
fn iter_rngs(default_count: u64) -> impl Iterator<Item = rand_chacha::ChaCha8Rng> {
    let count = std::env::var("CLAIM_SEEDS").map_or(default_count, |text| text.parse().unwrap());
    (0..count).map(rand_chacha::ChaCha8Rng::seed_from_u64)
}

fn build_random_fleet(rng: &mut impl RngExt) -> (Scenario, u16, Vec<(u16, u16)>) {
    let station_count = rng.random_range(3..=5);
    let mesh = (0..station_count).flat_map(|right| (0..right).map(move |left| (left, right)));
    let links = if rng.random() { mesh.collect() } else { list_ring_links(station_count) };
    (build_fleet(station_count, &links, 7000.0), station_count, links)
}

#[test]
fn claims_cover_the_saved_hazards_if_a_partition_hides_a_death_and_a_wipe() {
    for mut rng in iter_rngs(6) {
        let (mut scenario, station_count, links) = build_random_fleet(&mut rng);
        let side_count = rng.random_range(2..station_count);
        for (left, right) in links.into_iter().filter(|(left, right)| (*left < side_count) != (*right < side_count)) {
            scenario =
                cut_link(scenario, left, right, rng.random_range(1000.0..1500.0)..rng.random_range(3000.0..4000.0));
        }
        let dead = rng.random_range(0..side_count);
        scenario = add_fault(scenario, get_station(dead), rng.random_range(1000.0..4000.0)..FOREVER, FaultKind::Kill);
        let (wiped, start_s) =
            ((dead + rng.random_range(1..side_count)) % side_count, rng.random_range(1000.0..4000.0));
        let period = start_s..start_s + rng.random_range(1.0..600.0);
        scenario = add_fault(scenario, get_station(wiped), period, FaultKind::Wipe);
        let (restarted, start_s) = (rng.random_range(side_count..station_count), rng.random_range(1600.0..5000.0));
        Checks::simulate(&add_fault(scenario, get_station(restarted), start_s..start_s + 30.0, FaultKind::Kill));
    }
}

#[test]
fn claims_resume_after_any_restarts_that_follow_a_death_and_after_wipes_with_a_remedy() {
    for mut rng in iter_rngs(6) {
        let (mut scenario, station_count, _) = build_random_fleet(&mut rng);
        let dead = rng.random_range(1..station_count - 1);
        scenario = add_fault(scenario, get_station(dead), 1000.0..FOREVER, FaultKind::Kill);
        let running = Vec::from_iter((0..station_count).filter(|index| *index != dead));
        let mut restarted = scenario.clone();
        for (start_s, kind) in
            [(1060.0, FaultKind::Wipe), (1900.0, FaultKind::Kill), (3500.0, FaultKind::Wipe), (4300.0, FaultKind::Kill)]
        {
            let (station, start_s) =
                (running[rng.random_range(0..running.len())], start_s + rng.random_range(0.0..400.0));
            let period = start_s..start_s + rng.random_range(1.0..300.0);
            restarted = add_fault(restarted, get_station(station), period.clone(), FaultKind::Kill);
            scenario = add_fault(scenario, get_station(station), period, kind);
        }
        Checks::simulate(&restarted).assert_results(6300.0..FOREVER, true);
        Checks::simulate(&scenario).assert_results(3000.0..FOREVER, false);
        let revoked = add_fault(scenario, get_station(dead), 5400.0..FOREVER, FaultKind::Revoke);
        Checks::simulate(&revoked).assert_results(6300.0..FOREVER, true);
    }
}

#[test]
fn late_state_of_a_station_whose_clock_is_ahead_does_not_count_as_recent() {
    let mut scenario = build_fleet(3, &list_ring_links(3), 7000.0);
    let ferry = add_ferry(&mut scenario);
    for (period, station) in [(1500.0..1590.0, 1), (4700.0..4790.0, 2)] {
        scenario.contacts.push(build_contact(period, get_station(station), ferry, 2_000_000));
    }
    scenario.contacts.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
    scenario = add_fault(scenario, get_station(1), 0.0..FOREVER, FaultKind::ClockSkew { offset_s: 3000.0 });
    let run = simulate_scenario(
        &cut_link(cut_link(scenario, 2, 0, 1000.0..FOREVER), 2, 1, 1000.0..FOREVER),
        &SimulationOptions::default(),
    );
    let answers = run.unwrap().run.answers;
    let claims = Vec::from_iter(answers.iter().filter_map(|answer| answer.completeness.first()));
    assert!(claims.iter().all(|claim| claim.through_s < 1600.0), "{:?}", claims.last());
    assert!(claims.iter().any(|claim| claim.through_s > 1500.0), "the late state does not count at all");
}

#[test]
fn survivor_of_two_stations_claims_again_after_its_clock_has_stepped_back() {
    let mut scenario = add_fault(build_fleet(2, &[(0, 1)], 6000.0), get_station(0), 1500.0..FOREVER, FaultKind::Kill);
    scenario = add_fault(scenario, get_station(1), 2000.0..2200.0, FaultKind::ClockSkew { offset_s: 300.0 });
    Checks::simulate(&scenario).assert_results(1000.0..FOREVER, true);
}

/// The last station is full, and down during `downtime`.
fn check_full_station_with_retired_streams(downtime: Option<Range<f64>>) {
    let mut scenario = build_fleet(3, &list_ring_links(3), 12_000.0);
    scenario.nodes[get_station(2).index()].storage_bytes = 20_000_000;
    scenario.observations.truncate(40);
    scenario.observations.iter_mut().for_each(|observation| observation.size_bytes = 2_000_000);
    for start_s in (1..20).map(|index| f64::from(index) * 2.0 * STEP_S + 50.0) {
        scenario = add_fault(scenario, SCOUT, start_s..start_s + 10.0, FaultKind::Kill);
    }
    if let Some(downtime) = downtime {
        scenario = add_fault(scenario, get_station(2), downtime, FaultKind::Kill);
    }
    let passes_last_check = |page_stream_count| {
        let mut options = SimulationOptions::default();
        options.tuning.restoration_page_stream_count = page_stream_count;
        let answers = simulate_scenario(&scenario, &options).unwrap().run.answers;
        let claim = &answers.last().unwrap().completeness[0];
        claim.since_s < 0.0 && claim.through_s > 12_000.0 - MAX_AGE_S
    };
    assert!(passes_last_check(100), "the control fails its check");
    assert!(passes_last_check(2), "a full station that has every header lacks history");
}

#[test]
fn full_station_keeps_claiming_after_streams_have_retired_without_it() {
    check_full_station_with_retired_streams(None);
    check_full_station_with_retired_streams(Some(3000.0..3100.0));
}

/// An open bug: no state lists the old payloads of a retired stream, and a full station takes no further page of them.
#[test]
#[should_panic(expected = "a full station that has every header lacks history")]
fn full_station_keeps_claiming_after_streams_have_retired_during_its_downtime() {
    check_full_station_with_retired_streams(Some(2500.0..6000.0));
}

/// A limit, which journal/claims-without-guesses.md explains: to every running node, this is a restart beside a dead station.
#[test]
#[should_panic(expected = "omits the hazard of")]
fn claim_omits_what_a_dead_station_saved_with_one_that_was_rolled_back_unnoticed() {
    let scenario =
        cut_link(cut_link(build_fleet(3, &list_ring_links(3), 6000.0), 2, 0, 1500.0..3100.0), 2, 1, 1500.0..3100.0);
    let scenario = add_fault(scenario, get_station(0), 3000.0..FOREVER, FaultKind::Kill);
    Checks::simulate(&add_fault(scenario, get_station(1), 3000.0..3100.0, FaultKind::Rollback { age_s: 1450.0 }));
}
