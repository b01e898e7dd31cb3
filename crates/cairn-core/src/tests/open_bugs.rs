//! Open bugs of links. Each test first asserts a control without the trigger. One that is marked is expected to fail after that.

use std::sync::Arc;

use cairn_model::fleet::{Member, NodeId, Role};
use cairn_model::message::{ClockReading, Message, OfferStatus, Reply};
use cairn_model::plan::{Contact, ContactPlan};
use cairn_model::record::{Record, RecordKind};
use cairn_model::record_body::RelayRequest;
use cairn_model::storage::RestoredState;
use prost::Message as _;

use super::harness::*;
use crate::Node;
use crate::driver::Event;

const THIRD_STATION: NodeId = NodeId(5);
const FOURTH_STATION: NodeId = NodeId(6);

/// [`STATION`] and [`FOURTH_STATION`] have saved an observation. They reach [`THIRD_STATION`] only through
/// [`SECOND_STATION`], which has `storage_bytes` and fails to write any payload. Returns whether [`STATION`] requests
/// relaying to the third within two cycles.
fn requests_relay_past_neighbor(storage_bytes: u64) -> bool {
    let [mut station, mut neighbor] = [STATION, SECOND_STATION].map(Harness::new);
    neighbor.config.storage_bytes = storage_bytes;
    station.answers_loads = true;
    for (node, far_peer) in [(&mut station, FOURTH_STATION), (&mut neighbor, THIRD_STATION)] {
        for name in ["station-2", "station-3"] {
            let member = Member { name: name.into(), role: Role::Station, is_revoked: false };
            Arc::make_mut(&mut node.config.fleet).nodes.push(member);
        }
        node.restart_node();
        node.open_link(far_peer);
        node.pass_record(far_peer, &sign_incarnations(far_peer, 1, &[1], &[]));
    }
    station.store_in_custody(0);
    station.pass_reply(FOURTH_STATION, OfferStatus::Held);
    station.pass_record(FOURTH_STATION, &sign_receipt(FOURTH_STATION, 1, &[0]));
    station.open_link(SECOND_STATION);
    neighbor.open_link(STATION);
    let mut failure_count = 0;
    while station.now < START + 2 * CYCLE_MS {
        for message in station.take_sent(SECOND_STATION) {
            if let Message::Record(bytes) = &message
                && let record = Record::parse(bytes.clone()).unwrap()
                && (record.key.kind, record.key.author) == (RecordKind::RELAY_REQUEST, STATION)
                && RelayRequest::decode(record.body()).unwrap().stations.contains(&THIRD_STATION.0.into())
            {
                return true;
            }
            neighbor.pass_message(STATION, message);
        }
        neighbor.take_sent(STATION).into_iter().for_each(|message| station.pass_message(SECOND_STATION, message));
        let mut transfers = Vec::new();
        station.node.poll_transfers(station.now, SECOND_STATION, u64::MAX, 0, &mut transfers);
        for transfer in transfers {
            neighbor.pass_event(Event::StoreFailed { alias: transfer.item.alias, sender: Some(STATION) });
            failure_count += 1;
        }
        station.advance_clock(5000);
        neighbor.advance_clock(5000);
    }
    assert!(failure_count > 1, "failure_count {failure_count}");
    assert!(station.node.compute_archive_progress().unreplicated.contains(create_alias(0)));
    false
}

#[test]
fn station_behind_one_whose_writes_fail_is_a_relay_target() {
    assert!(requests_relay_past_neighbor(SIZE_BYTES.into()));
    assert!(requests_relay_past_neighbor(1 << 30), "no relay request for the station behind the failed writes");
}

#[test]
fn station_whose_reads_fail_lists_no_neighbor_until_they_work() {
    let mut station = Harness::new(STATION);
    station.open_link(SECOND_STATION);
    station.advance_clock(5000);
    station.store_in_custody(0);
    station.pass_reply(SECOND_STATION, OfferStatus::Granted);
    let mut transfers = Vec::new();
    station.node.poll_transfers(station.now, SECOND_STATION, u64::MAX, 0, &mut transfers);
    station.take_sent(SECOND_STATION);
    station.pass_event(Event::TransferFailed { peer: SECOND_STATION, transfer: transfers.remove(0) });
    let mut neighbor_counts = Vec::new();
    for _ in 0..80 {
        station.advance_clock(5000);
        neighbor_counts.extend(station.take_sent(SECOND_STATION).into_iter().filter_map(|message| match message {
            Message::Neighbors(neighbors) => Some(neighbors.stations.len()),
            _ => None,
        }));
    }
    assert_eq!(neighbor_counts, [0, 1]);
}

/// A robot whose clock is `offset_ms` ahead captures an observation 48 s before the end of a pass, and needs 38 s to
/// upload it. Returns the payload bytes that arrive before the pass ends.
fn count_uploaded_bytes(offset_ms: i64) -> u32 {
    const RATE_BPS: u32 = 32_000;
    let (mut robot, end_at) = (Harness::new(ROBOT), START + 400_000);
    let contact = Contact {
        start_at: START,
        end_at,
        node_a: ROBOT,
        node_b: SATELLITE,
        rate_ab_bps: RATE_BPS.into(),
        rate_ba_bps: RATE_BPS.into(),
        is_half_duplex: false,
        delay_ms: 8.0,
        loss: 0.0,
    };
    robot.pass_event(Event::PlanChanged { plan: Arc::new(ContactPlan::new(vec![contact])) });
    robot.advance_clock(offset_ms);
    robot.open_link(SATELLITE);
    robot.pass_message(SATELLITE, Message::Clock(ClockReading { time: START, needs_reply: false }));
    let (mut drained_at, mut uploaded_bytes) = (START, 0);
    for true_time in (START..end_at).step_by(1000) {
        if true_time == end_at - 48_000 {
            robot.store_in_custody(0);
        }
        for message in robot.take_sent(SATELLITE) {
            if let Message::Offer(offer) = message {
                let statuses = vec![OfferStatus::Granted.into(); offer.entries.len()];
                robot.pass_message(SATELLITE, Message::Reply(Reply { statuses, ..Reply::default() }));
            }
        }
        let mut transfers = Vec::new();
        if drained_at <= true_time {
            drained_at = true_time;
            robot.node.poll_transfers(robot.now, SATELLITE, 1, 0, &mut transfers);
        }
        for size_bytes in transfers.iter().map(|transfer| transfer.range.end - transfer.range.start) {
            drained_at += i64::from(size_bytes) * 8000 / i64::from(RATE_BPS);
            uploaded_bytes += if drained_at <= end_at { size_bytes } else { 0 };
        }
        robot.advance_clock(1000);
    }
    uploaded_bytes
}

#[test]
fn robot_whose_clock_is_ahead_uploads_until_the_true_end_of_a_pass() {
    assert_eq!(count_uploaded_bytes(0), SIZE_BYTES);
    assert_eq!(count_uploaded_bytes(20_000), SIZE_BYTES, "the upload that fits in the pass is incomplete");
}

/// [`STATION`] takes an upload while its link to the only other station is down. Returns whether it sends that within two
/// cycles of the link's return.
fn sends_missed_upload(is_peer_rebuilding: bool) -> bool {
    let [mut station, mut peer] = [STATION, SECOND_STATION].map(Harness::new);
    let restored = RestoredState { is_rebuilding: is_peer_rebuilding, ..RestoredState::default() };
    peer.node = Node::new(peer.config.clone(), restored, START);
    station.answers_loads = true;
    station.store_in_custody(0);
    station.open_link(SECOND_STATION);
    peer.open_link(STATION);
    let mut transfers = Vec::new();
    while station.now < START + 2 * CYCLE_MS && transfers.is_empty() {
        station.take_sent(SECOND_STATION).into_iter().for_each(|message| peer.pass_message(STATION, message));
        peer.take_sent(STATION).into_iter().for_each(|message| station.pass_message(SECOND_STATION, message));
        station.node.poll_transfers(station.now, SECOND_STATION, u64::MAX, 0, &mut transfers);
        station.advance_clock(5000);
        peer.advance_clock(5000);
    }
    !transfers.is_empty()
}

#[test]
#[should_panic(expected = "the upload stays unsaved during the rebuild")]
fn station_that_rebuilds_its_index_gets_what_it_missed_in_an_outage() {
    assert!(sends_missed_upload(false));
    assert!(sends_missed_upload(true), "the upload stays unsaved during the rebuild");
}
