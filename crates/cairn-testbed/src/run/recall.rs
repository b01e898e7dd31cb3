//! Scores each entry's answer against everything that the fleet had captured.

use cairn_core::fleet::Area;
use rayon::prelude::*;

use super::Run;
use super::coverage::{AreaCoverage, CoverageIndex};
use crate::scenario::Scenario;

/// An observation is a hazard if `weight * importance` is at least this share of the largest weight. It is 0.6, less
/// the rounding error of a 32-bit importance.
const HAZARD_WEIGHT_SHARE: f64 = 0.6 * (1.0 - 1e-7);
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
}

/// Returns the scores of the entries at or after the warm-up at which there was anything to gain.
pub(super) fn score_entries(scenario: &Scenario, run: &Run) -> Vec<EntryScore> {
    let mut entries_by_area = vec![Vec::new(); scenario.areas.len()];
    for (index, visit) in scenario.visits.iter().enumerate() {
        let entry_s = visit.entry_s.filter(|entry_s| *entry_s >= scenario.settings.warmup_s);
        entries_by_area[visit.area].extend(entry_s.map(|entry_s| (index, entry_s)));
    }
    let index = CoverageIndex::new(scenario, &run.outcomes);
    let score_area = |(area, entries): (&Area, &Vec<(usize, f64)>)| -> Vec<EntryScore> {
        let coverage = index.compute_coverage(area);
        entries.par_iter().map(|(visit, entry_s)| score_entry(scenario, run, &coverage, *visit, *entry_s)).collect()
    };
    let areas = scenario.areas.par_iter().zip(&entries_by_area).filter(|(_, entries)| !entries.is_empty());
    areas.flat_map(score_area).filter(|score| score.total.get_recall().is_some()).collect()
}

fn score_entry(
    scenario: &Scenario,
    run: &Run,
    coverage: &AreaCoverage,
    visit_index: usize,
    entry_s: f64,
) -> EntryScore {
    let (visit, kinds) = (&scenario.visits[visit_index], &scenario.settings.model.kinds);
    let hazard_weight = kinds.iter().map(|kind| kind.weight).fold(0.0, f64::max) * HAZARD_WEIGHT_SHARE;
    let mut answered = run.find_answer(visit_index).map(|answer| answer.observations.clone()).unwrap_or_default();
    answered.sort_unstable_by(|left, right| right.cmp(left));
    // Per kind and cell, the largest value among: all observations, the robot's own, the answer, and hazards.
    let mut best = vec![[0.0_f64; 4]; kinds.len() * coverage.cell_count];
    for (index, cells) in coverage.iter_observations() {
        let observation = &scenario.observations[index as usize];
        if observation.time_s > entry_s {
            break;
        }
        while answered.pop_if(|other| *other < index).is_some() {}
        let (kind_index, importance) = (usize::from(observation.kind.0), f64::from(observation.importance));
        let value = kinds[kind_index].compute_value(importance, entry_s - observation.time_s);
        let is_hazard = kinds[kind_index].weight * importance >= hazard_weight;
        let memberships = [true, observation.robot == visit.robot, answered.last() == Some(&index), is_hazard];
        let values = memberships.map(|is_member| if is_member { value } else { 0.0 });
        for cell in cells {
            let best = &mut best[kind_index * coverage.cell_count + *cell as usize];
            *best = std::array::from_fn(|set| best[set].max(values[set]));
        }
    }
    let by_kind = vec![Gain::default(); kinds.len()];
    let mut score = EntryScore { is_announced: visit.notice.is_some(), by_kind, ..EntryScore::default() };
    for (index, [all, own, answer, hazard]) in best.into_iter().enumerate() {
        for gain in [&mut score.total, &mut score.by_kind[index / coverage.cell_count]] {
            gain.actual += answer - own;
            gain.ideal += all - own;
        }
        score.hazard_count += u32::from(hazard > own);
        score.known_hazard_count += u32::from(hazard > own && answer >= hazard);
    }
    score
}
