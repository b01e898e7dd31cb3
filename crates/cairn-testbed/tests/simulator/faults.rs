//! Each fault has its effect, and the promises hold through it.

use cairn_model::fleet::NodeId;
use cairn_model::item::CHUNK_BYTES;
use cairn_testbed::run::{CopyState, PutStatus, Time};
use cairn_testbed::scenario::FaultKind;
use cairn_testbed::simulator::{Simulation, SimulationOptions, simulate_scenario};

use crate::fixture::*;

/// Returns the observations of which `node` stored a final, intact copy after `time_s`.
fn list_stored_after(simulation: &Simulation, node: NodeId, time_s: f64) -> Vec<u32> {
    let copies = simulation.run.evidence.as_ref().unwrap().copies.iter();
    let intact = copies.filter(|copy| copy.node == node && copy.state == CopyState::Intact);
    intact.filter(|copy| copy.stored.to_seconds() > time_s).map(|copy| copy.observation).collect()
}

fn list_statuses(simulation: &Simulation) -> Vec<PutStatus> {
    simulation.run.outcomes.iter().map(|outcome| outcome.status).collect()
}

#[test]
fn kill_leaves_a_put_unanswered_and_pause_answers_it_late() {
    use PutStatus::{Accepted, Down, Unknown};
    for (kind, expected) in [(FaultKind::Kill, Unknown), (FaultKind::Pause, Accepted)] {
        let simulation = simulate_valid(&add_fault(build_scenario(5, 100_000), SCOUT, 1.01..4.0, kind));
        assert_eq!(list_statuses(&simulation), [Accepted, expected, Down, Down, Accepted]);
        assert!(simulation.run.outcomes[0].released < Time::NEVER);
    }
}

#[test]
fn unsynced_put_survives_a_kill_only_with_some_seeds() {
    let scenario = add_fault(build_scenario(2, 100_000), SCOUT, 1.01..4.0, FaultKind::Kill);
    let is_saved = |seed: &u64| {
        let simulation =
            simulate_scenario(&scenario, &SimulationOptions { seed: *seed, ..Default::default() }).unwrap();
        simulation.run.outcomes[1].saved < Time::NEVER
    };
    assert!((1..12).contains(&(0..12).filter(is_saved).count()));
}

#[test]
fn query_to_a_dead_robot_is_lost() {
    let simulation =
        simulate_valid(&add_fault(build_scenario(5, 100_000), ROVER, 800.0..f64::INFINITY, FaultKind::Kill));
    assert_eq!(simulation.run.answers, []);
    assert_eq!(simulation.nodes[ROVER.index()].status, None);
}

#[test]
fn short_pause_stalls_a_transfer_without_cutting_it() {
    let simulation =
        simulate_valid(&add_fault(build_scenario(1, 1_000_000), SATELLITE, 202.0..205.0, FaultKind::Pause));
    let [arrival] = &list_arrivals(&simulation, UPLOAD, SCOUT)[..] else { panic!("expected one arrival") };
    assert_eq!(arrival.range, 0..1_000_000);
    assert_within(arrival.end_s - arrival.start_s, 11.3..11.5);
}

#[test]
fn link_down_keeps_the_verified_prefix_and_a_redial_resumes_it() {
    let fault = FaultKind::LinkDown { peer: Some(SATELLITE) };
    let simulation = simulate_valid(&add_fault(build_scenario(1, 1_000_000), ROVER, 602.2..630.0, fault));
    let [prefix, rest] = &list_arrivals(&simulation, DOWNLOAD, SATELLITE)[..] else { panic!("expected two arrivals") };
    assert_eq!((prefix.range.clone(), rest.range.clone()), (0..7 * CHUNK_BYTES, 7 * CHUNK_BYTES..1_000_000));
    assert_within(rest.start_s, 630.0..632.0);
}

#[test]
fn link_slow_scales_the_rate_during_its_period() {
    let fault = FaultKind::LinkSlow { peer: None, rate_factor: 0.2 };
    let simulation = simulate_valid(&add_fault(build_scenario(1, 1_000_000), SATELLITE, 202.0..212.0, fault));
    // The transfer needs 8.3 s of air time, and the fault takes away 8 s.
    assert_within(list_arrivals(&simulation, UPLOAD, SCOUT)[0].end_s, 216.3..216.8);
}

#[test]
fn station_fetches_again_exactly_what_a_crash_took_from_its_disk() {
    // Each pass carries one observation, so south stores them in the first, second and third 1,000 s.
    for (kind, expected) in
        [(FaultKind::Kill, vec![]), (FaultKind::Rollback { age_s: 1000.0 }, vec![2]), (FaultKind::Wipe, vec![0, 1, 2])]
    {
        let mut scenario = add_fault(build_scenario(3, 100_000), SOUTH, 3000.0..3100.0, kind);
        scenario.observations.iter_mut().for_each(|observation| observation.time_s *= 1000.0);
        assert_eq!(list_stored_after(&simulate_valid(&scenario), SOUTH, 3100.0), expected, "{kind:?}");
    }
}

#[test]
fn scrub_finds_corrupt_copies_and_the_station_replaces_them() {
    let fault = FaultKind::Corrupt { payload_count: 3 };
    let simulation = simulate_valid(&add_fault(build_scenario(10, 100_000), SOUTH, 1000.0..1000.0, fault));
    assert_eq!(simulation.nodes[SOUTH.index()].status.as_ref().unwrap().counters.quarantined_count, 3);
    assert_eq!(list_stored_after(&simulation, SOUTH, 1000.0).len(), 3);
}

#[test]
fn corrupt_copy_is_neither_sent_nor_answered() {
    let fault = FaultKind::Corrupt { payload_count: 3 };
    let scenario = add_fault(build_scenario(10, 100_000), SATELLITE, 550.0..550.0, fault);
    let simulation = simulate_valid(&add_fault(scenario, ROVER, 800.0..800.0, fault));
    assert_eq!(simulation.nodes[SATELLITE.index()].failed_read_count, 3);
    assert_eq!(simulation.run.answers[0].observations.len(), 4);
}

#[test]
fn station_recovers_the_payloads_that_it_restarts_without() {
    let lost_files = FaultKind::LostFiles { payload_count: 3 };
    let simulation = simulate_valid(&add_fault(build_scenario(5, 100_000), SOUTH, 2000.0..2010.0, lost_files));
    assert_eq!(list_stored_after(&simulation, SOUTH, 2010.0).len(), 3);
}

#[test]
fn read_errors_postpone_an_upload_and_lose_nothing() {
    let simulation = simulate_valid(&add_fault(build_scenario(5, 100_000), SCOUT, 100.0..400.0, FaultKind::ReadError));
    simulation.run.outcomes.iter().for_each(|outcome| assert_within(outcome.saved.to_seconds(), 1400.0..1500.0));
}

#[test]
fn full_file_system_refuses_puts_below_the_quota() {
    use PutStatus::{Accepted, Refused};
    let disk_full = FaultKind::DiskFull { free_bytes: 150_000 };
    let simulation = simulate_valid(&add_fault(build_scenario(5, 100_000), SCOUT, 0.5..3.5, disk_full));
    assert_eq!(list_statuses(&simulation), [Accepted, Accepted, Refused, Refused, Accepted]);
}

#[test]
fn retraction_removes_observations_from_answers_and_not_from_the_archive() {
    let retract = FaultKind::Retract { age_s: 2.0 };
    let simulation = simulate_valid(&add_fault(build_scenario(5, 100_000), SCOUT, 3.5..f64::INFINITY, retract));
    let mut listed = simulation.run.answers[0].observations.clone();
    listed.sort_unstable();
    assert_eq!(listed, [0, 1, 4]);
    assert!(simulation.run.outcomes.iter().all(|outcome| outcome.replicated < Time::NEVER));
}

#[test]
fn receipt_of_a_revoked_station_releases_nothing() {
    let simulation =
        simulate_valid(&add_fault(build_scenario(5, 100_000), SOUTH, 1000.0..f64::INFINITY, FaultKind::Revoke));
    assert!(
        simulation.run.outcomes.iter().all(|outcome| outcome.saved < Time::NEVER && outcome.released == Time::NEVER)
    );
}

#[test]
fn transfer_whose_read_failed_is_repeated_on_the_same_link() {
    for (node, start_s) in [(SCOUT, 190.0), (SATELLITE, 390.0), (NORTH, 390.0)] {
        let scenario = add_fault(build_scenario(5, 100_000), node, start_s..start_s + 40.0, FaultKind::ReadError);
        let outcomes = simulate_valid(&scenario).run.outcomes;
        outcomes.iter().for_each(|outcome| assert_within(outcome.saved.to_seconds(), 400.0..445.0));
    }
}

#[test]
fn robot_repeats_on_the_open_link_the_uploads_that_a_satellite_finds_corrupt() {
    let mut scenario = build_scenario(5, 100_000);
    scenario.settings.duration_s = 1000.0;
    // The satellite meets no station. It reads the uploads when the rover's pass starts, at 600 s.
    scenario.contacts = [BACKBONE, UPLOAD, DOWNLOAD].map(|index| scenario.contacts[index]).into();
    scenario.contacts[UPLOAD].end_s = 700.0;
    let scenario = add_fault(scenario, SATELLITE, 590.0..591.0, FaultKind::Corrupt { payload_count: 5 });
    let simulation = simulate_valid(&scenario);
    assert_eq!(list_arrivals(&simulation, UPLOAD, SCOUT).len(), 10);
    assert_eq!(simulation.nodes[ROVER.index()].intact.len(), 5);
}
