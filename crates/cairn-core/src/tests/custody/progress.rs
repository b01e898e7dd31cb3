//! An upload makes progress through restarts, and past a carrier that confirms it and cannot deliver it.

use std::sync::Arc;

use cairn_model::fleet::{Member, Role};
use cairn_model::message::Reply;

use super::*;

const THIRD_ROBOT: NodeId = NodeId(5);
const SECOND_SATELLITE: NodeId = NodeId(6);

/// Returns a robot without a link, with observation 0 in custody, that knows incarnation 1 of both stations.
fn create_origin() -> Harness {
    let mut robot = Harness::new(ROBOT);
    for (name, role) in [("robot-2", Role::Robot), ("satellite-1", Role::Satellite)] {
        Arc::make_mut(&mut robot.config.fleet).nodes.push(Member { name: name.into(), role, is_revoked: false });
    }
    robot.restart_node();
    robot.store_in_custody(0);
    robot.open_link(SECOND_ROBOT);
    for station in [STATION, SECOND_STATION] {
        robot.pass_record(SECOND_ROBOT, &sign_incarnations(station, 1, &[1], &[]));
    }
    robot.pass_event(Event::LinkClosed { peer: SECOND_ROBOT });
    robot
}

/// Runs a pass in which `peer` confirms every offer, and returns the sequences offered in the archive class.
fn run_pass(robot: &mut Harness, peer: NodeId, records: &[Record]) -> Vec<u32> {
    robot.open_link(peer);
    if robot.config.fleet.get_role(peer) == Some(Role::Robot) {
        robot.pass_message(peer, Message::Hello(Hello { lease_s: 600, ..Hello::default() }));
    }
    records.iter().for_each(|record| robot.pass_record(peer, record));
    robot.advance_clock(1000);
    let uploads = robot.list_offered().into_iter().filter(|(_, class)| *class == Archive);
    let uploads: Vec<_> = uploads.map(|(sequence, _)| sequence).collect();
    // A satellite that works has no space for spare copies.
    let offered = robot.list_offered().into_iter().filter(|(_, class)| *class == Archive || peer != SECOND_SATELLITE);
    offered.for_each(|(sequence, _)| robot.pass_message(peer, Message::Acknowledge(create_offer(sequence))));
    robot.pass_event(Event::LinkClosed { peer });
    uploads
}

/// Returns both stations' receipts for `sequences`. A longer range has a higher version.
fn sign_receipts(sequences: std::ops::Range<u32>) -> [Record; 2] {
    let (stream, version) = (create_alias(0).stream, sequences.end.into());
    let receipt = Receipt { incarnation: 1, round: 0, sequences: EncodedStream::new(stream, &sequences.collect()) };
    [STATION, SECOND_STATION].map(|station| sign_record(RecordKind::RECEIPT, stream.0, station, version, &receipt))
}

/// Returns the cycle in which observation 0 goes to [`SECOND_SATELLITE`], after [`SATELLITE`] has taken it for good.
fn find_second_upload_cycle(is_capturing: bool, is_renewed: bool, is_restarted: bool) -> Option<u32> {
    let mut robot = create_origin();
    assert_eq!(run_pass(&mut robot, SATELLITE, &[]), [0]);
    (1..24).find(|&cycle| {
        robot.advance_clock(CYCLE_MS / 2);
        let renewals = Vec::from_iter(is_renewed.then(|| sign_renewal(robot.now)));
        run_pass(&mut robot, SATELLITE, &renewals);
        robot.advance_clock(CYCLE_MS / 2);
        if is_restarted {
            robot.restart_node();
        }
        if is_capturing {
            robot.store_in_custody(cycle);
        }
        let receipts = sign_receipts(1..cycle);
        run_pass(&mut robot, SECOND_SATELLITE, if is_capturing { &receipts } else { &[] }).contains(&0)
    })
}

#[test]
fn satellite_that_only_confirms_an_upload_does_not_keep_it_from_another() {
    for (is_capturing, is_restarted) in [(true, false), (true, true), (false, false), (false, true)] {
        let cycle = find_second_upload_cycle(is_capturing, false, is_restarted);
        assert!(cycle.is_some_and(|cycle| cycle <= 5), "{cycle:?} {is_capturing} {is_restarted}");
    }
}

#[test]
fn renewals_extend_a_lease_to_sixteen_cycles_at_most() {
    for is_capturing in [true, false] {
        let cycle = find_second_upload_cycle(is_capturing, true, false);
        assert!(cycle.is_some_and(|cycle| (16..=19).contains(&cycle)), "{cycle:?} {is_capturing}");
    }
}

/// The robot learns of the end from the save of a later upload, at its next pass. One interval also counts as an outage.
#[test]
fn lease_ends_for_a_robot_whose_passes_are_over_three_cycles_apart() {
    for interval_cycles in [4, 7, 20] {
        for (is_renewed, is_restarted) in [(false, false), (false, true), (true, false), (true, true)] {
            let mut robot = create_origin();
            assert_eq!(run_pass(&mut robot, SATELLITE, &[]), [0]);
            let pass_count = (1..24).find(|&sequence| {
                robot.advance_clock(interval_cycles * CYCLE_MS);
                if is_restarted {
                    robot.restart_node();
                }
                robot.store_in_custody(sequence);
                let renewal = is_renewed.then(|| sign_renewal(robot.now));
                let records = Vec::from_iter(renewal.into_iter().chain(sign_receipts(1..sequence)));
                run_pass(&mut robot, SECOND_SATELLITE, &records).contains(&0)
            });
            let max_cycles = if is_renewed { 16 } else { 0 } + 5 * interval_cycles;
            let is_in_time = pass_count.is_some_and(|count| i64::from(count) * interval_cycles <= max_cycles);
            assert!(is_in_time, "{pass_count:?} {interval_cycles} {is_renewed} {is_restarted}");
        }
    }
}

#[test]
fn robot_that_restarts_in_every_cycle_hands_over_its_backlog_once() {
    let mut robot = create_origin();
    let handed_over = [(); 4].map(|()| {
        robot.advance_clock(CYCLE_MS * 4 / 5);
        robot.restart_node();
        run_pass(&mut robot, SECOND_ROBOT, &[]).len()
    });
    assert_eq!(handed_over, [0, 1, 0, 0]);
}

#[test]
fn carrier_that_only_confirms_a_handover_keeps_it_from_another_for_sixteen_cycles() {
    let mut robot = create_origin();
    let cycle = (1..24).find(|&cycle| {
        robot.advance_clock(CYCLE_MS);
        run_pass(&mut robot, SECOND_ROBOT, &[]);
        robot.store_in_custody(cycle);
        run_pass(&mut robot, THIRD_ROBOT, &[]).contains(&0)
    });
    assert_eq!(cycle, Some(17));
}

#[test]
fn stranded_robot_that_keeps_capturing_hands_over_an_upload_whose_lease_is_overdue() {
    let mut robot = create_origin();
    run_pass(&mut robot, SATELLITE, &[]);
    robot.advance_clock(2 * CYCLE_MS);
    robot.store_in_custody(1);
    assert!(run_pass(&mut robot, SECOND_ROBOT, &[]).contains(&0));
}

#[test]
fn acknowledged_ranges_survive_a_restart() {
    let mut robot = create_origin();
    robot.open_link(SATELLITE);
    let entry = OfferEntry::new(create_alias(0), SIZE_BYTES, &(0..CHUNK_BYTES), Archive);
    robot.pass_message(SATELLITE, Message::Acknowledge(Offer { entries: vec![entry], ..Offer::default() }));
    robot.pass_event(Event::LinkClosed { peer: SATELLITE });
    robot.restart_node();
    robot.open_link(SECOND_SATELLITE);
    assert_eq!(robot.iter_offer_entries().map(|entry| entry.range().start).min(), Some(CHUNK_BYTES));
}

#[test]
fn satellite_keeps_in_custody_the_prefix_that_it_acknowledges_on_a_new_link() {
    let mut satellite = Harness::new(SATELLITE);
    satellite.open_link(ROBOT);
    satellite.pass_message(ROBOT, Message::Offer(create_offer(0)));
    satellite.reopen_link(ROBOT, 100);
    satellite.store_range(0, 0..CHUNK_BYTES, StorageClass::Cache, Some(ROBOT));
    assert!(satellite.sent.iter().any(|message| matches!(message, Message::Acknowledge(_))));
    assert_eq!(satellite.list_custody(), [0]);
}

#[test]
fn satellite_that_restarts_in_every_cycle_does_not_keep_an_upload_from_another() {
    let mut robot = create_origin();
    let cycle = (0..8).find(|&cycle| {
        robot.open_link(SATELLITE);
        robot
            .pass_message(SATELLITE, Message::Hello(Hello { lease_s: 600, custody_id: cycle + 1, ..Hello::default() }));
        robot.pass_message(SATELLITE, Message::Acknowledge(create_offer(0)));
        robot.pass_event(Event::LinkClosed { peer: SATELLITE });
        robot.restart_node();
        let is_uploaded = run_pass(&mut robot, SECOND_SATELLITE, &[]).contains(&0);
        robot.advance_clock(CYCLE_MS / 2);
        is_uploaded
    });
    assert_eq!(cycle, Some(2));
}

/// [`SATELLITE`] renews its lease of observation 0 for ten cycles and dies, and the origin's clock steps back by
/// `step_ms`. Returns the cycles until the observation goes to [`SECOND_SATELLITE`].
fn count_cycles_until_retransmission(step_ms: i64) -> u32 {
    let mut robot = create_origin();
    assert_eq!(run_pass(&mut robot, SATELLITE, &[]), [0]);
    for _ in 0..10 {
        robot.advance_clock(CYCLE_MS / 2);
        let renewal = sign_renewal(robot.now);
        run_pass(&mut robot, SATELLITE, &[renewal]);
        robot.advance_clock(CYCLE_MS / 2);
        assert_eq!(run_pass(&mut robot, SECOND_SATELLITE, &[]), [0; 0]);
    }
    robot.advance_clock(-step_ms);
    let cycle_count = (1..24).find(|_| {
        robot.advance_clock(CYCLE_MS);
        run_pass(&mut robot, SECOND_SATELLITE, &[]).contains(&0)
    });
    cycle_count.expect("a retransmission within 23 cycles")
}

#[test]
fn step_back_of_the_clock_does_not_extend_the_lease_of_a_dead_satellite() {
    let [expected, actual] = [0, 10 * CYCLE_MS].map(count_cycles_until_retransmission);
    assert!(expected <= 4, "{expected} cycles without a step");
    assert!(actual <= expected + 1, "the step has delayed the retransmission from {expected} to {actual} cycles");
}

/// Returns the cycle in which a robot first hands an observation to another robot. It uploads one in every cycle, and gets
/// a receipt for it from [`STATION`] if `is_delivered`.
fn find_handover_cycle(is_delivered: bool, is_restarted: bool) -> Option<u32> {
    let mut robot = create_origin();
    (0..24).find(|&cycle| {
        let sequences = EncodedStream::new(create_alias(0).stream, &(0..cycle).collect());
        let receipt = Receipt { incarnation: 1, round: 0, sequences };
        let receipt = sign_record(RecordKind::RECEIPT, create_alias(0).stream.0, STATION, cycle.into(), &receipt);
        run_pass(&mut robot, SATELLITE, &Vec::from_iter(is_delivered.then_some(receipt)));
        robot.advance_clock(CYCLE_MS / 2);
        if is_restarted {
            robot.restart_node();
        }
        robot.store_in_custody(cycle + 1);
        let is_handed_over = !run_pass(&mut robot, SECOND_ROBOT, &[]).is_empty();
        robot.advance_clock(CYCLE_MS / 2);
        is_handed_over
    })
}

#[test]
fn robot_whose_only_satellite_delivers_nothing_for_sixteen_cycles_is_stranded() {
    for is_restarted in [false, true] {
        assert_eq!([false, true].map(|is_delivered| find_handover_cycle(is_delivered, is_restarted)), [Some(16), None]);
    }
}

#[test]
fn linked_satellite_that_cannot_deliver_does_not_keep_an_upload_from_an_overlapping_pass() {
    let mut robot = create_origin();
    run_pass(&mut robot, SATELLITE, &[]);
    robot.advance_clock(4 * CYCLE_MS);
    robot.open_link(SATELLITE);
    robot.pass_reply(SATELLITE, OfferStatus::Held);
    robot.open_link(SECOND_SATELLITE);
    robot.pass_reply(SECOND_SATELLITE, OfferStatus::Granted);
    let mut transfers = Vec::new();
    robot.node.poll_transfers(robot.now, SECOND_SATELLITE, u64::MAX, 0, &mut transfers);
    assert_eq!(Vec::from_iter(transfers.iter().map(|transfer| transfer.item.alias)), [create_alias(0)]);
}

/// Runs a pass in which the satellite `peer` has the first chunk of observation 0 and no space for the rest, or all of it
/// if `has_rest`. Returns the offsets of the uploads that it is offered.
fn run_pass_with_held_chunk(robot: &mut Harness, peer: NodeId, has_rest: bool) -> Vec<u32> {
    robot.take_sent(peer);
    robot.open_link(peer);
    let mut offsets = Vec::new();
    while let messages = robot.take_sent(peer)
        && !messages.is_empty()
    {
        for message in messages {
            let Message::Offer(offer) = message else { continue };
            let uploads = offer.entries.iter().filter(|entry| entry.get_class() == Archive);
            offsets.extend(uploads.map(|entry| entry.range().start));
            let is_held = |entry: &OfferEntry| has_rest || entry.range().end <= CHUNK_BYTES;
            let get_status = |entry| if is_held(entry) { OfferStatus::Held } else { OfferStatus::NoSpace };
            let statuses = offer.entries.iter().map(|entry| get_status(entry).into()).collect();
            robot.pass_message(peer, Message::Reply(Reply { statuses, ..Reply::default() }));
        }
    }
    robot.pass_event(Event::LinkClosed { peer });
    offsets
}

#[test]
fn range_that_a_satellite_only_confirms_again_goes_to_the_next_unless_it_completes_the_upload() {
    for (has_rest, expected_offset) in [(false, Some(0)), (true, None)] {
        let mut robot = create_origin();
        // An acknowledged middle chunk makes the first one a range of its own.
        robot.open_link(SECOND_SATELLITE);
        let entry = OfferEntry::new(create_alias(0), SIZE_BYTES, &(CHUNK_BYTES..2 * CHUNK_BYTES), Archive);
        robot.pass_message(SECOND_SATELLITE, Message::Acknowledge(Offer { entries: vec![entry], ..Offer::default() }));
        robot.pass_event(Event::LinkClosed { peer: SECOND_SATELLITE });
        assert_eq!(run_pass_with_held_chunk(&mut robot, SATELLITE, has_rest), [0, 2 * CHUNK_BYTES]);
        let offsets = run_pass_with_held_chunk(&mut robot, SECOND_SATELLITE, false);
        assert_eq!(offsets.first().copied(), expected_offset, "has_rest {has_rest}");
    }
}

/// The probe is queued when the link opens, and counts as newly lapsed at the `Hello`, after its first ranges were offered.
#[test]
fn lapse_keeps_the_unoffered_ranges_of_an_upload_in_progress() {
    let size_bytes = 60_000_000;
    let item = Arc::new(Sample::new(0, size_bytes).envelope.to_item(&create_fleet()));
    let whole = OfferEntry::new(item.alias, size_bytes, &(0..size_bytes), Archive);
    let mut robot = Harness::new(ROBOT);
    let (range, class) = (whole.range(), StorageClass::Custody);
    robot.pass_event(Event::Stored { item, range, is_complete: true, class, sender: None });
    robot.open_link(SATELLITE);
    robot.pass_message(SATELLITE, Message::Acknowledge(Offer { entries: vec![whole], ..Offer::default() }));
    robot.reopen_link(SATELLITE, 10 * CYCLE_MS);
    robot.pass_message(SATELLITE, Message::Hello(Hello::default()));
    let mut offered_bytes = Vec::new();
    while let Some(index) = robot.sent.iter().position(|message| matches!(message, Message::Offer(_))) {
        let Message::Offer(offer) = robot.sent.remove(index) else { unreachable!() };
        offered_bytes.push(offer.entries.iter().map(|entry| entry.range().len() as u32).sum::<u32>());
        let statuses = vec![OfferStatus::Held.into(); offer.entries.len()];
        robot.pass_message(SATELLITE, Message::Reply(Reply { statuses, ..Reply::default() }));
    }
    assert!(offered_bytes[0] < size_bytes);
    assert_eq!(offered_bytes.iter().sum::<u32>(), size_bytes);
}
