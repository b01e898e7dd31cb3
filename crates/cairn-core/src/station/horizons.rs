//! Through which time a station may claim, given the [states](super::state) that it has received from the others.
//!
//! A saved hazard is on two stations, so the states of all stations but one cover it. A state counts once this station
//! has the header of everything that it lists. Its *horizon* is its time, plus the delay that the plan explains. A station
//! is *unheard* after the horizon of its newest counted state, and a claim ends at the latest time at which at most
//! `max_unheard_stations` are unheard. Horizons are not stored, so a start leaves every other station unheard.
//!
//! | Situation | Effect |
//! | --- | --- |
//! | Another station has a later manifest | That one is unheard until this one has every page. |
//! | Another station runs 0.4.0 | Its receipts stand for its state. Without a direct link, they count every 10 minutes. |
//! | It lacks headers older than the retention, as after a new disk or a long absence | Its claims say `lacks_history`. It fetches those headers over terrestrial links ahead of their payloads, while both tables are under half full. Otherwise it waits for the payloads. A satellite prefers another claim that is up to two cycles older. |
//!
//! A station publishes its state every 10 to 60 s. The plan's delay is at most 8 cycles. A claim ends up to two states
//! earlier if fewer stations were unheard then.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::completeness::{ClaimBasis, ClaimBounds, UNLIMITED_SINCE};
use cairn_model::fleet::NodeId;
use smallvec::SmallVec;

use crate::durability::archive::{CountedStates, HeaderLoss, HeardSet, StateScope};
use crate::timer::has_elapsed;

/// Bounds the states of one station that wait for headers.
const MAX_WAITING_STATE_COUNT: usize = 8;

/// One value per station. Each tick builds several, which allocate nothing in a fleet of the usual size.
pub type PerStation<T> = SmallVec<[T; 16]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Horizon {
    /// The time of the state, by this station's clock.
    pub state_at: Timestamp,
    pub until: Timestamp,
}

impl Horizon {
    const NONE: Self = Self { state_at: Timestamp::MIN, until: Timestamp::MIN };
    const UNLIMITED: Self = Self { state_at: Timestamp::MAX, until: Timestamp::MAX };
}

/// A state of another station, less what this one has been found to have.
pub struct WaitingState {
    pub horizon: Horizon,
    /// Whether terrestrial links joined the two stations when the state arrived.
    pub is_connected: bool,
    pub manifest_number: u64,
    pub heard_set: HeardSet,
    pub relayed_sets: Vec<HeardSet>,
    pub scope: StateScope,
    /// What the author may lack, and the same without the repairs that are still provisional.
    pub loss: HeaderLoss,
    pub confirmed_loss: HeaderLoss,
    /// The author's object store may have more than the state lists.
    pub has_unindexed_packs: bool,
    pub recent: AliasSet,
    pub old: AliasSet,
    /// Whether the author has retired streams that this station may lack. They count as old.
    pub has_unlisted_streams: bool,
    /// No old observation was captured later.
    pub old_until: Timestamp,
}

impl WaitingState {
    /// Returns a state that lists nothing.
    pub fn new(horizon: Horizon, loss: HeaderLoss, heard_set: HeardSet) -> Self {
        Self {
            horizon,
            is_connected: false,
            manifest_number: 0,
            heard_set,
            relayed_sets: Vec::new(),
            scope: StateScope::default(),
            loss,
            confirmed_loss: loss,
            has_unindexed_packs: false,
            recent: AliasSet::new(),
            old: AliasSet::new(),
            has_unlisted_streams: false,
            old_until: horizon.state_at,
        }
    }

    fn lacks_history(&self) -> bool {
        self.has_unlisted_streams || !self.old.is_empty()
    }
}

/// The periods and settings that an evaluation depends on.
#[derive(Clone, Copy)]
pub struct HorizonLimits {
    pub now: Timestamp,
    pub max_unheard_count: usize,
    /// A station whose horizon lags by at most this much is merely between two states.
    pub grace_ms: i64,
    /// Old headers hold a claim back for this long. After that, they raise its `since`.
    pub max_history_wait_ms: i64,
}

/// What another station's counted states from after this one's start account for, in ascending order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum LaterState {
    None,
    /// All that its author still holds after a loss.
    AfterLoss,
    /// All that its author has saved.
    WithoutLoss,
}

struct Peer {
    /// Oldest first.
    waiting: VecDeque<WaitingState>,
    /// When the oldest of `waiting` last came closer to being counted.
    progressed_at: Timestamp,
    /// Of the newest state without a loss, whether it counts or not.
    newest: Horizon,
    /// Of the newest state without a loss whose recent headers this station has, and whose old ones too.
    recent: Horizon,
    whole: Horizon,
    /// What this station may lack of the peer's states since its own start, whatever the peer has lost.
    uncompared: HeaderLoss,
    /// The same, or the peer's own confirmed loss if that is more; and since when that has been below [`HeaderLoss::All`].
    unrepaired: HeaderLoss,
    repaired_at: Timestamp,
    /// Of its newest state, with a loss or without.
    heard_until: Timestamp,
    has_loss: bool,
    is_connected: bool,
    later_state: LaterState,
}

impl Default for Peer {
    fn default() -> Self {
        let (newest, recent, whole) = (Horizon::NONE, Horizon::NONE, Horizon::NONE);
        let (uncompared, unrepaired) = (HeaderLoss::All, HeaderLoss::All);
        Self {
            waiting: VecDeque::new(),
            progressed_at: 0,
            newest,
            recent,
            whole,
            uncompared,
            unrepaired,
            repaired_at: 0,
            heard_until: Timestamp::MIN,
            has_loss: false,
            is_connected: false,
            later_state: LaterState::None,
        }
    }
}

impl Peer {
    fn is_running(&self, limits: HorizonLimits) -> bool {
        self.newest.until >= limits.now - limits.grace_ms
    }

    /// Returns the latest capture among the old headers that this station has waited for too long.
    fn find_overdue_history(&self, limits: HorizonLimits) -> Option<Timestamp> {
        let overdue_at = self.whole.state_at.saturating_add(limits.max_history_wait_ms);
        let overdue = self.waiting.iter().filter(|state| state.lacks_history() && state.horizon.state_at > overdue_at);
        overdue.map(|state| state.old_until).max()
    }

    fn get_horizon(&self, limits: HorizonLimits) -> Horizon {
        if self.find_overdue_history(limits).is_some() { self.recent } else { self.whole }
    }
}

pub struct Horizons {
    /// A state is a comparison since the start only if its horizon reaches this time.
    started_at: Timestamp,
    has_compared: bool,
    peers: BTreeMap<NodeId, Peer>,
    /// See [`Self::confirm_repairs`].
    unrepaired: HeaderLoss,
    /// See [`Self::check_partners`].
    awaits_partner: bool,
}

impl Horizons {
    pub fn new(started_at: Timestamp) -> Self {
        Self {
            started_at,
            has_compared: false,
            peers: BTreeMap::new(),
            unrepaired: HeaderLoss::All,
            awaits_partner: true,
        }
    }

    /// Returns the successor that has no horizons. A comparison since the start still counts: it would have revealed a rollback.
    pub fn restart(&self, now: Timestamp) -> Self {
        Self { has_compared: self.has_compared, ..Self::new(now) }
    }

    /// Takes the other unrevoked stations.
    pub fn set_stations(&mut self, stations: &[NodeId]) {
        self.peers.retain(|station, _| stations.contains(station));
        stations.iter().for_each(|station| _ = self.peers.entry(*station).or_default());
    }

    /// Notes that `station` has `loss`, which its states so far may have hidden.
    pub fn record_loss(&mut self, station: NodeId, loss: HeaderLoss) {
        let Some(peer) = self.peers.get_mut(&station) else { return };
        peer.unrepaired = peer.unrepaired.max(loss);
        peer.waiting.iter_mut().for_each(|state| state.confirmed_loss = state.confirmed_loss.max(loss));
    }

    pub fn add_state(&mut self, station: NodeId, state: WaitingState, now: Timestamp) {
        self.record_loss(station, state.confirmed_loss);
        let peer = self.peers.entry(station).or_default();
        (peer.has_loss, peer.is_connected) = (state.loss == HeaderLoss::All, state.is_connected);
        peer.heard_until = peer.heard_until.max(state.horizon.until);
        let Peer { waiting, progressed_at, newest, .. } = peer;
        if state.loss < HeaderLoss::All {
            *newest = state.horizon.max(*newest);
        }
        if waiting.is_empty() {
            *progressed_at = now;
        }
        waiting.push_back(state);
        if waiting.len() > MAX_WAITING_STATE_COUNT {
            // Even spacing lets the horizon advance however long headers take, and past a state that can never count.
            let get_time = |index: usize| waiting[index].horizon.state_at;
            let densest = (1..waiting.len() - 1).min_by_key(|index| get_time(index + 1) - get_time(index - 1));
            waiting.remove(densest.expect("MAX_WAITING_STATE_COUNT is at least 2"));
        }
    }

    pub fn has_waiting_states(&self) -> bool {
        self.peers.values().any(|peer| !peer.waiting.is_empty())
    }

    /// Notes the retired streams whose headers this station got while they were live. A full one never gets their payloads.
    pub fn excuse_retired(&mut self, counted: &CountedStates, cycle_ms: i64) {
        for (station, peer) in &mut self.peers {
            for state in peer.waiting.iter_mut().filter(|state| state.has_unlisted_streams) {
                state.has_unlisted_streams = !counted.covers_retired(*station, state.scope, cycle_ms);
            }
        }
    }

    /// Advances the horizons. `remove_known` removes from a set what this station has, and returns false if it cannot yet
    /// tell that of the rest. Returns the states without a loss of which it now has every header, the old ones too.
    pub fn count_states(
        &mut self,
        mut remove_known: impl FnMut(&mut AliasSet) -> bool,
        manifest_number: u64,
        now: Timestamp,
    ) -> Vec<WaitingState> {
        let mut whole_states = Vec::new();
        for peer in self.peers.values_mut() {
            let mut counted_count = 0;
            for (index, state) in peer.waiting.iter_mut().enumerate() {
                let previous_count = state.recent.len() + state.old.len();
                let [_, is_history_known] = [&mut state.recent, &mut state.old].map(&mut remove_known);
                if index == 0 && state.recent.len() + state.old.len() < previous_count {
                    peer.progressed_at = now;
                }
                if !state.recent.is_empty() || !is_history_known || state.manifest_number > manifest_number {
                    continue;
                }
                let lacking = if state.lacks_history() { HeaderLoss::History } else { HeaderLoss::None };
                let lag_ms = state.scope.signed_at.saturating_sub(state.scope.covered_at);
                if state.horizon.state_at.saturating_add(lag_ms) >= self.started_at {
                    peer.later_state = peer.later_state.max(match (state.loss, state.has_unindexed_packs) {
                        (HeaderLoss::All, true) => LaterState::None,
                        (HeaderLoss::All, false) => LaterState::AfterLoss,
                        _ => LaterState::WithoutLoss,
                    });
                }
                if state.horizon.until >= self.started_at {
                    self.has_compared = true;
                    peer.uncompared =
                        if state.has_unindexed_packs { peer.uncompared } else { peer.uncompared.min(lacking) };
                    peer.repaired_at = if peer.unrepaired == HeaderLoss::All { now } else { peer.repaired_at };
                    peer.unrepaired = peer.unrepaired.min(lacking.max(state.confirmed_loss));
                }
                if state.loss < HeaderLoss::All {
                    peer.recent = peer.recent.max(state.horizon);
                    peer.whole = if state.lacks_history() { peer.whole } else { peer.whole.max(state.horizon) };
                }
                counted_count = if state.lacks_history() { counted_count } else { index + 1 };
            }
            if counted_count > 0 {
                whole_states.extend(peer.waiting.drain(..counted_count).filter(|it| it.loss < HeaderLoss::All));
                peer.progressed_at = now;
            }
        }
        whole_states
    }

    /// Returns the stations that this one hears. The end of a terrestrial route counts at once.
    pub fn list_heard(&self, is_connected: impl Fn(NodeId) -> bool, limits: HorizonLimits) -> PerStation<NodeId> {
        let is_heard = |(station, peer): &(&NodeId, &Peer)| {
            is_connected(**station) || (!peer.is_connected && peer.heard_until >= limits.now - limits.grace_ms)
        };
        self.peers.iter().filter(is_heard).map(|(station, _)| *station).collect()
    }

    /// Returns the stations whose [`HeardSet`]s no present state replaces: those that are not `heard`, or have a loss.
    pub fn list_relayed(&self, heard: &[NodeId]) -> PerStation<NodeId> {
        let relayed = self.peers.iter().filter(|(station, peer)| peer.has_loss || !heard.contains(station));
        relayed.map(|(station, _)| *station).collect()
    }

    /// Defers every repair of the station `own` while it lacks the headers of a *partner*: a station with which it may have
    /// saved hazards that no third has. What a partner has lost too may be in this station's unindexed packs.
    /// `hold_sole_copy` returns whether receipts show such a hazard on one of the given stations, whatever their sets say.
    pub fn check_partners(
        &mut self,
        own: NodeId,
        has_unindexed_packs: bool,
        counted: &CountedStates,
        hold_sole_copy: impl FnOnce(&[NodeId]) -> bool,
        now: Timestamp,
    ) {
        let required = if has_unindexed_packs { LaterState::WithoutLoss } else { LaterState::AfterLoss };
        let uncounted = self.peers.iter().filter(|(_, peer)| peer.later_state < required);
        let uncounted = PerStation::from_iter(uncounted.map(|(station, _)| *station));
        self.awaits_partner = uncounted.iter().any(|station| !counted.are_separated(own, *station))
            || (!uncounted.is_empty() && hold_sole_copy(&uncounted));
        if self.awaits_partner {
            self.reopen_repairs(now);
        }
    }

    /// Returns the most that a loss of this station can hide: nothing once it has the headers of a station without a loss.
    /// That is provisional, because the other station may yet learn of a rollback.
    pub fn get_provisional_loss(&self) -> HeaderLoss {
        let repairs = self.peers.values().filter(|_| !self.awaits_partner);
        repairs.map(|peer| peer.unrepaired).fold(HeaderLoss::All, HeaderLoss::min)
    }

    /// As [`Self::get_provisional_loss`], for the repairs that have stood for `duration_ms`. Only a confirmed
    /// repair can repair another station, so no two confirm each other.
    pub fn confirm_repairs(&mut self, now: Timestamp, duration_ms: i64) -> HeaderLoss {
        let lasting = self.peers.values().filter(|peer| has_elapsed(now, peer.repaired_at, duration_ms));
        self.unrepaired = lasting.map(|peer| peer.unrepaired).fold(self.unrepaired, HeaderLoss::min);
        self.unrepaired
    }

    /// Makes the repairs provisional again, after news of a rollback. That news may be about to reach the others too.
    pub fn reopen_repairs(&mut self, now: Timestamp) {
        self.unrepaired = HeaderLoss::All;
        self.peers.values_mut().for_each(|peer| peer.repaired_at = now);
    }

    /// Returns the most that this station may lack of any other's headers. If that is nothing, no loss of its own matters,
    /// which is how the stations of a new fleet begin to claim. A partner's state from before the start does not show that.
    pub fn get_uncompared(&self) -> HeaderLoss {
        if self.awaits_partner {
            return HeaderLoss::All;
        }
        self.peers.values().map(|peer| peer.uncompared).max().unwrap_or(HeaderLoss::None)
    }

    /// Returns the running stations whose headers have stopped arriving for `timeout_ms`, and all that this one lacks of them.
    pub fn find_stalled(&self, limits: HorizonLimits, timeout_ms: i64) -> (Vec<NodeId>, AliasSet) {
        let (mut stations, mut lacking) = (Vec::new(), AliasSet::new());
        for (station, peer) in &self.peers {
            let (Some(oldest), Some(newest)) = (peer.waiting.front(), peer.waiting.back()) else { continue };
            if newest.horizon.until >= limits.now - limits.grace_ms
                && has_elapsed(limits.now, peer.progressed_at, timeout_ms)
            {
                stations.push(*station);
                lacking.insert_all(&oldest.recent);
                lacking.insert_all(&newest.old);
            }
        }
        (stations, lacking)
    }

    fn list_horizons(&self, own: NodeId, own_loss: HeaderLoss, limits: HorizonLimits) -> PerStation<(NodeId, Horizon)> {
        let mut horizons =
            PerStation::from_iter(self.peers.iter().map(|(station, peer)| (*station, peer.get_horizon(limits))));
        horizons.push((own, if own_loss == HeaderLoss::All { Horizon::NONE } else { Horizon::UNLIMITED }));
        horizons.sort_unstable();
        horizons
    }

    /// Returns the stations that are unheard at present, `own` included.
    pub fn list_unheard(&self, own: NodeId, own_loss: HeaderLoss, limits: HorizonLimits) -> Vec<NodeId> {
        let horizons = self.list_horizons(own, own_loss, limits).into_iter();
        horizons.filter(|(_, it)| it.until < limits.now - limits.grace_ms).map(|(station, _)| station).collect()
    }

    /// Returns what the station `own` may claim, if anything.
    pub fn compute_bounds(&self, own: NodeId, own_loss: HeaderLoss, limits: HorizonLimits) -> Option<ClaimBounds> {
        if !self.peers.is_empty() && !self.has_compared {
            return None;
        }
        let horizons = self.list_horizons(own, own_loss, limits);
        let sort_times = |mut times: PerStation<Timestamp>| {
            times.sort_unstable();
            times
        };
        let times = sort_times(horizons.iter().map(|(_, horizon)| horizon.until).collect());
        // A higher `max_unheard_count` excuses silence, and not a header that two running stations may have saved.
        let running = self.peers.values().filter(|peer| peer.is_running(limits));
        let running_times = sort_times(running.map(|peer| peer.get_horizon(limits).until).collect());
        let latest = times[limits.max_unheard_count.min(self.peers.len())].min(limits.now);
        let latest = running_times.get(1).map_or(latest, |time| latest.min(*time));
        if latest == Timestamp::MIN {
            return None;
        }
        // Otherwise every claim would name the station whose state happens to be the oldest.
        let first_heard = *times.iter().find(|time| **time >= latest - limits.grace_ms)?;
        let through = if first_heard == Timestamp::MAX { first_heard } else { first_heard.min(latest) };
        let (heard, unheard): (PerStation<_>, PerStation<_>) =
            horizons.into_iter().partition(|(_, it)| it.until >= through);
        let delays_ms = heard.iter().map(|(_, horizon)| through.saturating_sub(horizon.state_at).max(0) as u64);
        let basis = ClaimBasis {
            unheard_stations: unheard.iter().map(|(station, _)| station.0.into()).collect(),
            delay_ms: delays_ms.max().unwrap_or(0),
            lacks_history: false,
        };
        let counted = self.peers.values().filter(|peer| peer.is_running(limits) || peer.recent.until >= through);
        let since = counted.filter_map(|peer| peer.find_overdue_history(limits)).max().unwrap_or(UNLIMITED_SINCE);
        Some(ClaimBounds { since, through, basis })
    }
}
