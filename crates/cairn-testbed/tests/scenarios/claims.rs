//! The invariant of claims, and each of its exceptions against the nearest history that it does not excuse.
//!
//! `north` stores the hole at 303 s and `south` at 305 s. At 1,000 s, `rover` answers without it, under a claim of `island`.

use cairn_model::fleet::NodeId;
use cairn_testbed::check::{OMITTED_HAZARD_RULE, check_run};
use cairn_testbed::run::{Answer, HeaderArrival, Run, StatedCompleteness};

use crate::fixture::*;

const TWO_UNHEARD: Edit = ("scenario.toml", "cycle_s = 500", "cycle_s = 500\nmax_unheard_stations = 2");

fn build_history(edits: &[Edit<'_>]) -> HistoryBuilder {
    let mut builder = HistoryBuilder::new(edits);
    builder.put_observation(0);
    builder.send_observation(101.0, SCOUT_RELAY, SCOUT, 0);
    builder.send_observation(301.0, RELAY_NORTH, RELAY, 0);
    builder.send_observation(303.0, NORTH_SOUTH, NORTH, 0);
    builder
}

/// The stations of `lost` end without their copies.
fn build_history_with_losses(faults: &str, lost: &[NodeId]) -> HistoryBuilder {
    let mut builder = build_history(&[add_fault(faults)]);
    lost.iter().for_each(|station| builder.contents[station.index()].clear());
    builder
}

fn is_false_claim(mut builder: HistoryBuilder, through_s: f64, unheard: &[&str]) -> bool {
    let unheard_stations = unheard.iter().map(|name| name.to_string()).collect();
    let claim = StatedCompleteness {
        kind: "hole".into(),
        station: "island".into(),
        since_s: -1.0,
        through_s,
        unheard_stations,
    };
    builder.get_recorder(ROVER).record_answer(Answer { completeness: vec![claim], ..Answer::default() });
    let (scenario, run) = builder.finish_without_answer();
    let loaded = Run::load(&scenario, write_run(&scenario, &run).path()).unwrap();
    check_run(&scenario, &loaded).count_violations().contains_key(OMITTED_HAZARD_RULE)
}

#[test]
fn claim_must_cover_what_two_other_stations_saved_before_its_time() {
    assert!(is_false_claim(build_history(&[]), 306.1, &[]));
    assert!(!is_false_claim(build_history(&[]), 305.9, &[]));
}

#[test]
fn claim_is_excused_only_if_it_names_every_holder_and_may_name_that_many() {
    assert!(is_false_claim(build_history(&[]), 800.0, &["north"]));
    assert!(is_false_claim(build_history(&[]), 800.0, &["north", "south"]));
    assert!(is_false_claim(build_history(&[TWO_UNHEARD]), 800.0, &["north", "island"]));
    assert!(!is_false_claim(build_history(&[TWO_UNHEARD]), 800.0, &["north", "south"]));
}

#[test]
fn wipe_or_revocation_of_one_holder_is_no_excuse() {
    assert!(is_false_claim(build_history_with_losses("400,410,wipe,south,,", &[SOUTH]), 800.0, &["north"]));
    assert!(is_false_claim(build_history_with_losses("400,,revoke,south,,", &[]), 800.0, &["north"]));
}

#[test]
fn rollback_is_an_excuse_until_it_is_noticed_and_only_if_the_other_holder_is_named() {
    let build_rollback = |noticed_s: Option<f64>| {
        let mut builder = build_history_with_losses("400,410,rollback,south,,200", &[SOUTH]);
        noticed_s.into_iter().for_each(|time_s| builder.get_recorder(SOUTH).record_noticed_rollback(time_s));
        builder
    };
    assert!(!is_false_claim(build_rollback(None), 800.0, &["north"]));
    assert!(!is_false_claim(build_rollback(Some(900.0)), 800.0, &["north"]));
    assert!(is_false_claim(build_rollback(Some(700.0)), 800.0, &["north"]));
    assert!(is_false_claim(build_rollback(None), 800.0, &[]));
    assert!(is_false_claim(build_history_with_losses("400,410,rollback,south,,50", &[]), 800.0, &["north"]));
}

#[test]
fn hazard_whose_header_no_unrevoked_station_had_must_be_saved_anew() {
    let build_loss = || build_history_with_losses("400,410,wipe,south,,\n500,510,wipe,north,,", &[NORTH, SOUTH]);
    assert!(!is_false_claim(build_loss(), 800.0, &[]));
    assert!(!is_false_claim(
        build_history_with_losses("400,410,wipe,south,,\n500,,revoke,north,,", &[SOUTH]),
        800.0,
        &[]
    ));
    let mut kept = build_loss();
    kept.get_recorder(SOUTH).record_header(HeaderArrival {
        contact: NORTH_SOUTH,
        sender: NORTH,
        observation: 0,
        time_s: 450.0,
    });
    assert!(is_false_claim(kept, 800.0, &[]));
    for (stations, expected) in [(&[NORTH][..], false), (&[NORTH, SOUTH], true)] {
        let mut builder = build_loss();
        stations.iter().for_each(|station| builder.store_observation(600.0, *station, 0));
        assert_eq!(is_false_claim(builder, 800.0, &[]), expected);
    }
}

#[test]
fn hazard_is_saved_only_by_two_receipts_of_present_disks() {
    for (receipt_s, expected) in [(None, false), (Some(850.0), false), (Some(700.0), true)] {
        let mut builder = build_history(&[]);
        builder.history.nodes.iter_mut().for_each(|recorder| recorder.start_receipt_log());
        builder.get_recorder(NORTH).record_receipt(304.0, 0);
        receipt_s.into_iter().for_each(|time_s| builder.get_recorder(SOUTH).record_receipt(time_s, 0));
        assert_eq!(is_false_claim(builder, 800.0, &[]), expected, "receipt_s {receipt_s:?}");
    }
    let mut builder = HistoryBuilder::new(&[add_fault("400,410,wipe,north,,")]);
    builder.store_observation(303.0, NORTH, 0);
    builder.get_recorder(SOUTH).record_header(HeaderArrival {
        contact: NORTH_SOUTH,
        sender: NORTH,
        observation: 0,
        time_s: 304.0,
    });
    builder.store_observation(500.0, SOUTH, 0);
    builder.contents[NORTH.index()].clear();
    assert!(!is_false_claim(builder, 800.0, &[]));
}

#[test]
fn lead_of_a_holder_is_an_excuse_only_as_far_as_a_peer_shares_it() {
    for (faults, through_s, expected) in [
        ("0,,clock_skew,south,,200", 400.0, true),
        ("0,,clock_skew,south,,200\n0,,clock_skew,scout,,200", 400.0, true),
        ("0,,clock_skew,south,,200\n0,,clock_skew,north,,100", 400.0, false),
        ("0,,clock_skew,south,,200\n0,,clock_skew,north,,100", 410.0, true),
        ("0,250,clock_skew,south,,200\n0,,clock_skew,north,,100", 400.0, true),
    ] {
        assert_eq!(is_false_claim(build_history(&[add_fault(faults)]), through_s, &["north"]), expected, "{faults}");
    }
}
