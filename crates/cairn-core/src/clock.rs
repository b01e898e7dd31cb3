//! A node's estimate of the fleet's time, and its corrections of observations dated in the future (invariant I9).
//!
//! Both ends of a link state their clocks. The node and each of its latest peers have one vote, and the largest group
//! of agreeing clocks gives the fleet's time. A step of the node's own clock, or a restart, discards the votes.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{AliasSet, EncodedAliasSet};
use cairn_model::clock::{CLOCK_TOLERANCE_MS, ClockView, TimeLimit, TimeLimits, has_stepped, is_plausible_time};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::Item;
use prost::Message as _;

const MAX_VOTE_COUNT: usize = 16;
/// [`ClockView::read_at`] advances in steps of this size, so that a driver seldom has to copy the view.
const VIEW_PERIOD_MS: i64 = 30_000;

struct Vote {
    peer: NodeId,
    role: Role,
    /// The peer's clock less this node's.
    offset_ms: i64,
}

#[derive(Clone, PartialEq, prost::Message)]
struct StoredLimits {
    #[prost(message, repeated, tag = "1")]
    limits: Vec<StoredLimit>,
}

#[derive(Clone, PartialEq, prost::Message)]
struct StoredLimit {
    #[prost(int64, tag = "1")]
    latest_at: Timestamp,
    #[prost(message, required, tag = "2")]
    aliases: EncodedAliasSet,
}

pub struct FleetClock {
    role: Role,
    /// The latest reading of the node's clock.
    read_at: Timestamp,
    /// The reading after the start or the latest step.
    set_at: Timestamp,
    /// Oldest first, and one per peer.
    votes: VecDeque<Vote>,
    /// Made from the fleet's time, and durable.
    confirmed_limits: Vec<TimeLimit>,
    /// Made from the node's own clock, which may be wrong. Only queries apply it, and the next review replaces it.
    provisional_limit: Option<TimeLimit>,
    needs_review: bool,
    view: ClockView,
}

impl FleetClock {
    pub fn new(role: Role, now: Timestamp) -> Self {
        Self {
            role,
            read_at: now,
            set_at: now,
            votes: VecDeque::new(),
            confirmed_limits: Vec::new(),
            provisional_limit: None,
            needs_review: true,
            view: ClockView { read_at: now, ..ClockView::default() },
        }
    }

    pub fn get_view(&self) -> &ClockView {
        &self.view
    }

    /// Takes each reading of the node's clock. Returns whether it has stepped, after which the open links must state
    /// their clocks again.
    pub fn advance_to(&mut self, now: Timestamp) -> bool {
        let is_step = has_stepped(std::mem::replace(&mut self.read_at, now), now);
        if is_step {
            self.set_at = now;
            self.votes.clear();
            self.view.fleet_offset_ms = None;
            self.needs_review = true;
        }
        if is_step || now - self.view.read_at >= VIEW_PERIOD_MS {
            self.view.read_at = now;
        }
        is_step
    }

    pub fn record_vote(&mut self, peer: NodeId, role: Role, peer_time: Timestamp) {
        self.votes.retain(|vote| vote.peer != peer);
        if is_plausible_time(peer_time) {
            self.votes.push_back(Vote { peer, role, offset_ms: peer_time.saturating_sub(self.read_at) });
        }
        self.votes.drain(..self.votes.len().saturating_sub(MAX_VOTE_COUNT));
        let offset_ms = self.elect_offset();
        let is_unchanged = match (self.view.fleet_offset_ms, offset_ms) {
            (Some(previous), Some(elected)) => do_clocks_agree(previous, elected),
            (previous, elected) => previous == elected,
        };
        self.needs_review |= !is_unchanged;
        self.view.fleet_offset_ms = offset_ms;
    }

    /// Returns the offset on which more than half of the votes agree: 0 if this node's clock is among them, and
    /// otherwise the latest of theirs, which makes no observation older.
    fn elect_offset(&self) -> Option<i64> {
        let own_vote = is_plausible_time(self.read_at).then_some(0);
        // Between one robot and a station, no vote can decide. The station's clock is the better kept.
        if self.role == Role::Station && self.votes.len() == 1 && self.votes[0].role == Role::Robot {
            return own_vote;
        }
        let iter_offsets = || self.votes.iter().map(|vote| vote.offset_ms).chain(own_vote);
        let has_majority = |offset_ms: &i64| {
            let agreeing_count = iter_offsets().filter(|other_ms| do_clocks_agree(*offset_ms, *other_ms)).count();
            agreeing_count >= 2 && 2 * agreeing_count > iter_offsets().count()
        };
        if has_majority(&0) { Some(0) } else { iter_offsets().filter(has_majority).max() }
    }

    /// Returns whether the clock or the fleet's time has changed since the last [`Self::review_items`].
    pub fn needs_review(&self) -> bool {
        self.needs_review
    }

    /// Finds those of the node's `items` that are dated in the future. Returns them with corrected times if the fleet
    /// confirms the time; the caller then replaces its own, and persists [`Self::encode_limits`].
    pub fn review_items<'a>(&mut self, items: impl Iterator<Item = &'a Arc<Item>>, held: &AliasSet) -> Vec<Arc<Item>> {
        self.needs_review = false;
        let offset_ms = self.view.fleet_offset_ms.unwrap_or(0);
        let fleet_time = self.read_at.saturating_add(offset_ms);
        let future: Vec<_> =
            items.filter(|item| item.effective_at > fleet_time.saturating_add(CLOCK_TOLERANCE_MS)).collect();
        // The node stamps what is ahead of its clock on arrival. Anything still ahead arrived before the clock was set.
        let is_from_earlier_clock = |item: &&Arc<Item>| item.effective_at > self.read_at + CLOCK_TOLERANCE_MS;
        let latest_at =
            if future.iter().all(is_from_earlier_clock) { self.set_at.saturating_add(offset_ms) } else { fleet_time };
        let limit = TimeLimit { latest_at, aliases: future.iter().map(|item| item.alias).collect() };
        let mut corrected = Vec::new();
        self.provisional_limit = None;
        if self.view.fleet_offset_ms.is_some() && !future.is_empty() {
            corrected =
                future.iter().map(|item| Arc::new(Item { effective_at: latest_at, ..Item::clone(item) })).collect();
            self.confirmed_limits.retain_mut(|limit| {
                limit.aliases = limit.aliases.intersection(held);
                !limit.aliases.is_empty()
            });
            self.confirmed_limits.push(limit);
        } else if !future.is_empty() {
            self.provisional_limit = Some(limit);
        }
        self.update_time_limits();
        corrected
    }

    /// Returns the limits that may change the node's own items. The view also has the provisional one.
    pub fn copy_confirmed_limits(&self) -> TimeLimits {
        TimeLimits(self.confirmed_limits.clone())
    }

    fn update_time_limits(&mut self) {
        let limits = self.confirmed_limits.iter().chain(&self.provisional_limit).cloned().collect();
        self.view.time_limits = Arc::new(TimeLimits(limits));
    }

    pub fn encode_limits(&self) -> Vec<u8> {
        let to_stored =
            |limit: &TimeLimit| StoredLimit { latest_at: limit.latest_at, aliases: limit.aliases.to_encoded() };
        StoredLimits { limits: self.confirmed_limits.iter().map(to_stored).collect() }.encode_to_vec()
    }

    pub fn restore_limits(&mut self, bytes: Bytes) {
        let from_stored = |stored: StoredLimit| TimeLimit {
            latest_at: stored.latest_at,
            aliases: stored.aliases.to_set().unwrap_or_default(),
        };
        self.confirmed_limits =
            StoredLimits::decode(bytes).unwrap_or_default().limits.into_iter().map(from_stored).collect();
        self.update_time_limits();
    }
}

fn do_clocks_agree(left_ms: i64, right_ms: i64) -> bool {
    left_ms.abs_diff(right_ms) <= CLOCK_TOLERANCE_MS.unsigned_abs()
}

#[cfg(test)]
mod tests {
    use cairn_model::alias::{Alias, StreamId};
    use cairn_model::grid::Position;

    use super::*;

    const NOW: Timestamp = 1_900_000_000_000;
    const HOUR_MS: i64 = 3_600_000;

    fn add_votes(clock: &mut FleetClock, role: Role, offsets_hours: &[i64]) {
        for (peer, offset_hours) in (0..).zip(offsets_hours) {
            clock.record_vote(NodeId(peer), role, clock.read_at + offset_hours * HOUR_MS);
        }
    }

    #[test]
    fn only_a_majority_of_at_least_two_confirms_a_time() {
        for (own_role, peer_role, offsets_hours, expected_hours) in [
            (Role::Satellite, Role::Robot, &[][..], None),
            (Role::Satellite, Role::Robot, &[0], Some(0)),
            (Role::Satellite, Role::Robot, &[5], None),
            (Role::Satellite, Role::Robot, &[5, 5], Some(5)),
            (Role::Satellite, Role::Robot, &[5, 5, 0], None),
            (Role::Satellite, Role::Robot, &[-5, 0, 0], Some(0)),
            (Role::Station, Role::Robot, &[5], Some(0)),
            (Role::Station, Role::Satellite, &[5], None),
        ] {
            let mut clock = FleetClock::new(own_role, NOW);
            add_votes(&mut clock, peer_role, offsets_hours);
            let expected = expected_hours.map(|hours| NOW + hours * HOUR_MS);
            assert_eq!(clock.get_view().get_fleet_time(NOW), expected, "{own_role:?}: {offsets_hours:?}");
        }
    }

    #[test]
    fn clocks_that_were_reset_to_the_same_date_confirm_nothing() {
        let mut right_clock = FleetClock::new(Role::Robot, NOW);
        let mut reset_clock = FleetClock::new(Role::Station, HOUR_MS);
        for clock in [&mut right_clock, &mut reset_clock] {
            (0..3).for_each(|peer| clock.record_vote(NodeId(peer), Role::Satellite, HOUR_MS));
            clock.record_vote(NodeId(3), Role::Robot, NOW);
        }
        assert_eq!(right_clock.get_view().get_fleet_time(NOW), Some(NOW));
        assert_eq!(reset_clock.get_view().get_fleet_time(HOUR_MS), None);
        assert_eq!(reset_clock.get_view().get_put_stamp(HOUR_MS, NOW), None);
    }

    #[test]
    fn step_voids_the_fleet_time_even_before_the_node_has_read_its_clock_again() {
        let mut clock = FleetClock::new(Role::Satellite, NOW);
        add_votes(&mut clock, Role::Robot, &[0, 0]);
        assert_eq!(clock.get_view().get_arrival_stamp(NOW - HOUR_MS, NOW), None);
        assert!(clock.advance_to(NOW - HOUR_MS));
        assert_eq!(clock.get_view().get_arrival_stamp(NOW - HOUR_MS, NOW), None);
    }

    #[test]
    fn correction_after_a_step_back_is_permanent_only_if_peers_confirm_the_new_time() {
        let item = Arc::new(Item {
            is_correction: false,
            alias: Alias { stream: StreamId(1), sequence: 0 },
            id_prefix: 0,
            effective_at: NOW,
            kind: None,
            importance: 1.0,
            size_bytes: 1,
            position: Position::default(),
            cells: std::iter::empty().collect(),
        });
        let held = AliasSet::from_iter([item.alias]);
        let stepped_at = NOW - 5 * HOUR_MS;
        let get_corrected_time =
            |clock: &FleetClock| Some(clock.get_view().time_limits.correct_item(&item)?.effective_at);
        for (peer_offset_hours, expected) in [(0, Some(stepped_at)), (5, None)] {
            let mut clock = FleetClock::new(Role::Robot, NOW);
            clock.advance_to(stepped_at);
            assert!(clock.review_items([&item].into_iter(), &held).is_empty());
            assert_eq!(get_corrected_time(&clock), Some(stepped_at));
            add_votes(&mut clock, Role::Satellite, &[peer_offset_hours; 2]);
            clock.review_items([&item].into_iter(), &held);
            let mut restarted = FleetClock::new(Role::Robot, NOW + HOUR_MS);
            restarted.restore_limits(clock.encode_limits().into());
            assert_eq!([&clock, &restarted].map(get_corrected_time), [expected; 2]);
        }
    }
}
