//! `ready_s` against senders that stay idle, or that claim to have had nothing to send.

use cairn_model::fleet::NodeId;
use cairn_model::storage::StorageClass;
use cairn_testbed::check::{Promise, check_run};
use cairn_testbed::run::Departure;

use crate::fixture::*;

fn compute_ready_s(builder: HistoryBuilder, contact: u32, sender: NodeId) -> Option<f64> {
    let (_, run) = builder.finish_with_answer(&[]);
    run.links.iter().find(|link| (link.contact, link.sender) == (contact, sender)).unwrap().ready_s
}

#[test]
fn slow_planner_cannot_postpone_the_ready_time() {
    for (start_s, is_kept) in [(120.0, true), (120.1, false)] {
        let mut builder = HistoryBuilder::new(&[add_fault("250,,kill,relay,,")]);
        builder.put_observation(0);
        builder.send_observation(start_s, SCOUT_RELAY, SCOUT, 0);
        let (scenario, run) = builder.finish_with_answer(&[]);
        assert_eq!(check_run(&scenario, &run).promises[&Promise::TwentySeconds].is_kept(), is_kept);
    }
}

#[test]
fn idle_robot_is_ready_when_an_upload_is_possible() {
    let cases = [
        (add_fault(""), Some(100.0)),
        (add_fault("50,130,kill,relay,,"), Some(130.0)),
        (add_fault("105,140,link_down,relay,,"), Some(140.0)),
        (add_fault("105,140,link_down,relay,north,"), Some(100.0)),
        (add_fault("0,,link_slow,scout,,0.01"), None),
        (("observations.csv", "200000", "20000000"), None),
        (("nodes.csv", "70000000", "200000"), None),
    ];
    for (edit, expected) in cases {
        let mut builder = HistoryBuilder::new(&[edit]);
        builder.put_observation(0);
        assert_eq!(compute_ready_s(builder, SCOUT_RELAY, SCOUT), expected, "{edit:?}");
    }
}

#[test]
fn capture_during_a_pass_makes_the_link_ready() {
    let mut builder = HistoryBuilder::new(&[("observations.csv", "", "150,scout,scan,70,20,0,1,1000")]);
    builder.put_observation(2);
    assert_eq!(compute_ready_s(builder, SCOUT_RELAY, SCOUT), Some(150.0));
}

#[test]
fn satellite_that_is_full_of_custody_has_no_room() {
    for (deleted_s, expected) in [(50.0, Some(100.0)), (250.0, None)] {
        let mut builder = HistoryBuilder::new(&[("nodes.csv", "70000000", "600000")]);
        builder.put_observation(0);
        builder.store_observation(10.0, RELAY, 1);
        builder.delete_observation(deleted_s, RELAY, 1);
        assert_eq!(compute_ready_s(builder, SCOUT_RELAY, SCOUT), expected);
    }
}

#[test]
fn idle_satellite_is_ready_until_a_station_has_its_custody() {
    for (archived_s, expected) in [(250.0, None), (450.0, Some(300.0))] {
        let mut builder = HistoryBuilder::new(&[]);
        builder.store_observation(103.0, RELAY, 0);
        builder.store_observation(archived_s, ISLAND, 0);
        assert_eq!(compute_ready_s(builder, RELAY_NORTH, RELAY), expected);
    }
}

#[test]
fn station_with_a_replication_backlog_still_has_room() {
    for (rate_bps, expected) in [("9000000", Some(300.0)), ("9000", Some(300.0))] {
        let mut builder = HistoryBuilder::new(&[("contacts.csv", "9000000", rate_bps)]);
        builder.store_observation(103.0, RELAY, 0);
        builder.store_observation(290.0, NORTH, 1);
        assert_eq!(compute_ready_s(builder, RELAY_NORTH, RELAY), expected);
    }
}

#[test]
fn idle_station_is_ready_unless_another_station_delivers() {
    for (first_station, received_s, expected) in
        [(NORTH, 400.0, Some(300.0)), (ISLAND, 400.0, None), (ISLAND, 900.0, Some(303.0))]
    {
        let mut builder = HistoryBuilder::new(&[]);
        builder.store_observation(300.0, first_station, 0);
        builder.store_observation(303.0, NORTH, 0);
        builder.store_observation(received_s, SOUTH, 0);
        assert_eq!(compute_ready_s(builder, NORTH_SOUTH, NORTH), expected);
    }
}

#[test]
fn arriving_ranges_excuse_an_idle_station_only_until_they_stop() {
    for (first_station, range_period_s, range_count, expected) in [
        (ISLAND, 15.0, 39, None),
        (ISLAND, 15.0, 3, Some(345.0)),
        (ISLAND, 21.0, 28, Some(321.0)),
        (NORTH, 15.0, 39, Some(300.0)),
    ] {
        let mut builder = HistoryBuilder::new(&[]);
        builder.store_observation(300.0, first_station, 0);
        builder.store_observation(303.0, NORTH, 0);
        for number in 1..=range_count {
            let time_s = 300.0 + range_period_s * f64::from(number);
            builder.get_recorder(SOUTH).record_stored(time_s, 0, false, StorageClass::Custody);
        }
        builder.store_observation(900.0, SOUTH, 0);
        assert_eq!(compute_ready_s(builder, NORTH_SOUTH, NORTH), expected, "{range_count} ranges");
    }
}

#[test]
fn idle_satellite_is_ready_for_a_declared_intent() {
    let cases = [
        (add_fault(""), "utility", Some(600.0)),
        (add_fault(""), "archive-only", None),
        (add_fault("550,560,wipe,rover,,"), "utility", None),
        (("visits.csv", "500", "630"), "utility", Some(630.0)),
        (("visits.csv", "500,990", ","), "utility", None),
        (("observations.csv", "70.01", "71"), "utility", None),
        (("observations.csv", "scout,scan", "scout,hole"), "utility", None),
    ];
    for (edit, policy, expected) in cases {
        let mut builder = HistoryBuilder::new(&[edit]);
        builder.history.settings.policy = policy.to_owned();
        builder.store_observation(103.0, RELAY, 0);
        builder.store_observation(103.0, ROVER, 1);
        assert_eq!(compute_ready_s(builder, RELAY_ROVER, RELAY), expected, "{edit:?} {policy}");
    }
}

#[test]
fn idle_station_is_ready_to_load_a_satellite_whose_custody_counts_once() {
    // Each quota has room for the hole's 200 KB beside one scan of 300 KB, or beside none.
    for (storage_bytes, is_whole, released_s, expected) in [
        ("800000", true, 4000.0, Some(300.0)),
        ("800000", true, 310.0, Some(300.0)),
        ("800000", false, 310.0, Some(300.0)),
        ("550000", true, 4000.0, None),
        ("550000", true, 200.0, None),
        ("550000", false, 200.0, None),
    ] {
        let mut builder = HistoryBuilder::new(&[
            ("nodes.csv", "70000000", storage_bytes),
            ("visits.csv", "500,990", "0,990"),
            ("contacts.csv", "100,200,scout,relay,1000000,1000000,full,5,0.01", "10,40,relay,rover,9,9,full,5,0"),
            ("contacts.csv", "300,400,", "50,90,relay,north,9,9,full,5,0\n300,400,"),
        ]);
        builder.store_observation(95.0, NORTH, 0);
        builder.get_recorder(RELAY).record_stored(103.0, 1, is_whole, StorageClass::Custody);
        builder.contents[RELAY.index()].extend(is_whole.then_some(1));
        builder.get_recorder(RELAY).record_class_change(released_s, 1, StorageClass::Cache);
        assert_eq!(compute_ready_s(builder, RELAY_NORTH + 1, NORTH), expected, "{storage_bytes} {released_s}");
    }
}

#[test]
fn replicated_copy_occupies_a_satellite_again_only_while_a_station_recovers_it() {
    let later_contacts = "1600,1640,relay,rover,9,9,full,5,0
1650,1690,relay,north,9,9,full,5,0
1800,1900,relay,north,8000000,4000000,full,5,0
2000,2100,relay,rover,1000000,1000000,full,5,0";
    for (fault, recovered_s, expected) in [
        ("", None, Some(1800.0)),
        ("200,210,wipe,island,,", Some(700.0), Some(1800.0)),
        ("1950,1960,wipe,island,,", None, Some(1800.0)),
        // The pass that ends at 1690 s can bring only the first of these two receipts.
        ("200,210,wipe,island,,", Some(1670.0), Some(1800.0)),
        ("200,210,wipe,island,,", Some(1685.0), None),
        ("1400,1410,wipe,island,,", None, None),
        // With these faults, `island` never has the copy.
        ("0,,kill,island,,", None, Some(1800.0)),
        ("0,4000,kill,island,,", None, None),
        ("900,,kill,island,,", None, None),
    ] {
        let mut builder = HistoryBuilder::new(&[
            ("nodes.csv", "70000000", "550000"),
            ("scenario.toml", "half_life_s = 500", "half_life_s = 50000"),
            ("visits.csv", "500,990,1000", "0,2990,3000"),
            ("contacts.csv", "", later_contacts),
            add_fault(fault),
        ]);
        builder.store_observation(95.0, NORTH, 0);
        let holders =
            [NORTH, SOUTH, ISLAND].into_iter().filter(|station| *station != ISLAND || !fault.contains("kill"));
        holders.for_each(|station| builder.store_observation(95.0, station, 1));
        builder.get_recorder(RELAY).record_stored(103.0, 1, true, StorageClass::Cache);
        builder.contents[RELAY.index()].push(1);
        builder.contents[ISLAND.index()].retain(|_| fault.is_empty());
        recovered_s.into_iter().for_each(|time_s| builder.store_observation(time_s, ISLAND, 1));
        assert_eq!(compute_ready_s(builder, SOUTH_ISLAND + 3, NORTH), expected, "{fault} {recovered_s:?}");
    }
}

#[test]
fn payload_after_a_short_restart_does_not_date_from_the_period_before_it() {
    for (has_restart, expected) in [(false, 300.0), (true, 350.6)] {
        let restart = if has_restart { "350,350.5,wipe,north,," } else { "" };
        let mut builder = HistoryBuilder::new(&[add_fault("350,,disk_full,north,,0"), add_fault(restart)]);
        builder.send_observation(350.6, RELAY_NORTH, RELAY, 0);
        let departure = Departure { eligible_s: None, ..create_departure(350.6, RELAY_NORTH, 0) };
        builder.get_recorder(RELAY).record_departure(departure);
        assert_eq!(compute_ready_s(builder, RELAY_NORTH, RELAY), Some(expected));
    }
}

#[test]
fn other_links_are_ready_when_any_of_their_transfers_was_eligible() {
    for (eligible_s, has_reconnected, expected) in
        [(Some(340.0), false, 340.0), (None, false, 300.0), (None, true, 350.0)]
    {
        let mut builder = HistoryBuilder::new(&[]);
        builder.send_observation(350.0, RELAY_NORTH, NORTH, 0);
        if has_reconnected {
            builder.get_recorder(NORTH).record_link_opened(RELAY_NORTH);
        }
        builder
            .get_recorder(NORTH)
            .record_departure(Departure { eligible_s, ..create_departure(360.0, RELAY_NORTH, 1) });
        assert_eq!(compute_ready_s(builder, RELAY_NORTH, NORTH), Some(expected));
    }
}

#[test]
fn corrupt_observation_does_not_make_a_link_ready() {
    for (fault, expected) in [("50,,corrupt,scout,,1", None), ("140,,corrupt,scout,,1", Some(100.0))] {
        let mut builder = HistoryBuilder::new(&[add_fault(fault)]);
        builder.put_observation(0);
        builder.get_recorder(SCOUT).record_lost(150.0, 0);
        assert_eq!(compute_ready_s(builder, SCOUT_RELAY, SCOUT), expected);
    }
}
