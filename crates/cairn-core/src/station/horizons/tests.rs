use super::*;

const OWN: NodeId = NodeId(0);
const PEERS: [NodeId; 2] = [NodeId(1), NodeId(2)];
const STARTED_AT: Timestamp = 1_000_000;
const NOW: Timestamp = STARTED_AT + 10_000;

/// Returns a state of `station`, which hears all others and covers its payloads until `lag_ms` ago.
fn create_state(station: NodeId, lag_ms: i64) -> WaitingState {
    let heard_set = HeardSet { station: station.0.into(), version: 1, heard_stations: vec![0, 1, 2] };
    let scope = StateScope { signed_at: NOW, covered_at: NOW - lag_ms, ..StateScope::default() };
    let horizon = Horizon { state_at: scope.covered_at, until: scope.covered_at };
    WaitingState { scope, ..WaitingState::new(horizon, HeaderLoss::None, heard_set) }
}

fn create_horizons() -> Horizons {
    let mut horizons = Horizons::new(STARTED_AT);
    horizons.set_stations(&PEERS);
    horizons
}

#[test]
fn state_counts_only_under_the_manifest_of_its_author_or_a_later_one() {
    let limits = HorizonLimits { now: NOW, max_unheard_count: 1, grace_ms: 0, max_history_wait_ms: 0 };
    let mut horizons = create_horizons();
    horizons.add_state(PEERS[0], WaitingState { manifest_number: 8, ..create_state(PEERS[0], 0) }, NOW);
    for (manifest_number, expected) in [(7, None), (8, Some(NOW))] {
        horizons.count_states(|_| true, manifest_number, NOW);
        assert_eq!(horizons.compute_bounds(OWN, HeaderLoss::None, limits).map(|bounds| bounds.through), expected);
    }
}

/// Such a partner hears the station only while it is repaired, so the repair would otherwise end and begin for ever.
#[test]
fn repair_lasts_beside_a_partner_whose_states_lag_behind_the_start() {
    let mut horizons = create_horizons();
    for (station, lag_ms, expected) in [(PEERS[0], 0, HeaderLoss::All), (PEERS[1], 60_000, HeaderLoss::None)] {
        horizons.add_state(station, create_state(station, lag_ms), NOW);
        horizons.count_states(|_| true, 0, NOW);
        horizons.check_partners(OWN, false, &CountedStates::default(), |_| false, NOW);
        assert_eq!(horizons.get_provisional_loss(), expected);
    }
}
