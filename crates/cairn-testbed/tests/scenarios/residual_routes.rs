//! Promise 5 against broken histories, and against the nearest ones that are not broken.
//!
//! Observation 0 is saved at 305 s. `island` can have it at 922 s through `relay` and `rover`, whose pass carries 8.18 MB,
//! and at 1,520 s from `south`. So it is due at 1,922 s if the first route had room, and otherwise at 2,520 s.

use cairn_model::fleet::NodeId;
use cairn_model::plan::Beam;
use cairn_model::storage::StorageClass;
use cairn_model::transfer::TransferClass;
use cairn_testbed::check::{
    OVERDUE_LOSS_RULE, Promise, REPLICATION_DEADLINE_RULE, RESIDUAL_DEADLINE_RULE, ROUTED_LOSS_RULE, check_run,
};
use cairn_testbed::run::{Arrival, Run};

use crate::fixture::*;

const ROVER_ISLAND: u32 = RELAY_ISLAND;
const ROBOT_ROUTE: Edit =
    ("contacts.csv", "900,950.5,relay,island,8000000,4000000,half", "900,1100,rover,island,1000000,1000000,full");
/// Observation 1 then leaves less of the pass than observation 0 needs.
const LARGE_SECOND: Edit = ("observations.csv", "300001", "8050000");
const SMALL_ROVER: Edit = ("nodes.csv", "rover,robot,60000000", "rover,robot,10250000");

fn build_history(edits: &[Edit<'_>]) -> HistoryBuilder {
    let mut builder = HistoryBuilder::new(&[&[ROBOT_ROUTE], edits].concat());
    save_observation(&mut builder, 0);
    builder
}

fn save_observation(builder: &mut HistoryBuilder, observation: u32) {
    builder.put_observation(observation);
    builder.send_observation(101.0, SCOUT_RELAY, SCOUT, observation);
    builder.send_observation(301.0, RELAY_NORTH, RELAY, observation);
    builder.send_observation(303.0, NORTH_SOUTH, NORTH, observation);
}

/// Sends observation 1 as cache, ending at `end_s`.
fn send_second(builder: &mut HistoryBuilder, end_s: f64, contact: u32, sender: NodeId, duplicate_bytes: u32) {
    let size_bytes = builder.scenario.observations[1].size_bytes;
    let arrival = create_arrival(end_s - 2.0, contact, sender, 1, 0..size_bytes);
    let receiver = builder.scenario.contacts[contact as usize].get_peer(sender);
    let recorder = builder.get_recorder(receiver);
    recorder.record_arrival(Arrival { class: TransferClass::Delivery, duplicate_bytes, ..arrival });
    recorder.record_stored(end_s, 1, true, StorageClass::Cache);
    builder.contents[receiver.index()].push(1);
}

/// Stores observation 0 at `island` at `stored_s`, and returns the violations of rule A and of rule B.
fn count_late(mut builder: HistoryBuilder, stored_s: f64) -> [u64; 2] {
    builder.store_observation(stored_s, ISLAND, 0);
    let (scenario, run) = builder.finish_with_answer(&[]);
    let counts = check_run(&scenario, &run).count_violations();
    let loaded = Run::load(&scenario, write_run(&scenario, &run).path()).unwrap();
    assert_eq!(check_run(&scenario, &loaded).count_violations(), counts);
    [REPLICATION_DEADLINE_RULE, RESIDUAL_DEADLINE_RULE].map(|rule| counts.get(rule).copied().unwrap_or(0))
}

#[test]
fn route_through_a_robot_sets_a_deadline_after_its_first_twenty_seconds() {
    for (stored_s, expected) in [(1921.0, [0, 0]), (1923.0, [0, 1]), (2499.0, [0, 1]), (2501.0, [1, 1])] {
        assert_eq!(count_late(build_history(&[]), stored_s), expected, "stored_s {stored_s}");
    }
}

#[test]
fn overdue_observation_that_ends_without_a_copy_is_reported_as_lost_and_not_as_late() {
    let wipes = ["scout", "relay", "north", "south"].map(|node| format!("4000,4010,wipe,{node},,\n")).concat();
    let mut builder = build_history(&[add_fault(&wipes)]);
    builder.contents.iter_mut().for_each(Vec::clear);
    let (scenario, run) = builder.finish_with_answer(&[]);
    let verdicts = check_run(&scenario, &run);
    let rules = Vec::from_iter(verdicts.promises[&Promise::NeverLost].violations.keys().copied());
    assert_eq!(rules, [ROUTED_LOSS_RULE, OVERDUE_LOSS_RULE], "{verdicts}");
    assert!(verdicts.promises[&Promise::TwoCycles].is_kept(), "{verdicts}");
    assert_eq!(run.count_lost(), Some(1));
}

#[test]
fn deletion_of_a_last_copy_is_a_violation_only_after_news_of_the_loss_could_arrive() {
    // News of a wipe at 380 s reaches `relay` at 390 s, and `rover` at 600 s. That of one at 650 s reaches neither.
    for (wiped_s, expected) in [(380, true), (650, false)] {
        let wipes = ["north", "south"].map(|node| format!("{wiped_s},{},wipe,{node},,\n", wiped_s + 10)).concat();
        let mut builder = build_history(&[add_fault(&wipes)]);
        builder.send_observation(601.0, RELAY_ROVER, RELAY, 0);
        for (time_s, node) in [(310.0, SCOUT), (605.0, RELAY), (660.0, ROVER)] {
            builder.delete_observation(time_s, node, 0);
        }
        builder.contents.iter_mut().for_each(Vec::clear);
        let (scenario, run) = builder.finish_with_answer(&[]);
        let verdicts = check_run(&scenario, &run);
        assert_eq!(verdicts.count_violations().contains_key(ROUTED_LOSS_RULE), expected, "{verdicts}");
    }
}

#[test]
fn loss_that_leaves_a_copy_at_a_station_excuses_no_deletion() {
    // `rover` drops the copy that it carries to `island`. `south` keeps its own.
    for faults in ["", "650,660,wipe,north,,\n"] {
        let mut builder = build_history(&[add_fault(faults)]);
        builder.send_observation(601.0, RELAY_ROVER, RELAY, 0);
        for (time_s, node) in [(310.0, SCOUT), (605.0, RELAY), (660.0, ROVER)] {
            builder.delete_observation(time_s, node, 0);
        }
        if !faults.is_empty() {
            builder.get_recorder(NORTH).record_lost(650.0, 0);
            builder.store_observation(700.0, NORTH, 0);
        }
        assert_eq!(count_late(builder, 2400.0), [0, 1], "faults {faults:?}");
    }
}

#[test]
fn overloaded_scenario_waives_only_rule_a() {
    let overloaded = ("scenario.toml", "cycle_s = 500", "cycle_s = 500\nis_overloaded = true");
    assert_eq!(count_late(build_history(&[overloaded]), 4000.0), [0, 1]);
}

#[test]
fn contact_offers_85_percent_net_of_headers_and_loss() {
    // 200,300 bytes in 80 s need 24,496 bit/s without loss.
    for (link, expected_count) in [("24600,1,full,5,0", 1), ("24400,1,full,5,0", 0), ("24600,1,full,5,0.01", 0)] {
        let row = format!("relay,rover,{link}");
        let edit = ("contacts.csv", "relay,rover,1000000,1000000,full,5,0", row.as_str());
        assert_eq!(count_late(build_history(&[edit]), 2400.0), [0, expected_count], "{link}");
    }
}

#[test]
fn beam_offers_one_contact_all_that_the_first_copies_on_its_others_leave() {
    let edits = [
        LARGE_SECOND,
        ("nodes.csv", "", "mule,robot,60000000"),
        (
            "contacts.csv",
            "900,1100,",
            "600,700,relay,mule,1000000,1,full,5,0\n900,1000,mule,island,1000000,1,full,5,0\n900,1100,",
        ),
    ];
    for (down_bps, has_first_copy, expected_count) in
        [(24_600, false, 1), (24_400, false, 0), (1_000_000, true, 0), (1_200_000, true, 1)]
    {
        let mut builder = build_history(&edits);
        builder.scenario.beams.insert(RELAY, Beam { down_bps, is_multicast: false });
        if has_first_copy {
            save_observation(&mut builder, 1);
            send_second(&mut builder, 699.0, RELAY_ROVER + 1, RELAY, 0);
            send_second(&mut builder, 990.0, RELAY_ROVER + 2, NodeId(ISLAND.0 + 1), 0);
        }
        assert_eq!(count_late(builder, 2400.0), [0, expected_count], "down_bps {down_bps}");
    }
}

#[test]
fn hop_continues_in_whole_chunks_on_the_next_contact_of_its_pair() {
    // The first pass offers 2.3 chunks of the 200,300 bytes, so the second must offer the other 69,228.
    for (second_pass, expected_count) in [
        ("750,850,relay,rover,8600,1", 1),
        ("750,850,relay,rover,8400,1", 0),
        ("750,850,relay,rover,1,8600", 0),
        ("750,850,scout,rover,8600,1", 0),
    ] {
        let rows = format!("relay,rover,18500,1,full,5,0\n{second_pass},full,5,0");
        let edit = ("contacts.csv", "relay,rover,1000000,1000000,full,5,0", rows.as_str());
        assert_eq!(count_late(build_history(&[edit]), 2400.0), [0, expected_count], "{second_pass}");
    }
}

#[test]
fn faults_take_capacity_and_extend_the_deadline() {
    let cases = [
        ("590,710,link_down,rover,,", 2400.0, 0),
        ("590,710,link_slow,rover,,0.02", 2400.0, 0),
        ("590,710,link_slow,rover,,0.03", 2400.0, 1),
        ("590,710,disk_full,rover,,0", 2400.0, 0),
        ("750,760,wipe,rover,,", 2400.0, 0),
        ("750,760,rollback,rover,,200", 2400.0, 0),
        ("750,760,rollback,rover,,50", 2400.0, 1),
        ("1200,1210,wipe,rover,,", 2400.0, 1),
        ("890,1000,pause,rover,,", 2021.0, 0),
        ("890,1000,pause,rover,,", 2023.0, 1),
        ("890,1000,clock_skew,rover,,9000", 1923.0, 1),
    ];
    for (fault, stored_s, expected_count) in cases {
        assert_eq!(count_late(build_history(&[add_fault(fault)]), stored_s), [0, expected_count], "{fault}");
    }
}

#[test]
fn prefetch_and_duplicates_count_as_free_and_a_first_copy_does_not() {
    for (duplicate_bytes, is_passed_on, expected_count) in [(0, false, 1), (8_050_000, true, 1), (0, true, 0)] {
        let mut builder = build_history(&[LARGE_SECOND]);
        save_observation(&mut builder, 1);
        send_second(&mut builder, 690.0, RELAY_ROVER, RELAY, duplicate_bytes);
        let (end_s, contact, sender) =
            if is_passed_on { (990.0, ROVER_ISLAND, ROVER) } else { (1510.0, SOUTH_ISLAND, SOUTH) };
        send_second(&mut builder, end_s, contact, sender, 0);
        assert_eq!(count_late(builder, 2400.0), [0, expected_count], "{duplicate_bytes} {is_passed_on}");
    }
}

#[test]
fn first_copy_of_an_observation_captured_two_cycles_after_the_save_counts_as_free() {
    for (captured_s, expected_count) in [(1304, 0), (1311, 1)] {
        let capture = format!("{captured_s},rover,scan");
        let late_pass = ("contacts.csv", "900,1100,rover,island", "1340,1440,rover,island");
        let mut builder = build_history(&[LARGE_SECOND, late_pass, ("observations.csv", "0,scout,scan", &capture)]);
        builder.put_observation(1);
        [NORTH, SOUTH].into_iter().for_each(|station| builder.store_observation(1330.0, station, 1));
        send_second(&mut builder, 1435.0, ROVER_ISLAND, ROVER, 0);
        assert_eq!(count_late(builder, 2450.0), [0, expected_count], "captured_s {captured_s}");
    }
}

#[test]
fn custody_takes_space_at_its_origin() {
    let mut builder = build_history(&[LARGE_SECOND, SMALL_ROVER, ("observations.csv", "scout,scan", "rover,scan")]);
    builder.put_observation(1);
    assert_eq!(count_late(builder, 2400.0), [0, 0]);
}

/// Every station has observation 1, `island` from `stored_s`. A pass that is too slow for any payload takes the receipts
/// that `island` signs before 560 s, 10 s after the write, to `relay`. They can reach `rover` at 620 s.
fn build_replicated_second(stored_s: f64, edits: &[Edit<'_>]) -> HistoryBuilder {
    let receipt_pass = ("contacts.csv", "600,700,relay", "530,560,relay,island,100,100,full,5,0\n600,700,relay");
    let overloaded = ("scenario.toml", "cycle_s = 500", "cycle_s = 500\nis_overloaded = true");
    let mut builder = build_history(&[&[LARGE_SECOND, receipt_pass, overloaded], edits].concat());
    save_observation(&mut builder, 1);
    builder.store_observation(stored_s, ISLAND, 1);
    builder
}

#[test]
fn transfer_counts_while_its_copy_is_needed_unless_it_is_prefetch() {
    let short_pass = ("contacts.csv", "530,560", "540,560");
    let cases = [
        (549.0, TransferClass::Spare, &[][..], 1),
        (551.0, TransferClass::Spare, &[], 0),
        (551.0, TransferClass::Replication, &[], 0),
        (551.0, TransferClass::Delivery, &[], 1),
        (551.0, TransferClass::Requested, &[], 1),
        (400.0, TransferClass::Spare, &[short_pass], 0),
    ];
    for (stored_s, class, edits, expected_count) in cases {
        let mut builder = build_replicated_second(stored_s, edits);
        let arrival = create_arrival(697.9, RELAY_ROVER + 1, RELAY, 1, 0..8_050_000);
        builder.get_recorder(ROVER).record_arrival(Arrival { class, ..arrival });
        assert_eq!(count_late(builder, 2400.0), [0, expected_count], "stored_s {stored_s}, {class:?}");
    }
}

#[test]
fn cached_copy_takes_space_while_it_is_needed() {
    for (stored_s, expected_count) in [(549.0, 1), (551.0, 0)] {
        let mut builder = build_replicated_second(stored_s, &[SMALL_ROVER]);
        builder.get_recorder(ROVER).record_stored(10.0, 1, true, StorageClass::Cache);
        builder.contents[ROVER.index()].push(1);
        assert_eq!(count_late(builder, 2400.0), [0, expected_count], "stored_s {stored_s}");
    }
}

#[test]
fn copy_is_not_needed_for_a_station_to_which_the_plan_has_no_route() {
    let dock = ("nodes.csv", "", "dock,station,100000000");
    let dock_link = ("contacts.csv", "", "4900,5000,island,dock,100,100,full,5,0");
    for (edits, expected_count) in [(&[SMALL_ROVER, dock][..], 1), (&[SMALL_ROVER, dock, dock_link], 0)] {
        let mut builder = build_replicated_second(549.0, edits);
        builder.get_recorder(ROVER).record_stored(10.0, 1, true, StorageClass::Cache);
        builder.contents[ROVER.index()].push(1);
        assert_eq!(count_late(builder, 2400.0), [0, expected_count]);
    }
}

#[test]
fn rule_a_starts_when_both_receipts_could_have_reached_a_holder() {
    // After a save at 401 s, `relay` passes `island` at 900 s without knowing of it, and `south` has the first route.
    for (saved_s, stored_s, expected) in [(399.0, 1901.0, [1, 0]), (401.0, 2499.0, [0, 1]), (401.0, 2501.0, [1, 1])] {
        let mut builder = HistoryBuilder::new(&[]);
        builder.put_observation(0);
        builder.send_observation(101.0, SCOUT_RELAY, SCOUT, 0);
        builder.send_observation(301.0, RELAY_NORTH, RELAY, 0);
        builder.send_observation(saved_s - 2.0, NORTH_SOUTH, NORTH, 0);
        assert_eq!(count_late(builder, stored_s), expected, "saved_s {saved_s}, stored_s {stored_s}");
    }
}

#[test]
fn half_duplex_contact_loses_the_air_time_of_uploads() {
    for (duplex, expected_count) in [("full", 1), ("half", 0)] {
        let row = format!("relay,rover,1000000,1000000,{duplex}");
        let edits = [
            LARGE_SECOND,
            ("observations.csv", "scout,scan", "rover,scan"),
            ("contacts.csv", "relay,rover,1000000,1000000,full", &row),
        ];
        let mut builder = build_history(&edits);
        builder.put_observation(1);
        builder.send_observation(688.0, RELAY_ROVER, ROVER, 1);
        assert_eq!(count_late(builder, 2400.0), [0, expected_count], "{duplex}");
    }
}

#[test]
fn capacity_that_shows_one_violation_does_not_show_another() {
    for (edits, expected_count) in [(&[][..], 2), (&[LARGE_SECOND], 1)] {
        let mut builder = build_history(edits);
        save_observation(&mut builder, 1);
        builder.send_observation(2400.0, SOUTH_ISLAND, SOUTH, 1);
        assert_eq!(count_late(builder, 2400.0), [0, expected_count]);
    }
}

#[test]
fn deleted_copy_takes_no_space_although_a_later_range_passes_through_its_node() {
    let early_pass = ("contacts.csv", "600,700,", "400,520,relay,rover,1000000,1,full,5,0\n600,700,");
    let rows = "1250,1350,relay,rover,100000,1,full,5,0\n1400,1480,rover,island,100000,1,full,5,0\n1500,5000,";
    for (is_deleted, expected_count) in [(true, 1), (false, 0)] {
        let mut builder = build_history(&[LARGE_SECOND, SMALL_ROVER, early_pass, ("contacts.csv", "1500,5000,", rows)]);
        save_observation(&mut builder, 1);
        send_second(&mut builder, 500.0, RELAY_ROVER, RELAY, 0);
        if is_deleted {
            builder.delete_observation(510.0, ROVER, 1);
        }
        builder.get_recorder(ROVER).record_arrival(create_arrival(1300.0, SOUTH_ISLAND + 1, RELAY, 1, 0..65_536));
        builder.get_recorder(ISLAND).record_arrival(create_arrival(1450.0, SOUTH_ISLAND + 2, ROVER, 1, 0..65_536));
        builder.store_observation(1510.0, ISLAND, 1);
        assert_eq!(count_late(builder, 2400.0), [0, expected_count], "is_deleted {is_deleted}");
    }
}

#[test]
fn range_of_a_copy_that_the_station_never_completes_counts_as_free() {
    for (is_completed, expected_count) in [(true, 0), (false, 1)] {
        let mut builder = build_history(&[LARGE_SECOND]);
        save_observation(&mut builder, 1);
        send_second(&mut builder, 690.0, RELAY_ROVER, RELAY, 0);
        let arrival = create_arrival(988.0, ROVER_ISLAND, ROVER, 1, 0..8_000_000);
        builder.get_recorder(ISLAND).record_arrival(Arrival { class: TransferClass::Delivery, ..arrival });
        if is_completed {
            builder.store_observation(1510.0, ISLAND, 1);
        }
        builder.send_observation(2398.0, SOUTH_ISLAND, SOUTH, 0);
        let (scenario, run) = builder.finish_with_answer(&[]);
        let verdicts = check_run(&scenario, &run).to_string();
        assert_eq!(verdicts.matches("observation 0: due at").count(), expected_count, "{verdicts}");
    }
}
