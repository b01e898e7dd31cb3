//! When the deliveries of a link are ranked again.
//!
//! A plan is outdated once the generation of the state that it read has changed, whatever event has changed it.

use cairn_model::Timestamp;

use crate::timer::has_elapsed;

/// An outdated plan of an idle link is replaced this soon, well within the 20 s of promise 4.
const IDLE_PERIOD_MS: i64 = 5000;
/// The least time between two plans of a busy link, unless its planner sets another. About one short pass.
pub const BUSY_PERIOD_MS: i64 = 240_000;

#[derive(Default)]
pub struct PlanTimer {
    planned_at: Option<Timestamp>,
    /// That of the plan's inputs when it was made.
    generation: u64,
    /// When an input of the plan first changed.
    outdated_at: Option<Timestamp>,
    /// How long the present plan stays while the link is busy.
    busy_period_ms: i64,
}

impl PlanTimer {
    pub fn has_plan(&self) -> bool {
        self.planned_at.is_some()
    }

    pub fn invalidate_plan(&mut self, now: Timestamp) {
        self.outdated_at.get_or_insert(now);
    }

    pub fn compare_generation(&mut self, now: Timestamp, generation: u64) {
        if generation != self.generation {
            self.invalidate_plan(now);
        }
    }

    pub fn set_busy_period(&mut self, period_ms: i64) {
        self.busy_period_ms = period_ms;
    }

    /// Returns whether there is a plan that is outdated, and old enough to replace.
    pub fn is_due(&self, now: Timestamp, is_link_idle: bool) -> bool {
        let period_ms = if is_link_idle { IDLE_PERIOD_MS.min(self.busy_period_ms) } else { self.busy_period_ms };
        self.outdated_at.is_some() && self.planned_at.is_some_and(|time| has_elapsed(now, time, period_ms))
    }

    /// Returns [`crate::driver::Transfer::eligible_at`] for the transfers of the plan that starts `now`.
    pub fn start_plan(&mut self, now: Timestamp, generation: u64) -> Option<Timestamp> {
        self.generation = generation;
        let outdated_at = self.outdated_at.take().unwrap_or(now);
        self.busy_period_ms = BUSY_PERIOD_MS;
        self.planned_at.replace(now).map(|_| outdated_at)
    }
}
