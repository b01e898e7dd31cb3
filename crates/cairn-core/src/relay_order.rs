//! The order in which nodes relay observations that some station may lack. journal/relay.md has the measurements.
//!
//! A sender that knows what the station lacks sends the oldest first. Other senders learn of receipts cycles late, so the
//! oldest of what they take to be missing has mostly arrived. They order by a [`RelayWindow`].

use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use cairn_model::alias::{Alias, AliasSet};
use cairn_model::item::Item;
use cairn_model::transfer::{Deadline, TransferClass};
use rustc_hash::FxBuildHasher;

use crate::context::Context;
use crate::forwarding::create_archive_candidate;
use crate::link::candidate::TransferCandidate;

/// Deadlines are rounded to an *epoch*, within which scores decide.
pub const EPOCHS_PER_CYCLE: i64 = 4;
pub const DEADLINE_CYCLES: f32 = 2.0;
/// The window starts two cycles below the oldest observation without a receipt. Receipts can be cycles late, so while
/// replication keeps up, it starts at this age at most.
const USUAL_AGE_CYCLES: f32 = 1.5;
/// Under overload, it starts this far below the lag. That exceeds two cycles because the very oldest observations are
/// about to arrive, and so cannot be late by a route that starts now.
const LAG_MARGIN_CYCLES: f32 = 3.0;
/// With an excess backlog, it starts this far below the oldest observation without a receipt. That is two cycles,
/// less the epoch to which ages are rounded.
const EXCESS_MARGIN_CYCLES: f32 = 1.75;
const MIN_WINDOW_CYCLES: f32 = 0.5;
const WINDOW_CYCLES: f32 = 1.25;

pub fn get_epoch_ms(context: &Context) -> i64 {
    (context.cycle_ms() / EPOCHS_PER_CYCLE).max(1)
}

/// Returns the earliest time at which `item` can be due at a station: two cycles after the epoch of its capture.
pub fn compute_capture_deadline(context: &Context, item: &Item) -> Deadline {
    let captured_at = item.captured_at.min(context.now);
    Deadline::At(captured_at - captured_at.rem_euclid(get_epoch_ms(context)) + 2 * context.cycle_ms())
}

/// Returns a candidate for the whole of `item` that leaves oldest first within `class`.
pub fn create_relay_candidate(context: &Context, item: &Arc<Item>, class: TransferClass) -> TransferCandidate {
    let mut candidate = create_archive_candidate(context, item, class);
    candidate.priority.deadline = compute_capture_deadline(context, item);
    candidate
}

/// Returns a pseudo-random number. The numbers of different `seed`s are unrelated.
pub fn hash_alias(alias: Alias, seed: impl Hash) -> u64 {
    FxBuildHasher.hash_one(FxBuildHasher.hash_one(alias) ^ FxBuildHasher.hash_one(seed))
}

/// Returns at most `count` members of `aliases`. The samples of different `seed`s are unrelated.
pub fn select_sample(aliases: &AliasSet, count: u64, seed: impl Hash) -> AliasSet {
    let mut selected = Vec::from_iter(aliases.iter());
    if selected.len() as u64 > count {
        selected.select_nth_unstable_by_key(count as usize, |alias| hash_alias(*alias, &seed));
    }
    selected.into_iter().take(count as usize).collect()
}

pub fn compute_age_cycles(context: &Context, item: &Item) -> f32 {
    context.now.saturating_sub(item.captured_at).max(0) as f32 / context.cycle_ms() as f32
}

/// The ages of the observations that are relayed first: as young as promise 5 allows, so that they are still missing.
/// It lets no observation pass one that is over two cycles older.
#[derive(Clone, Copy, Debug, Default)]
pub struct RelayWindow {
    /// The age of the oldest observation that some station is known to lack.
    pub lag_cycles: f32,
    /// The age of the oldest observation that lacks a receipt.
    pub max_lag_cycles: f32,
    /// Whether some station's backlog would fill dozens of its passes, so that the oldest observations lack more than
    /// their receipts.
    pub has_excess_backlog: bool,
}

impl RelayWindow {
    /// Its best age is beyond that of any observation.
    pub const OLDEST_FIRST: Self = Self { lag_cycles: 1000.0, max_lag_cycles: 1000.0, has_excess_backlog: false };

    fn get_best_age_cycles(self) -> f32 {
        if self.has_excess_backlog {
            return (self.max_lag_cycles - EXCESS_MARGIN_CYCLES).max(0.0);
        }
        (self.lag_cycles - LAG_MARGIN_CYCLES).max((self.max_lag_cycles - DEADLINE_CYCLES).clamp(0.0, USUAL_AGE_CYCLES))
    }

    pub fn has_reached_best_age(self, age_cycles: f32) -> bool {
        age_cycles >= self.get_best_age_cycles()
    }

    pub fn is_overloaded(self) -> bool {
        self.has_excess_backlog || self.get_best_age_cycles() > USUAL_AGE_CYCLES
    }

    /// Those within the window share one deadline, so that their scores decide among them. The others have none.
    pub fn compute_deadline(self, age_cycles: f32) -> Deadline {
        // While replication takes under a cycle, most of a wider window has already arrived.
        let width_cycles = (self.max_lag_cycles / 2.0).clamp(MIN_WINDOW_CYCLES, WINDOW_CYCLES);
        let is_within = (0.0..width_cycles).contains(&(age_cycles - self.get_best_age_cycles()));
        if is_within { Deadline::Undated } else { Deadline::None }
    }

    /// Returns a factor for the gain of a further copy, which is 1 at the start of the window. Under overload it falls
    /// faster for the younger observations, which would pass the oldest.
    pub fn compute_weight(self, age_cycles: f32) -> f32 {
        let offset_cycles = age_cycles - self.get_best_age_cycles();
        let slope = if self.is_overloaded() && offset_cycles < 0.0 { 8.0 } else { 1.0 };
        1.0 / (1.0 + slope * offset_cycles.abs())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_of_an_excess_backlog_starts_within_two_cycles_of_the_oldest_missing_receipt() {
        let window = RelayWindow { lag_cycles: 2.0, max_lag_cycles: 9.0, has_excess_backlog: true };
        assert_eq!([7.0, 7.5].map(|age_cycles| window.has_reached_best_age(age_cycles)), [false, true]);
        assert_eq!(window.compute_deadline(7.5), Deadline::Undated);
    }

    #[test]
    fn window_follows_the_receipts_up_to_the_usual_age_and_then_only_a_known_lag() {
        for (lag_cycles, max_lag_cycles, expected) in
            [(0.5, 1.0, 0.0), (0.0, 3.0, 1.0), (2.0, 9.0, 1.5), (7.0, 9.0, 4.0)]
        {
            let window = RelayWindow { lag_cycles, max_lag_cycles, has_excess_backlog: false };
            let has_deadline =
                [-0.1, 0.1, 1.3].map(|offset| window.compute_deadline(expected + offset) != Deadline::None);
            assert_eq!(has_deadline, [false, true, false], "{window:?}");
        }
    }
}
