//! The space that copies at risk leave to a robot's captures.

use cairn_model::Timestamp;

use super::*;

/// Requests puts until one is refused, and returns how many were admitted. Their reservations stay.
pub(super) fn count_admitted_puts(robot: &mut Harness) -> u64 {
    let refused_count = robot.node.get_status().counters.refused_put_count;
    let is_admitted = |request: &u64| {
        robot.pass_event(Event::PutRequested { request: *request, size_bytes: SIZE_BYTES });
        robot.node.get_status().counters.refused_put_count == refused_count
    };
    (0..30).take_while(is_admitted).count() as u64
}

/// Revokes two stations in the configuration, which the node reads at its next start or `FleetChanged`. The cutoff
/// is 35 cycles before the captures of [`create_item`].
pub(super) fn revoke_stations(harness: &mut Harness) {
    let fleet = Arc::make_mut(&mut harness.config.fleet);
    for station in [STATION, SECOND_STATION] {
        fleet.nodes[station.index()].is_revoked = true;
        fleet.retractions.periods.push((station, START - 35 * CYCLE_MS..Timestamp::MAX));
    }
}

/// Returns a robot whose clock, and the captures of [`create_item`], are 40 cycles after the creation of its fleet.
pub(super) fn create_robot_in_old_fleet() -> Harness {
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
fn captures_displace_no_copy_with_one_receipt_however_many_the_robot_has() {
    for is_restarted in [false, true] {
        let mut robot = create_robot_with_cache_in_custody();
        assert_eq!(count_admitted_puts(&mut robot), 0, "without a receipt");
        robot.pass_record(SATELLITE, &sign_receipt(THIRD_STATION, 1, &Vec::from_iter(0..20)));
        if is_restarted {
            restart_and_link(&mut robot, SATELLITE);
        }
        assert_eq!(count_admitted_puts(&mut robot), 0, "is_restarted {is_restarted}");
        report_third_station_running(&mut robot);
        assert_eq!(count_admitted_puts(&mut robot), 0, "is_restarted {is_restarted}");
        assert_eq!(robot.list_custody().len(), 20);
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
fn captures_displace_only_the_copies_that_two_stations_have_receipted() {
    let mut robot = create_robot_with_cache_in_custody();
    robot.pass_record(SATELLITE, &sign_receipt(STATION, 2, &Vec::from_iter(0..6)));
    robot.pass_record(SATELLITE, &sign_receipt(THIRD_STATION, 1, &Vec::from_iter(3..20)));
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
fn revocation_is_news_to_a_new_robot_until_receipts_cover_its_downloads_also_after_a_restart() {
    for wipe_age_cycles in [None, Some(2), Some(20)] {
        for (is_saved, expected_put_count) in [(false, 15), (true, 20)] {
            let mut robot = create_robot_in_old_fleet();
            let fourth = Member { name: "station-3".into(), role: Role::Station, is_revoked: false };
            Arc::make_mut(&mut robot.config.fleet).nodes.push(fourth);
            if let Some(age_cycles) = wipe_age_cycles {
                report_wipes(&mut robot, SATELLITE, &[STATION, SECOND_STATION]);
                robot.reopen_link(SATELLITE, age_cycles * CYCLE_MS);
            }
            revoke_stations(&mut robot);
            robot.pass_event(Event::FleetChanged { fleet: robot.config.fleet.clone() });
            cache_items(&mut robot, SATELLITE, 0..5);
            restart_and_link(&mut robot, SATELLITE);
            for station in [THIRD_STATION, NodeId(6)].into_iter().filter(|_| is_saved) {
                robot.pass_record(SATELLITE, &sign_incarnations(station, 1, &[1], &[]));
                robot.pass_record(SATELLITE, &sign_receipt(station, 1, &Vec::from_iter(0..5)));
            }
            assert_eq!(count_admitted_puts(&mut robot), expected_put_count, "{wipe_age_cycles:?} {is_saved}");
        }
    }
}

#[test]
fn early_cutoff_of_a_new_revocation_exposes_no_cached_copy() {
    for is_restarted in [false, true] {
        let mut robot = create_robot_in_old_fleet();
        cache_items(&mut robot, SATELLITE, 0..20);
        revoke_stations(&mut robot);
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

#[test]
#[should_panic(expected = "downloads take the space of captures")]
fn downloads_with_one_receipt_leave_half_of_the_store_to_captures_but_for_the_first_of_each_pass() {
    let mut robot = create_node(SECOND_ROBOT, SATELLITE);
    report_wipes(&mut robot, SATELLITE, &[STATION]);
    let mut sequences = 0..;
    for expected_count in [11, 12] {
        for sequence in sequences.by_ref().take(20) {
            if offer_item(&mut robot, SATELLITE, sequence, Delivery) == OfferStatus::Granted {
                cache_items(&mut robot, SATELLITE, sequence..sequence + 1);
                robot.pass_record(SATELLITE, &sign_receipt(THIRD_STATION, 1, &Vec::from_iter(0..40)));
            }
        }
        assert_eq!(robot.list_custody().len(), expected_count, "downloads take the space of captures");
        robot.reopen_link(SATELLITE, 1000);
    }
    assert_eq!(count_admitted_puts(&mut robot), 8);
}
