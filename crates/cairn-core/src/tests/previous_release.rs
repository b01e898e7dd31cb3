//! A station's claims beside stations of release 0.4.0, which publish no states.

use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::claim::{ArchiveSummary, DiskHistory, Incarnations};
use cairn_model::fleet::{Member, NodeId, Role};
use cairn_model::message::{Message, RecordList};
use cairn_model::record::{Record, RecordKind};
use cairn_model::storage::StorageClass;

use super::harness::*;
use crate::driver::Event;
use crate::status::Health;

/// Only [`SECOND_STATION`] has a link to it.
const DISTANT_STATION: NodeId = NodeId(5);

fn sign_summary(station: NodeId) -> Record {
    sign_record(RecordKind::ARCHIVE, 0, station, 1, &ArchiveSummary::default())
}

fn pass_health(station: &mut Harness, author: NodeId, publishes_states: bool) {
    let health = Health { reported_at: station.now, publishes_states, ..Health::default() };
    station.pass_record(SECOND_STATION, &sign_record(RecordKind::HEALTH, 0, author, station.now as u64, &health));
}

/// Returns a station that has compared records with [`SECOND_STATION`], in a fleet of three stations.
fn start_station(publishes_states: bool) -> Harness {
    let mut station = Harness::new(STATION);
    let distant = Member { name: "station-2".into(), role: Role::Station, is_revoked: false };
    Arc::make_mut(&mut station.config.fleet).nodes.push(distant);
    station.restart_node();
    station.open_link(SECOND_STATION);
    for author in [SECOND_STATION, DISTANT_STATION] {
        let incarnations = Incarnations { valid: vec![1], revoked: Vec::new(), history: Some(DiskHistory::default()) };
        station.pass_record(SECOND_STATION, &sign_record(RecordKind::INCARNATIONS, 0, author, 1, &incarnations));
        station.pass_record(SECOND_STATION, &sign_summary(author));
        pass_health(&mut station, author, publishes_states);
    }
    station.pass_message(SECOND_STATION, Message::Announce(RecordList { entries: Vec::new(), is_last: true }));
    station
}

/// Runs for a minute, in which the linked station answers requests if `is_answering`. Returns the time of the claim.
fn run_minute(station: &mut Harness, is_answering: bool) -> Option<Timestamp> {
    for _ in 0..60 {
        station.advance_clock(1000);
        let has_request =
            station.take_sent(SECOND_STATION).iter().any(|message| matches!(message, Message::Request(_)));
        if has_request && is_answering {
            station.pass_record(SECOND_STATION, &sign_summary(SECOND_STATION));
        }
    }
    station.node.get_status().complete_through
}

#[test]
fn linked_station_is_heard_while_it_answers_and_its_receipts_list_nothing_unknown() {
    let mut station = start_station(false);
    (0..30).for_each(|_| _ = run_minute(&mut station, true));
    assert!(run_minute(&mut station, true) > Some(station.now - 70_000));
    assert_eq!(station.node.get_status().unheard_stations, [DISTANT_STATION]);

    let signed_at = station.now;
    station.pass_record(SECOND_STATION, &sign_receipt(SECOND_STATION, 1, &[0]));
    assert!(run_minute(&mut station, true).is_some_and(|through| through <= signed_at));
    station.store_range(0, 0..SIZE_BYTES, StorageClass::Custody, Some(SECOND_STATION));
    (0..5).for_each(|_| _ = run_minute(&mut station, true));
    assert!(run_minute(&mut station, true) > Some(station.now - 70_000));

    let silent_at = station.now;
    assert!(run_minute(&mut station, false).is_some_and(|through| through <= silent_at));
    station.pass_event(Event::LinkClosed { peer: SECOND_STATION });
    assert!(run_minute(&mut station, false).is_some_and(|through| through <= silent_at));
}

#[test]
fn distant_station_is_heard_through_its_last_health_record() {
    let mut station = start_station(false);
    (0..30).for_each(|_| _ = run_minute(&mut station, true));
    let reported_at = station.now;
    pass_health(&mut station, DISTANT_STATION, false);
    assert_eq!(run_minute(&mut station, true), Some(reported_at));
    assert_eq!(station.node.get_status().unheard_stations, []);
}

#[test]
fn receipts_do_not_stand_for_the_states_of_an_upgraded_station() {
    assert_eq!(run_minute(&mut start_station(true), true), None);
}
