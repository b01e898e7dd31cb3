//! Whole runs: the main job, determinism and the options.

use cairn_core::config::Policy;
use cairn_model::fleet::NodeId;
use cairn_testbed::check::Promise;
use cairn_testbed::generate::{GenerateOptions, generate_scenario};
use cairn_testbed::run::{Cause, PutStatus, Run};
use cairn_testbed::scenario::{ContactRow, FaultKind, NodeRow, Notice, Scenario, Visit};
use cairn_testbed::simulator::{Defect, SimulationOptions, simulate_scenario};
use cairn_testbed::workload::{ClientRequest, list_client_events};

use crate::fixture::*;

#[test]
fn rover_enters_with_the_observations_of_the_scout() {
    let simulation = simulate_valid(&build_scenario(20, 200_000));
    assert_eq!(simulation.report.get_figure("entry_recall"), Some(1.0));
    for outcome in simulation.run.outcomes {
        assert_within(outcome.saved.to_seconds(), 400.0..410.0);
        // The receipts reach the scout on one of its next two passes.
        assert_within(outcome.released.to_seconds(), 1200.0..2300.0);
    }
}

#[test]
fn payload_scale_shrinks_payloads_but_not_control_traffic() {
    let scenario = build_scenario(20, 2_000_000);
    let simulate = |payload_scale| {
        simulate_scenario(&scenario, &SimulationOptions { payload_scale, is_traced: true, ..Default::default() })
    };
    let [full, scaled] = [None, Some(0.02)].map(|payload_scale| simulate(payload_scale).unwrap().report);
    assert!(scaled.is_valid(), "{scaled}");
    let get_ratio = |key| scaled.get_figure(key).unwrap() / full.get_figure(key).unwrap();
    assert_eq!(["payload_scale", "saved_share"].map(get_ratio), [0.02, 1.0]);
    assert_within(get_ratio("goodput_share"), 0.3..0.97);
    assert!(simulate(Some(0.0)).is_err_and(|error| error.to_string().contains("payload_scale 0 is not in")));
}

#[test]
fn origin_releases_as_soon_when_only_some_stations_sign_promptly() {
    let mut scenario = build_scenario(20, 200_000);
    let get_last_release =
        |scenario: &Scenario| simulate_valid(scenario).run.outcomes.iter().map(|outcome| outcome.released).max();
    let expected_s = get_last_release(&scenario).unwrap().to_seconds();
    for index in 5..13 {
        scenario.nodes.push(NodeRow { name: format!("station-{index}"), ..scenario.nodes[NORTH.index()] });
        for peer in NORTH.0..index {
            scenario
                .contacts
                .insert(0, ContactRow { node_a: NodeId(peer), node_b: NodeId(index), ..scenario.contacts[BACKBONE] });
        }
    }
    assert_within(get_last_release(&scenario).unwrap().to_seconds(), expected_s - 5.0..expected_s + 5.0);
}

#[test]
fn without_named_areas_an_intent_still_brings_data() {
    let count_answered =
        |options| simulate_scenario(&build_scenario(20, 200_000), &options).unwrap().run.answers[0].observations.len();
    assert_eq!(count_answered(SimulationOptions { hides_areas: true, ..Default::default() }), 20);
    assert_eq!(count_answered(SimulationOptions { policy: Policy::ArchiveOnly, ..Default::default() }), 0);
}

#[test]
fn a_waiting_robot_is_told_what_its_next_pass_adds() {
    let simulate_wait = |scenario: &Scenario| {
        let options = SimulationOptions { waits_at_entries: true, ..Default::default() };
        simulate_scenario(scenario, &options).unwrap().report.figures["progress"].clone()
    };
    // The rover's first pass carries all headers and a quarter of the payloads, and its second the rest.
    let mut scenario = build_scenario(20, 200_000);
    scenario.contacts[DOWNLOAD].rate_ba_bps = 100_000;
    let figures = simulate_wait(&scenario);
    assert_eq!([&figures["confirmed_share"], &figures["detected_share"]], [1.0, 1.0], "{figures}");
    assert_within(figures["mean_gain"].as_f64().unwrap(), 0.6..0.9);
    // A pass that fails does not count.
    let scenario = add_fault(scenario, ROVER, 1500.0..1800.0, FaultKind::LinkDown { peer: None });
    assert_eq!(simulate_wait(&scenario)["entry_count"], 0);
}

#[test]
fn causes_use_the_forecast_of_a_robot_without_an_intent() {
    let mut scenario = build_scenario(20, 200_000);
    scenario.visits[0].notice = None;
    scenario.observations[0].robot = ROVER;
    scenario.contacts[DOWNLOAD].rate_ba_bps = 200_000;
    for (policy, expected) in [(Policy::Utility, Cause::DownlinkFull), (Policy::Rapid, Cause::DemandNotPredicted)] {
        let run = simulate_scenario(&scenario, &SimulationOptions { policy, ..Default::default() }).unwrap().run;
        let missed = run.analysis.unwrap().overall.unwrap().missed;
        let causes: Vec<_> = Cause::ALL.into_iter().filter(|cause| missed[cause] > 0.0).collect();
        assert_eq!(causes, [expected]);
    }
}

#[test]
fn full_robot_refuses_puts() {
    let mut scenario = build_scenario(10, 1_000_000);
    scenario.nodes[SCOUT.index()].storage_bytes = 10_000_000;
    let statuses: Vec<_> = simulate_valid(&scenario).run.outcomes.iter().map(|outcome| outcome.status).collect();
    assert_eq!(statuses, [vec![PutStatus::Accepted; 7], vec![PutStatus::Refused; 3]].concat());
}

#[test]
fn release_after_one_receipt_breaks_the_first_promise() {
    let scenario = add_fault(build_scenario(5, 100_000), SOUTH, 100.0..4000.0, FaultKind::Kill);
    simulate_valid(&scenario);
    let options = SimulationOptions { defect: Some(Defect::ReleaseAfterOneReceipt), ..Default::default() };
    assert_eq!(simulate_scenario(&scenario, &options).unwrap().report.verdicts.list_broken(), [Promise::Saved]);
}

fn simulate_on_threads(scenario: &Scenario, seed: u64, thread_count: usize) -> Run {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
    let options = SimulationOptions { seed, is_traced: true, ..Default::default() };
    pool.install(|| simulate_scenario(scenario, &options)).unwrap().run
}

#[test]
fn crowded_satellite_receives_as_much_and_as_early_with_any_thread_count() {
    let mut scenario = build_scenario(190, 100_000);
    scenario.settings.duration_s = 1000.0;
    let exact = get_link(&simulate_valid(&scenario), UPLOAD, SCOUT);
    for index in 5..65 {
        scenario.nodes.push(NodeRow { name: format!("idle-{index}"), ..scenario.nodes[SCOUT.index()] });
        scenario.contacts.insert(UPLOAD + 1, ContactRow { node_a: NodeId(index), ..scenario.contacts[UPLOAD] });
    }
    let stepped = get_link(&simulate_valid(&scenario), UPLOAD, SCOUT);
    assert_eq!(stepped.first_payload_s, exact.first_payload_s);
    assert_within(exact.new_payload_bytes as f64, 11e6..12.5e6);
    assert_within(stepped.new_payload_bytes as f64 / exact.new_payload_bytes as f64, 0.99..1.001);
    assert!(
        simulate_on_threads(&scenario, 1, 1) == simulate_on_threads(&scenario, 1, 4),
        "the run with 4 threads differs"
    );
}

#[test]
fn run_depends_on_the_seed_and_not_on_the_thread_count() {
    let options = GenerateOptions { robots: 12, stations: 4, hours: 2.0, ..Default::default() };
    let mut scenario = generate_scenario(&options).unwrap();
    for node in scenario.iter_nodes().step_by(3) {
        let start_s = 1000.0 + 60.0 * f64::from(node.0);
        scenario = add_fault(scenario, node, start_s..start_s + 100.0, FaultKind::Kill);
    }
    let simulate = |seed, thread_count| simulate_on_threads(&scenario, seed, thread_count);
    let expected = simulate(1, 1);
    assert!(expected.transfers.as_ref().unwrap().len() > 5000);
    assert!(simulate(1, 4) == expected, "the run with 4 threads differs");
    assert!(simulate(2, 1) != expected, "the run with seed 2 is the same");
}

#[test]
fn visits_expand_into_intents_and_queries() {
    use ClientRequest::{DeclareIntent, Put, Query, WithdrawIntent};
    let mut scenario = build_scenario(2, 1);
    let build_visit = |notice: Option<(f64, f64)>, entry_s| Visit {
        robot: SCOUT,
        area: 0,
        notice: notice.map(|(declared_s, expected_s)| Notice { declared_s, expected_s, probability: None }),
        entry_s,
    };
    scenario.visits = vec![
        build_visit(Some((2.0, 4.0)), Some(9.0)),
        build_visit(Some((3.0, 5.0)), None),
        build_visit(None, Some(1.0)),
    ];
    let events: Vec<_> =
        list_client_events(&scenario)[SCOUT.index()].iter().map(|event| (event.time_s, event.request)).collect();
    let expected = [
        (0.0, Put { observation: 0 }),
        (1.0, Put { observation: 1 }),
        (1.0, Query { visit: 2 }),
        (2.0, DeclareIntent { visit: 0 }),
        (3.0, DeclareIntent { visit: 1 }),
        (5.0, WithdrawIntent { visit: 1 }),
        (9.0, Query { visit: 0 }),
        (9.0, WithdrawIntent { visit: 0 }),
    ];
    assert_eq!(events, expected);
}
