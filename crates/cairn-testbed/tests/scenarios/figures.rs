//! The report's figures against values that follow from their definitions.

use std::collections::BTreeMap;

use cairn_model::fleet::NodeId;
use cairn_model::grid::{Position, compute_coverage};
use cairn_model::value::KindId;
use cairn_testbed::run::{Arrival, PutStatus, Report, Run, Time};
use cairn_testbed::scenario::{NodeRow, Observation, Scenario};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

#[track_caller]
fn assert_figures((scenario, run): &(Scenario, Run), expected: &[(&str, Option<f64>)]) {
    let report = Report::compute(scenario, run);
    let round = |figure: Option<f64>| figure.map(|figure| format!("{figure:.6}"));
    for (key, figure) in expected {
        assert!(report.figures.contains_key(*key), "the report lacks {key}");
        assert_eq!(round(report.get_figure(key)), round(*figure), "{key}");
    }
}

#[test]
fn figures_of_the_fixture() {
    // At the entry, the hole is worth 10 * 1 * 2^-2 = 2.5, and the scan 2 * 0.5 * 2^-1 = 0.5.
    let expected = [
        ("entry_count", Some(1.0)),
        ("entry_recall", Some(2.5 / 3.0)),
        ("announced_recall", Some(2.5 / 3.0)),
        ("unannounced_recall", None),
        ("hazard_recall", Some(1.0)),
        ("recall_kind:hole", Some(1.0)),
        ("recall_kind:scan", Some(0.0)),
        ("query_latency_p99_ms", Some(1.5)),
        ("saved_share", Some(200_000.0 / 500_001.0)),
        ("tail_saved_share", Some(200_000.0 / 500_001.0)),
        ("save_latency_p50_s", None),
        ("replication_latency_max_s", Some(903.0 - 305.0)),
        ("first_payload_max_s", Some(1.0)),
        ("goodput_share", Some(0.8)),
        ("duplicate_share", Some(0.0)),
    ];
    assert_figures(&HistoryBuilder::with_replicated_observation(&[]).finish_with_answer(&[0]), &expected);
}

#[test]
fn report_has_every_key_of_the_scenario_format() {
    let keys = "entry_count entry_recall tail_recall weighted_recall announced_recall unannounced_recall hazard_recall \
        header_recall estimate_error overestimated_share recall_kind:scan recall_kind:hole query_latency_p99_ms \
        refused_count saved_share tail_saved_share save_latency_p50_s save_latency_p99_s replication_latency_max_s \
        replicated_after_two_cycles_count download_gb_per_robot_day first_payload_p99_s first_payload_max_s \
        duplicate_share goodput_share transfers_audited violations policy speed payload_scale promises";
    let (scenario, run) = HistoryBuilder::with_replicated_observation(&[]).finish_with_answer(&[0]);
    let report = Report::compute(&scenario, &run).to_json();
    assert_eq!(keys.split_whitespace().find(|key| report.get(key).is_none()), None);
}

#[test]
fn tail_saved_share_averages_the_worst_twentieth_of_the_running_robots() {
    let (mut scenario, mut run) = HistoryBuilder::with_replicated_observation(&[]).finish_with_answer(&[0]);
    // `scout` has saved 200,000 of 500,001 bytes. Each added robot captures one observation.
    for index in 0..40 {
        let robot = NodeId(scenario.nodes.len() as u16);
        scenario.nodes.push(NodeRow { name: format!("robot-{index}"), ..scenario.nodes[SCOUT.index()].clone() });
        scenario.observations.push(Observation { robot, ..scenario.observations[0] });
        run.outcomes.push(run.outcomes[0]);
    }
    for (outcome, status) in run.outcomes[2..].iter_mut().zip([PutStatus::Refused, PutStatus::Down]) {
        (outcome.status, outcome.saved) = (status, Time::NEVER);
    }
    assert_figures(&(scenario, run), &[("tail_saved_share", Some(200_000.0 / 500_001.0 / 2.0))]);
}

#[test]
fn refused_captures_count_and_those_of_a_stopped_robot_do_not() {
    for (status, recall, latency_s) in [(PutStatus::Refused, 2.5 / 3.0, None), (PutStatus::Down, 1.0, Some(305.0))] {
        let mut builder = HistoryBuilder::with_replicated_observation(&[]);
        builder.get_recorder(SCOUT).record_put(1, status);
        assert_figures(
            &builder.finish_with_answer(&[0]),
            &[("entry_recall", Some(recall)), ("save_latency_p99_s", latency_s)],
        );
    }
}

#[test]
fn peak_unsaved_count_has_the_accepted_observations_that_overlap() {
    // Observation 0 is unsaved from 0 s to 305 s.
    for (row, status, expected) in [
        ("304,scout,scan", PutStatus::Accepted, 2.0),
        ("306,scout,scan", PutStatus::Accepted, 1.0),
        ("304,scout,scan", PutStatus::Refused, 1.0),
    ] {
        let mut builder = HistoryBuilder::with_replicated_observation(&[("observations.csv", "0,scout,scan", row)]);
        builder.get_recorder(SCOUT).record_put(1, status);
        assert_figures(&builder.finish_with_answer(&[0]), &[("peak_unsaved_count", Some(expected))]);
    }
}

#[test]
fn duplicates_count_on_the_day_on_which_their_contact_ends() {
    let edits = [("scenario.toml", "5000", "200000"), ("contacts.csv", "1500,5000", "1500,300000")];
    let mut builder = HistoryBuilder::with_replicated_observation(&edits);
    let arrival = create_arrival(1600.0, SOUTH_ISLAND, SOUTH, 0, 0..200_000);
    builder.get_recorder(SOUTH).record_arrival(Arrival { duplicate_bytes: 50_000, ..arrival });
    let (scenario, run) = builder.finish_with_answer(&[0]);
    assert_eq!(
        Report::compute(&scenario, &run).figures["duplicate_share_by_day"],
        serde_json::json!([0.0, null, 0.25])
    );
}

#[test]
fn failed_query_scores_zero_and_warmup_entries_do_not_count() {
    let edits = [
        ("visits.csv", "", "rover,basin,,,2000\nrover,basin,,,10"),
        ("scenario.toml", "warmup_s = 0", "warmup_s = 1000"),
    ];
    let expected = [
        ("entry_count", Some(2.0)),
        ("entry_recall", Some(2.5 / 3.0 / 2.0)),
        ("tail_recall", Some(0.0)),
        ("weighted_recall", Some(2.5 / (3.0 + 0.625 + 0.25))),
        ("hazard_recall", Some(0.5)),
    ];
    assert_figures(&HistoryBuilder::with_replicated_observation(&edits).finish_with_answer(&[0]), &expected);
}

#[test]
fn recall_of_random_observations_matches_the_definition() {
    let (mut builder, mut random) = (HistoryBuilder::new(&[]), ChaCha8Rng::seed_from_u64(1));
    let create_observation = |index| Observation {
        time_s: f64::from(index) * 4.0,
        robot: if index % 5 == 0 { ROVER } else { SCOUT },
        kind: KindId(random.random_range(0..2)),
        position: Position::from_degrees(random.random_range(69.99..70.03), random.random_range(19.97..20.13)).unwrap(),
        radius_m: random.random_range(0.0..600.0),
        importance: random.random_range(0.1..1.0),
        size_bytes: 1000,
    };
    builder.scenario.observations = (0..300).map(create_observation).collect();
    let scenario = &builder.scenario;
    // Observation 250 is the last one captured by the entry.
    let compute_value = |step: usize| {
        let mut best = BTreeMap::new();
        for observation in scenario.observations[..=250].iter().step_by(step) {
            let model = &scenario.settings.model;
            let value = model.kinds[usize::from(observation.kind.0)]
                .compute_value(observation.importance.into(), 1000.0 - observation.time_s);
            for cell in compute_coverage(observation.position, observation.radius_m.into(), model.resolution).iter() {
                let entry = best.entry((cell, observation.kind)).or_insert(value);
                *entry = value.max(*entry);
            }
        }
        best.iter()
            .filter(|((cell, _), _)| scenario.areas[0].get_region().contains(*cell))
            .map(|entry| entry.1)
            .sum::<f64>()
    };
    let expected = (compute_value(2) - compute_value(5)) / (compute_value(1) - compute_value(5));
    assert!((0.1..0.9).contains(&expected));
    let answer: Vec<u32> = (0..=250).rev().step_by(2).collect();
    assert_figures(&builder.finish_with_answer(&answer), &[("entry_recall", Some(expected))]);
}
