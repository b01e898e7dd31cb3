//! Receipts, incarnations and leases.

mod progress;

use cairn_model::alias::{AliasSet, EncodedStream, StreamId};
use cairn_model::claim::{Incarnations, Receipt};
use cairn_model::fleet::NodeId;
use cairn_model::item::CHUNK_BYTES;
use cairn_model::item::Item;
use cairn_model::message::{ClockReading, Hello, Message, Offer, OfferEntry, OfferStatus};
use cairn_model::record::{Record, RecordKind};
use cairn_model::record_body::LeaseRenewal;
use cairn_model::storage::StorageClass;
use cairn_model::transfer::TransferClass::{Archive, Spare};

use super::harness::*;
use crate::driver::Event;
use crate::status::CustodyState;

const YEAR_MS: i64 = 365 * 86_400_000;

/// Returns a robot with observations 0 and 1 in custody, linked to the satellite, that knows incarnation 1 of both stations.
fn create_robot() -> Harness {
    let mut robot = Harness::new(ROBOT);
    (0..2).for_each(|sequence| robot.store_in_custody(sequence));
    robot.open_link(SATELLITE);
    for station in [STATION, SECOND_STATION] {
        robot.pass_record(SATELLITE, &sign_incarnations(station, 1, &[1], &[]));
    }
    robot
}

fn save_observation(robot: &mut Harness, sequence: u32) {
    for station in [STATION, SECOND_STATION] {
        robot.pass_record(SATELLITE, &sign_receipt(station, 1, &[sequence]));
    }
}

#[track_caller]
fn check_custody(records: &[Record], expected: &[u32]) {
    let mut robot = create_robot();
    records.iter().for_each(|record| robot.pass_record(SATELLITE, record));
    assert_eq!(robot.list_custody(), expected);
    robot.restart_node();
    assert_eq!(robot.list_custody(), expected, "after a restart");
}

#[test]
fn release_needs_receipts_of_two_distinct_stations() {
    let first = sign_receipt(STATION, 1, &[0, 1]);
    let restarted = sign_incarnations(STATION, 2, &[1, 2], &[]);
    check_custody(&[first.clone(), restarted, sign_receipt(STATION, 2, &[0, 1])], &[0, 1]);
    check_custody(&[first, sign_receipt(SECOND_STATION, 1, &[1])], &[0]);
}

#[test]
fn own_saved_observation_stays_cache_when_downloaded_a_year_later() {
    let mut robot = Harness::new(ROBOT);
    robot.open_link(SATELLITE);
    for station in [STATION, SECOND_STATION] {
        robot.pass_record(SATELLITE, &sign_incarnations(station, 1, &[1], &[]));
    }
    save_observation(&mut robot, 0);
    robot.reopen_link(SATELLITE, YEAR_MS);
    (0..2).for_each(|sequence| robot.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(SATELLITE)));
    assert_eq!(robot.list_custody(), [1]);
}

#[test]
fn forged_receipts_are_refused() {
    let genuine = sign_receipt(SECOND_STATION, 1, &[0]);
    let mut altered = sign_receipt(SECOND_STATION, 1, &[1]).as_bytes().to_vec();
    let body_end = altered.len() - 64;
    altered[..body_end].copy_from_slice(&genuine.as_bytes()[..body_end]);
    let mut robot = create_robot();
    robot.pass_record(SATELLITE, &sign_receipt(STATION, 1, &[0]));
    for forged in [
        Record::sign(genuine.key, 1, &genuine.body(), &HashSigner(SATELLITE)),
        Record::parse(altered.into()).unwrap(),
        sign_incarnations(SATELLITE, 1, &[1], &[]),
        sign_receipt(SATELLITE, 1, &[0]),
        sign_receipt(NodeId(999), 1, &[0]),
    ] {
        robot.pass_record(SATELLITE, &forged);
    }
    assert_eq!((robot.list_custody(), robot.node.get_status().counters.rejected_record_count), (vec![0, 1], 5));
    robot.pass_record(SATELLITE, &genuine);
    assert_eq!(robot.list_custody(), [1]);
}

#[test]
fn receipt_counts_only_while_its_station_lists_its_incarnation() {
    let saved = [STATION, SECOND_STATION].map(|station| sign_receipt(station, 1, &[0, 1]));
    let check_sequel = |records: &[Record], expected| check_custody(&[&saved, records].concat(), expected);
    let revocation = sign_incarnations(STATION, 2, &[2], &[1]);
    check_sequel(&[sign_incarnations(STATION, 2, &[1, 2], &[])], &[]);
    check_sequel(&[revocation.clone(), sign_receipt(STATION, 2, &[1])], &[0]);
    // A wiped station may never learn its old incarnation.
    check_sequel(&[sign_incarnations(STATION, 2, &[2], &[])], &[0, 1]);
    check_sequel(&[revocation], &[0, 1]);
}

#[test]
fn rolled_back_station_cannot_undo_a_revocation() {
    let mut robot = create_robot();
    robot.pass_record(SATELLITE, &sign_incarnations(STATION, 2, &[2], &[1]));
    robot.pass_record(SATELLITE, &sign_incarnations(STATION, 3, &[1, 3], &[]));
    save_observation(&mut robot, 0);
    assert_eq!(robot.list_custody(), [0, 1]);
}

/// Returns a robot whose two observations the satellite has acknowledged.
fn create_leased_robot() -> Harness {
    let mut robot = create_robot();
    (0..2).for_each(|sequence| robot.pass_message(SATELLITE, Message::Acknowledge(create_offer(sequence))));
    robot
}

/// As [`create_leased_robot`], but the only receipt of observation 1 has been voided.
fn create_robot_with_last_copy() -> Harness {
    let mut robot = create_leased_robot();
    robot.pass_record(SATELLITE, &sign_receipt(STATION, 1, &[1]));
    robot.pass_record(SATELLITE, &sign_incarnations(STATION, 2, &[2], &[1]));
    robot
}

fn sign_renewal(version: i64) -> Record {
    let body =
        LeaseRenewal { aliases: AliasSet::from_iter([create_alias(0)]).to_encoded(), lease_s: 600, custody_id: 0 };
    sign_record(RecordKind::LEASE, StreamId::new(ROBOT, 0).0, SATELLITE, version as u64, &body)
}

#[test]
fn lease_survives_a_restart_and_an_outage_takes_one_probe_and_spare_air_time() {
    let mut robot = create_leased_robot();
    robot.reopen_link(SATELLITE, 1000);
    robot.restart_node();
    robot.open_link(SATELLITE);
    assert_eq!(robot.list_offered(), []);
    for _ in 0..3 {
        robot.reopen_link(SATELLITE, 10 * CYCLE_MS);
        assert_eq!(robot.list_offered(), [(0, Archive), (1, Spare)]);
        robot.pass_message(SATELLITE, Message::Acknowledge(create_offer(0)));
        robot.reopen_link(SATELLITE, 1000);
        assert_eq!(robot.list_offered(), [(1, Spare)]);
    }
}

#[test]
fn idle_robot_probes_when_its_leases_expire_and_repeats_the_rest_in_the_pass_that_proves_them_lapsed() {
    let mut robot = create_leased_robot();
    robot.reopen_link(SATELLITE, CYCLE_MS);
    assert_eq!(robot.list_offered(), [(0, Archive)]);
    robot.pass_message(SATELLITE, Message::Acknowledge(create_offer(0)));
    robot.reopen_link(SATELLITE, 1000);
    save_observation(&mut robot, 0);
    robot.advance_clock(1000);
    assert_eq!(robot.list_offered(), [(1, Archive)]);
}

#[test]
fn robot_offers_its_unreceipted_uploads_again_to_a_holder_that_has_restarted() {
    let mut satellite = Harness::new(SATELLITE);
    let mut robot = create_robot();
    let mut pass_hello = |robot: &mut Harness, has_restarted| {
        satellite.pass_event(Event::LinkClosed { peer: ROBOT });
        if has_restarted {
            satellite.restart_node();
        }
        satellite.open_link(ROBOT);
        robot.reopen_link(SATELLITE, 1000);
        let hello = satellite.sent.iter().find(|message| matches!(message, Message::Hello(_)));
        robot.pass_message(SATELLITE, hello.unwrap().clone());
        robot.list_offered()
    };
    pass_hello(&mut robot, false);
    (0..2).for_each(|sequence| robot.pass_message(SATELLITE, Message::Acknowledge(create_offer(sequence))));
    robot.pass_record(SATELLITE, &sign_receipt(STATION, 1, &[0]));
    assert_eq!(pass_hello(&mut robot, false), []);
    assert_eq!(pass_hello(&mut robot, true), [(1, Archive)]);
    robot.pass_reply(SATELLITE, OfferStatus::Held);
    assert_eq!(pass_hello(&mut robot, false), []);
}

#[test]
fn holder_whose_clock_differs_gets_a_lease_of_one_cycle_at_most() {
    for (offset_ms, expected) in [(60_000, &[][..]), (-3_600_000, &[(0, Archive)])] {
        let mut robot = create_robot();
        robot.pass_message(SATELLITE, Message::Clock(ClockReading { time: robot.now + offset_ms, needs_reply: false }));
        robot
            .pass_message(SATELLITE, Message::Hello(Hello { lease_s: 8 * CYCLE_MS as u32 / 1000, ..Hello::default() }));
        (0..2).for_each(|sequence| robot.pass_message(SATELLITE, Message::Acknowledge(create_offer(sequence))));
        robot.reopen_link(SATELLITE, 2 * CYCLE_MS);
        assert_eq!(robot.list_offered(), expected);
    }
}

#[test]
fn origin_uploads_at_once_when_one_receipt_or_none_remains() {
    let mut robot = create_leased_robot();
    save_observation(&mut robot, 1);
    for station in [STATION, SECOND_STATION] {
        robot.reopen_link(SATELLITE, 1000);
        assert_eq!(robot.list_offered(), []);
        robot.pass_record(SATELLITE, &sign_incarnations(station, 2, &[2], &[1]));
        robot.advance_clock(1000);
        assert_eq!(robot.list_offered(), [(1, Archive)]);
        robot.pass_message(SATELLITE, Message::Acknowledge(create_offer(1)));
    }
}

#[test]
fn lease_lapses_when_the_only_receipt_is_voided_because_its_holder_may_have_dropped_the_upload() {
    let mut robot = create_leased_robot();
    robot.pass_record(SATELLITE, &sign_receipt(STATION, 1, &[1]));
    robot.reopen_link(SATELLITE, 1000);
    robot.pass_record(SATELLITE, &sign_incarnations(STATION, 2, &[2], &[1]));
    robot.advance_clock(1000);
    assert_eq!(robot.list_offered(), [(1, Archive)]);
}

#[test]
fn observation_that_lost_its_last_receipt_goes_to_two_carriers_the_second_after_first_uploads() {
    let mut robot = create_robot_with_last_copy();
    robot.pass_message(SATELLITE, Message::Acknowledge(create_offer(1)));
    robot.reopen_link(SATELLITE, 1000);
    assert_eq!(robot.list_offered(), []);
    robot.pass_event(Event::LinkClosed { peer: SATELLITE });
    robot.store_in_custody(2);
    robot.open_link(STATION);
    assert_eq!(robot.list_offered(), [(2, Archive), (1, Archive), (0, Spare)]);
    robot.pass_message(STATION, Message::Acknowledge(create_offer(1)));
    robot.reopen_link(STATION, 1000);
    assert!(!robot.list_offered().contains(&(1, Archive)));
}

#[test]
fn station_that_holds_an_upload_under_a_void_receipt_does_not_keep_it_from_other_links() {
    for peer in [SECOND_STATION, SATELLITE] {
        let (mut robot, mut transfers) = (Harness::new(ROBOT), Vec::new());
        robot.store_in_custody(0);
        robot.open_link(STATION);
        robot.pass_reply(STATION, OfferStatus::Held);
        robot.pass_record(STATION, &sign_incarnations(STATION, 1, &[1], &[]));
        robot.pass_record(STATION, &sign_receipt(STATION, 1, &[0]));
        robot.pass_record(STATION, &sign_incarnations(STATION, 2, &[2], &[1]));
        robot.open_link(peer);
        assert_eq!(robot.list_offered(), [(0, Archive)]);
        robot.pass_reply(peer, OfferStatus::Granted);
        robot.node.poll_transfers(robot.now, peer, 1, 0, &mut transfers);
        assert_eq!(transfers.len(), 1, "uploads to {peer:?}");
    }
}

#[test]
fn last_copy_goes_to_a_second_carrier_after_a_restart() {
    let mut robot = create_robot_with_last_copy();
    robot.pass_message(SATELLITE, Message::Acknowledge(create_offer(1)));
    robot.reopen_link(SATELLITE, 1000);
    robot.restart_node();
    robot.open_link(STATION);
    assert_eq!(robot.list_offered(), [(1, Archive), (0, Spare)]);
}

#[test]
fn progress_of_a_split_upload_survives_a_restart_before_its_link_closes() {
    let mut robot = Harness::new(ROBOT);
    (0..3).for_each(|sequence| robot.store_in_custody(sequence));
    let passes = [(1, 0..CHUNK_BYTES, CustodyState::Local), (2, CHUNK_BYTES..SIZE_BYTES, CustodyState::InTransit)];
    for (other_sequence, range, expected) in passes {
        robot.open_link(SATELLITE);
        let first_entry = robot.iter_offer_entries().find(|entry| entry.alias().sequence == 0);
        assert_eq!(first_entry.map(|entry| entry.range().start), Some(range.start));
        // The first deferred write after a start is due at once, so another upload takes it.
        robot.pass_message(SATELLITE, Message::Acknowledge(create_offer(other_sequence)));
        let entry = OfferEntry::new(create_alias(0), SIZE_BYTES, &range, Archive);
        robot.pass_message(SATELLITE, Message::Acknowledge(Offer { entries: vec![entry], ..Offer::default() }));
        robot.restart_node();
        assert_eq!(robot.node.get_custody_state(create_alias(0)), expected);
    }
}

#[test]
fn range_of_a_last_copy_that_one_carrier_has_is_offered_again_after_the_rest() {
    let mut robot = create_robot_with_last_copy();
    let entry = OfferEntry::new(create_alias(1), SIZE_BYTES, &(0..CHUNK_BYTES), Archive);
    robot.pass_message(SATELLITE, Message::Acknowledge(Offer { entries: vec![entry], ..Offer::default() }));
    robot.reopen_link(SATELLITE, 1000);
    let ranges: Vec<_> = robot.iter_offer_entries().map(OfferEntry::range).collect();
    assert_eq!(ranges, [CHUNK_BYTES..SIZE_BYTES, 0..CHUNK_BYTES]);
}

#[test]
fn last_copy_of_a_saved_observation_precedes_first_uploads_also_after_a_restart() {
    let mut robot = create_robot();
    save_observation(&mut robot, 1);
    for station in [STATION, SECOND_STATION] {
        robot.pass_record(SATELLITE, &sign_incarnations(station, 2, &[2], &[1]));
    }
    robot.reopen_link(SATELLITE, 1000);
    robot.restart_node();
    robot.open_link(SATELLITE);
    assert_eq!(robot.list_offered(), [(1, Archive), (0, Archive)]);
}

#[test]
fn smallest_last_copy_is_offered_first_whatever_its_value() {
    let mut robot = create_robot();
    let large = create_item(0);
    let small = Item { size_bytes: SIZE_BYTES / 2, importance: large.importance / 100.0, ..(*create_item(2)).clone() };
    let (range, class) = (0..small.size_bytes, StorageClass::Custody);
    robot.pass_event(Event::Stored { item: small.into(), range, is_complete: true, class, sender: None });
    robot.pass_record(SATELLITE, &sign_receipt(STATION, 1, &[0, 2]));
    robot.pass_record(SATELLITE, &sign_incarnations(STATION, 2, &[2], &[1]));
    robot.reopen_link(SATELLITE, 1000);
    assert_eq!(robot.list_offered(), [(2, Archive), (0, Archive), (1, Archive)]);
}

#[test]
fn lease_lapses_once_an_upload_after_its_expiry_is_saved() {
    let mut robot = create_leased_robot();
    save_observation(&mut robot, 1);
    robot.reopen_link(SATELLITE, CYCLE_MS);
    robot.store_in_custody(2);
    robot.pass_message(SATELLITE, Message::Acknowledge(create_offer(2)));
    for station in [STATION, SECOND_STATION] {
        robot.pass_record(SATELLITE, &sign_incarnations(station, 2, &[1, 2], &[]));
        robot.pass_record(SATELLITE, &sign_receipt(station, 2, &[1, 2]));
    }
    robot.reopen_link(SATELLITE, 1000);
    assert_eq!(robot.list_offered(), [(0, Archive)]);
}

#[test]
fn lease_renewed_while_the_clock_ran_ahead_does_not_pin_an_observation() {
    let mut robot = create_leased_robot();
    save_observation(&mut robot, 1);
    robot.reopen_link(SATELLITE, YEAR_MS);
    robot.pass_record(SATELLITE, &sign_renewal(robot.now));
    robot.reopen_link(SATELLITE, 1000);
    assert_eq!(robot.list_offered(), []);
    robot.reopen_link(SATELLITE, -YEAR_MS);
    assert_eq!(robot.list_offered(), [(0, Archive)]);
}

#[test]
fn expired_or_postdated_renewal_is_ignored() {
    for offset_ms in [-YEAR_MS, YEAR_MS] {
        let mut robot = create_robot();
        robot.pass_record(SATELLITE, &sign_renewal(robot.now + offset_ms));
        robot.reopen_link(SATELLITE, 1000);
        assert_eq!(robot.list_offered().len(), 2);
    }
}

#[test]
fn corrupt_sole_copy_is_reported_lost_until_a_station_has_it() {
    let mut robot = create_robot();
    robot.pass_event(Event::Corrupted { alias: create_alias(0), size_bytes: SIZE_BYTES });
    assert!(matches!(robot.node.get_status().lost[..], [(alias, Some(_))] if alias == create_alias(0)));
    robot.pass_record(SATELLITE, &sign_receipt(STATION, 1, &[0]));
    assert_eq!(robot.node.get_status().lost, []);
}

#[test]
fn robot_uploads_a_cached_copy_that_no_station_receipts_after_a_wipe() {
    let mut robot = Harness::new(SECOND_ROBOT);
    robot.open_link(SATELLITE);
    (0..2).for_each(|sequence| robot.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(SATELLITE)));
    robot.pass_record(SATELLITE, &sign_incarnations(STATION, 2, &[2], &[1]));
    robot.pass_record(SATELLITE, &sign_receipt(STATION, 2, &[0]));
    robot.reopen_link(SATELLITE, CYCLE_MS);
    assert_eq!(robot.list_offered(), []);
    robot.reopen_link(SATELLITE, 2 * CYCLE_MS);
    assert_eq!(robot.list_offered(), [(1, Spare)]);
}

#[test]
fn satellite_keeps_a_range_until_a_station_holds_it_and_then_forwards_the_rest() {
    let mut satellite = Harness::new(SATELLITE);
    satellite.store_range(0, 0..CHUNK_BYTES, StorageClass::Custody, Some(ROBOT));
    satellite.open_link(STATION);
    satellite.pass_reply(STATION, OfferStatus::Granted);
    assert_eq!(satellite.list_custody(), [0]);
    satellite.reopen_link(STATION, 1000);
    satellite.pass_reply(STATION, OfferStatus::Held);
    assert!(satellite.list_custody().is_empty());
    satellite.sent.clear();
    satellite.store_range(0, CHUNK_BYTES..SIZE_BYTES, StorageClass::Custody, Some(ROBOT));
    assert_eq!(satellite.list_offered(), [(0, Archive)]);
}

#[test]
fn satellite_repeats_a_cut_transfer_once_per_report_that_it_is_missing() {
    let (mut satellite, mut transfers) = (Harness::new(SATELLITE), Vec::new());
    satellite.store_in_custody(0);
    satellite.open_link(STATION);
    satellite.pass_reply(STATION, OfferStatus::Granted);
    satellite.node.poll_transfers(satellite.now, STATION, 1, 0, &mut transfers);
    satellite.reopen_link(STATION, 1000);
    (0..3).for_each(|_| satellite.pass_message(STATION, Message::Missing(satellite.held.to_encoded())));
    assert_eq!((transfers.len(), satellite.list_offered()), (1, vec![(0, Archive)]));
}

/// Returns a station, linked to the satellite, that has receipted observation 0.
fn create_station() -> Harness {
    let mut station = Harness::new(STATION);
    station.store_in_custody(0);
    station.open_link(SATELLITE);
    station.advance_clock(CYCLE_MS);
    assert!(station.node.is_catching_up() && station.find_own_record::<Receipt>(RecordKind::RECEIPT).is_none());
    station.finish_comparison(SATELLITE);
    station
}

fn read_incarnations(station: &Harness) -> Incarnations {
    station.find_own_record(RecordKind::INCARNATIONS).unwrap()
}

#[test]
fn station_signs_only_after_comparing_state_and_only_what_is_synced() {
    let mut station = create_station();
    station.pass_message(SATELLITE, Message::Offer(create_offer(1)));
    station.store_range(2, 0..CHUNK_BYTES, StorageClass::Custody, Some(SATELLITE));
    station.store_in_custody(3);
    station.advance_clock(400_000);
    let receipt: Receipt = station.find_own_record(RecordKind::RECEIPT).unwrap();
    assert_eq!(receipt.sequences.to_bitmap(), Ok([0, 3].into()));
    assert!(station.node.is_catching_up(), "a new disk has compared state only with a satellite");
    station.open_link(SECOND_STATION);
    station.pass_record(SECOND_STATION, &sign_incarnations(SECOND_STATION, 1, &[1], &[]));
    station.finish_comparison(SECOND_STATION);
    assert!(!station.node.is_catching_up());
}

#[test]
fn station_catches_up_for_as_long_as_a_valid_receipt_lists_missing_data() {
    let mut station = Harness::new(STATION);
    station.open_link(SATELLITE);
    station.pass_record(SATELLITE, &sign_incarnations(SECOND_STATION, 1, &[1], &[]));
    station.pass_record(SATELLITE, &sign_receipt(SECOND_STATION, 1, &[0]));
    station.open_link(SECOND_STATION);
    station.finish_comparison(SECOND_STATION);
    station.pass_event(Event::LinkClosed { peer: SECOND_STATION });
    (0..40).for_each(|_| station.advance_clock(CYCLE_MS / 2));
    assert!(station.node.is_catching_up());

    station.pass_record(SATELLITE, &sign_incarnations(SECOND_STATION, 2, &[2], &[1]));
    station.advance_clock(CYCLE_MS / 2);
    assert!(station.node.is_catching_up());
    station.advance_clock(CYCLE_MS);
    assert!(!station.node.is_catching_up());

    station.pass_record(SATELLITE, &sign_receipt(SECOND_STATION, 2, &[0]));
    station.advance_clock(60_000);
    assert!(station.node.is_catching_up());
    station.store_in_custody(0);
    assert!(!station.node.is_catching_up());
}

#[test]
fn station_revokes_its_incarnation_on_any_sign_of_loss() {
    let losses: [fn(&mut Harness, u64); 5] = [
        |station, incarnation| {
            station.restart_node();
            station.open_link(SATELLITE);
            station.store_in_custody(1);
            let stream = create_alias(0).stream;
            let later = Receipt { incarnation, round: 2, sequences: EncodedStream::new(stream, &[0, 1].into()) };
            station.pass_record(SATELLITE, &sign_record(RecordKind::RECEIPT, stream.0, STATION, 1, &later));
        },
        |station, _| station.pass_event(Event::Corrupted { alias: create_alias(0), size_bytes: SIZE_BYTES }),
        |station, incarnation| station.pass_record(SATELLITE, &sign_receipt(STATION, incarnation, &[0, 1])),
        |station, incarnation| station.pass_record(SATELLITE, &sign_incarnations(STATION, 1, &[incarnation, 7], &[])),
        |station, _| {
            station.held = AliasSet::new();
            station.restart_node();
        },
    ];
    for (index, cause_loss) in losses.into_iter().enumerate() {
        let mut station = create_station();
        let incarnation = read_incarnations(&station).valid[0];
        cause_loss(&mut station, incarnation);
        let Incarnations { valid, revoked, .. } = read_incarnations(&station);
        assert!(revoked.contains(&incarnation) && valid.len() == 1 && valid[0] != incarnation, "loss {index}");
    }
}

#[test]
fn clean_restarts_revoke_nothing_and_take_bounded_space() {
    let mut station = create_station();
    let count_bytes = |station: &Harness| station.entries.values().map(|value| value.len()).sum::<usize>();
    (0..20).for_each(|_| station.restart_node());
    let initial_bytes = count_bytes(&station);
    (0..300).for_each(|_| station.restart_node());
    assert!(read_incarnations(&station).revoked.is_empty());
    assert_eq!(count_bytes(&station), initial_bytes);
    assert!(initial_bytes < 640, "{initial_bytes} bytes");
}

#[test]
fn satellite_that_crashes_in_mid_pass_remembers_a_full_batch_of_deliveries() {
    let mut satellite = Harness::new(SATELLITE);
    (0..128).for_each(|sequence| satellite.store_in_custody(sequence));
    satellite.open_link(STATION);
    while !satellite.sent.is_empty() {
        if let Message::Offer(offer) = satellite.sent.remove(0) {
            let statuses = vec![OfferStatus::Held.into(); offer.entries.len()];
            satellite
                .pass_message(STATION, Message::Reply(cairn_model::message::Reply { statuses, ..Default::default() }));
        }
    }
    satellite.restart_node();
    satellite.open_link(STATION);
    assert_eq!(satellite.list_offered(), []);
}
