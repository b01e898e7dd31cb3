//! Ceilings, causes and usage on histories whose right figures are known.
//!
//! At the fixture's entry, observation 0 is 5/6 of the ideal gain, and observation 1 is 1/6.

use std::ops::Range;

use cairn_model::fleet::NodeId;
use cairn_model::grid::{Position, Region};
use cairn_model::record_body::{EncodedTarget, encode_region};
use cairn_model::storage::{get_allocated_bytes, get_capacity_bytes};
use cairn_testbed::run::{Analysis, Cause, PutStatus, RecallAnalysis, Report, Run};
use cairn_testbed::scenario::{Observation, Scenario};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

const NEVER: f64 = f64::INFINITY;
/// The demand of `rover` can reach `north` before the last chance to stage, at 400 s.
const EARLY_PASS: Edit<'_> = ("contacts.csv", "300,400", "250,260,relay,rover,1000000,1000000,full,5,0\n300,400");
const EARLY_INTENT: Edit<'_> = ("visits.csv", "500,990", "240,990");
const NO_INTENT: Edit<'_> = ("visits.csv", "500,990", ",");

#[track_caller]
fn assert_close(actual: f64, expected: f64) {
    assert!((actual - expected).abs() < 1e-5, "expected {expected}, got {actual}");
}

fn analyze_history(builder: HistoryBuilder, answer: &[u32]) -> Analysis {
    builder.finish_with_answer(answer).1.analysis.unwrap()
}

#[track_caller]
fn assert_missed((scenario, run): (Scenario, Run), expected: &[(Cause, f64)]) {
    let recall = Report::compute(&scenario, &run).get_figure("entry_recall").unwrap();
    let missed = run.analysis.unwrap().overall.unwrap().missed;
    assert_close(missed.values().sum(), 1.0 - recall);
    let format_cause = |(cause, share): (Cause, f64)| format!("{cause} {share:.5}");
    let actual: Vec<_> = missed.into_iter().filter(|(_, share)| *share != 0.0).map(format_cause).collect();
    assert_eq!(actual, expected.iter().copied().map(format_cause).collect::<Vec<_>>());
}

/// Observation 0 is answered, and observation 1 has `copies`. `rover` forecasts the area with `probability`.
#[track_caller]
fn check_cause(edits: &[Edit<'_>], probability: f32, copies: &[(NodeId, Range<f64>)], expected: Cause) {
    let mut builder = HistoryBuilder::new(edits);
    builder.put_observation(1);
    for (node, period_s) in copies {
        builder.store_observation(period_s.start, *node, 1);
        if period_s.end.is_finite() {
            builder.delete_observation(period_s.end, *node, 1);
        }
    }
    let area = Region::clone(builder.scenario.areas[0].get_region());
    let targets = [(area, probability), (Region::default(), 1.0 - probability)];
    let targets = targets.map(|(region, probability)| EncodedTarget {
        probability,
        tiles: encode_region(&region),
        ..EncodedTarget::default()
    });
    builder.history.get_recorder(ROVER).record_forecast(&builder.scenario, 250.0, &targets);
    assert_missed(builder.finish_with_answer(&[0]), &[(expected, 1.0 / 6.0)]);
}

#[test]
fn causes_on_the_way_to_a_station() {
    check_cause(&[add_fault("0,300,link_down,scout,,")], 0.0, &[], Cause::NoRoute);
    check_cause(&[("contacts.csv", "relay,rover,1000000", "relay,rover,0")], 0.0, &[], Cause::NoRoute);
    check_cause(&[], 0.0, &[], Cause::NotUploaded);
    check_cause(&[], 0.0, &[(RELAY, 800.0..NEVER)], Cause::NotUploaded);
    check_cause(&[], 0.0, &[(RELAY, 150.0..500.0)], Cause::NotAtStation);
    check_cause(&[], 0.0, &[(RELAY, 150.0..500.0), (NORTH, 450.0..NEVER)], Cause::NotAtStation);
    // No satellite passes `island` before the rover's last pass.
    check_cause(&[], 0.0, &[(RELAY, 150.0..500.0), (ISLAND, 350.0..NEVER)], Cause::NotAtStation);
}

#[test]
fn causes_at_a_station_depend_on_the_demand_that_could_reach_it() {
    let copies = &[(NORTH, 350.0..NEVER)];
    check_cause(&[EARLY_INTENT], 0.9, copies, Cause::DemandNotPredicted);
    check_cause(&[EARLY_PASS], 0.0, copies, Cause::DemandNotPredicted);
    check_cause(&[EARLY_PASS], 0.1, copies, Cause::NotStagedUnlikely);
    check_cause(&[EARLY_PASS], 0.3, copies, Cause::NotStaged);
    check_cause(&[EARLY_PASS, EARLY_INTENT], 0.0, copies, Cause::NotStaged);
}

#[test]
fn run_without_recorded_forecasts_blames_no_forecast() {
    for (edit, holder, expected) in [
        (NO_INTENT, RELAY, Cause::ForecastUnknown),
        (EARLY_PASS, NORTH, Cause::ForecastUnknown),
        (EARLY_INTENT, RELAY, Cause::DownlinkFull),
    ] {
        let mut builder = HistoryBuilder::new(&[edit]);
        builder.get_recorder(ROVER).omit_forecasts();
        builder.put_observation(1);
        builder.store_observation(350.0, holder, 1);
        assert_missed(builder.finish_with_answer(&[0]), &[(expected, 1.0 / 6.0)]);
    }
}

#[test]
fn causes_on_the_last_hop() {
    let copies = &[(RELAY, 150.0..NEVER), (NORTH, 350.0..NEVER)];
    check_cause(&[NO_INTENT], 0.0, copies, Cause::DemandNotPredicted);
    check_cause(&[NO_INTENT], 0.1, copies, Cause::DownlinkFullUnlikely);
    check_cause(&[], 0.0, copies, Cause::DownlinkFull);
    check_cause(&[], 0.0, &[(ROVER, 650.0..900.0)], Cause::Evicted);
    check_cause(&[], 0.0, &[(ROVER, 650.0..1100.0)], Cause::QueryFailed);
}

#[test]
fn refused_put_and_failed_query() {
    let mut builder = HistoryBuilder::with_saved_observation(&[]);
    builder.get_recorder(SCOUT).record_put(1, PutStatus::Refused);
    assert_missed(builder.finish_without_answer(), &[(Cause::PutRefused, 1.0 / 6.0), (Cause::QueryFailed, 5.0 / 6.0)]);
}

#[test]
fn a_cause_is_charged_only_with_what_it_adds() {
    // A second scan of the same cell is worth 1, of which the scan on `relay` would have given 0.5.
    let mut builder =
        HistoryBuilder::with_saved_observation(&[("observations.csv", "", "0,scout,scan,70.01,20.05,0,1,9")]);
    builder.store_observation(150.0, RELAY, 1);
    let expected = [(Cause::NotUploaded, 0.5 / 3.5), (Cause::DownlinkFull, 0.5 / 3.5)];
    assert_missed(builder.finish_with_answer(&[0]), &expected);
}

#[test]
fn ceilings_of_the_fixture() {
    // One second of a robot's link carries 125,000 bytes. Observation 0 has 200,000, and observation 1 has 300,001.
    let cases = [
        (NO_INTENT, 1.0, 1.0),
        (("observations.csv", "", "1000,scout,scan,70.01,20.05,0,1,9"), 3.0 / 4.5, 3.0 / 4.5),
        (("contacts.csv", "600,700", "600,602.8"), 1.0, 2.75 / 3.0),
        (("contacts.csv", "600,700", "999.2,1100"), 1.0, 1.25 / 3.0),
        (("contacts.csv", "100,200", "100,101.6"), 1.0, 2.5 / 3.0),
        (add_fault("550,800,kill,relay,,"), 0.0, 0.0),
    ];
    for (edit, schedule_ceiling, volume_ceiling) in cases {
        let builder = HistoryBuilder::new(&[edit, ("contacts.csv", "900,950.5", "1200,1250")]);
        let overall = analyze_history(builder, &[]).overall.unwrap();
        assert_close(overall.schedule_ceiling, schedule_ceiling);
        assert_close(overall.volume_ceiling, volume_ceiling);
    }
}

#[test]
fn volume_ceiling_is_above_and_near_the_exhaustive_optimum() {
    let (mut random, mut total_gap) = (ChaCha8Rng::seed_from_u64(1), 0.0);
    for _ in 0..10 {
        let template = load_scenario(&[]).unwrap().observations[1];
        let observations = [(); 7].map(|()| Observation {
            position: Position::from_degrees(70.01, random.random_range(20.03..20.07)).unwrap(),
            radius_m: random.random_range(200.0..900.0),
            importance: random.random_range(0.1..1.0),
            size_bytes: random.random_range(50_000..200_000),
            ..template
        });
        let analyze_subset = |mask: u32| -> Option<RecallAnalysis> {
            let answer: Vec<u32> = (0..7).filter(|index| mask >> index & 1 == 1).collect();
            let total_bytes: u32 = answer.iter().map(|index| observations[*index as usize].size_bytes).sum();
            (total_bytes <= 250_000).then(|| {
                let mut builder = HistoryBuilder::new(&[("contacts.csv", "600,700", "600,602")]);
                builder.scenario.observations = observations.to_vec();
                analyze_history(builder, &answer).overall.unwrap()
            })
        };
        let best = (0..128).filter_map(analyze_subset).max_by(|left, right| left.recall.total_cmp(&right.recall));
        let RecallAnalysis { recall, volume_ceiling, .. } = best.unwrap();
        assert!((recall - 1e-9..1.0).contains(&volume_ceiling), "optimum {recall}, volume_ceiling {volume_ceiling}");
        total_gap += volume_ceiling - recall;
    }
    // Fractional items alone account for about 0.066. Without the descent, the gap is 0.103.
    assert!(total_gap / 10.0 < 0.08, "the mean gap is {}", total_gap / 10.0);
}

#[test]
fn entries_are_grouped_by_notice() {
    let visits = ("visits.csv", "", "rover,basin,,,2000\nrover,basin,200,900,2000\nrover,basin,1999,9000,2000");
    let groups = analyze_history(HistoryBuilder::new(&[visits]), &[0, 1]).by_notice;
    let actual: Vec<_> =
        (groups.iter()).map(|group| (group.min_notice_s, group.figures.entry_count, group.figures.recall)).collect();
    assert_eq!(actual, [(None, 1, 0.0), (Some(0.0), 2, 0.5), (Some(1800.0), 1, 0.0)]);
}

#[test]
fn bytes_are_used_only_if_they_reach_an_answer() {
    let mut builder = HistoryBuilder::new(&[("observations.csv", "", "0,scout,scan,70.01,20.05,0,0.1,499999")]);
    for observation in 0..3 {
        builder.send_observation(310.0, RELAY_NORTH, NORTH, observation);
    }
    builder.send_observation(610.0, RELAY_ROVER, RELAY, 0);
    builder.send_observation(620.0, RELAY_ROVER, RELAY, 1);
    // This copy comes after the satellite's delivery.
    builder.send_observation(910.0, RELAY_ISLAND, ISLAND, 0);
    let analysis = analyze_history(builder, &[0]);
    assert_close(analysis.unused_downlink_share.unwrap(), 0.6);
    assert_close(analysis.unused_station_uplink_share.unwrap(), 1.0 / 1.2);
}

#[test]
fn store_fill_follows_the_copies() {
    let mut builder = HistoryBuilder::new(&[("observations.csv", "200000", "64000000")]);
    builder.store_observation(1800.0, RELAY, 0);
    builder.delete_observation(3000.0, RELAY, 0);
    let fill = analyze_history(builder, &[]).store_fill;
    assert_eq!(fill.first_satellite_full_hours, Some(0.5));
    let (shares, expected) = (&fill.mean_share["satellite"], get_allocated_bytes(64_000_000) as f64);
    let get_share = |time_s: f64| shares[(time_s / fill.interval_s) as usize];
    assert_close(get_share(2500.0), expected / get_capacity_bytes(70_000_000) as f64);
    assert_eq!([get_share(1700.0), get_share(3200.0)], [0.0; 2]);
    assert_eq!(analyze_history(HistoryBuilder::new(&[]), &[]).store_fill.first_satellite_full_hours, None);
}
