//! The cleared share: whether a robot may drive on its answer, and whether that answer has every hazard.

use super::StatedCompleteness;
use super::entry::{Candidate, Entry};
use super::header_recall::HORIZON_HALF_LIVES;
use crate::scenario::Scenario;

/// An observation is a hazard if `weight * importance` is at least this share of the largest weight. It is 0.6, less
/// the rounding error of a 32-bit importance.
const HAZARD_WEIGHT_SHARE: f64 = 0.6 * (1.0 - 1e-7);
/// The oldest `complete_through` that passes the check. An answer may lack hazards that are younger.
const MAX_CLAIM_AGE_S: f64 = 3600.0;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Clearance {
    /// The claim of some distinct kind is absent, too old or too short.
    #[default]
    Refused,
    Cleared,
    /// The check passes, and the answer lacks a hazard.
    False,
}

/// Returns the smallest `weight * importance` of a hazard.
pub(super) fn compute_hazard_threshold(scenario: &Scenario) -> f64 {
    scenario.settings.model.kinds.iter().map(|kind| kind.weight).fold(0.0, f64::max) * HAZARD_WEIGHT_SHARE
}

pub(super) fn judge_clearance(scenario: &Scenario, entry: &Entry<'_>, claims: &[StatedCompleteness]) -> Clearance {
    let (kinds, through_s) = (&scenario.settings.model.kinds, entry.time_s - MAX_CLAIM_AGE_S);
    let compute_since_s = |half_life_s: f64| entry.time_s - HORIZON_HALF_LIVES * half_life_s;
    let is_passed = kinds.iter().filter(|kind| kind.is_distinct).all(|kind| {
        let since_s = compute_since_s(kind.half_life_s);
        claims.iter().any(|claim| claim.kind == kind.name && claim.since_s <= since_s && claim.through_s >= through_s)
    });
    let hazard_threshold = compute_hazard_threshold(scenario);
    let is_required = |candidate: &&Candidate<'_>| {
        let (row, kind) = (candidate.observation, &kinds[usize::from(candidate.observation.kind.0)]);
        kind.is_distinct
            && !candidate.is_own
            && kind.weight * f64::from(row.importance) >= hazard_threshold
            && (compute_since_s(kind.half_life_s)..=through_s).contains(&row.time_s)
    };
    match (is_passed, entry.candidates.iter().filter(is_required).all(|candidate| candidate.is_listed)) {
        (false, _) => Clearance::Refused,
        (true, true) => Clearance::Cleared,
        (true, false) => Clearance::False,
    }
}
