//! What stations may conclude while one holds payloads that it has not indexed, has not verified or cannot read.

use cairn_model::alias::{Alias, StreamId};
use cairn_model::item::Item;
use cairn_model::storage::Unreadable;

use super::*;
use crate::status::CustodyState;

fn create_set(sequence: u32) -> AliasSet {
    AliasSet::from_iter([create_alias(sequence)])
}

fn run_contacts(left: &mut Harness, right: &mut Harness) {
    (0..3).for_each(|_| run_contact(left, right));
}

/// Returns two stations that have receipted observation 0. With `is_restored`, the first then returns to an earlier disk.
fn create_stations(is_restored: bool) -> [Harness; 2] {
    let [mut station, mut holder] = [STATION, SECOND_STATION].map(Harness::new);
    run_contact(&mut station, &mut holder);
    let backup = station.entries.clone();
    [&mut station, &mut holder].into_iter().for_each(|station| station.store_in_custody(0));
    run_contact(&mut station, &mut holder);
    if is_restored {
        (station.entries, station.held) = (backup, AliasSet::new());
    }
    [station, holder]
}

#[test]
fn station_with_unindexed_packs_ends_neither_its_own_catching_up_nor_that_of_a_restored_peer() {
    let [mut restored, mut holder] = create_stations(true);
    restored.restart_node();
    wipe_disk(&mut holder);
    holder.pass_event(Event::UnindexedPacksChanged { has_unindexed_packs: true });
    run_contacts(&mut restored, &mut holder);
    assert!(restored.node.is_catching_up() && holder.node.is_catching_up());
    assert_eq!(restored.node.get_status().awaited_stations, [SECOND_STATION]);
    holder.pass_event(Event::UnindexedPacksChanged { has_unindexed_packs: false });
    run_contacts(&mut restored, &mut holder);
    assert!(!restored.node.is_catching_up() && !holder.node.is_catching_up());
}

#[test]
fn new_uploads_do_not_stand_in_for_payloads_that_a_peer_holds_and_cannot_sign() {
    let verify = |is_verified| Event::VerificationChanged { aliases: create_set(0), is_verified };
    let end_outage = || Event::ReadabilityChanged(Unreadable::default());
    for is_lacking in [true, false] {
        for (is_index_lost, start_event, end_event) in [
            (false, Event::ReadabilityChanged(Unreadable::Only(create_set(0))), end_outage()),
            (false, Event::ReadabilityChanged(Unreadable::AllExcept(AliasSet::new())), end_outage()),
            (true, verify(false), verify(true)),
        ] {
            let case = format!("is_lacking {is_lacking}, {start_event:?}");
            let [mut station, mut holder] = [STATION, SECOND_STATION].map(Harness::new);
            if !is_lacking {
                station.store_in_custody(0);
            }
            run_contact(&mut station, &mut holder);
            holder.store_in_custody(0);
            holder.advance_clock(400_000);
            if is_index_lost {
                holder.entries.clear();
                holder.restart_node();
            }
            holder.pass_event(start_event);
            station.restart_node();
            (1..3).for_each(|sequence| station.store_in_custody(sequence));
            run_contacts(&mut station, &mut holder);
            // A station that has all of those payloads does not wait for them.
            assert_eq!(station.node.is_catching_up(), is_lacking, "{case}");
            holder.pass_event(end_event);
            run_contacts(&mut station, &mut holder);
            let state = (station.node.is_catching_up(), station.node.count_missing());
            assert_eq!(state, (is_lacking, is_lacking.into()), "{case}");
        }
    }
}

#[test]
fn station_that_started_during_a_revocation_compares_with_the_readmitted_station() {
    let [mut restored, mut holder] = create_stations(true);
    Arc::make_mut(&mut restored.config.fleet).nodes[SECOND_STATION.index()].is_revoked = true;
    restored.restart_node();
    run_contact(&mut restored, &mut Harness::new(SATELLITE));
    assert!(!restored.node.is_catching_up());
    for station in [&mut restored, &mut holder] {
        let fleet = Arc::make_mut(&mut station.config.fleet);
        fleet.nodes[SECOND_STATION.index()].is_revoked = false;
        fleet.retractions.readmission_numbers.insert(SECOND_STATION, 9);
        station.pass_event(Event::FleetChanged { fleet: station.config.fleet.clone() });
    }
    assert_eq!([&restored, &holder].map(|station| station.node.is_catching_up()), [true, false]);
    run_contacts(&mut restored, &mut holder);
    assert_eq!((restored.node.is_catching_up(), restored.node.count_missing()), (true, 1));
    restored.store_in_custody(0);
    assert!(!restored.node.is_catching_up());
}

fn create_stations_with_retired_stream() -> [Harness; 2] {
    let mut stations = create_stations(false);
    for station in &mut stations {
        (0..16).for_each(|_| station.advance_clock(CYCLE_MS / 8));
        assert_eq!(station.retired.len(), 1);
    }
    stations
}

#[test]
fn retired_observation_is_not_saved_during_an_outage_at_one_of_its_two_holders() {
    for unreadable in [Unreadable::AllExcept(AliasSet::new()), Unreadable::Only(create_set(0))] {
        let [mut failing, mut other] = create_stations_with_retired_stream();
        let get_state = |station: &mut Harness| {
            let is_retired = !station.retired.is_empty();
            station.node.get_held_state(create_alias(0), is_retired)
        };
        failing.pass_event(Event::ReadabilityChanged(unreadable.clone()));
        assert_eq!(get_state(&mut failing), CustodyState::InTransit, "{unreadable:?}");
        assert_eq!(failing.node.compute_archive_progress().unsaved_count, 1, "{unreadable:?}");
        run_contacts(&mut failing, &mut other);
        assert_eq!(get_state(&mut other), CustodyState::InTransit, "{unreadable:?}");
        assert_eq!(other.node.compute_archive_progress().unsaved_count, 1, "{unreadable:?}");
        failing.pass_event(Event::ReadabilityChanged(Unreadable::default()));
        run_contacts(&mut failing, &mut other);
        assert_eq!([&mut failing, &mut other].map(get_state), [CustodyState::Saved; 2], "{unreadable:?}");
    }
}

#[test]
fn outages_that_follow_each_other_do_not_postpone_the_next_round_for_ever() {
    let [mut station, _] = create_stations_with_retired_stream();
    let read_receipt = |station: &Harness| station.find_own_record::<Receipt>(RecordKind::RECEIPT);
    let run_outage = |station: &mut Harness, local: AliasSet| {
        station.pass_event(Event::ReadabilityChanged(Unreadable::AllExcept(local)));
        station.advance_clock(CYCLE_MS / 100);
        station.pass_event(Event::ReadabilityChanged(Unreadable::default()));
        station.advance_clock(CYCLE_MS / 100);
    };
    (0..30).for_each(|_| run_outage(&mut station, AliasSet::new()));
    let alias = Alias { stream: StreamId::new(ROBOT, 1), sequence: 1 };
    let (item, class) = (Arc::new(Item { alias, ..(*create_item(1)).clone() }), StorageClass::Custody);
    station.pass_event(Event::Stored { item, range: 0..SIZE_BYTES, is_complete: true, class, sender: None });
    (0..8).for_each(|_| run_outage(&mut station, AliasSet::from_iter([alias])));
    assert_eq!(station.retired.len(), 1);
    assert!(read_receipt(&station).is_some_and(|receipt| receipt.sequences.to_bitmap().unwrap().contains(1)));
}

#[test]
fn other_nodes_count_an_unnamed_outage_as_a_loss_for_as_long_as_it_lasts() {
    use crate::durability::loss_tracker::LossTracker;
    use crate::records::table::RecordTable;
    let [mut station, mut other] = create_stations_with_retired_stream();
    let (mut tracker, mut context) =
        (LossTracker::default(), crate::context::Context::new(station.config.clone(), station.now));
    let mut count_losses = |station: &mut Harness, elapsed_cycles: i64| {
        run_contacts(station, &mut other);
        let body: cairn_model::claim::Incarnations = station.find_own_record(RecordKind::INCARNATIONS).unwrap();
        let record = sign_record(RecordKind::INCARNATIONS, 0, STATION, station.now as u64, &body);
        let mut records = RecordTable::default();
        records.insert_record(&context, record.clone(), None);
        tracker.insert_record(&records, &record, &AliasSet::new(), station.now);
        context.now = station.now + elapsed_cycles * CYCLE_MS;
        let (exposure, item) = (tracker.compute_exposure(&context), create_item(0));
        tracker.remove_absent(&AliasSet::new());
        tracker.include_items(&exposure, [&item].into_iter());
        tracker.collect_losing_stations(&exposure, item.alias).len()
    };
    assert_eq!(count_losses(&mut station, 17), 0);
    station.pass_event(Event::ReadabilityChanged(Unreadable::AllExcept(AliasSet::new())));
    assert_eq!(count_losses(&mut station, 1), 1);
    assert_eq!(count_losses(&mut station, 17), 1, "the outage has stopped counting");
    assert!(!station.node.is_catching_up());
    station.pass_event(Event::ReadabilityChanged(Unreadable::default()));
    assert_eq!(count_losses(&mut station, 17), 0);
}

#[test]
fn unrecovered_count_includes_an_expired_loss_and_no_replication_lag() {
    let [mut station, mut holder] = create_stations(false);
    let get_counts = |station: &mut Harness| {
        let status = station.node.get_status();
        (status.missing_count, status.unrecovered_count)
    };
    holder.store_in_custody(1);
    run_contact(&mut station, &mut holder);
    assert_eq!(get_counts(&mut station), (1, 0));
    station.store_in_custody(1);
    for station in [&mut station, &mut holder] {
        station.held.remove(create_alias(0));
        station.pass_event(Event::Corrupted { alias: create_alias(0), size_bytes: SIZE_BYTES });
    }
    assert_eq!(get_counts(&mut station), (1, 1));
    run_contacts(&mut station, &mut holder);
    (0..24).for_each(|_| station.advance_clock(CYCLE_MS / 8));
    assert_eq!((station.node.is_catching_up(), get_counts(&mut station)), (false, (1, 1)));
    station.store_in_custody(0);
    assert_eq!(get_counts(&mut station), (0, 0));
}

#[test]
fn station_plans_deliveries_of_readable_payloads_alone_until_the_outage_ends() {
    use cairn_model::record_body::{Demand, EncodedTarget, Forecast};
    use prost::Message as _;
    let tiles = cairn_model::record_body::encode_region(&create_item(0).cells.iter().collect());
    let mut forecast = Forecast::default();
    forecast.targets.push(EncodedTarget { probability: 1.0, tiles, ..Default::default() });
    let list_planned = |station: &mut Harness| {
        station.reopen_link(SECOND_ROBOT, 1000);
        let demand = Demand { issued_at: station.now, forecast: forecast.encode_to_vec().into(), ..Demand::default() };
        station
            .pass_record(SECOND_ROBOT, &sign_record(RecordKind::DEMAND, 0, SECOND_ROBOT, station.now as u64, &demand));
        (0..3).for_each(|_| station.advance_clock(1000));
        Vec::from_iter(station.list_offered().into_iter().map(|(sequence, _)| sequence))
    };
    let mut station = Harness::new(STATION);
    station.answers_loads = true;
    (0..2).for_each(|sequence| station.store_in_custody(sequence));
    station.open_link(SECOND_ROBOT);
    // Both describe the same ground, so only the better one is worth sending.
    let [better] = list_planned(&mut station)[..] else { panic!("not exactly one delivery") };
    for unreadable in [Unreadable::Only(create_set(better)), Unreadable::AllExcept(create_set(1 - better))] {
        station.pass_event(Event::ReadabilityChanged(unreadable.clone()));
        assert_eq!(list_planned(&mut station), [1 - better], "{unreadable:?}");
        station.pass_event(Event::ReadabilityChanged(Unreadable::default()));
        assert_eq!(list_planned(&mut station), [better], "{unreadable:?}");
    }
}

#[test]
fn unrecovered_count_omits_what_a_restarted_station_has_missed_and_includes_what_its_disk_has_lost() {
    let keep_disk: fn(&mut Harness) = Harness::restart_node;
    for (is_restored, start_node, expected) in
        [(false, keep_disk, (1, 0)), (true, keep_disk, (2, 2)), (false, wipe_disk, (2, 2))]
    {
        let [mut station, mut holder] = create_stations(is_restored);
        holder.store_in_custody(1);
        start_node(&mut station);
        for _ in 0..2 {
            run_contacts(&mut station, &mut holder);
            let status = station.node.get_status();
            assert!(status.is_catching_up);
            assert_eq!((status.missing_count, status.unrecovered_count), expected, "is_restored {is_restored}");
            station.restart_node();
        }
    }
}
