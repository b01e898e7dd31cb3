//! Scores each entry's answer against everything that the fleet had captured.

use super::Run;
use super::clearance::{Clearance, compute_hazard_threshold, judge_clearance};
use super::coverage::CoverageIndex;
use super::entry::{Entry, evaluate_entries};
use super::header_recall::compute_header_share;
use crate::scenario::Scenario;

/// A smaller ideal gain counts as zero.
const MIN_IDEAL_GAIN: f64 = 1e-9;

/// Value beyond that of the robot's own observations: in the answer, and in the whole fleet.
#[derive(Clone, Copy, Default)]
pub(super) struct Gain {
    pub actual: f64,
    pub ideal: f64,
}

impl Gain {
    pub fn get_recall(self) -> Option<f64> {
        (self.ideal > MIN_IDEAL_GAIN).then(|| self.actual.max(0.0) / self.ideal)
    }
}

#[derive(Default)]
pub(super) struct EntryScore {
    pub is_announced: bool,
    pub total: Gain,
    pub by_kind: Vec<Gain>,
    pub hazard_count: u32,
    pub known_hazard_count: u32,
    pub header_recall: Option<f64>,
    pub estimated_recall: Option<f64>,
    pub clearance: Clearance,
}

/// Returns the scores of the entries at or after the warm-up.
pub(super) fn score_entries(scenario: &Scenario, run: &Run) -> Vec<EntryScore> {
    let index = CoverageIndex::new(scenario, &run.outcomes);
    let compute_coverage = |area: usize| index.compute_coverage(&scenario.areas[area]);
    evaluate_entries(scenario, run, compute_coverage, |entry| {
        let answer = run.find_answer(entry.visit_index as usize);
        let estimated_recall = answer.and_then(|answer| answer.estimated_recall);
        let clearance = judge_clearance(scenario, entry, answer.map_or(&[], |answer| &answer.completeness));
        Some(EntryScore { estimated_recall, clearance, ..score_entry(scenario, entry) })
    })
}

fn score_entry(scenario: &Scenario, entry: &Entry<'_>) -> EntryScore {
    let (visit, kinds) = (entry.visit, &scenario.settings.model.kinds);
    let hazard_weight = compute_hazard_threshold(scenario);
    // Per slot, the largest value among: all observations, the robot's own, the answer, and hazards.
    let mut best = vec![[0.0_f64; 4]; entry.slot_count];
    for candidate in &entry.candidates {
        let weight = kinds[usize::from(candidate.observation.kind.0)].weight;
        let is_hazard = weight * f64::from(candidate.observation.importance) >= hazard_weight;
        let memberships = [true, candidate.is_own, candidate.is_answered, is_hazard];
        let values = memberships.map(|is_member| if is_member { candidate.value } else { 0.0 });
        for slot in candidate.iter_slots() {
            best[slot] = std::array::from_fn(|set| best[slot][set].max(values[set]));
        }
    }
    let by_kind = vec![Gain::default(); kinds.len()];
    let header_recall = compute_header_share(scenario, entry, |candidate| candidate.is_listed);
    let mut score =
        EntryScore { is_announced: visit.notice.is_some(), by_kind, header_recall, ..EntryScore::default() };
    for (index, [all, own, answer, hazard]) in best.into_iter().enumerate() {
        for gain in [&mut score.total, &mut score.by_kind[index / entry.cell_count]] {
            gain.actual += answer - own;
            gain.ideal += all - own;
        }
        score.hazard_count += u32::from(hazard > own);
        score.known_hazard_count += u32::from(hazard > own && answer >= hazard);
    }
    score
}
