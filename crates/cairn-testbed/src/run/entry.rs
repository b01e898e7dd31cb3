//! The scored entries of a run, each with the observations that existed of its area.

use std::borrow::Borrow;

use rayon::prelude::*;

use super::Run;
use super::coverage::AreaCoverage;
use crate::scenario::{Observation, Scenario, Visit};

pub(super) struct Entry<'a> {
    pub visit_index: u32,
    pub visit: &'a Visit,
    pub time_s: f64,
    pub cell_count: usize,
    /// A slot is a pair of a kind and a cell: `kind * cell_count + cell`.
    pub slot_count: usize,
    /// Everything captured by `time_s` that covers a cell of the area, by observation index.
    pub candidates: Vec<Candidate<'a>>,
}

pub(super) struct Candidate<'a> {
    pub index: u32,
    pub observation: &'a Observation,
    /// Per cell, at the time of the entry.
    pub value: f64,
    /// Whether the entering robot captured it.
    pub is_own: bool,
    pub is_answered: bool,
    /// Whether the answer has it, with or without its payload.
    pub is_listed: bool,
    first_slot: usize,
    cells: &'a [u32],
}

impl Candidate<'_> {
    pub fn iter_slots(&self) -> impl Iterator<Item = usize> {
        self.cells.iter().map(|cell| self.first_slot + *cell as usize)
    }

    /// Raises each of its slots in `values` to its own value.
    pub fn raise_values(&self, values: &mut [f64]) {
        self.iter_slots().for_each(|slot| values[slot] = values[slot].max(self.value));
    }
}

impl<'a> Entry<'a> {
    fn new(scenario: &'a Scenario, run: &Run, coverage: &'a AreaCoverage, visit_index: u32, time_s: f64) -> Self {
        let (visit, kinds) = (&scenario.visits[visit_index as usize], &scenario.settings.model.kinds);
        let answer = run.find_answer(visit_index as usize);
        let mut answered = answer.map(|answer| answer.observations.clone()).unwrap_or_default();
        answered.sort_unstable_by(|left, right| right.cmp(left));
        let mut headers = answer.map(|answer| answer.headers.clone()).unwrap_or_default();
        headers.sort_unstable();
        let cell_count = coverage.cell_count;
        let rows = coverage.iter_observations().take_while(|(_, row, _)| row.time_s <= time_s);
        let candidates = rows.map(|(index, observation, cells)| {
            while answered.pop_if(|other| *other < index).is_some() {}
            let is_answered = answered.last() == Some(&index);
            let kind_index = usize::from(observation.kind.0);
            Candidate {
                index,
                observation,
                value: kinds[kind_index].compute_value(observation.importance.into(), time_s - observation.time_s),
                is_own: observation.robot == visit.robot,
                is_answered,
                is_listed: is_answered || headers.binary_search(&index).is_ok(),
                first_slot: kind_index * cell_count,
                cells,
            }
        });
        let (candidates, slot_count) = (candidates.collect(), kinds.len() * cell_count);
        Self { visit_index, visit, time_s, cell_count, slot_count, candidates }
    }

    /// Returns, by slot, the largest value among the candidates for which `is_selected` is true.
    pub fn compute_best_values(&self, is_selected: impl Fn(&Candidate<'a>) -> bool) -> Vec<f64> {
        let mut values = vec![0.0; self.slot_count];
        for candidate in self.candidates.iter().filter(|candidate| is_selected(candidate)) {
            candidate.raise_values(&mut values);
        }
        values
    }
}

/// Calls `evaluate` in parallel for each entry at or after the warm-up, and returns the results in a fixed order.
/// `get_coverage` takes an area index.
pub(super) fn evaluate_entries<C: Borrow<AreaCoverage> + Sync, T: Send>(
    scenario: &Scenario,
    run: &Run,
    get_coverage: impl Fn(usize) -> C + Sync,
    evaluate: impl Fn(&Entry<'_>) -> Option<T> + Sync,
) -> Vec<T> {
    let mut entries_by_area = vec![Vec::new(); scenario.areas.len()];
    for (index, visit) in (0..).zip(&scenario.visits) {
        let entry_s = visit.entry_s.filter(|entry_s| *entry_s >= scenario.settings.warmup_s);
        entries_by_area[visit.area].extend(entry_s.map(|entry_s| (index, entry_s)));
    }
    let evaluate_area = |(area, entries): (usize, &Vec<(u32, f64)>)| -> Vec<T> {
        let coverage = get_coverage(area);
        let entries =
            entries.par_iter().map(|(visit, time_s)| Entry::new(scenario, run, coverage.borrow(), *visit, *time_s));
        entries.filter_map(|entry| evaluate(&entry)).collect()
    };
    let areas = entries_by_area.par_iter().enumerate().with_max_len(1).filter(|(_, entries)| !entries.is_empty());
    areas.flat_map(evaluate_area).collect()
}
