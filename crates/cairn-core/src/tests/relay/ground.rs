//! Which stations count as remote, and which of those as running.

use cairn_model::message::StationRoute;

use super::*;

/// Returns [`STATION`] at one end of a planned chain of four stations. Only its own link is known to be open.
fn create_chain_end() -> Harness {
    let mut station = Harness::new(STATION);
    for name in ["station-2", "station-3"] {
        let member = Member { name: name.into(), role: Role::Station, is_revoked: false };
        Arc::make_mut(&mut station.config.fleet).nodes.push(member);
    }
    let to_contact = |pair: &[NodeId]| Contact {
        start_at: START,
        end_at: START + 100 * CYCLE_MS,
        node_a: pair[0],
        node_b: pair[1],
        rate_ab_bps: 100_000_000,
        rate_ba_bps: 100_000_000,
        is_half_duplex: false,
        delay_ms: 8.0,
        loss: 0.0,
    };
    let contacts = [STATION, SECOND_STATION, THIRD_STATION, FOURTH_STATION].windows(2).map(to_contact).collect();
    station.config.plan = Arc::new(ContactPlan::new(contacts));
    station.restart_node();
    station.open_link(SECOND_STATION);
    station
}

/// Passes `station` the statement of [`SECOND_STATION`], with the hop counts of its route to [`FOURTH_STATION`].
fn pass_routes(station: &mut Harness, hop_counts: Option<(u32, u32)>) {
    let to_route =
        |(hop_count, supply_hop_count)| StationRoute { station: FOURTH_STATION.0.into(), hop_count, supply_hop_count };
    let stations = vec![STATION.0.into(), THIRD_STATION.0.into()];
    let neighbors = Neighbors { stations, lagging: Vec::new(), routes: Vec::from_iter(hop_counts.map(to_route)) };
    station.pass_message(SECOND_STATION, Message::Neighbors(neighbors));
    (0..3).for_each(|_| station.advance_clock(100_000));
}

fn has_running_target(station: &Harness) -> bool {
    let parse_record =
        |sent: &Message| if let Message::Record(bytes) = sent { Record::parse(bytes.clone()).ok() } else { None };
    let mut records = station.sent.iter().filter_map(parse_record);
    let request = records.rfind(|record| record.key.kind == RecordKind::RELAY_REQUEST);
    request.is_some_and(|record| !RelayRequest::decode(record.body()).unwrap().running_stations.is_empty())
}

#[test]
fn distant_station_is_a_running_target_only_behind_a_link_that_does_not_keep_up() {
    // The last route is a remnant: it has as many hops as the fleet has stations.
    for (hop_counts, expected) in [(Some((2, 2)), false), (Some((2, 0)), true), (None, false), (Some((3, 0)), false)] {
        let mut station = create_chain_end();
        pass_routes(&mut station, hop_counts);
        assert_eq!(has_running_target(&station), expected, "{hop_counts:?}");
    }
}

#[test]
fn silent_station_is_a_running_target_once_a_satellite_brings_its_health() {
    let mut station = create_chain_end();
    station.open_link(SATELLITE);
    station.pass_record(SATELLITE, &sign_record(RecordKind::HEALTH, 0, FOURTH_STATION, station.now as u64, &()));
    pass_routes(&mut station, None);
    assert!(has_running_target(&station));
}

#[test]
fn station_passes_on_the_routes_of_its_peer_with_one_more_hop() {
    let mut station = create_chain_end();
    pass_routes(&mut station, Some((2, 0)));
    let get_routes =
        |sent: &Message| if let Message::Neighbors(neighbors) = sent { Some(neighbors.routes.clone()) } else { None };
    let routes = station.sent.iter().rev().find_map(get_routes).unwrap();
    let routes = Vec::from_iter(routes.iter().map(|route| (route.station, route.hop_count, route.supply_hop_count)));
    assert_eq!(routes, [(5, 2, 2), (6, 3, 0)]);
}

#[test]
fn satellite_gets_spare_copies_for_a_silent_station_only_while_they_are_few() {
    for (item_count, expected) in [(10, Some(TransferClass::Spare)), (1100, None)] {
        let mut station = create_chain_end();
        station.held = (0..item_count).map(create_alias).collect();
        station.config.storage_bytes = 1 << 30;
        station.answers_loads = true;
        station.restart_node();
        station.open_link(SECOND_STATION);
        pass_routes(&mut station, None);
        station.open_link(SATELLITE);
        station.pass_message(SATELLITE, Message::Inventory(Inventory { is_last: true, ..Default::default() }));
        station.advance_clock(1000);
        assert_eq!(station.list_offered().first().map(|(_, class)| *class), expected, "{item_count} items");
    }
}

/// Returns the classes of what a station with 1,100 observations offers a satellite. All are receipted, so no backlog waits.
fn list_backup_classes(is_linked: bool, news: Option<(&[Record], i64)>) -> Vec<TransferClass> {
    let mut station = create_chain_end();
    station.held = (0..1100).map(create_alias).collect();
    station.config.storage_bytes = 1 << 30;
    station.answers_loads = true;
    station.restart_node();
    station.open_link(SECOND_STATION);
    pass_routes(&mut station, Some((2, 2)));
    for peer in [SECOND_STATION, THIRD_STATION, FOURTH_STATION] {
        station.pass_record(SECOND_STATION, &sign_incarnations(peer, 1, &[1], &[]));
        station.pass_record(SECOND_STATION, &sign_receipt(peer, 1, &Vec::from_iter(0..1100)));
    }
    if let Some((records, age_ms)) = news {
        for record in records {
            station.pass_record(SECOND_STATION, record);
            station.advance_clock(1000);
        }
        station.advance_clock(age_ms);
        pass_routes(&mut station, Some((2, 2)));
    }
    if !is_linked {
        station.pass_event(Event::LinkClosed { peer: SECOND_STATION });
        // The stations behind that one are presumed alive for 8 cycles after a start.
        station.advance_clock(9 * CYCLE_MS);
    }
    station.sent.clear();
    station.open_link(SATELLITE);
    station.pass_message(SATELLITE, Message::Inventory(Inventory { is_last: true, ..Default::default() }));
    station.advance_clock(1000);
    let mut classes: Vec<_> = station.list_offered().into_iter().map(|(_, class)| class).collect();
    classes.dedup();
    classes
}

#[test]
fn only_running_station_loads_backup_copies_whatever_the_receipts_of_silent_ones() {
    assert_eq!(list_backup_classes(true, None), []);
    assert_eq!(list_backup_classes(false, None), [TransferClass::Spare]);
}

#[test]
fn small_fleet_loads_backup_copies_for_sixteen_cycles_after_a_repaired_loss() {
    let records = [(2, true), (3, false)].map(|(version, is_recovering)| {
        let history = Some(DiskHistory { is_recovering, ..DiskHistory::default() });
        let body = Incarnations { valid: vec![2], revoked: vec![1], history };
        sign_record(RecordKind::INCARNATIONS, 0, SECOND_STATION, version, &body)
    });
    assert_eq!(list_backup_classes(true, Some((&records, 15 * CYCLE_MS))), [TransferClass::Spare]);
    assert_eq!(list_backup_classes(true, Some((&records, 17 * CYCLE_MS))), []);
}
