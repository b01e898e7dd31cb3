//! Through which time a station may claim, given the [states](super::state) of the others. docs/claims.md has the rules for users.
//!
//! **If a claim reaches time T, this station has the header of every hazard that was saved before T,** unless each station that
//! receipted it is named as unheard or was rolled back unnoticed, or every station that had the header has lost it.
//!
//! A saved hazard is on two stations, so the states of all stations but one cover it. That holds only while no station that
//! counts as heard has forgotten a header, and no station that signs receipts is unknown:
//!
//! | Rule | Enforced in |
//! | --- | --- |
//! | A state *counts* once this station has every header that it lists. Its time is then its author's *horizon*, after which that is *unheard*. | [`Horizons::count_state`] |
//! | A claim ends at the latest time at which at most `max_unheard_stations` are unheard. | [`Horizons::compute_bounds`] |
//! | After a start, there is no claim until a state counts that names the new incarnation. | [`Horizons::review_progress`] |
//! | A station with a loss is unheard until it has counted a *snapshot*: a state of every other member, each later than every loss among them. A revoked station is unheard until a snapshot under its revocation. | [`Horizons::find_snapshot`] |
//! | A station of the first deployment is a *member*. A later one is from when it is known to have run, and signs receipts only once so many members know this that every claim hears one of them. So does one whose revocation is undone. | [`Horizons::may_admit`] |
//!
//! Each rule applies at two depths: to all headers, and to those within the retention. A claim that needs the second says
//! `lacks_history`. Horizons are not stored, so a start leaves every other station unheard.

#[cfg(test)]
mod exploration;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::completeness::{ClaimBasis, ClaimBounds, UNLIMITED_SINCE};
use cairn_model::fleet::NodeId;
use smallvec::SmallVec;

use crate::durability::archive::{ClaimProgress, HeaderLoss};

/// The most that a count may leave out, by index of a depth.
const DEPTHS: [HeaderLoss; 2] = [HeaderLoss::None, HeaderLoss::History];
const WHOLE: usize = 0;
const RECENT: usize = 1;

/// One value per station. Each tick builds several, which allocate nothing in a fleet of the usual size.
pub type PerStation<T> = SmallVec<[T; 16]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Horizon {
    /// The time of the state, by this station's clock.
    pub state_at: Timestamp,
    /// The plan explains that no later state has arrived until this time. Only the status uses it.
    pub due_at: Timestamp,
}

impl Horizon {
    const NONE: Self = Self { state_at: Timestamp::MIN, due_at: Timestamp::MIN };
    const UNLIMITED: Self = Self { state_at: Timestamp::MAX, due_at: Timestamp::MAX };
}

/// What a state says, apart from its aliases.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct StateFacts {
    pub horizon: Horizon,
    /// The author's own incarnation, and those that the state is later than.
    pub incarnations: PerStation<(NodeId, u32)>,
    pub progress: ClaimProgress,
    /// Whether `progress` has every later station that the author knows to have run. Release 0.5.0 lists none.
    pub lists_starts: bool,
    /// The author's object store may have more than the state lists.
    pub has_unindexed_packs: bool,
    /// No header that the author holds or lacks outside the retention was captured later.
    pub old_until: Timestamp,
}

impl StateFacts {
    fn has_loss(&self) -> bool {
        self.progress.get_loss() == HeaderLoss::All
    }

    fn names_incarnation(&self, station: NodeId, incarnation: u32) -> bool {
        self.incarnations.contains(&(station, incarnation))
    }

    fn find_incarnation(&self, station: NodeId) -> Option<u32> {
        self.incarnations.iter().find(|(named, _)| *named == station).map(|(_, incarnation)| *incarnation)
    }
}

/// Another station of the manifest.
#[derive(Clone, Copy, Debug)]
pub struct OtherStation {
    pub id: NodeId,
    /// See [`cairn_model::fleet::Fleet::later_stations`].
    pub admission_limit: Option<usize>,
    pub is_admitted: bool,
    /// It is a later station, and knows of no earlier disk or loss of its own.
    pub is_first_disk: bool,
    pub revocation_number: Option<u64>,
}

impl OtherStation {
    pub fn is_later(&self) -> bool {
        self.admission_limit.is_some()
    }
}

/// This station and its manifest.
#[derive(Clone, Copy)]
pub struct StationView<'a> {
    pub id: NodeId,
    pub incarnation: u32,
    /// Its [`OtherStation::admission_limit`], while it knows of no earlier disk or loss of its own.
    pub first_disk_limit: Option<usize>,
    pub has_unindexed_packs: bool,
    pub max_unheard_count: usize,
    pub others: &'a [OtherStation],
}

impl StationView<'_> {
    fn iter_unrevoked(&self) -> impl Iterator<Item = &OtherStation> {
        self.others.iter().filter(|station| station.revocation_number.is_none())
    }

    /// Returns the stations that may have signed receipts, revoked or not.
    fn iter_counted(&self, progress: &ClaimProgress) -> impl Iterator<Item = &OtherStation> {
        self.others.iter().filter(|station| !station.is_later() || progress.has_started(station.id))
    }

    /// Returns the unrevoked later stations that are not known to have run, each with its admission limit.
    fn iter_unstarted(&self, progress: &ClaimProgress) -> impl Iterator<Item = (NodeId, usize)> {
        let unstarted = self.iter_unrevoked().filter(|station| !progress.has_started(station.id));
        unstarted.filter_map(|station| Some((station.id, station.admission_limit?)))
    }

    fn list_members(&self, progress: &ClaimProgress) -> PerStation<NodeId> {
        let members = self.iter_counted(progress).filter(|station| station.revocation_number.is_none());
        members.map(|station| station.id).collect()
    }

    fn iter_revocations(&self) -> impl Iterator<Item = (NodeId, u64)> {
        self.others.iter().filter_map(|station| Some((station.id, station.revocation_number?)))
    }
}

/// The periods that an evaluation depends on.
#[derive(Clone, Copy)]
pub struct HorizonLimits {
    pub now: Timestamp,
    /// A station whose horizon lags by at most this much is merely between two states.
    pub grace_ms: i64,
    /// Old headers hold a claim back for this long. After that, they raise its `since`.
    pub max_history_wait_ms: i64,
    /// No header that this station keeps outside the retention was captured later.
    pub old_until: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Peer {
    /// The latest state to arrive, whether it counts or not.
    newest: Option<Arc<StateFacts>>,
    /// By depth: the latest state that counts.
    counted: [Option<Arc<StateFacts>>; 2],
    /// By depth: of the newest such state whose author had no loss at that depth.
    horizons: [Horizon; 2],
}

impl Default for Peer {
    fn default() -> Self {
        Self { newest: None, counted: [None, None], horizons: [Horizon::NONE; 2] }
    }
}

/// Every state here is under this station's revocations, and under no later manifest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Horizons {
    peers: BTreeMap<NodeId, Peer>,
    has_compared: bool,
}

/// The horizons at one depth, and the time through which they permit a claim.
struct Evaluation {
    depth: usize,
    horizons: PerStation<(NodeId, Horizon)>,
    latest: Timestamp,
}

impl Horizons {
    /// Forgets every state. A comparison since the start still counts: it would have revealed a rollback.
    pub fn clear_states(&mut self) {
        self.peers.clear();
    }

    /// Notes the arrival of a state of `station`.
    pub fn add_state(&mut self, station: NodeId, state: &Arc<StateFacts>, progress: &mut ClaimProgress) {
        progress.insert_started(state.progress.iter_started());
        if state.has_loss() {
            self.withdraw_horizons(station);
        }
        self.peers.entry(station).or_default().newest = Some(state.clone());
    }

    /// Makes `station` unheard at every time, because it may have signed its earlier states on a disk that was rolled back.
    pub fn withdraw_horizons(&mut self, station: NodeId) {
        if let Some(peer) = self.peers.get_mut(&station) {
            peer.horizons = [Horizon::NONE; 2];
        }
    }

    /// Notes that this station lacks at most `lacking` of the headers that an added state of `station` lists.
    pub fn count_state(&mut self, station: NodeId, state: &Arc<StateFacts>, lacking: HeaderLoss) {
        let peer = self.peers.get_mut(&station).expect("add_state precedes count_state");
        let is_withdrawn = peer.newest.as_deref().is_some_and(StateFacts::has_loss);
        for depth in [WHOLE, RECENT].into_iter().filter(|depth| lacking <= DEPTHS[*depth]) {
            peer.counted[depth] = Some(state.clone());
            if state.progress.get_loss() <= DEPTHS[depth] && !is_withdrawn {
                peer.horizons[depth] = peer.horizons[depth].max(state.horizon);
            }
        }
        debug_assert!(peer.horizons[WHOLE] <= peer.horizons[RECENT]);
    }

    fn find_counted(&self, station: NodeId, depth: usize) -> Option<&StateFacts> {
        self.peers.get(&station)?.counted[depth].as_deref()
    }

    /// Returns the newest state of `station` if it is later than this station's start.
    fn find_later_state(&self, view: StationView, station: NodeId) -> Option<&StateFacts> {
        self.peers.get(&station)?.newest.as_deref().filter(|state| state.names_incarnation(view.id, view.incarnation))
    }

    /// Returns counted states that together list every header which some unrevoked station has kept since the latest loss.
    ///
    /// A state from before another station's loss could miss a header that this one handed over just before it. So each
    /// state must name the incarnation of every station that has a loss.
    fn find_snapshot(
        &self,
        view: StationView,
        progress: &ClaimProgress,
        depth: usize,
    ) -> Option<PerStation<(NodeId, &StateFacts)>> {
        let collect_states = |stations: PerStation<NodeId>| -> Option<PerStation<_>> {
            stations.into_iter().map(|station| Some((station, self.find_counted(station, depth)?))).collect()
        };
        let mut states = collect_states(view.list_members(progress))?;
        let has_own_loss = progress.get_loss() == HeaderLoss::All;
        let loss_count = states.iter().filter(|(_, state)| state.has_loss()).count() + usize::from(has_own_loss);
        let is_unsettled = |station: &&OtherStation| {
            station.revocation_number.is_some_and(|it| progress.find_unsettled(station.id, it) == HeaderLoss::All)
        };
        if loss_count + view.iter_counted(progress).filter(is_unsettled).count() > 1
            || loss_count > states.len()
            || !states.iter().all(|(_, state)| state.lists_starts)
        {
            // All that knew of the start of some later station may have forgotten it, or be revoked.
            states = collect_states(view.iter_unrevoked().map(|station| station.id).collect())?;
        }
        // What two stations have lost may be in the packs of either.
        let has_hidden_packs = states.iter().any(|(_, state)| {
            state.has_loss() && (state.has_unindexed_packs || (has_own_loss && view.has_unindexed_packs))
        });
        let is_named = |station: NodeId, incarnation: Option<u32>| {
            incarnation.is_some_and(|it| states.iter().all(|(_, state)| state.names_incarnation(station, it)))
        };
        let mut damaged = states.iter().filter(|(_, state)| state.progress.get_loss() != HeaderLoss::None);
        let is_consistent = damaged.all(|(station, state)| is_named(*station, state.find_incarnation(*station)))
            && (progress.get_loss() == HeaderLoss::None || is_named(view.id, Some(view.incarnation)));
        (is_consistent && !has_hidden_packs).then_some(states)
    }

    /// Returns whether this later station has never been admitted on another disk, and so has lost nothing. One of the
    /// stations that admitted it would hold the record of that disk, and name no incarnation until this one knows of it.
    ///
    /// Stations that are enrolled together pass this test together: none of them had a part in admitting the first.
    fn confirms_first_disk(&self, view: StationView, progress: &ClaimProgress) -> bool {
        let find_state = |station: &OtherStation| self.find_later_state(view, station.id);
        let heard = PerStation::from_iter(view.iter_unrevoked().filter_map(find_state).filter(|it| !it.has_loss()));
        let is_covered = |station: &&OtherStation| match (station.revocation_number, find_state(station)) {
            (Some(number), _) => progress.find_unsettled(station.id, number) < HeaderLoss::All,
            (None, Some(state)) if state.has_loss() => {
                let incarnation = state.find_incarnation(station.id).filter(|_| station.is_first_disk);
                incarnation.is_some_and(|it| heard.iter().all(|other| other.names_incarnation(station.id, it)))
            }
            (None, state) => state.is_some(),
        };
        let unheard_count = view.iter_counted(progress).filter(|station| !is_covered(station)).count();
        !heard.is_empty() && view.first_disk_limit.is_some_and(|limit| unheard_count <= limit)
    }

    /// Returns whether this later or readmitted station may begin to sign receipts: no station can claim without knowing that it has run.
    pub fn may_admit(&self, view: StationView, progress: &ClaimProgress) -> bool {
        let find_state = |station: NodeId| self.find_later_state(view, station);
        let witnesses = view.iter_unrevoked().filter(|station| station.is_admitted && find_state(station.id).is_some());
        let members = view.list_members(progress);
        // Only a station without a loss knows all the members.
        let has_all_members = members.iter().all(|station| find_state(*station).is_some())
            && members.iter().any(|station| find_state(*station).is_some_and(|state| !state.has_loss()));
        witnesses.count() > view.max_unheard_count
            || has_all_members
            || view.iter_unrevoked().all(|station| find_state(station.id).is_some())
    }

    /// Repairs this station's loss and settles revocations, as far as the counted states allow.
    pub fn review_progress(&mut self, view: StationView, progress: &mut ClaimProgress) {
        let mut counted = self.peers.values().filter_map(|peer| peer.counted[RECENT].as_ref());
        self.has_compared = self.has_compared || counted.any(|it| it.names_incarnation(view.id, view.incarnation));
        for (depth, remaining) in DEPTHS.into_iter().enumerate() {
            // Whoever has the headers of a state has those by which its author has settled a revocation.
            for state in view.iter_unrevoked().filter_map(|station| self.find_counted(station.id, depth)) {
                for (station, number) in view.iter_revocations() {
                    let remaining = remaining.max(state.progress.find_unsettled(station, number));
                    if progress.settle_revocation(station, number, remaining) {
                        progress.old_until = progress.old_until.max(Some(state.old_until));
                    }
                }
            }
            let mut revocations = view.iter_revocations();
            let is_needed = progress.get_loss() > remaining
                || revocations.any(|(station, number)| progress.find_unsettled(station, number) > remaining);
            if is_needed && let Some(states) = self.find_snapshot(view, progress, depth) {
                progress.set_loss(progress.get_loss().min(remaining));
                for (station, number) in view.iter_revocations() {
                    progress.settle_revocation(station, number, remaining);
                }
                progress.old_until = progress.old_until.max(states.iter().map(|(_, state)| state.old_until).max());
            }
        }
        if progress.get_loss() != HeaderLoss::None && self.confirms_first_disk(view, progress) {
            progress.set_loss(HeaderLoss::None);
        }
        progress.old_until = progress.old_until.filter(|_| progress.lacks_history());
    }

    fn evaluate_depth(
        &self,
        view: StationView,
        progress: &ClaimProgress,
        limits: HorizonLimits,
        depth: usize,
    ) -> Evaluation {
        let is_complete = progress.get_loss() <= DEPTHS[depth];
        let mut horizons =
            PerStation::from_iter([(view.id, if is_complete { Horizon::UNLIMITED } else { Horizon::NONE })]);
        let mut running_times = PerStation::new();
        for station in view.iter_counted(progress) {
            match (station.revocation_number, self.peers.get(&station.id)) {
                (Some(number), _) if progress.find_unsettled(station.id, number) <= DEPTHS[depth] => {}
                (Some(_), _) | (None, None) => horizons.push((station.id, Horizon::NONE)),
                (None, Some(peer)) => {
                    horizons.push((station.id, peer.horizons[depth]));
                    let is_running = peer.newest.as_ref().is_some_and(|state| {
                        state.progress.get_loss() <= DEPTHS[depth]
                            && state.horizon.state_at >= limits.now - limits.grace_ms
                    });
                    running_times.extend(is_running.then_some(peer.horizons[depth].state_at));
                }
            }
        }
        // A station may have been admitted unnoticed once more are unheard than its admission allowed for.
        let counted_count = horizons.len();
        for (station, admission_limit) in view.iter_unstarted(progress) {
            let mut witnessed = PerStation::from_iter(horizons[..counted_count].iter().map(|(witness, horizon)| {
                if self.find_counted(*witness, depth).is_none_or(|it| it.lists_starts) {
                    *horizon
                } else {
                    Horizon::NONE
                }
            }));
            witnessed.sort_unstable();
            horizons.push((station, witnessed[admission_limit.min(counted_count - 1)]));
        }
        horizons.sort_unstable_by_key(|(station, horizon)| (horizon.state_at, *station));
        running_times.sort_unstable();
        let latest = horizons[view.max_unheard_count.min(horizons.len() - 1)].1.state_at.min(limits.now);
        // A higher `max_unheard_count` excuses silence, and not a header that two running stations may have saved.
        Evaluation { depth, horizons, latest: running_times.get(1).map_or(latest, |time| latest.min(*time)) }
    }

    /// A missing old header makes its holder unheard, unless that holds the claims back for too long.
    fn choose_depth(&self, view: StationView, progress: &ClaimProgress, limits: HorizonLimits) -> Evaluation {
        let [whole, recent] = [WHOLE, RECENT].map(|depth| self.evaluate_depth(view, progress, limits, depth));
        if recent.latest > whole.latest.saturating_add(limits.max_history_wait_ms) { recent } else { whole }
    }

    /// Returns the stations whose states are overdue, ascending. This one is among them while it has a loss.
    pub fn list_unheard(&self, view: StationView, progress: &ClaimProgress, limits: HorizonLimits) -> Vec<NodeId> {
        let horizons = self.choose_depth(view, progress, limits).horizons.into_iter();
        let overdue = horizons.filter(|(_, horizon)| horizon.due_at < limits.now - limits.grace_ms);
        let mut stations = Vec::from_iter(overdue.map(|(station, _)| station));
        stations.sort_unstable();
        stations
    }

    /// Returns what this station may claim, if anything.
    pub fn compute_bounds(
        &self,
        view: StationView,
        progress: &ClaimProgress,
        limits: HorizonLimits,
    ) -> Option<ClaimBounds> {
        let Evaluation { depth, horizons, latest } = self.choose_depth(view, progress, limits);
        if latest == Timestamp::MIN || !(self.has_compared || view.list_members(progress).is_empty()) {
            return None;
        }
        // Otherwise every claim would name the station whose state happens to be the oldest.
        let first_heard = horizons.iter().map(|(_, it)| it.state_at).find(|time| *time >= latest - limits.grace_ms)?;
        let through = if first_heard == Timestamp::MAX { first_heard } else { first_heard.min(latest) };
        let unheard = horizons.iter().filter(|(_, horizon)| horizon.state_at < through);
        let mut unheard_stations = Vec::from_iter(unheard.map(|(station, _)| u32::from(station.0)));
        unheard_stations.sort_unstable();
        assert!(unheard_stations.len() <= view.max_unheard_count && unheard_stations.len() < horizons.len());
        let shallow_peers = self.peers.values().filter(|peer| peer.horizons[WHOLE].state_at < through);
        let heard_peers = shallow_peers.filter(|peer| peer.horizons[RECENT].state_at >= through);
        let old_times = heard_peers.filter_map(|peer| Some(peer.counted[RECENT].as_ref()?.old_until));
        let old_until = old_times.chain(progress.old_until).fold(limits.old_until, Timestamp::max);
        let since = if depth == WHOLE { UNLIMITED_SINCE } else { old_until };
        Some(ClaimBounds { since, through, basis: ClaimBasis { unheard_stations, ..ClaimBasis::default() } })
    }
}
