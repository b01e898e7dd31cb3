//! Combining a robot's intents with what its path shows.
//!
//! An intent that was declared in the morning gives the time of an evening entry only to within hours, and may have been
//! abandoned since. The path gives the time well, and the area badly. So each intent for a nearby area has three
//! explanations: it is the next entry, it is a later one, or it is wrong. Bayes' rule weighs them by how well its time
//! agrees with the robot's distance, and its area with the robot's course.

use crate::planner::demand::Target;
use crate::planner::timing::{EntryTiming, compute_density, compute_survival};

/// The error of an intent's time is this many seconds, plus this share of its notice.
const MIN_STATED_SPREAD_S: f32 = 300.0;
const STATED_SPREAD_SHARE: f32 = 0.15;
/// The same for a time that is estimated from the robot's distance.
const MIN_ESTIMATED_SPREAD_S: f32 = 900.0;
const ESTIMATED_SPREAD_SHARE: f32 = 0.3;
/// An entry follows the previous one after at least this share of the usual interval.
const MIN_INTERVAL_SHARE: f32 = 0.5;
/// No stated time rules out a later entry, because the position may be stale or the robot delayed. An intent with the
/// probability 0.9 therefore keeps at least 0.2.
const MIN_LATER_PROBABILITY: f32 = 0.03;

/// One leg of an intent.
pub struct DeclaredEntry {
    /// Its timing has the intent's own probability.
    pub target: Target,
    /// From now until the stated time. It is negative once that has passed.
    pub expected_s: f32,
    /// From the declaration until the stated time.
    pub notice_s: f32,
}

/// What the path alone says of one nearby area.
pub struct AreaEstimate {
    pub area: u32,
    pub timing: EntryTiming,
    /// The chance that it is next, if the robot's course were unknown.
    pub prior_probability: f32,
}

/// Updates the next entry of each of `estimates` with `declared`, and leaves in each of `declared` only the chance and the
/// time of an entry after the next one. `interval_s` is the usual time between two entries.
pub fn combine_intents(estimates: &mut [AreaEstimate], declared: &mut [DeclaredEntry], interval_s: f32) {
    let next_s: f32 = estimates.iter().map(|estimate| estimate.timing.probability * estimate.timing.delay_s).sum();
    let second_s = next_s + MIN_INTERVAL_SHARE * interval_s;
    // By declared entry: the odds that it is next, against the path's own estimates, which sum to 1.
    let mut next_odds = Vec::new();
    for DeclaredEntry { target, expected_s, notice_s } in declared.iter_mut() {
        let Some(estimate) = estimates.iter().find(|estimate| Some(estimate.area) == target.area) else {
            next_odds.push((0.0, 0.0));
            continue;
        };
        let stated_spread_s = MIN_STATED_SPREAD_S + STATED_SPREAD_SHARE * notice_s.max(0.0);
        let estimated_spread_s = MIN_ESTIMATED_SPREAD_S + ESTIMATED_SPREAD_SHARE * estimate.timing.delay_s;
        let spread_s = stated_spread_s.hypot(estimated_spread_s);
        let error_s = *expected_s - estimate.timing.delay_s;
        let probability = target.timing.probability;
        let later = probability * compute_survival(second_s - *expected_s, stated_spread_s).max(MIN_LATER_PROBABILITY);
        let course_ratio = estimate.timing.probability / estimate.prior_probability.max(f32::MIN_POSITIVE);
        let next = probability * interval_s * compute_density(error_s, spread_s) * course_ratio;
        let other = later + 1.0 - probability;
        let delay_s = estimate.timing.delay_s + error_s * (estimated_spread_s / spread_s).powi(2);
        next_odds.push((next / other, delay_s.max(0.0)));
        target.timing.probability = later / other;
        target.timing.delay_s = second_s.clamp(target.timing.delay_s, target.timing.delay_s + stated_spread_s);
    }
    let total_odds = 1.0 + next_odds.iter().map(|(odds, _)| odds).sum::<f32>();
    for (DeclaredEntry { target, .. }, (odds, delay_s)) in declared.iter_mut().zip(next_odds) {
        target.timing.probability *= 1.0 - odds / total_odds;
        let estimate = estimates.iter_mut().find(|estimate| Some(estimate.area) == target.area);
        if let Some(AreaEstimate { timing, .. }) = estimate.filter(|_| odds > 0.0) {
            timing.probability += odds;
            timing.delay_s += (delay_s - timing.delay_s) * odds / timing.probability;
        }
    }
    estimates
        .iter_mut()
        .for_each(|estimate| estimate.timing.probability = (estimate.timing.probability / total_odds).min(1.0));
}
