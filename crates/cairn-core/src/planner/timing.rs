//! When a robot is expected to enter a target, and what that makes a delivery worth.
//!
//! A copy counts only if it arrives before an entry and no other copy does. Other copies are taken to arrive at random,
//! `resupply_s` apart on average, so a delivery is worth less the longer it precedes the entry.

use cairn_model::record_body::EncodedTarget;

/// The mean time until a later pass offers a robot what the present one does.
pub const PASS_RESUPPLY_S: f32 = 7200.0;
/// The error of an expected entry time is this many seconds, plus this share of the time until then.
const MIN_SPREAD_S: f32 = 300.0;
const SPREAD_SHARE: f32 = 0.25;
/// A forecast that states a higher rate of later entries is invalid.
const MAX_RATE_PER_HOUR: f32 = 3600.0;

/// Returns the chance that an entry is over `error_s` late. Errors follow Student's t distribution with two degrees of
/// freedom: 71% are within `spread_s`, and a few are far larger.
pub fn compute_survival(error_s: f32, spread_s: f32) -> f32 {
    0.5 - 0.5 * error_s / (error_s * error_s + spread_s * spread_s).sqrt()
}

/// Returns the density, per second, of the distribution of [`compute_survival`].
pub fn compute_density(error_s: f32, spread_s: f32) -> f32 {
    0.5 * spread_s * spread_s / error_s.hypot(spread_s).powi(3)
}

/// The entries that a robot is expected to make into one target. Times are seconds after its forecast.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct EntryTiming {
    /// The chance that the target is the robot's next one.
    pub probability: f32,
    /// The expected time of that entry.
    pub delay_s: f32,
    /// Expected entries per hour once the robot has finished its next target, whichever that is.
    pub later_rate_per_hour: f32,
    /// When those later entries begin.
    pub later_delay_s: f32,
}

impl EntryTiming {
    /// Returns `None` if a number of `target` is out of range.
    pub fn parse(target: &EncodedTarget) -> Option<Self> {
        let is_valid = (0.0..=1.0).contains(&target.probability)
            && (0.0..=MAX_RATE_PER_HOUR).contains(&target.later_rate_per_hour);
        is_valid.then_some(Self {
            probability: target.probability,
            delay_s: target.delay_s as f32,
            later_rate_per_hour: target.later_rate_per_hour,
            later_delay_s: target.later_delay_s as f32,
        })
    }

    /// Returns the same timing for entries that count `factor` times as much.
    pub fn scale(self, factor: f32) -> Self {
        Self { probability: self.probability * factor, later_rate_per_hour: self.later_rate_per_hour * factor, ..self }
    }

    /// Returns whether this entry precedes `other` by more than twice its own error.
    pub fn is_clearly_before(&self, other: &Self) -> bool {
        self.delay_s + 2.0 * (MIN_SPREAD_S + SPREAD_SHARE * self.delay_s) < other.delay_s
    }

    /// Returns the chance that the next entry comes after `time_s`.
    fn compute_survival(&self, time_s: f32) -> f32 {
        compute_survival(time_s - self.delay_s, MIN_SPREAD_S + SPREAD_SHARE * self.delay_s)
    }

    /// Returns the expected number of entries that a copy delivered at `time_s` serves, and no other copy would.
    pub fn compute_weight(&self, time_s: f32, resupply_s: f32) -> f32 {
        self.compute_weight_after(time_s, time_s, resupply_s)
    }

    /// Returns the part of [`Self::compute_weight`] that is due to entries after `start_s`.
    pub fn compute_weight_after(&self, time_s: f32, start_s: f32, resupply_s: f32) -> f32 {
        let next_count = self.probability * self.compute_survival(start_s) / self.compute_survival(0.0);
        let next_slack_s = self.delay_s.max(start_s) - time_s;
        let later_count = self.later_rate_per_hour * resupply_s / 3600.0;
        let later_slack_s = self.later_delay_s.max(start_s) - time_s;
        next_count / (1.0 + next_slack_s / resupply_s) + later_count / (1.0 + 0.5 * later_slack_s / resupply_s).powi(2)
    }
}
