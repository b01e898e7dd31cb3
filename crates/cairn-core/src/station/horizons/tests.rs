//! The rules for old headers, which the [exploration](super::exploration) leaves out.

use super::*;

const OWN: NodeId = NodeId(0);
const PEERS: [NodeId; 2] = [NodeId(1), NodeId(2)];
const NOW: Timestamp = 1_000_000;
const OLD_UNTIL: Timestamp = 5000;
const LIMITS: HorizonLimits = HorizonLimits { now: NOW, grace_ms: 0, max_history_wait_ms: 1000, old_until: 0 };
const OTHERS: [OtherStation; 2] = [create_station(PEERS[0]), create_station(PEERS[1])];
const VIEW: StationView = StationView {
    id: OWN,
    incarnation: 7,
    is_first_disk: false,
    has_unindexed_packs: false,
    max_unheard_count: 1,
    others: &OTHERS,
};

const fn create_station(id: NodeId) -> OtherStation {
    OtherStation { id, is_later: false, is_admitted: true, is_first_disk: false, revocation_number: None }
}

/// Each of `states` is an author, its loss, and what this station lacks of its state. Returns `since` and the unheard stations.
fn compute_claim(own_loss: HeaderLoss, states: &[(NodeId, HeaderLoss, HeaderLoss)]) -> Option<(Timestamp, Vec<u32>)> {
    let (mut horizons, mut progress) = (Horizons::default(), ClaimProgress::default());
    progress.set_loss(own_loss);
    for (author, loss, lacking) in states {
        let mut state = StateFacts {
            horizon: Horizon { state_at: NOW, due_at: NOW },
            incarnations: [OWN, PEERS[0], PEERS[1]].map(|station| (station, 7)).into_iter().collect(),
            progress: ClaimProgress::default(),
            has_unindexed_packs: false,
            old_until: OLD_UNTIL,
        };
        state.progress.set_loss(*loss);
        let state = Arc::new(state);
        horizons.add_state(*author, &state, &mut progress);
        horizons.count_state(*author, &state, *lacking);
    }
    horizons.review_progress(VIEW, &mut progress);
    horizons.compute_bounds(VIEW, &progress, LIMITS).map(|bounds| (bounds.since, bounds.basis.unheard_stations))
}

#[test]
fn old_headers_make_their_holder_unheard_unless_that_stops_the_claims() {
    let whole = (PEERS[1], HeaderLoss::None, HeaderLoss::None);
    for (loss, lacking) in [(HeaderLoss::None, HeaderLoss::History), (HeaderLoss::History, HeaderLoss::None)] {
        let shallow = (PEERS[0], loss, lacking);
        assert_eq!(compute_claim(HeaderLoss::None, &[shallow, whole]), Some((UNLIMITED_SINCE, vec![1])));
        assert_eq!(compute_claim(HeaderLoss::None, &[shallow]), Some((OLD_UNTIL, vec![2])));
    }
}

#[test]
fn wiped_station_lacks_history_until_it_has_the_old_headers_of_every_other() {
    let whole = (PEERS[1], HeaderLoss::None, HeaderLoss::None);
    let claim_beside = |lacking| compute_claim(HeaderLoss::All, &[(PEERS[0], HeaderLoss::None, lacking), whole]);
    assert_eq!(compute_claim(HeaderLoss::All, &[whole]), None);
    assert_eq!(claim_beside(HeaderLoss::History), Some((OLD_UNTIL, vec![])));
    assert_eq!(claim_beside(HeaderLoss::None), Some((UNLIMITED_SINCE, vec![])));
}
