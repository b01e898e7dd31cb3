//! Header recall: the share of other robots' distinct observations that an answer lists, with or without a payload.

use super::entry::{Candidate, Entry};
use crate::scenario::Scenario;

/// An observation counts until it is this many half-lives old, whatever its kind's `max_age_s` is.
pub const HORIZON_HALF_LIVES: f64 = 4.0;

/// Returns the share of the observations that count for `entry` for which `is_selected` is true, or `None` if none does.
pub(super) fn compute_header_share(
    scenario: &Scenario,
    entry: &Entry<'_>,
    is_selected: impl Fn(&Candidate<'_>) -> bool,
) -> Option<f64> {
    let is_counted = |candidate: &&Candidate<'_>| {
        let kind = &scenario.settings.model.kinds[usize::from(candidate.observation.kind.0)];
        kind.is_distinct
            && !candidate.is_own
            && candidate.value > 0.0
            && entry.time_s - candidate.observation.time_s <= HORIZON_HALF_LIVES * kind.half_life_s
    };
    let counted = entry.candidates.iter().filter(is_counted);
    let count = counted.clone().count();
    (count > 0).then(|| counted.filter(|candidate| is_selected(candidate)).count() as f64 / count as f64)
}
