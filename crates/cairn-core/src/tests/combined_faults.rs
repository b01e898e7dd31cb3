//! Two faults at once: a lost disk with a wrong clock, a second lost disk or a restart.

mod archive_outages;
mod disk_errors;
mod failed_writes;
mod header_repairs;
mod old_backups;
mod previous_states;
mod restored_stations;
mod retired_receipts;
mod station_losses;

use std::sync::Arc;

use cairn_model::alias::AliasSet;
use cairn_model::claim::Receipt;
use cairn_model::fleet::{Member, NodeId, Role};
use cairn_model::item::CHUNK_BYTES;
use cairn_model::message::{Inventory, Message};
use cairn_model::record::{Record, RecordKind};
use cairn_model::storage::StorageClass;

use super::harness::*;
use crate::driver::Event;

const THIRD_STATION: NodeId = NodeId(5);
const HOUR_MS: i64 = 3_600_000;

/// Links two nodes for a few seconds. They exchange messages, and no payloads.
pub fn run_contact(left: &mut Harness, right: &mut Harness) {
    run_lossy_contact(left, right, |_| false);
}

/// As [`run_contact`], without the messages of `left` that match `is_dropped`.
fn run_lossy_contact(left: &mut Harness, right: &mut Harness, is_dropped: impl Fn(&Message) -> bool) {
    let (left_id, right_id) = (left.config.id, right.config.id);
    left.open_link(right_id);
    right.open_link(left_id);
    for _ in 0..30 {
        left.sent.retain(|message| !is_dropped(message));
        std::mem::take(&mut left.sent).into_iter().for_each(|message| right.pass_message(left_id, message));
        std::mem::take(&mut right.sent).into_iter().for_each(|message| left.pass_message(right_id, message));
        left.advance_clock(1000);
        right.advance_clock(1000);
    }
    left.pass_event(Event::LinkClosed { peer: right_id });
    right.pass_event(Event::LinkClosed { peer: left_id });
}

fn wipe_disk(station: &mut Harness) {
    station.entries.clear();
    station.held = AliasSet::new();
    station.restart_node();
}

/// Carries the records of `source` to `target` on a satellite that knows nothing else, and brings none back.
fn relay_records(source: &mut Harness, target: &mut Harness) {
    let mut satellite = Harness::new(SATELLITE);
    run_contact(source, &mut satellite);
    satellite.restart_node();
    run_contact(&mut satellite, target);
}

#[test]
fn origin_takes_custody_again_after_a_lost_disk_whatever_the_stations_clock_reads() {
    // The offsets of the station's clock before and after the loss.
    for (before_ms, after_ms) in [(0, -HOUR_MS), (0, -START), (365 * 24 * HOUR_MS, 0), (0, HOUR_MS)] {
        for is_wipe in [true, false] {
            let case = format!("before_ms {before_ms}, after_ms {after_ms}, is_wipe {is_wipe}");
            let [mut robot, mut station, mut other] = [ROBOT, STATION, SECOND_STATION].map(Harness::new);
            run_contact(&mut station, &mut other);
            let backup = station.entries.clone();
            station.now += before_ms + 60_000;
            station.restart_node();
            [&mut robot, &mut station, &mut other].into_iter().for_each(|node| node.store_in_custody(0));
            run_contact(&mut station, &mut other);
            run_contact(&mut robot, &mut station);
            assert_eq!(robot.list_custody(), [0; 0], "{case}");

            station.entries = if is_wipe { Default::default() } else { backup };
            (station.held, station.now) = (AliasSet::new(), START + after_ms);
            station.restart_node();
            relay_records(&mut station, &mut robot);
            assert_eq!(robot.list_custody(), [0], "{case}");
            robot.restart_node();
            run_contact(&mut robot, &mut other);
            assert_eq!(robot.list_custody(), [0], "after a restart and the old record; {case}");

            relay_records(&mut robot, &mut station);
            station.store_in_custody(0);
            run_contact(&mut robot, &mut station);
            assert_eq!(robot.list_custody(), [0; 0], "after the repair; {case}");
        }
    }
}

#[test]
fn record_from_before_hundreds_of_restarts_voids_no_receipt() {
    let [mut robot, mut satellite, mut station, mut other] =
        [ROBOT, SATELLITE, STATION, SECOND_STATION].map(Harness::new);
    run_contact(&mut station, &mut satellite);
    (0..300).for_each(|_| station.restart_node());
    [&mut robot, &mut station, &mut other].into_iter().for_each(|node| node.store_in_custody(0));
    run_contact(&mut station, &mut other);
    run_contact(&mut robot, &mut station);
    run_contact(&mut robot, &mut satellite);
    assert_eq!(robot.list_custody(), [0; 0]);
}

#[test]
fn cached_copy_enters_custody_after_two_wipes_although_the_clock_stepped_between_them() {
    let mut robot = Harness::new(SECOND_ROBOT);
    let mut stations = [STATION, SECOND_STATION].map(Harness::new);
    let [station, other] = &mut stations;
    run_contact(station, other);
    stations.iter_mut().for_each(|station| run_contact(station, &mut robot));
    robot.store_range(0, 0..SIZE_BYTES, StorageClass::Cache, Some(SATELLITE));
    for expected in [&[][..], &[0]] {
        robot.now += 365 * 24 * HOUR_MS;
        let [station, other] = &mut stations;
        wipe_disk(station);
        run_contact(station, other);
        run_contact(station, &mut robot);
        assert_eq!(robot.list_custody(), expected);
        stations.reverse();
    }
}

#[test]
fn cached_copy_enters_custody_after_one_wipe_while_the_other_station_is_down() {
    let (mut robot, mut station) = (Harness::new(SECOND_ROBOT), Harness::new(STATION));
    run_contact(&mut station, &mut Harness::new(SECOND_STATION));
    run_contact(&mut station, &mut robot);
    robot.store_range(0, 0..SIZE_BYTES, StorageClass::Cache, Some(SATELLITE));
    wipe_disk(&mut station);
    run_contact(&mut station, &mut robot);
    assert_eq!(robot.list_custody(), [0]);
}

fn create_three_stations() -> [Harness; 3] {
    [STATION, SECOND_STATION, THIRD_STATION].map(|id| {
        let mut station = Harness::new(STATION);
        let mut fleet = station.config.fleet.clone();
        Arc::make_mut(&mut fleet).nodes.push(Member {
            name: "station-2".into(),
            role: Role::Station,
            is_revoked: false,
        });
        station.config = create_config(id, fleet);
        wipe_disk(&mut station);
        station
    })
}

#[test]
fn wiped_station_catches_up_until_it_has_compared_with_every_station() {
    // The third station has lost its disk too, or has never heard of the observation.
    for is_third_wiped in [true, false] {
        let [mut holder, mut wiped, mut third] = create_three_stations();
        run_contact(&mut holder, &mut third);
        run_contact(&mut wiped, &mut third);
        assert!(!third.node.is_catching_up());
        [&mut holder, &mut wiped].into_iter().for_each(|station| station.store_in_custody(0));
        run_contact(&mut holder, &mut wiped);
        wipe_disk(&mut wiped);
        if is_third_wiped {
            wipe_disk(&mut third);
        }
        for _ in 0..2 {
            run_contact(&mut wiped, &mut third);
            let status = wiped.node.get_status();
            assert_eq!((status.is_catching_up, status.awaited_stations), (true, vec![STATION]));
            [&mut wiped, &mut third].into_iter().for_each(Harness::restart_node);
        }
        run_contact(&mut wiped, &mut third);
        run_contact(&mut wiped, &mut holder);
        assert!(wiped.node.is_catching_up());
        wiped.store_in_custody(0);
        assert!(!wiped.node.is_catching_up());
    }
}

#[test]
fn restored_station_catches_up_once_it_hears_of_a_start_that_its_disk_lacks() {
    let [mut station, mut other, mut satellite] = [STATION, SECOND_STATION, SATELLITE].map(Harness::new);
    run_contact(&mut station, &mut other);
    let backup = station.entries.clone();
    station.restart_node();
    run_contact(&mut station, &mut other);
    run_contact(&mut station, &mut satellite);
    assert!(!station.node.is_catching_up());
    station.entries = backup;
    station.restart_node();
    run_contact(&mut station, &mut satellite);
    assert!(station.node.is_catching_up());
    run_contact(&mut station, &mut other);
    assert!(!station.node.is_catching_up());
}

#[test]
fn station_on_an_old_backup_catches_up_until_it_meets_a_station_also_after_a_restart() {
    let [mut station, mut other] = [STATION, SECOND_STATION].map(Harness::new);
    run_contact(&mut station, &mut other);
    let backup = station.entries.clone();
    [&mut station, &mut other].into_iter().for_each(|station| station.store_in_custody(0));
    run_contact(&mut station, &mut other);
    (station.entries, station.held) = (backup, AliasSet::new());
    station.now += CYCLE_MS;
    for _ in 0..2 {
        station.restart_node();
        run_contact(&mut station, &mut Harness::new(SATELLITE));
        let status = station.node.get_status();
        assert_eq!((status.is_catching_up, status.awaited_stations), (true, vec![SECOND_STATION]));
    }
    run_contact(&mut station, &mut other);
    assert!(station.node.is_catching_up());
    station.store_in_custody(0);
    assert!(!station.node.is_catching_up());
}

#[test]
fn station_on_an_old_backup_catches_up_if_a_relay_brings_a_summary_without_its_receipts() {
    let [mut station, mut other] = [STATION, SECOND_STATION].map(Harness::new);
    run_contact(&mut station, &mut other);
    let backup = station.entries.clone();
    for station in [&mut station, &mut other] {
        station.now += CYCLE_MS;
        station.store_in_custody(0);
    }
    run_contact(&mut station, &mut other);
    (station.entries, station.held) = (backup, AliasSet::new());
    station.restart_node();
    relay_records(&mut station, &mut other);
    let mut satellite = Harness::new(SATELLITE);
    run_lossy_contact(&mut other, &mut satellite, |message| match message {
        Message::Record(bytes) => Record::parse(bytes.clone()).unwrap().key.kind == RecordKind::RECEIPT,
        _ => false,
    });
    run_contact(&mut satellite, &mut station);
    assert!(station.node.is_catching_up());
    run_contact(&mut station, &mut other);
    station.store_in_custody(0);
    assert!(!station.node.is_catching_up());
}

#[test]
fn station_on_an_old_backup_still_catches_up_after_it_meets_a_wiped_station() {
    let [mut holder, mut restored, mut wiped] = create_three_stations();
    run_contact(&mut holder, &mut wiped);
    run_contact(&mut restored, &mut wiped);
    run_contact(&mut holder, &mut restored);
    let backup = restored.entries.clone();
    [&mut holder, &mut restored, &mut wiped].into_iter().for_each(|station| station.now += CYCLE_MS);
    [&mut holder, &mut restored].into_iter().for_each(|station| station.store_in_custody(0));
    run_contact(&mut holder, &mut restored);
    (restored.entries, restored.held) = (backup, AliasSet::new());
    restored.restart_node();
    wipe_disk(&mut wiped);
    run_contact(&mut restored, &mut wiped);
    let status = restored.node.get_status();
    assert_eq!((status.is_catching_up, status.awaited_stations), (true, vec![STATION]));
    run_contact(&mut holder, &mut restored);
    restored.store_in_custody(0);
    assert!(!restored.node.is_catching_up());
}

#[test]
fn station_announces_its_incarnations_once_although_the_peer_announces_an_older_version() {
    let [mut station, mut satellite] = [STATION, SATELLITE].map(Harness::new);
    run_contact(&mut station, &mut satellite);
    station.restart_node();
    station.open_link(SATELLITE);
    satellite.open_link(STATION);
    satellite.sent.drain(..).for_each(|message| station.pass_message(SATELLITE, message));
    (0..3).for_each(|_| station.advance_clock(1000));
    let entries = station.sent.iter().flat_map(|message| match message {
        Message::Announce(list) => &list.entries[..],
        _ => &[],
    });
    assert_eq!(entries.filter(|entry| entry.key().kind == RecordKind::INCARNATIONS).count(), 1);
}

#[test]
fn station_reports_what_it_lacks_before_it_offers_what_could_displace_that() {
    let mut station = Harness::new(STATION);
    station.store_range(0, 0..CHUNK_BYTES, StorageClass::Custody, Some(ROBOT));
    station.open_link(SATELLITE);
    let aliases = AliasSet::from_iter([create_alias(1)]).to_encoded();
    let inventory = Inventory { aliases, is_last: true, ..Inventory::default() };
    station.pass_message(SATELLITE, Message::Inventory(inventory));
    let missing_index = station.sent.iter().position(|message| matches!(message, Message::Missing(_))).unwrap();
    assert!(missing_index < station.sent.iter().position(|message| matches!(message, Message::Offer(_))).unwrap());
}

#[test]
fn station_that_restarts_with_a_known_loss_needs_the_payload_and_every_station() {
    let [mut station, mut second, mut third] = create_three_stations();
    [&mut station, &mut second].into_iter().for_each(|station| station.store_in_custody(0));
    run_contact(&mut second, &mut third);
    run_contact(&mut station, &mut third);
    run_contact(&mut station, &mut second);
    station.held = AliasSet::new();
    station.pass_event(Event::Corrupted { alias: create_alias(0), size_bytes: SIZE_BYTES });
    station.restart_node();
    run_contact(&mut station, &mut second);
    assert!(station.node.is_catching_up());
    station.store_in_custody(0);
    assert_eq!(station.node.get_status().awaited_stations, [THIRD_STATION]);
    run_contact(&mut station, &mut third);
    assert!(!station.node.is_catching_up());
}

#[test]
fn station_signs_for_an_unverified_payload_only_if_it_had_before() {
    let [mut station, mut other] = [STATION, SECOND_STATION].map(Harness::new);
    let mut list_receipted = |station: &mut Harness| {
        run_contact(station, &mut other);
        Vec::from_iter(
            station.find_own_record::<Receipt>(RecordKind::RECEIPT).unwrap().sequences.to_bitmap().unwrap().iter(),
        )
    };
    station.store_in_custody(0);
    assert_eq!(list_receipted(&mut station), [0]);
    station.held.insert(create_alias(1));
    station.restart_node();
    let aliases = station.held.clone();
    station.pass_event(Event::VerificationChanged { aliases: aliases.clone(), is_verified: false });
    station.store_in_custody(2);
    assert_eq!(list_receipted(&mut station), [0, 2]);
    station.pass_event(Event::VerificationChanged { aliases, is_verified: true });
    assert_eq!(list_receipted(&mut station), [0, 1, 2]);
}
