//! A station cannot tell a restart from a rollback, whatever its clock reads and whichever peers it meets.

use cairn_model::claim::{ArchiveSummary, Incarnations, PeerSummary};
use cairn_model::plan::{Contact, ContactPlan};

use super::*;
use crate::driver::BudgetChange;

fn compare_all_stations([first, second, third]: &mut [Harness; 3]) {
    run_contact(first, second);
    run_contact(first, third);
    run_contact(second, third);
}

fn get_catch_up_state(station: &Harness) -> (bool, Vec<NodeId>) {
    let status = station.node.get_status();
    (status.is_catching_up, status.awaited_stations)
}

#[test]
fn restored_station_awaits_the_only_station_that_knows_of_the_time_since_the_backup() {
    for backup_age_ms in [0, 2 * CYCLE_MS] {
        // The third station is restored too, or has been running without links since the backup.
        for is_third_restored in [true, false] {
            let case = format!("backup_age_ms {backup_age_ms}, is_third_restored {is_third_restored}");
            let mut stations = create_three_stations();
            compare_all_stations(&mut stations);
            let [mut holder, mut restored, mut third] = stations;
            let (backup, backup_at) = (restored.entries.clone(), restored.now);
            [&mut holder, &mut restored].into_iter().for_each(|station| station.store_in_custody(0));
            run_contact(&mut holder, &mut restored);
            (restored.entries, restored.held, restored.now) = (backup, AliasSet::new(), backup_at + backup_age_ms);
            restored.restart_node();
            if is_third_restored {
                third.now += backup_age_ms;
                third.restart_node();
            }
            run_contact(&mut restored, &mut Harness::new(SATELLITE));
            assert_eq!(get_catch_up_state(&restored), (true, vec![STATION, THIRD_STATION]), "{case}");
            run_contact(&mut restored, &mut third);
            assert_eq!(get_catch_up_state(&restored), (true, vec![STATION]), "{case}");
            run_contact(&mut restored, &mut holder);
            assert_eq!(get_catch_up_state(&restored), (true, vec![STATION]), "it awaits the payload; {case}");
            restored.store_in_custody(0);
            assert_eq!(get_catch_up_state(&restored), (false, vec![]), "{case}");
        }
    }
}

#[test]
fn stations_that_return_from_one_outage_need_the_others_or_their_revocation() {
    let mut stations = create_three_stations();
    compare_all_stations(&mut stations);
    let [mut first, mut second, _] = stations;
    for station in [&mut first, &mut second] {
        station.now += CYCLE_MS;
        station.restart_node();
    }
    run_contact(&mut first, &mut second);
    assert_eq!([&first, &second].map(get_catch_up_state), [(true, vec![THIRD_STATION]), (true, vec![THIRD_STATION])]);
    let mut fleet = first.config.fleet.clone();
    Arc::make_mut(&mut fleet).nodes[THIRD_STATION.index()].is_revoked = true;
    first.pass_event(Event::FleetChanged { fleet });
    run_contact(&mut first, &mut second);
    assert_eq!(get_catch_up_state(&first), (false, vec![]));
}

#[test]
fn station_names_a_compared_station_whose_observations_it_still_awaits() {
    // The other station is restoring retired streams, or its receipts have not arrived.
    for retired_item_count in [40, 0] {
        let mut station = Harness::new(STATION);
        station.open_link(SECOND_STATION);
        let incarnation = station.find_own_record::<Incarnations>(RecordKind::INCARNATIONS).unwrap().valid[0];
        let peers = vec![PeerSummary { station: STATION.0.into(), incarnation, complete_round: None }];
        let summary = ArchiveSummary { retired_item_count, peers, min_item_count: 40, ..ArchiveSummary::default() };
        station.pass_record(SECOND_STATION, &sign_record(RecordKind::ARCHIVE, 0, SECOND_STATION, 1, &summary));
        station.finish_comparison(SECOND_STATION);
        if retired_item_count > 0 {
            assert_eq!(get_catch_up_state(&station), (true, vec![]), "a restoration on an open link");
        }
        station.pass_event(Event::LinkClosed { peer: SECOND_STATION });
        assert_eq!(get_catch_up_state(&station), (true, vec![SECOND_STATION]), "{retired_item_count} retired");
    }
}

#[test]
fn new_uploads_do_not_stand_in_for_receipts_that_a_station_has_yet_to_sign_again() {
    let [mut restored, mut holder] = [STATION, SECOND_STATION].map(Harness::new);
    run_contact(&mut restored, &mut holder);
    let backup = restored.entries.clone();
    [&mut restored, &mut holder].into_iter().for_each(|station| station.store_in_custody(0));
    run_contact(&mut restored, &mut holder);
    // The holder loses its index, and with it every receipt.
    holder.entries.clear();
    holder.restart_node();
    (restored.entries, restored.held) = (backup, AliasSet::new());
    restored.restart_node();
    (1..3).for_each(|sequence| restored.store_in_custody(sequence));

    run_contact(&mut restored, &mut holder);
    assert_eq!((restored.node.is_catching_up(), restored.node.count_missing()), (true, 1));
    restored.store_in_custody(0);
    assert!(!restored.node.is_catching_up());
}

/// Lets `carrier` make two round trips between `stations`. Each meeting follows `interval_ms` and a call of `finish_pass`.
fn run_round_trips(
    carrier: &mut Harness,
    stations: &mut [Harness; 2],
    interval_ms: i64,
    finish_pass: fn(&mut Harness),
) {
    for index in [0, 1, 0, 1, 0] {
        stations.iter_mut().chain([&mut *carrier]).for_each(|node| node.advance_clock(interval_ms));
        finish_pass(carrier);
        run_contact(carrier, &mut stations[index]);
        stations[1 - index].advance_clock(30_000);
    }
}

#[test]
fn restarted_station_compares_through_any_carrier() {
    let cases = [
        (SATELLITE, CYCLE_MS / 4, Harness::restart_node as fn(&mut Harness)),
        (SATELLITE, 4 * CYCLE_MS, |_| {}),
        (ROBOT, CYCLE_MS / 4, |_| {}),
        (ROBOT, CYCLE_MS / 4, Harness::restart_node),
    ];
    let is_catching_up = cases.map(|(carrier, interval_ms, finish_pass)| {
        let mut stations = [STATION, SECOND_STATION].map(Harness::new);
        let [restarted, holder] = &mut stations;
        run_contact(restarted, holder);
        restarted.restart_node();
        run_round_trips(&mut Harness::new(carrier), &mut stations, interval_ms, finish_pass);
        stations[0].node.is_catching_up()
    });
    assert_eq!(is_catching_up, [false; 4]);
}

#[test]
fn carrier_drops_a_summary_with_the_receipts_that_precede_it() {
    let announces_summary = |message: &Message| matches!(message, Message::Announce(list) if list.entries.iter().any(|entry| entry.key().kind == RecordKind::ARCHIVE));
    let is_announced = [(0, 0), (30, 0), (0, 30)].map(|(receipt_age_cycles, delay_cycles)| {
        let mut satellite = Harness::new(SATELLITE);
        let version = (START as u64) << crate::records::spec::CLAIM_NONCE_BITS;
        satellite.advance_clock(receipt_age_cycles * CYCLE_MS);
        satellite.open_link(STATION);
        satellite.pass_record(STATION, &sign_incarnations(STATION, 1, &[version], &[]));
        satellite.pass_record(STATION, &sign_receipt(STATION, version, &[0]));
        satellite.pass_record(STATION, &sign_record(RecordKind::ARCHIVE, 0, STATION, version, &()));
        satellite.advance_clock(CYCLE_MS);
        satellite.restart_node();
        satellite.advance_clock(delay_cycles * CYCLE_MS);
        satellite.open_link(STATION);
        satellite.sent.iter().any(announces_summary)
    });
    assert_eq!(is_announced, [true, false, false]);
}

#[test]
fn station_that_only_a_robot_reaches_stays_a_running_target() {
    let (mut robot, mut stations) = (Harness::new(ROBOT), [STATION, SECOND_STATION].map(Harness::new));
    (0..2000).for_each(|sequence| stations[0].store_in_custody(sequence));
    stations.iter_mut().chain([&mut robot]).for_each(|node| node.advance_clock(9 * CYCLE_MS));
    run_round_trips(&mut robot, &mut stations, CYCLE_MS / 4, Harness::restart_node);
    stations[0].advance_clock(CYCLE_MS / 4);
    let mut satellite = Harness::new(SATELLITE);
    run_contact(&mut satellite, &mut stations[0]);
    satellite.advance_clock(CYCLE_MS);
    let mut records = satellite.entries.values().filter_map(|value| Record::parse(value.clone()).ok());
    let record = records.find(|record| (record.key.kind, record.key.author) == (RecordKind::RELAY_REQUEST, STATION));
    let request =
        record.map(|record| <cairn_model::record_body::RelayRequest as prost::Message>::decode(record.body()).unwrap());
    assert_eq!(request.unwrap_or_default().running_stations, [u32::from(SECOND_STATION.0)]);
}

/// Returns whether a restarted station still catches up after the round trips of `robot`, and how many receipts the
/// robot then stores. Both stations hold one observation. With `is_restarted` false, no station restarts.
fn compare_through(mut robot: Harness, is_restarted: bool, finish_pass: fn(&mut Harness)) -> (bool, usize) {
    let mut stations = [STATION, SECOND_STATION].map(Harness::new);
    stations.iter_mut().for_each(|station| station.store_in_custody(0));
    let [restarted, holder] = &mut stations;
    run_contact(restarted, holder);
    if is_restarted {
        restarted.restart_node();
    }
    run_round_trips(&mut robot, &mut stations, CYCLE_MS / 4, finish_pass);
    robot.advance_clock(CYCLE_MS / 4);
    let records = robot.entries.values().filter_map(|value| Record::parse(value.clone()).ok());
    (stations[0].node.is_catching_up(), records.filter(|record| record.key.kind == RecordKind::RECEIPT).count())
}

fn create_limited_robot(bytes_per_day: u64) -> Harness {
    let mut robot = Harness::new(SECOND_ROBOT);
    robot.config.download_budget.bytes_per_day = Some(bytes_per_day);
    robot.restart_node();
    robot
}

#[test]
fn restarted_station_compares_through_a_robot_with_a_download_budget() {
    for finish_pass in [(|_| {}) as fn(&mut Harness), Harness::restart_node] {
        assert_eq!(compare_through(create_limited_robot(1 << 30), true, finish_pass), (false, 2));
    }
}

#[test]
fn restarted_station_without_observations_compares_through_a_robot_with_a_download_budget() {
    let mut stations = [STATION, SECOND_STATION].map(Harness::new);
    let [restarted, holder] = &mut stations;
    run_contact(restarted, holder);
    restarted.restart_node();
    run_round_trips(&mut create_limited_robot(1 << 30), &mut stations, CYCLE_MS / 4, |_| {});
    assert!(!stations[0].node.is_catching_up());
}

/// A receipt exceeds a hundredth of what a budget of 120 KB leaves for payloads, and fits in a quarter.
#[test]
fn robot_spends_over_a_hundredth_of_its_download_budget_only_on_awaited_receipts_that_fit() {
    assert_eq!(compare_through(create_limited_robot(120_000), false, |_| {}), (false, 0));
    assert_eq!(compare_through(create_limited_robot(120_000), true, |_| {}).1, 2);
    assert_eq!(compare_through(create_limited_robot(1000), true, |_| {}), (true, 0));
}

#[test]
fn restarted_station_compares_through_passes_of_which_the_receipts_exceed_a_hundredth() {
    let mut stations = [STATION, SECOND_STATION].map(Harness::new);
    stations.iter_mut().for_each(|station| station.store_in_custody(0));
    let [restarted, holder] = &mut stations;
    run_contact(restarted, holder);
    // Otherwise the stream retires, and no receipt has to cross.
    restarted.store_in_custody(1);
    run_contact(restarted, holder);
    let mut robot = Harness::new(SECOND_ROBOT);
    // A pass of this plan carries under 3 KB, so not even one receipt fits in a hundredth.
    let contacts = [STATION, SECOND_STATION].map(|node_b| Contact {
        start_at: START,
        end_at: START + 10_000,
        node_a: SECOND_ROBOT,
        node_b,
        rate_ab_bps: 2400,
        rate_ba_bps: 2400,
        is_half_duplex: false,
        delay_ms: 8.0,
        loss: 0.0,
    });
    for node in stations.iter_mut().chain([&mut robot]) {
        node.config.plan = Arc::new(ContactPlan::new(contacts.into()));
        node.pass_event(Event::PlanChanged { plan: node.config.plan.clone() });
    }
    stations[0].restart_node();
    run_round_trips(&mut robot, &mut stations, CYCLE_MS / 4, |_| {});
    assert!(!stations[0].node.is_catching_up());
}

/// Returns whether a station gets the other's receipt through `robot` alone, while neither catches up.
fn carries_receipt(mut robot: Harness) -> bool {
    let mut stations = [STATION, SECOND_STATION].map(Harness::new);
    let [first, second] = &mut stations;
    run_contact(first, second);
    stations.iter_mut().for_each(|station| station.store_in_custody(0));
    // The stream stays live, so that its receipts are kept.
    stations[0].store_in_custody(1);
    (0..2).for_each(|_| run_round_trips(&mut robot, &mut stations, CYCLE_MS / 4, |_| {}));
    stations[0].advance_clock(CYCLE_MS / 4);
    let mut records = stations[0].entries.values().filter_map(|value| Record::parse(value.clone()).ok());
    records.any(|record| (record.key.kind, record.key.author) == (RecordKind::RECEIPT, SECOND_STATION))
}

#[test]
fn receipts_cross_a_robot_whose_download_budget_a_client_has_set() {
    let mut robot = Harness::new(SECOND_ROBOT);
    let change = BudgetChange::Limit { bytes_per_day: 1 << 30 };
    robot.pass_event(Event::DownloadBudgetChanged { request: 0, change });
    assert!(carries_receipt(robot));
}

#[test]
fn receipts_cross_a_robot_with_a_configured_download_budget() {
    assert!(carries_receipt(Harness::new(SECOND_ROBOT)));
    assert!(carries_receipt(create_limited_robot(1 << 30)), "no station learns that the observation is saved");
}
