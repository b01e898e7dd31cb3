//! A station announces every loss, and remembers it through restarts until it is repaired.

use cairn_model::claim::Incarnations;
use cairn_model::record_body::Demand;

use super::*;
use crate::persistence::EntryKey;
use crate::status::CustodyState;

/// Returns two whole stations that have receipted `sequences`.
pub fn create_holders(sequences: &[u32]) -> [Harness; 2] {
    let [mut station, mut other] = [STATION, SECOND_STATION].map(Harness::new);
    for station in [&mut station, &mut other] {
        sequences.iter().for_each(|sequence| station.store_in_custody(*sequence));
    }
    run_contact(&mut station, &mut other);
    [station, other]
}

fn corrupt_payload(station: &mut Harness, sequence: u32) {
    station.held.remove(create_alias(sequence));
    station.pass_event(Event::Corrupted { alias: create_alias(sequence), size_bytes: SIZE_BYTES });
}

pub fn advance_cycles(station: &mut Harness, cycle_count: i64) {
    (0..8 * cycle_count).for_each(|_| station.advance_clock(CYCLE_MS / 8));
}

fn get_missing_state(station: &Harness) -> (bool, u64) {
    (station.node.is_catching_up(), station.node.count_missing())
}

fn read_incarnations(station: &Harness) -> Incarnations {
    station.find_own_record(RecordKind::INCARNATIONS).unwrap()
}

/// Returns the sequences for which the station's stored incarnations record counts `receipt`.
fn list_counted(station: &Harness, receipt: &Receipt) -> Vec<u32> {
    read_incarnations(station).count_receipt(create_alias(0).stream, receipt).unwrap_or_default().iter().collect()
}

#[test]
fn second_loss_of_a_repaired_payload_voids_its_receipts() {
    // The station restarts before or after it has signed for the first repair, while the second is outstanding.
    for is_signed in [true, false] {
        let [mut station, mut other] = create_holders(&[0, 1]);
        (0..2).for_each(|sequence| corrupt_payload(&mut station, sequence));
        station.store_in_custody(0);
        if is_signed {
            station.advance_clock(400_000);
        }
        station.restart_node();
        station.store_in_custody(1);
        run_contact(&mut station, &mut other);
        let receipt = station.find_own_record(RecordKind::RECEIPT).unwrap();
        assert_eq!(list_counted(&station, &receipt), [0, 1], "is_signed {is_signed}");
        corrupt_payload(&mut station, 0);
        assert_eq!(list_counted(&station, &receipt), [1], "is_signed {is_signed}");
    }
}

#[test]
fn repair_is_published_while_another_payload_stays_lost() {
    let [mut station, _] = create_holders(&[0, 1]);
    let receipt = station.find_own_record(RecordKind::RECEIPT).unwrap();
    (0..2).for_each(|sequence| corrupt_payload(&mut station, sequence));
    station.store_in_custody(0);
    station.advance_clock(400_000);
    assert_eq!(list_counted(&station, &receipt), [0]);
}

#[test]
fn restarts_change_neither_the_missing_count_nor_the_timeout_of_a_loss_at_all_stations() {
    // The losses of the larger set exceed what an incarnations record can name.
    for lost_count in [1, 1000] {
        let mut stations = create_holders(&Vec::from_iter(0..2 * lost_count));
        for station in &mut stations {
            (0..lost_count).for_each(|index| corrupt_payload(station, 2 * index));
        }
        let [station, other] = &mut stations;
        let mut states = Vec::new();
        for _ in 0..5 {
            for station in [&mut *station, &mut *other] {
                station.advance_clock(CYCLE_MS * 2 / 5);
                station.restart_node();
            }
            (0..2).for_each(|_| run_contact(station, other));
            states.push(get_missing_state(station));
        }
        let expected = [true, true, true, false, false].map(|is_catching_up| (is_catching_up, lost_count.into()));
        assert_eq!(states, expected);

        (0..lost_count).for_each(|index| station.store_in_custody(2 * index));
        station.restart_node();
        assert_eq!(station.node.count_missing(), 0);
        assert!(!station.entries.contains_key(&EntryKey::Missing(create_alias(0).stream).to_bytes()));
    }
}

/// Returns two stations that have retired observation 0. The second has then made its receipt void by restarts.
fn create_holders_of_retired_stream() -> [Harness; 2] {
    let [mut station, mut other] = create_holders(&[0]);
    for station in [&mut station, &mut other] {
        advance_cycles(station, 2);
        assert_eq!(station.retired.len(), 1);
    }
    for nonce in 0..66 {
        other.restart_node();
        // It must sign in each incarnation, and a receipt in its name for another stream makes it do so.
        let stream = cairn_model::alias::StreamId::new(SECOND_ROBOT, nonce);
        let sequences = cairn_model::alias::EncodedStream::new(stream, &Default::default());
        let receipt = Receipt { incarnation: 0, round: 0, sequences };
        other.open_link(SATELLITE);
        other.pass_record(SATELLITE, &sign_record(RecordKind::RECEIPT, stream.0, SECOND_STATION, 1, &receipt));
        other.pass_event(Event::LinkClosed { peer: SATELLITE });
        run_contact(&mut station, &mut other);
    }
    [station, other]
}

#[test]
fn holder_revives_a_retired_stream_that_a_station_lost_cycles_before_their_next_contact() {
    for has_restarted in [false, true] {
        let [mut station, mut other] = create_holders_of_retired_stream();
        corrupt_payload(&mut station, 0);
        advance_cycles(&mut station, 3);
        if has_restarted {
            station.restart_node();
            advance_cycles(&mut station, 3);
        }
        assert_eq!(other.retired.len(), 1);
        (0..2).for_each(|_| run_contact(&mut station, &mut other));
        assert_eq!(other.retired.len(), 0, "has_restarted {has_restarted}");
        assert_eq!(get_missing_state(&station), (true, 1), "has_restarted {has_restarted}");
        station.store_in_custody(0);
        assert_eq!(get_missing_state(&station), (false, 0), "has_restarted {has_restarted}");
    }
}

#[test]
fn start_recovers_a_named_loss_whose_stream_an_earlier_release_has_forgotten() {
    let [mut station, mut other] = create_holders_of_retired_stream();
    corrupt_payload(&mut station, 0);
    station.entries.retain(|key, _| match EntryKey::parse(key).unwrap() {
        EntryKey::Record(key) => key.kind != RecordKind::RECEIPT,
        key => !matches!(key, EntryKey::Missing(_)),
    });
    station.restart_node();
    assert_eq!(station.node.count_missing(), 1);
    run_contact(&mut station, &mut other);
    assert_eq!(other.retired.len(), 0);
}

#[test]
fn receipts_do_not_count_for_unreadable_payloads_until_they_are_readable() {
    use cairn_model::storage::Unreadable;
    let create_set = |sequence| AliasSet::from_iter([create_alias(sequence)]);
    for unreadable in [Unreadable::Only(create_set(0)), Unreadable::AllExcept(create_set(1))] {
        for is_restarted in [false, true] {
            let [mut station, mut other] = create_holders(&[0, 1]);
            let read_receipt = |station: &Harness| station.find_own_record::<Receipt>(RecordKind::RECEIPT).unwrap();
            let earlier_receipt = read_receipt(&station);
            station.pass_event(Event::ReadabilityChanged(unreadable.clone()));
            assert_eq!(list_counted(&station, &earlier_receipt), [1]);
            station.store_in_custody(2);
            run_contact(&mut station, &mut other);
            assert_eq!(list_counted(&station, &read_receipt(&station)), [1, 2]);
            assert_eq!(get_missing_state(&station), (false, 0));

            if is_restarted {
                station.restart_node();
            }
            station.pass_event(Event::ReadabilityChanged(Unreadable::default()));
            run_contact(&mut station, &mut other);
            assert_eq!(list_counted(&station, &read_receipt(&station)), [0, 1, 2]);
            assert!(read_incarnations(&station).history.unwrap().lost.streams.is_empty());
        }
    }
}

#[test]
fn outage_of_the_whole_archive_voids_the_receipts_of_retired_streams() {
    use cairn_model::storage::Unreadable;
    let [mut station, _] = create_holders(&[0]);
    let receipt = station.find_own_record(RecordKind::RECEIPT).unwrap();
    advance_cycles(&mut station, 3);
    assert!(station.find_own_record::<Receipt>(RecordKind::RECEIPT).is_none(), "the stream has not retired");
    station.pass_event(Event::ReadabilityChanged(Unreadable::AllExcept(AliasSet::new())));
    assert!(list_counted(&station, &receipt).is_empty());
}

#[test]
fn retired_observation_is_saved_until_the_other_holder_announces_its_loss() {
    // The losses of the larger set exceed what an incarnations record can name.
    for lost_count in [1, 1000] {
        let [mut station, mut other] = create_holders(&Vec::from_iter(0..2 * lost_count));
        advance_cycles(&mut station, 2);
        assert_eq!(station.node.get_held_state(create_alias(0), true), CustodyState::Saved);
        (0..lost_count).for_each(|index| corrupt_payload(&mut other, 2 * index));
        run_lossy_contact(&mut other, &mut station, |message| match message {
            Message::Record(bytes) => Record::parse(bytes.clone()).unwrap().key.kind == RecordKind::RECEIPT,
            _ => false,
        });
        assert_eq!(station.retired.len(), 1);
        assert_eq!(station.node.get_held_state(create_alias(0), true), CustodyState::InTransit, "{lost_count} lost");
    }
}

#[test]
fn payload_that_the_store_has_yet_to_report_is_not_saved_beside_retired_streams() {
    let [mut station, _] = create_holders(&[0]);
    advance_cycles(&mut station, 2);
    assert_eq!(station.retired.len(), 1);
    let new_stream = cairn_model::alias::StreamId::new(SECOND_ROBOT, 1);
    for alias in [create_alias(1), cairn_model::alias::Alias { stream: new_stream, sequence: 0 }] {
        assert_eq!(station.node.get_custody_state(alias), CustodyState::InTransit, "{alias:?}");
    }
}

#[test]
fn retired_observations_count_as_unsaved_once_the_other_holders_are_revoked() {
    let [mut station, _] = create_holders(&[0, 1]);
    advance_cycles(&mut station, 2);
    assert_eq!(station.retired.len(), 1);
    let count_progress = |station: &mut Harness| {
        let progress = station.node.compute_archive_progress();
        (progress.saved_count, progress.unsaved_count)
    };
    assert_eq!(count_progress(&mut station), (2, 0));
    let mut fleet = station.config.fleet.clone();
    std::sync::Arc::make_mut(&mut fleet).nodes[SECOND_STATION.index()].is_revoked = true;
    station.pass_event(Event::FleetChanged { fleet });
    station.advance_clock(1000);
    assert_eq!(count_progress(&mut station), (0, 2));
}

#[test]
fn station_names_the_unlinked_holder_of_a_payload_that_it_awaits() {
    let [mut station, mut other] = create_holders(&[0]);
    corrupt_payload(&mut station, 0);
    advance_cycles(&mut station, 2);
    let status = station.node.get_status();
    assert_eq!((status.is_catching_up, status.awaited_stations), (true, vec![SECOND_STATION]));
    station.open_link(SECOND_STATION);
    assert_eq!(station.node.get_status().awaited_stations, []);
    run_contact(&mut station, &mut other);
    station.store_in_custody(0);
    let status = station.node.get_status();
    assert_eq!((status.is_catching_up, status.awaited_stations), (false, vec![]));
}

#[test]
fn origin_asks_for_receipts_on_the_link_that_has_returned_a_copy_to_custody() {
    let mut robot = Harness::new(ROBOT);
    robot.store_in_custody(0);
    robot.open_link(STATION);
    for station in [STATION, SECOND_STATION] {
        robot.pass_record(STATION, &sign_incarnations(station, 1, &[1], &[]));
        robot.pass_record(STATION, &sign_receipt(station, 1, &[0]));
    }
    let read_open_streams = |robot: &mut Harness| {
        (0..5).for_each(|_| robot.advance_clock(1000));
        let records = robot.take_sent(STATION).into_iter().filter_map(|message| match message {
            Message::Record(bytes) => Record::parse(bytes).ok().filter(|it| it.key.kind == RecordKind::DEMAND),
            _ => None,
        });
        records.last().map(|record| <Demand as prost::Message>::decode(record.body()).unwrap().open_streams)
    };
    read_open_streams(&mut robot);
    robot.reopen_link(STATION, CYCLE_MS);
    assert_eq!((read_open_streams(&mut robot), robot.list_custody()), (Some(vec![]), vec![]));
    robot.pass_record(STATION, &sign_incarnations(STATION, 2, &[2], &[1]));
    assert_eq!((read_open_streams(&mut robot), robot.list_custody()), (Some(vec![create_alias(0).stream.0]), vec![0]));
}
