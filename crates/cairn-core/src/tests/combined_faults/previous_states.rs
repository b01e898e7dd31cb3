//! The states of release 0.5.0, and states under a manifest that the reader lacks.

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::alias::EncodedAliasSet;
use prost::Message as _;

use super::header_repairs::create_separated_stations;
use super::*;

/// The fields of release 0.5.0 that an empty station sets.
#[derive(prost::Message)]
struct PreviousState {
    #[prost(int64, tag = "1")]
    signed_at: Timestamp,
    #[prost(btree_map = "uint32, int64", tag = "3")]
    echoes: BTreeMap<u32, Timestamp>,
    #[prost(fixed64, tag = "4")]
    rules_digest: u64,
    #[prost(message, required, tag = "6")]
    recent: EncodedAliasSet,
    #[prost(message, required, tag = "7")]
    old: EncodedAliasSet,
    #[prost(uint64, optional, tag = "13")]
    clock_lead_ms: Option<u64>,
    #[prost(uint64, tag = "15")]
    manifest_number: u64,
}

/// Returns a station without a loss that has just started, and published a state.
fn start_station(change_fleet: impl FnOnce(&mut cairn_model::fleet::Fleet)) -> Harness {
    let [mut station, ..] = create_separated_stations();
    change_fleet(Arc::make_mut(&mut station.config.fleet));
    station.restart_node();
    station.open_link(SECOND_STATION);
    station.finish_comparison(SECOND_STATION);
    (0..10).for_each(|_| station.advance_clock(1000));
    station
}

/// Passes a current state of `author`, after `change`. Returns whether the station then claims through its time.
fn pass_state(station: &mut Harness, author: NodeId, change: impl FnOnce(&mut PreviousState)) -> bool {
    let parse_state = |message: &Message| {
        let Message::Record(bytes) = message else { return None };
        Record::parse(bytes.clone()).ok().filter(|record| record.key.kind == RecordKind::STATION_STATE)
    };
    let own = PreviousState::decode(station.sent.iter().rev().find_map(parse_state).unwrap().body()).unwrap();
    let (signed_at, echoes) = (station.now, [(STATION.0.into(), own.signed_at)].into());
    let mut state = PreviousState { signed_at, echoes, clock_lead_ms: Some(0), ..own };
    change(&mut state);
    station.pass_record(SECOND_STATION, &sign_record(RecordKind::STATION_STATE, 0, author, signed_at as u64, &state));
    station.advance_clock(1000);
    station.node.claim_bounds().is_some_and(|bounds| bounds.through >= signed_at)
}

#[test]
fn state_follows_a_start_only_if_it_echoes_a_time_that_the_start_has_signed() {
    let mut station = start_station(|_| {});
    assert!(!pass_state(&mut station, SECOND_STATION, |state| state.echoes.clear()));
    assert!(!pass_state(&mut station, SECOND_STATION, |state| state.echoes.values_mut().for_each(|echo| *echo += 1)));
    assert!(pass_state(&mut station, SECOND_STATION, |_| {}));
}

#[test]
fn state_counts_only_under_the_manifest_of_its_author_or_a_later_one() {
    let mut station = start_station(|fleet| fleet.manifest_number = 7);
    assert!(!pass_state(&mut station, SECOND_STATION, |state| state.manifest_number = 8));
    Arc::make_mut(&mut station.config.fleet).manifest_number = 8;
    station.pass_event(Event::FleetChanged { fleet: station.config.fleet.clone() });
    station.advance_clock(1000);
    assert!(station.node.claim_bounds().is_some());
}

#[test]
fn state_does_not_show_that_a_later_station_has_never_run() {
    let mut station = start_station(|fleet| {
        fleet.later_stations.insert(NodeId(fleet.nodes.len() as u16), 1);
        fleet.nodes.push(Member { name: "station-3".into(), role: Role::Station, is_revoked: false });
    });
    assert!(!pass_state(&mut station, SECOND_STATION, |_| {}));
    pass_state(&mut station, THIRD_STATION, |_| {});
    assert_eq!(station.node.claim_bounds().unwrap().basis.unheard_stations, [6]);
}
