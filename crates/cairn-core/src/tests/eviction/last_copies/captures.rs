//! The space that copies at risk leave to a robot's captures.

use cairn_model::Timestamp;
use cairn_model::claim::Receipt;

use super::*;
use crate::records::spec::CLAIM_NONCE_BITS;

/// Requests puts until one is refused, and returns how many were admitted. Their reservations stay.
fn count_admitted_puts(robot: &mut Harness) -> u64 {
    let refused_count = robot.node.get_status().counters.refused_put_count;
    let is_admitted = |request: &u64| {
        robot.pass_event(Event::PutRequested { request: *request, size_bytes: SIZE_BYTES });
        robot.node.get_status().counters.refused_put_count == refused_count
    };
    (0..30).take_while(is_admitted).count() as u64
}

/// Revokes two stations in the configuration, which the node reads at its next start or `FleetChanged`. The cutoff
/// is 35 cycles before the captures of [`create_item`].
fn revoke_stations(harness: &mut Harness, revoked_at: Option<Timestamp>) {
    let fleet = Arc::make_mut(&mut harness.config.fleet);
    for station in [STATION, SECOND_STATION] {
        fleet.nodes[station.index()].is_revoked = true;
        fleet.retractions.periods.push((station, START - 35 * CYCLE_MS..Timestamp::MAX));
        fleet.retractions.revocation_times.extend(revoked_at.map(|time| (station, time)));
    }
}

/// Returns a robot whose clock, and the captures of [`create_item`], are 40 cycles after the creation of its fleet.
fn create_robot_in_old_fleet() -> Harness {
    let mut robot = create_node(SECOND_ROBOT, SATELLITE);
    Arc::make_mut(&mut robot.config.fleet).created_at -= 40 * CYCLE_MS;
    restart_and_link(&mut robot, SATELLITE);
    robot
}

fn create_robot_with_cache_in_custody() -> Harness {
    let mut robot = create_node(SECOND_ROBOT, SATELLITE);
    cache_items(&mut robot, SATELLITE, 0..20);
    report_wipes(&mut robot, SATELLITE, &[STATION, SECOND_STATION]);
    assert_eq!(robot.list_custody().len(), 20);
    robot
}

fn report_third_station_running(robot: &mut Harness) {
    robot.pass_record(SATELLITE, &sign_record(RecordKind::HEALTH, 0, THIRD_STATION, robot.now as u64, &()));
}

#[test]
fn one_receipt_after_the_news_frees_only_the_custody_beyond_half_of_the_store() {
    for is_restarted in [false, true] {
        let mut robot = create_robot_with_cache_in_custody();
        robot.pass_record(SATELLITE, &sign_receipt(THIRD_STATION, 1, &Vec::from_iter(0..20)));
        if is_restarted {
            restart_and_link(&mut robot, SATELLITE);
        }
        assert_eq!(count_admitted_puts(&mut robot), 9, "is_restarted {is_restarted}");
        report_third_station_running(&mut robot);
        assert_eq!(count_admitted_puts(&mut robot), 0, "is_restarted {is_restarted}");
    }
}

/// The larger copy alone exceeds half of the store.
#[test]
fn captures_displace_no_copy_that_the_robot_has_restored_to_one_running_station() {
    for (size_in_items, is_restarted) in [(1, false), (1, true), (14, false)] {
        let mut robot = create_node(SECOND_ROBOT, SATELLITE);
        let size_bytes = size_in_items * SIZE_BYTES;
        let item = Arc::new(Item { size_bytes, ..Item::clone(&create_item(0)) });
        let (range, class) = (0..size_bytes, StorageClass::Cache);
        robot.pass_event(Event::Stored { item, range, is_complete: true, class, sender: Some(SATELLITE) });
        report_wipes(&mut robot, SATELLITE, &[STATION, SECOND_STATION]);
        robot.pass_record(SATELLITE, &sign_receipt(STATION, 2, &[0]));
        if is_restarted {
            restart_and_link(&mut robot, SATELLITE);
        }
        robot.pass_record(SATELLITE, &sign_record(RecordKind::HEALTH, 0, STATION, robot.now as u64, &()));
        assert!(count_admitted_puts(&mut robot) > 0);
        assert_eq!(robot.list_custody(), [0], "size_in_items {size_in_items}, is_restarted {is_restarted}");
    }
}

#[test]
fn captures_displace_the_copies_of_a_running_station_before_those_of_a_silent_one() {
    let mut robot = create_node(SECOND_ROBOT, SATELLITE);
    cache_items(&mut robot, SATELLITE, 0..20);
    robot.advance_clock(CYCLE_MS / 10);
    report_wipes(&mut robot, SATELLITE, &[STATION, SECOND_STATION]);
    robot.pass_record(SATELLITE, &sign_receipt(STATION, 2, &Vec::from_iter(0..11)));
    robot.pass_record(SATELLITE, &sign_receipt(THIRD_STATION, 1, &Vec::from_iter(11..20)));
    report_third_station_running(&mut robot);
    assert_eq!(count_admitted_puts(&mut robot), 9);
    assert_eq!(robot.list_custody(), Vec::from_iter(0..11));
}

/// A robot that kept them all would refuse every capture for as long as one station remains.
#[test]
#[should_panic(expected = "captures displace copies that only one station holds")]
fn captures_displace_no_copy_with_one_receipt_however_many_the_robot_has() {
    let mut robot = create_robot_with_cache_in_custody();
    robot.pass_record(SATELLITE, &sign_receipt(THIRD_STATION, 1, &Vec::from_iter(0..20)));
    count_admitted_puts(&mut robot);
    assert_eq!(robot.list_custody().len(), 20, "captures displace copies that only one station holds");
}

#[test]
fn captures_displace_only_the_copies_that_the_remaining_station_has_receipted() {
    let mut robot = create_robot_with_cache_in_custody();
    robot.pass_record(SATELLITE, &sign_receipt(THIRD_STATION, 1, &[3, 4, 5]));
    report_third_station_running(&mut robot);
    assert_eq!(count_admitted_puts(&mut robot), 3);
    assert_eq!(robot.list_custody(), Vec::from_iter((0..3).chain(6..20)));
}

#[test]
fn captures_displace_no_own_observation_with_one_receipt() {
    let mut robot = create_node(ROBOT, SATELLITE);
    (0..20).for_each(|sequence| robot.store_in_custody(sequence));
    save_items(&mut robot, SATELLITE, &Vec::from_iter(0..20));
    robot.pass_record(SATELLITE, &sign_receipt(THIRD_STATION, 1, &Vec::from_iter(0..20)));
    report_wipes(&mut robot, SATELLITE, &[STATION, SECOND_STATION]);
    report_third_station_running(&mut robot);
    assert_eq!(count_admitted_puts(&mut robot), 0);
}

#[test]
fn new_robot_dates_revocations_by_their_times_also_after_a_restart() {
    for (age_cycles, expected_put_count) in [(Some(30), 20), (Some(10), 15), (None, 15)] {
        let mut robot = create_robot_in_old_fleet();
        revoke_stations(&mut robot, age_cycles.map(|age_cycles| START - age_cycles * CYCLE_MS));
        robot.pass_event(Event::FleetChanged { fleet: robot.config.fleet.clone() });
        cache_items(&mut robot, SATELLITE, 0..5);
        restart_and_link(&mut robot, SATELLITE);
        assert_eq!(count_admitted_puts(&mut robot), expected_put_count, "age_cycles {age_cycles:?}");
    }
}

/// Returns how many puts a robot admits whose cache is full, at its first start after 0.3.0 under its present manifest.
fn count_puts_after_upgrade(mut robot: Harness) -> u64 {
    robot.entries.remove(&EntryKey::StationLosses.to_bytes());
    robot.restart_node();
    count_admitted_puts(&mut robot)
}

#[test]
fn upgraded_robot_dates_revocations_by_their_times_and_not_by_an_early_cutoff() {
    for (age_cycles, expected_put_count) in [(Some(30), 20), (Some(10), 0), (Some(0), 0), (None, 0)] {
        let mut robot = create_robot_in_old_fleet();
        cache_items(&mut robot, SATELLITE, 0..20);
        revoke_stations(&mut robot, age_cycles.map(|age_cycles| START - age_cycles * CYCLE_MS));
        assert_eq!(count_puts_after_upgrade(robot), expected_put_count, "age_cycles {age_cycles:?}");
    }
}

/// The operator's clock was slow, or the manifest was published late.
#[test]
fn upgraded_robot_keeps_what_stations_saved_long_after_their_revocations_were_signed() {
    let mut robot = create_robot_in_old_fleet();
    cache_items(&mut robot, SATELLITE, 0..20);
    for station in [STATION, SECOND_STATION] {
        let receipt = sign_receipt(station, 1, &[0]);
        let version = (robot.now as u64) << CLAIM_NONCE_BITS;
        let body = Receipt::decode(receipt.body()).unwrap();
        robot.pass_record(SATELLITE, &sign_record(RecordKind::RECEIPT, receipt.key.subject, station, version, &body));
    }
    robot.advance_clock(400_000);
    revoke_stations(&mut robot, Some(START - 30 * CYCLE_MS));
    assert_eq!(count_puts_after_upgrade(robot), 0);
}

#[test]
fn manifest_dates_the_revocation_of_a_station_whose_wipe_is_old() {
    for (wipe_age_cycles, expected_put_count) in [(20, 20), (2, 15)] {
        let mut robot = create_robot_in_old_fleet();
        report_wipes(&mut robot, SATELLITE, &[STATION, SECOND_STATION]);
        robot.reopen_link(SATELLITE, wipe_age_cycles * CYCLE_MS);
        revoke_stations(&mut robot, Some(START - 30 * CYCLE_MS));
        robot.pass_event(Event::FleetChanged { fleet: robot.config.fleet.clone() });
        cache_items(&mut robot, SATELLITE, 0..5);
        assert_eq!(count_admitted_puts(&mut robot), expected_put_count, "wipe_age_cycles {wipe_age_cycles}");
    }
}

#[test]
fn early_cutoff_of_a_new_revocation_exposes_no_cached_copy() {
    for is_restarted in [false, true] {
        let mut robot = create_robot_in_old_fleet();
        cache_items(&mut robot, SATELLITE, 0..20);
        revoke_stations(&mut robot, Some(START - 30 * CYCLE_MS));
        if is_restarted {
            robot.restart_node();
        } else {
            robot.pass_event(Event::FleetChanged { fleet: robot.config.fleet.clone() });
        }
        assert_eq!(count_admitted_puts(&mut robot), 0, "is_restarted {is_restarted}");
    }
}

/// The sender offers as much as the store holds before any payload arrives.
#[test]
fn offers_after_the_news_leave_half_of_the_space_outside_custody_to_captures() {
    for (entry_count, capture_count, expected_grant_count) in [(20, 0, 11), (1, 0, 11), (20, 12, 5)] {
        let mut robot = create_node(SECOND_ROBOT, SATELLITE);
        for sequence in 0..capture_count {
            let mut item = Item::clone(&create_item(sequence));
            item.alias.stream = StreamId::new(SECOND_ROBOT, 1);
            let (range, class) = (0..SIZE_BYTES, StorageClass::Custody);
            robot.pass_event(Event::Stored { item: item.into(), range, is_complete: true, class, sender: None });
        }
        report_wipes(&mut robot, SATELLITE, &[STATION, SECOND_STATION]);
        let create_entry = |sequence| OfferEntry::new(create_alias(sequence), SIZE_BYTES, &(0..SIZE_BYTES), Delivery);
        for entries in Vec::from_iter((0..16.max(entry_count)).map(create_entry)).chunks(entry_count as usize) {
            robot.pass_message(SATELLITE, Message::Offer(Offer { entries: entries.into(), ..Offer::default() }));
        }
        let count_grants = |message: &Message| match message {
            Message::Reply(reply) => reply.statuses().filter(|status| *status == OfferStatus::Granted).count(),
            _ => 0,
        };
        let grant_count: usize = robot.sent.iter().map(count_grants).sum();
        assert_eq!(grant_count, expected_grant_count, "entry_count {entry_count}, capture_count {capture_count}");
    }
}

/// The robot's state is the same whether or not the third station holds these copies.
#[test]
#[should_panic(expected = "a put is refused before the first receipt")]
fn full_robot_admits_a_put_between_the_news_of_two_losses_and_the_first_receipt() {
    let put_count = count_admitted_puts(&mut create_robot_with_cache_in_custody());
    assert!(put_count > 0, "a put is refused before the first receipt");
}
