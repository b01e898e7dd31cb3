//! The order of a station's incarnations records, across more starts than a record can name.

use super::*;

/// Restarts `station`. If `has_links`, another node could have received the record of each start.
fn repeat_starts(station: &mut Harness, start_count: u32, has_links: bool) {
    for _ in 0..start_count {
        station.restart_node();
        if has_links {
            station.open_link(SECOND_ROBOT);
            station.pass_event(Event::LinkClosed { peer: SECOND_ROBOT });
        }
    }
}

/// Saves observation 0, and returns its origin, which has released it.
fn save_observation(station: &mut Harness, other: &mut Harness) -> Harness {
    let mut robot = Harness::new(ROBOT);
    [&mut robot, station, other].into_iter().for_each(|node| node.store_in_custody(0));
    run_contact(station, other);
    run_contact(&mut robot, station);
    assert_eq!(robot.list_custody(), [0; 0]);
    robot
}

#[test]
fn origin_takes_custody_again_after_a_backup_of_any_age_with_its_clock_set_back() {
    for (start_count, has_links) in [(3, true), (20, true), (20, false), (1100, true)] {
        let case = format!("start_count {start_count}, has_links {has_links}");
        let [mut station, mut other] = [STATION, SECOND_STATION].map(Harness::new);
        run_contact(&mut station, &mut other);
        let (backup, backup_at) = (station.entries.clone(), station.now);
        station.now += 60_000;
        repeat_starts(&mut station, start_count, has_links);
        let mut robot = save_observation(&mut station, &mut other);

        (station.entries, station.held, station.now) = (backup, AliasSet::new(), backup_at);
        station.restart_node();
        relay_records(&mut station, &mut robot);
        assert_eq!(robot.list_custody(), [0], "{case}");

        relay_records(&mut robot, &mut station);
        station.store_in_custody(0);
        run_contact(&mut robot, &mut station);
        assert_eq!(robot.list_custody(), [0; 0], "after the repair; {case}");
    }
}

#[test]
fn old_record_voids_receipts_only_beyond_the_bound_and_until_the_station_has_named_it() {
    for (start_count, has_links, expected) in [(1000, true, &[][..]), (1100, false, &[]), (1100, true, &[0])] {
        let case = format!("start_count {start_count}, has_links {has_links}");
        let [mut satellite, mut station, mut other] = [SATELLITE, STATION, SECOND_STATION].map(Harness::new);
        run_contact(&mut station, &mut satellite);
        repeat_starts(&mut station, start_count, has_links);
        let mut robot = save_observation(&mut station, &mut other);
        run_contact(&mut robot, &mut satellite);
        assert_eq!(robot.list_custody(), expected, "{case}");
        run_contact(&mut robot, &mut station);
        assert_eq!(robot.list_custody(), [0; 0], "{case}");
    }
}
