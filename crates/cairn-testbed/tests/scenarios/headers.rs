//! Header recall, the audit of `headers.csv`, and the check of `complete_through`.

use cairn_model::fleet::NodeId;
use cairn_testbed::run::{Answer, HeaderArrival, Report, Run, StatedCompleteness};
use cairn_testbed::scenario::Scenario;

use crate::fixture::*;

const FALSE_COMPLETENESS: &str = "answer with a false complete_through";

fn send_header(builder: &mut HistoryBuilder, time_s: f64, contact: u32, sender: NodeId, observation: u32) {
    let receiver = builder.scenario.contacts[contact as usize].get_peer(sender);
    builder.get_recorder(receiver).record_header(HeaderArrival { contact, sender, observation, time_s });
}

/// `north` has the header of the hole from 310 s.
fn create_history(edits: &[Edit<'_>]) -> HistoryBuilder {
    let mut builder = HistoryBuilder::new(edits);
    send_header(&mut builder, 110.0, SCOUT_RELAY, SCOUT, 0);
    send_header(&mut builder, 310.0, RELAY_NORTH, RELAY, 0);
    builder
}

fn finish_history(mut builder: HistoryBuilder, headers: &[u32], period_s: std::ops::Range<f64>) -> (Scenario, Run) {
    let stated = StatedCompleteness {
        kind: "hole".into(),
        station: "north".into(),
        since_s: period_s.start,
        through_s: period_s.end,
        unheard_stations: Vec::new(),
    };
    let answer = Answer { headers: headers.to_vec(), completeness: vec![stated], ..Answer::default() };
    builder.get_recorder(ROVER).record_answer(answer);
    builder.finish_without_answer()
}

#[test]
fn a_listed_header_counts_for_header_recall_and_not_for_entry_recall() {
    let mut builder = create_history(&[("observations.csv", "", "550,scout,hole,70.01,20.05,0,1,1000")]);
    send_header(&mut builder, 640.0, RELAY_ROVER, RELAY, 0);
    let result = finish_history(builder, &[0], -1.0..390.0);
    assert_violations(&result, &[]);
    let report = Report::compute(&result.0, &result.1);
    assert_eq!(report.get_figure("entry_recall"), Some(0.0));
    // Both kinds are distinct. No route brings the last observation to the rover.
    assert_eq!(report.get_figure("header_recall"), Some(1.0 / 3.0));
    assert_eq!(report.analysis.unwrap().headers.schedule_ceiling, Some(2.0 / 3.0));
}

#[test]
fn complete_through_is_false_if_the_station_held_an_unlisted_header() {
    assert_violations(&finish_history(create_history(&[]), &[], -1.0..390.0), &[FALSE_COMPLETENESS]);
    assert_violations(&finish_history(create_history(&[]), &[], -1.0..305.0), &[]);
    assert_violations(&finish_history(create_history(&[]), &[], 0.0..390.0), &[]);
    let wipe = add_fault("320,330,wipe,north,,");
    assert_violations(&finish_history(create_history(&[wipe]), &[], -1.0..390.0), &[]);
    let fast_station = add_fault("0,1000,clock_skew,north,,100");
    assert_violations(&finish_history(create_history(&[fast_station]), &[], -1.0..390.0), &[FALSE_COMPLETENESS]);

    let mut builder = HistoryBuilder::new(&[]);
    builder.put_observation(0);
    builder.send_observation(101.0, SCOUT_RELAY, SCOUT, 0);
    builder.send_observation(301.0, RELAY_NORTH, RELAY, 0);
    let (scenario, run) = finish_history(builder, &[], -1.0..390.0);
    assert!(Report::compute(&scenario, &run).verdicts.count_violations().contains_key(FALSE_COMPLETENESS));
}

#[test]
fn shared_clock_lead_excuses_complete_through_only_until_a_node_could_notice_its_correction() {
    for (faults, is_excused) in [
        ("0,2000,clock_skew,rover,,100", true),
        ("0,800,clock_skew,rover,,100", false),
        ("0,800,clock_skew,rover,,100\n750,850,kill,rover,,", true),
        ("0,800,clock_skew,rover,,100\n850,950,kill,rover,,", false),
        ("0,800,clock_skew,rover,,100\n650,750,kill,rover,,", false),
        ("1500,2000,clock_skew,rover,,100", false),
        ("0,2000,clock_skew,relay,,100", false),
        ("0,500,clock_skew,relay,,100\n450,550,pause,relay,,", true),
    ] {
        let faults = format!("0,1000,clock_skew,north,,100\n{faults}");
        let expected_rules: &[_] = if is_excused { &[] } else { &[FALSE_COMPLETENESS] };
        assert_violations(&finish_history(create_history(&[add_fault(&faults)]), &[], -1.0..390.0), expected_rules);
    }
}

#[test]
fn only_the_outage_at_a_correction_can_hide_a_shared_clock_lead() {
    for (outages, is_excused) in [
        ("710,900,kill,rover,,", true),
        ("710,810,kill,rover,,\n810,900,disk_full,rover,,0", true),
        ("790,810,kill,rover,,", false),
        ("790,810,kill,rover,,\n100,500,kill,rover,,", false),
        ("790,810,kill,rover,,\n2000,3000,kill,rover,,", false),
    ] {
        let faults = format!("0,1000,clock_skew,north,,300\n0,800,clock_skew,rover,,300\n{outages}");
        let expected_rules: &[_] = if is_excused { &[] } else { &[FALSE_COMPLETENESS] };
        assert_violations(&finish_history(create_history(&[add_fault(&faults)]), &[], -1.0..390.0), expected_rules);
    }
}

#[test]
fn the_trace_must_explain_each_header() {
    assert_violations(&finish_history(create_history(&[]), &[0], -1.0..390.0), &["header listed before received"]);
    let mut builder = create_history(&[]);
    send_header(&mut builder, 640.0, RELAY_ROVER, RELAY, 1);
    send_header(&mut builder, 750.0, RELAY_ROVER, RELAY, 0);
    let expected_rules = ["header outside its contact", "header sent before received"];
    assert_violations(&finish_history(builder, &[0], -1.0..390.0), &expected_rules);
}

#[test]
fn an_entry_is_cleared_if_recent_claims_of_every_kind_pass_and_no_older_hazard_is_missing() {
    let compute_shares = |kinds: &[&str], period_s: std::ops::Range<f64>, headers: &[u32]| {
        let edits =
            [("visits.csv", "990,1000", "990,3700"), ("scenario.toml", "half_life_s = 500", "half_life_s = 1000")];
        let mut builder = create_history(&edits);
        let state_claim = |kind: &&str| StatedCompleteness {
            kind: kind.to_string(),
            station: "south".into(),
            since_s: period_s.start,
            through_s: period_s.end,
            unheard_stations: Vec::new(),
        };
        let completeness = kinds.iter().map(state_claim).collect();
        builder.get_recorder(ROVER).record_answer(Answer {
            headers: headers.to_vec(),
            completeness,
            ..Answer::default()
        });
        let (scenario, run) = builder.finish_without_answer();
        let report = Report::compute(&scenario, &run);
        ["cleared_share", "false_clearance_share"].map(|key| report.get_figure(key))
    };
    // The scan is too light to be a hazard.
    assert_eq!(compute_shares(&["hole", "scan"], -300.0..100.0, &[0]), [Some(1.0), Some(0.0)]);
    assert_eq!(compute_shares(&["hole", "scan"], -300.0..100.0, &[1]), [Some(0.0), Some(1.0)]);
    assert_eq!(compute_shares(&["hole"], -300.0..100.0, &[0]), [Some(0.0), None]);
    assert_eq!(compute_shares(&["hole", "scan"], -299.0..100.0, &[0]), [Some(0.0), None]);
    assert_eq!(compute_shares(&["hole", "scan"], -300.0..99.0, &[0]), [Some(0.0), None]);
}
