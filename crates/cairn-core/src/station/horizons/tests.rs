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
    first_disk_limit: None,
    has_unindexed_packs: false,
    max_unheard_count: 1,
    others: &OTHERS,
};

const fn create_station(id: NodeId) -> OtherStation {
    OtherStation { id, admission_limit: None, is_admitted: true, is_first_disk: false, revocation_number: None }
}

fn create_state(loss: HeaderLoss) -> StateFacts {
    let mut progress = ClaimProgress::default();
    progress.set_loss(loss);
    StateFacts {
        horizon: Horizon { state_at: NOW, due_at: NOW },
        incarnations: [OWN, PEERS[0], PEERS[1]].map(|station| (station, 7)).into_iter().collect(),
        progress,
        lists_starts: true,
        has_unindexed_packs: false,
        old_until: OLD_UNTIL,
    }
}

/// Each of `states` is an author, its loss, and what this station lacks of its state. Returns `since` and the unheard stations.
fn compute_claim(own_loss: HeaderLoss, states: &[(NodeId, HeaderLoss, HeaderLoss)]) -> Option<(Timestamp, Vec<u32>)> {
    let (mut horizons, mut progress) = (Horizons::default(), ClaimProgress::default());
    progress.set_loss(own_loss);
    for (author, loss, lacking) in states {
        let state = Arc::new(create_state(*loss));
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

#[test]
fn station_that_silent_or_revoked_ones_may_have_admitted_is_unheard() {
    for (revocation_number, admission_limit, max_unheard_count, has_claim) in
        [(Some(1), 1, 1, false), (None, 1, 2, false), (None, 2, 2, true), (None, 1, 3, true)]
    {
        let [first, second] = [3, 4].map(|index| OtherStation { revocation_number, ..create_station(NodeId(index)) });
        let later = OtherStation { admission_limit: Some(admission_limit), ..create_station(NodeId(5)) };
        let view = StationView { others: &[OTHERS[0], first, second, later], max_unheard_count, ..VIEW };
        let (mut horizons, mut progress) = (Horizons::default(), ClaimProgress::default());
        let state = Arc::new(create_state(HeaderLoss::None));
        horizons.add_state(PEERS[0], &state, &mut progress);
        horizons.count_state(PEERS[0], &state, HeaderLoss::None);
        horizons.review_progress(view, &mut progress);
        let bounds = horizons.compute_bounds(view, &progress, LIMITS);
        assert_eq!(bounds.is_some(), has_claim, "{revocation_number:?}, {admission_limit}, {max_unheard_count}");
    }
}
