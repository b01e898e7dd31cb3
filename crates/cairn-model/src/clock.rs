//! The rules that keep wrong clocks from changing the age of observations (invariant I9).
//!
//! An observation's age counts from its *effective time*: its capture time, or the time of its arrival if that is
//! earlier. Only two clocks may state an arrival: that of the origin, and one that a majority of recent peers confirms.

use std::sync::Arc;

use crate::Timestamp;
use crate::alias::AliasSet;
use crate::fleet::Retractions;
use crate::item::Item;

/// Clocks that differ by no more than this agree, and a capture time no further ahead than this is not in the future.
pub const CLOCK_TOLERANCE_MS: i64 = 120_000;
/// A clock that reads this much less than before has stepped back.
const MAX_BACKWARD_MS: i64 = 10_000;
/// A node reads its clock at least once a minute. After a longer gap than this, it has stepped or the node was frozen.
const MAX_FORWARD_MS: i64 = 180_000;

/// 2025-01-01, before the first release. Clocks that lose power reset to the same earlier date, and so agree.
const MIN_PLAUSIBLE_TIME: Timestamp = 1_735_689_600_000;

/// Returns whether a clock that reads `time` can be right.
pub fn is_plausible_time(time: Timestamp) -> bool {
    time >= MIN_PLAUSIBLE_TIME
}

/// Returns whether a clock that read `previous` and next reads `now` may have stepped in between.
pub fn has_stepped(previous: Timestamp, now: Timestamp) -> bool {
    !(-MAX_BACKWARD_MS..=MAX_FORWARD_MS).contains(&now.saturating_sub(previous))
}

/// What one node knows of the true time, for drivers to apply without calling the state machine.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ClockView {
    /// The node's clock when this value was made. The offset is void after a step from there.
    pub read_at: Timestamp,
    /// The fleet's time less the node's clock, if a majority of the node and its recent peers agrees on it.
    pub fleet_offset_ms: Option<i64>,
    pub time_limits: Arc<TimeLimits>,
}

impl ClockView {
    /// Returns the time on which the fleet agrees when this node's clock reads `now`.
    pub fn get_fleet_time(&self, now: Timestamp) -> Option<Timestamp> {
        self.fleet_offset_ms.filter(|_| !has_stepped(self.read_at, now)).map(|offset_ms| now.saturating_add(offset_ms))
    }

    /// Returns the time from which to compute ages: the fleet's if it is known, and otherwise `now`.
    pub fn estimate_time(&self, now: Timestamp) -> Timestamp {
        self.get_fleet_time(now).unwrap_or(now)
    }

    /// Returns the arrival time to stamp on a put, if its `captured_at` is in the future.
    pub fn get_put_stamp(&self, now: Timestamp, captured_at: Timestamp) -> Option<Timestamp> {
        let arrived_at = self.estimate_time(now);
        let is_future = captured_at > arrived_at.saturating_add(CLOCK_TOLERANCE_MS);
        (is_future && is_plausible_time(arrived_at)).then_some(arrived_at)
    }

    /// Returns the stamp for an observation from a peer, or `None` if this node's clock is unconfirmed.
    ///
    /// A plausible `effective_at` is its own stamp. That changes no age, and keeps later relays of the first release,
    /// which stamp any unstamped envelope from their own clocks, from changing it.
    pub fn get_arrival_stamp(&self, now: Timestamp, effective_at: Timestamp) -> Option<Timestamp> {
        let arrived_at = self.get_fleet_time(now)?;
        Some(if effective_at > arrived_at.saturating_add(CLOCK_TOLERANCE_MS) { arrived_at } else { effective_at })
    }
}

/// Corrections for stored observations that turned out to be dated in the future. Their envelopes stay unchanged.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TimeLimits(pub Vec<TimeLimit>);

/// Lets [`Arc`] compare pointers first.
impl Eq for TimeLimits {}

#[derive(Clone, Debug, PartialEq)]
pub struct TimeLimit {
    /// The node already held `aliases` at this time, so none of them is newer.
    pub latest_at: Timestamp,
    pub aliases: AliasSet,
}

impl TimeLimits {
    /// Returns `item` with its corrected `effective_at`, or `None` if it needs no correction.
    pub fn correct_item(&self, item: &Item) -> Option<Item> {
        let limits = self.0.iter().filter(|limit| limit.latest_at < item.effective_at);
        let effective_at =
            limits.filter(|limit| limit.aliases.contains(item.alias)).map(|limit| limit.latest_at).min()?;
        Some(Item { effective_at, ..item.clone() })
    }

    /// As [`Self::correct_item`], for a query. A limit from a wrong clock must not move `item` out of a retracted period.
    pub fn correct_unless_retracted(&self, item: &Item, retractions: &Retractions) -> Option<Item> {
        self.correct_item(item).filter(|_| !retractions.contains(item))
    }
}
