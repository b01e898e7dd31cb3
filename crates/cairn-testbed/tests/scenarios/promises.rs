//! Each validator against a broken history, and against the nearest history that is not broken.

use cairn_model::storage::StorageClass;
use cairn_model::transfer::{Priority, TransferClass};
use cairn_testbed::check::{FINAL_LOSS_RULE, Promise, RESIDUAL_DEADLINE_RULE, check_run, check_run_within_capacity};
use cairn_testbed::run::{Answer, Departure, Mismatch, MismatchKind, PutStatus, Run, Time};

use crate::fixture::*;

const EARLY_RELEASE: &str = "released before saved";
const LOST_AT_ORIGIN: &str = "lost at its origin without a disk fault";
const LOST_AT_STATION: &str = "lost at a station without a disk fault";
const NOT_RECOVERED: &str = "not recovered at a station";
const LATE_REPLICATION: &str = "replicated after two cycles";

#[test]
fn release_needs_two_distinct_stations() {
    for (released_s, expected) in [(303.5, &[EARLY_RELEASE][..]), (306.0, &[])] {
        let mut builder = HistoryBuilder::with_replicated_observation(&[]);
        builder.store_observation(303.1, NORTH, 0);
        builder.get_recorder(SCOUT).record_class_change(released_s, 0, StorageClass::Cache);
        builder.assert_violations(expected);
    }
}

#[test]
fn deletion_at_the_origin_counts_as_release() {
    let mut builder = HistoryBuilder::with_replicated_observation(&[]);
    builder.delete_observation(250.0, SCOUT, 0);
    let (scenario, run) = builder.finish_with_answer(&[]);
    assert_eq!(check_run(&scenario, &run).list_broken(), [Promise::Saved]);
}

#[test]
fn only_a_disk_fault_excuses_a_loss_at_the_origin() {
    let cases = [
        ("50,60,kill,scout,,", &["first payload after 20 s", LOST_AT_ORIGIN][..]),
        ("50,60,rollback,scout,,10", &["first payload after 20 s", LOST_AT_ORIGIN]),
        ("50,60,rollback,scout,,60", &[]),
        ("50,60,wipe,scout,,", &[]),
        ("50,,corrupt,scout,,1", &[]),
    ];
    for (fault, expected) in cases {
        let mut builder = HistoryBuilder::new(&[add_fault(fault)]);
        // The client's acknowledgement is the only evidence of this put.
        builder.get_recorder(SCOUT).record_put(0, PutStatus::Accepted);
        builder.assert_violations(expected);
    }
}

#[test]
fn corruption_excuses_only_as_many_losses_as_it_caused() {
    let mut builder = HistoryBuilder::new(&[add_fault("50,,corrupt,scout,,1")]);
    builder.put_observation(0);
    builder.put_observation(1);
    builder.contents[SCOUT.index()].clear();
    builder.assert_violations(&["more payloads lost than corrupted"]);
}

#[test]
fn station_must_not_delete() {
    let mut builder = HistoryBuilder::with_replicated_observation(&[]);
    builder.delete_observation(4900.0, SOUTH, 0);
    builder.assert_violations(&["deleted at a station"]);
}

#[test]
fn station_must_hold_saved_observations_at_the_end() {
    let cases = [
        ("", &[LOST_AT_STATION][..]),
        ("2000,2010,kill,south,,", &[LOST_AT_STATION]),
        ("2000,2010,wipe,south,,", &[NOT_RECOVERED]),
        ("2000,,corrupt,south,,1", &[NOT_RECOVERED]),
        ("2000,4500,wipe,south,,", &[]),
        ("2000,,wipe,south,,", &[]),
    ];
    for (fault, expected) in cases {
        let mut builder = HistoryBuilder::with_replicated_observation(&[add_fault(fault)]);
        builder.contents[SOUTH.index()].clear();
        builder.assert_violations(expected);
    }
}

#[test]
fn recovery_after_a_wipe_keeps_the_promise() {
    let mut builder = HistoryBuilder::with_replicated_observation(&[add_fault("2000,2010,wipe,south,,")]);
    builder.send_observation(2020.0, NORTH_SOUTH, NORTH, 0);
    builder.assert_violations(&[]);
}

#[test]
fn data_that_every_station_has_long_held_is_no_overload() {
    // With observation 1, the load exceeds what `relay` can store, and no other contact is left for `island`.
    for (replicated_s, is_violation) in [(950.0, true), (1500.0, false)] {
        let passes = "2100,2200,relay,north,8000000,4000000,full,5,0\n2300,2400,relay,island,8000000,8000000,full,5,0";
        let mut builder = HistoryBuilder::with_replicated_observation(&[
            ("nodes.csv", "70000000", "450000"),
            ("contacts.csv", "1500,5000,south,island,7000000,7000000,full,20,0", passes),
            ("contacts.csv", "", "4500,4600,relay,island,8000000,8000000,full,5,0"),
            add_fault("2000,,corrupt,island,,1"),
        ]);
        builder.contents[ISLAND.index()].clear();
        [NORTH, SOUTH, ISLAND].into_iter().for_each(|station| builder.store_observation(replicated_s, station, 1));
        let (scenario, run) = builder.finish_with_answer(&[]);
        let verdicts = check_run_within_capacity(&scenario, &run);
        assert_eq!(verdicts.count_violations().contains_key(NOT_RECOVERED), is_violation, "{verdicts}");
    }
}

#[test]
fn station_that_cannot_read_need_not_repair_corruption_but_must_recover_from_a_wipe() {
    for (loss, detected_s, is_violation) in [
        ("2000,2010,wipe,south,,", None, true),
        ("2000,,corrupt,south,,1", None, false),
        ("1800,,corrupt,south,,1", None, false),
        ("1800,,corrupt,south,,1", Some(1850.0), true),
        ("1800,,corrupt,south,,1\n2000,2010,wipe,south,,", None, true),
        ("2000,2010,wipe,south,,\n3000,,corrupt,south,,1", None, true),
    ] {
        let edits = [add_fault("1900,,read_error,south,,"), add_fault(loss)];
        let mut builder = HistoryBuilder::with_replicated_observation(&edits);
        detected_s.into_iter().for_each(|time_s| builder.get_recorder(SOUTH).record_lost(time_s, 0));
        builder.contents[SOUTH.index()].clear();
        let (scenario, run) = builder.finish_with_answer(&[]);
        assert_eq!(check_run(&scenario, &run).promises[&Promise::NeverLost].is_kept(), !is_violation, "{loss}");
    }
}

#[test]
fn simultaneous_loss_of_every_copy_is_reported_but_beyond_the_promise() {
    let faults = ["scout", "rover", "relay", "north", "south", "island"].map(|node| format!("2000,2010,wipe,{node},,"));
    let mut builder = HistoryBuilder::with_replicated_observation(&[add_fault(&faults.join("\n"))]);
    builder.contents.iter_mut().for_each(Vec::clear);
    let (scenario, run) = builder.finish_with_answer(&[]);
    let verdicts = check_run(&scenario, &run);
    assert!(verdicts.is_valid() && verdicts.to_string().contains("no copy of 1 saved observations"), "{verdicts}");
}

#[test]
fn last_copy_must_not_be_deleted_once_its_holder_can_know() {
    // `rover` has the last copy from 320 s. News of both stations' losses can reach it at 600 s.
    for (deleted_s, is_violation) in [(615.0, false), (625.0, true)] {
        let faults = "310,320,wipe,south,,\n310,320,wipe,north,,\n310,320,wipe,scout,,\n310,320,wipe,relay,,";
        let mut builder = HistoryBuilder::new(&[add_fault(faults)]);
        builder.put_observation(0);
        [ROVER, NORTH, SOUTH].into_iter().for_each(|node| builder.store_observation(305.0, node, 0));
        builder.delete_observation(deleted_s, ROVER, 0);
        builder.contents.iter_mut().for_each(Vec::clear);
        let (scenario, run) = builder.finish_with_answer(&[]);
        assert_eq!(check_run(&scenario, &run).count_violations().contains_key(FINAL_LOSS_RULE), is_violation);
    }
}

#[test]
fn last_copy_must_be_recovered_before_a_much_later_fault() {
    for (wiped_s, is_violation) in [(1800, false), (2000, true)] {
        let faults = ["scout", "rover", "north", "south"].map(|node| format!("800,810,wipe,{node},,\n")).concat();
        let relay_fault = format!("{wiped_s},{wiped_s},wipe,relay,,");
        let edits = [add_fault(&faults), add_fault(&relay_fault), ("contacts.csv", "relay,island", "relay,north")];
        let mut builder = HistoryBuilder::with_saved_observation(&edits);
        builder.contents.iter_mut().for_each(Vec::clear);
        let (scenario, run) = builder.finish_with_answer(&[]);
        assert_eq!(check_run(&scenario, &run).count_violations().contains_key(FINAL_LOSS_RULE), is_violation);
    }
}

#[test]
fn last_copy_at_a_station_must_be_repeated_before_a_much_later_fault_whatever_the_load() {
    // `south` can have it from `north` again at 810 s. It has no room for all that is captured, which excuses lateness.
    let small_south = ("nodes.csv", "south,station,90000000", "south,station,450000");
    let no_island = add_fault("0,,kill,island,,");
    for (wiped_s, is_violation) in [(1800, false), (1820, true)] {
        let faults = ["scout", "rover", "relay", "south"].map(|node| format!("800,810,wipe,{node},,\n")).concat();
        let north_fault = format!("{wiped_s},{wiped_s},wipe,north,,");
        let edits = [no_island, add_fault(&faults), add_fault(&north_fault), small_south];
        let mut builder = HistoryBuilder::with_saved_observation(&edits);
        builder.contents.iter_mut().for_each(Vec::clear);
        let (scenario, run) = builder.finish_with_answer(&[]);
        let verdicts = check_run_within_capacity(&scenario, &run);
        assert_eq!(verdicts.count_violations().contains_key(FINAL_LOSS_RULE), is_violation, "{verdicts}");
    }
}

#[test]
fn last_copy_is_overdue_only_if_news_of_the_other_loss_could_have_reached_its_station() {
    // `south` is wiped at 800 s. Only `relay` can tell `north`, at 2,500 s. It could have repaired the loss at 900 s.
    let contacts = "850,880,relay,north,8000000,4000000,full,5,0\n900,950,relay,south,8000000,4000000,full,5,0\n\
                    2500,2600,relay,north,8000000,4000000,full,5,0";
    for (relay_fault, wiped_s, is_violation) in [
        ("", 2530, true),
        ("", 2510, false),
        ("2400,2410,kill,relay,,", 2530, true),
        ("2400,2410,wipe,relay,,", 2530, false),
        ("2501.1,2600,link_down,relay,north,", 2530, true),
        ("2500.9,2600,link_down,relay,north,", 2530, false),
    ] {
        let faults = ["scout", "rover", "relay", "south"].map(|node| format!("800,810,wipe,{node},,\n")).concat();
        let north_fault = format!("700,,link_down,north,south,\n{wiped_s},{wiped_s},wipe,north,,");
        let mut builder = HistoryBuilder::with_saved_observation(&[
            add_fault("0,,kill,island,,"),
            add_fault(&faults),
            add_fault(&north_fault),
            add_fault(relay_fault),
            (
                "contacts.csv",
                "900,950.5,relay,island,8000000,4000000,half,5,0\n1500,5000,south,island,7000000,7000000,full,20,0",
                contacts,
            ),
        ]);
        builder.contents.iter_mut().for_each(Vec::clear);
        let (scenario, run) = builder.finish_with_answer(&[]);
        let is_found = check_run(&scenario, &run).count_violations().contains_key(FINAL_LOSS_RULE);
        assert_eq!(is_found, is_violation, "{relay_fault:?} {wiped_s}");
    }
}

#[test]
fn unread_stores_are_reported_as_unchecked() {
    let builder = HistoryBuilder::with_replicated_observation(&[]);
    let verdicts = check_run(&builder.scenario, &builder.history.finish(&builder.scenario));
    assert!(verdicts.promises[&Promise::NeverLost].unchecked[0].starts_with("3 copies"), "{verdicts}");
}

#[test]
fn client_mismatches_break_their_promise() {
    let cases = [
        (MismatchKind::Payload, Promise::NeverLost),
        (MismatchKind::CaptureTime, Promise::NeverBlocked),
        (MismatchKind::Source, Promise::NeverBlocked),
        (MismatchKind::UnknownId, Promise::NeverBlocked),
    ];
    for (kind, expected) in cases {
        let mut builder = HistoryBuilder::with_replicated_observation(&[]);
        builder.get_recorder(ROVER).record_mismatch(Mismatch {
            time_s: 1000.0,
            node: ROVER,
            observation: Some(0),
            kind,
        });
        let (scenario, run) = builder.finish_with_answer(&[]);
        let loaded = Run::load(&scenario, write_run(&scenario, &run).path()).unwrap();
        assert_eq!(check_run(&scenario, &loaded).list_broken(), [expected]);
    }
}

#[test]
fn running_robot_must_answer() {
    for (fault, expected) in
        [("900,1100,link_down,rover,,", &["entry without an answer"][..]), ("900,1100,pause,rover,,", &[])]
    {
        assert_violations(&HistoryBuilder::new(&[add_fault(fault)]).finish_without_answer(), expected);
    }
    let mut builder = HistoryBuilder::new(&[add_fault("900,995,kill,rover,,")]);
    builder.get_recorder(ROVER).record_downtime(995.0..1002.0);
    assert_violations(&builder.finish_without_answer(), &[]);
}

#[test]
fn answer_must_list_only_stored_observations() {
    assert_violations(&HistoryBuilder::with_replicated_observation(&[]).finish_with_answer(&[0]), &[]);
    assert_violations(
        &HistoryBuilder::with_replicated_observation(&[]).finish_with_answer(&[0, 1]),
        &["answer with an observation that the robot had not stored", "answered before received"],
    );
}

#[test]
fn late_query_may_list_what_the_robot_had_stored_when_it_was_sent() {
    for (sent_s, expected_count) in [(None, 1), (Some(1005.0), 1), (Some(1011.0), 0)] {
        let mut builder = HistoryBuilder::new(&[]);
        builder.put_observation(0);
        builder.store_observation(1010.0, ROVER, 0);
        builder.get_recorder(ROVER).record_answer(Answer { sent_s, observations: vec![0], ..Answer::default() });
        let (_, run) = builder.finish_without_answer();
        assert_eq!(run.evidence.unwrap().mismatches.len(), expected_count, "sent_s {sent_s:?}");
    }
}

#[test]
fn item_may_be_overtaken_only_for_a_round_trip() {
    use TransferClass::{Archive, Delivery};
    let out_of_order = &["sent out of order"][..];
    // The first transfer leaves at 110 s and the second at 120 s. Each case gives the second's `ranked_s` last.
    let cases = [
        ((Archive, 1.0), (Archive, 2.0), 100.0, out_of_order),
        ((Delivery, 9.0), (Archive, 1.0), 100.0, out_of_order),
        ((Archive, 1.0), (Archive, 2.0), 109.0, &[]),
        ((Archive, 1.0), (Archive, 1.0), 100.0, &[]),
        ((Archive, 1.0), (Delivery, 9.0), 100.0, &[]),
    ];
    for (first, second, ranked_s, expected) in cases {
        let mut builder = HistoryBuilder::new(&[]);
        // A transfer of the highest rank between the two must not hide the first.
        for ((class, score), time_s, ranked_s) in
            [(first, 110.0, 100.0), ((Archive, 99.0), 115.0, 115.0), (second, 120.0, ranked_s)]
        {
            builder.get_recorder(SCOUT).record_departure(Departure {
                priority: Priority::new(class, score),
                ranked_s,
                ..create_departure(time_s, SCOUT_RELAY, 0)
            });
        }
        builder.assert_violations(expected);
    }
}

#[test]
fn replication_deadline_follows_the_contacts_that_worked() {
    let late = &[LATE_REPLICATION][..];
    // Without a fault, the earliest arrival at `island` is at 900 s. Without `relay`, it is at 1,500 s.
    let cases = [
        ("", 1899.0, &[][..]),
        ("", 1901.0, late),
        ("800,1000,link_down,relay,island,", 2499.0, &[]),
        ("800,1000,link_down,relay,island,", 2501.0, late),
        ("800,810,wipe,relay,,", 2499.0, &[]),
        ("800,810,wipe,relay,,", 2501.0, late),
        ("800,810,kill,relay,,", 1901.0, late),
        ("1600,1700,kill,rover,,", 1901.0, late),
        ("1600,1700,kill,island,,", 1999.0, &[]),
        ("1600,1700,kill,island,,", 2001.0, late),
    ];
    for (fault, stored_s, expected) in cases {
        let mut builder = HistoryBuilder::with_saved_observation(&[add_fault(fault)]);
        builder.contents[RELAY.index()].retain(|_| !fault.contains("wipe"));
        builder.get_recorder(SOUTH).record_first_payload(SOUTH_ISLAND, SOUTH, 1500.0);
        builder.send_observation(stored_s - 2.0, SOUTH_ISLAND, SOUTH, 0);
        builder.assert_violations(expected);
    }
}

#[test]
fn replication_is_not_due_at_an_unreachable_station() {
    HistoryBuilder::with_saved_observation(&[add_fault("800,,kill,island,,")]).assert_violations(&[]);
    HistoryBuilder::with_saved_observation(&[]).assert_violations(&[
        "first payload after 20 s",
        LATE_REPLICATION,
        RESIDUAL_DEADLINE_RULE,
    ]);
}

#[test]
fn altered_run_files_are_rejected_without_evidence() {
    type Alteration = fn(&mut Run);
    let cases: [(Alteration, &[&str]); 13] = [
        (|_| {}, &[]),
        (|run| run.outcomes[0].replicated = Time::from_seconds(2400.0), &[]),
        (|run| run.outcomes[0].replicated = Time::from_seconds(2600.0), &[LATE_REPLICATION]),
        (|run| run.outcomes[0].saved = Time::from_seconds(303.0), &["saved before two stations received it"]),
        (|run| run.outcomes[1].status = PutStatus::Down, &["robot down without a fault"]),
        (|run| run.answers[0].latency_ms = Some(60_000.0), &["answer after 5 s"]),
        (|run| run.links.truncate(11), &["contact without two link rows"]),
        (|run| run.links[2].wire_bytes = 13_000_000, &["wire bytes above contact capacity"]),
        (|run| run.links[2].wire_bytes = 1000, &["payload bytes above wire bytes"]),
        (|run| run.links[2].ready_s = None, &["payload without ready_s"]),
        (|run| run.transfers.as_mut().unwrap()[0].end_s = 250.0, &["transfer outside its contact"]),
        (|run| run.transfers.as_mut().unwrap()[0].range.end = 65_536, &["sent before received"]),
        (
            |run| {
                run.transfers
                    .as_mut()
                    .unwrap()
                    .extend(vec![create_arrival(150.0, SCOUT_RELAY, SCOUT, 0, 0..200_000); 70])
            },
            &["transfers above contact capacity"],
        ),
    ];
    for (alter_run, expected) in cases {
        let (scenario, mut run) = HistoryBuilder::with_replicated_observation(&[]).finish_with_answer(&[0]);
        run.evidence = None;
        alter_run(&mut run);
        assert_violations(&(scenario, run), expected);
    }
}

#[test]
fn downloads_over_two_percent_above_the_budget_are_rejected() {
    for (budget_share, expected) in [(0.99, &[][..]), (0.97, &["download above budget"])] {
        let (mut scenario, mut run) = HistoryBuilder::with_replicated_observation(&[]).finish_with_answer(&[0]);
        run.evidence = None;
        let link = run.links.iter().find(|link| (link.contact, link.sender) == (RELAY_ROVER, RELAY)).unwrap();
        scenario.nodes[ROVER.index()].download_bytes_per_day = Some((link.wire_bytes as f64 * budget_share) as u64);
        assert_violations(&(scenario, run), expected);
    }
}
