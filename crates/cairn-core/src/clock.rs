//! A node's estimate of the fleet's time, and its corrections of observations dated in the future (invariant I9).
//!
//! Both ends of a link state their clocks. The node and each of its latest peers have one vote, and the largest group
//! of agreeing clocks gives the fleet's time. A step of the node's own clock, or a restart, discards the votes.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{AliasSet, EncodedAliasSet};
use cairn_model::clock::{CLOCK_TOLERANCE_MS, ClockView, TimeLimit, TimeLimits, has_stepped};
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
        self.votes.push_back(Vote { peer, role, offset_ms: peer_time.saturating_sub(self.read_at) });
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
        // Between one robot and a station, no vote can decide. The station's clock is the better kept.
        if self.role == Role::Station && self.votes.len() == 1 && self.votes[0].role == Role::Robot {
            return Some(0);
        }
        let iter_offsets = || self.votes.iter().map(|vote| vote.offset_ms).chain([0]);
        let has_majority = |offset_ms: &i64| {
            let agreeing_count = iter_offsets().filter(|other_ms| do_clocks_agree(*offset_ms, *other_ms)).count();
            agreeing_count >= 2 && 2 * agreeing_count > self.votes.len() + 1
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
