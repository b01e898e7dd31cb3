//! Selection of the few satellites that serve a group, by simulated annealing.
//!
//! A satellite caches what it has carried. With 12 satellites in place of 60, each holds five times as much of the
//! group's observations, and each byte that a station sends up is offered to the group five times as often.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::sequence::{Candidate, Pacing, Progress};

/// With this many, a group keeps about 0.6 of its air time when it loses its four busiest satellites.
pub(super) const MIN_SATELLITE_COUNT: usize = 12;
/// The cost of each further satellite, as a share of the air time budget. It loses as much recall as 17 s more of mean wait
/// for the next contact.
const SATELLITE_COST: f64 = 0.015;
const RESTART_COUNT: u64 = 4;
/// As shares of the air time budget.
const INITIAL_TEMPERATURE: f64 = 0.05;
const FINAL_TEMPERATURE: f64 = 0.003;

struct Search<'a> {
    pacing: &'a Pacing,
    /// Sorted by start time.
    candidates: &'a [Candidate],
    /// For each satellite that has candidates, their indexes.
    by_satellite: Vec<Vec<usize>>,
}

/// Returns the satellites whose `candidates`, which are sorted by start time, give a robot even air time at least cost.
pub(super) fn select_satellites(
    pacing: &Pacing,
    candidates: &[Candidate],
    satellite_count: usize,
    step_count: u32,
) -> Vec<bool> {
    let mut by_satellite = vec![Vec::new(); satellite_count];
    candidates.iter().enumerate().for_each(|(index, candidate)| by_satellite[candidate.contact.satellite].push(index));
    by_satellite.retain(|indexes| !indexes.is_empty());
    let search = Search { pacing, candidates, by_satellite };
    let results = (0..RESTART_COUNT).into_par_iter().map(|seed| search.anneal_selection(seed, step_count));
    let (_, selected) = results.min_by(|left, right| left.0.total_cmp(&right.0)).expect("RESTART_COUNT is positive");
    let mut is_selected = vec![false; satellite_count];
    selected.into_iter().for_each(|index| is_selected[candidates[index].contact.satellite] = true);
    is_selected
}

impl Search<'_> {
    /// Returns the lowest cost found, and the indexes of the candidates of its satellites.
    fn anneal_selection(&self, seed: u64, step_count: u32) -> (f64, Vec<usize>) {
        // A plan of a few hours has too few passes for that many satellites.
        let pass_count = self.pacing.get_budget_s() / (2.0 * self.pacing.limits.min_contact_s);
        let min_count = MIN_SATELLITE_COUNT.min(pass_count.ceil() as usize);
        if self.by_satellite.len() <= min_count {
            return (0.0, (0..self.candidates.len()).collect());
        }
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        // The first `count` satellites of `order` are selected.
        let (mut order, mut count) = (Vec::from_iter(&self.by_satellite), min_count);
        let mut selected: Vec<usize> = order[..count].iter().copied().flatten().copied().collect();
        selected.sort_unstable();
        let mut cost = self.compute_cost(&selected, count);
        let mut best = (cost, selected.clone());
        for step in 0..step_count {
            let (removes, adds) = match random.random_range(0..6) {
                0 => (count > min_count, false),
                1 => (false, count < order.len()),
                _ => (count < order.len(), count < order.len()),
            };
            let removed = removes.then(|| random.random_range(0..count));
            let added = adds.then(|| random.random_range(count..order.len()));
            let removed_satellite = removed.map(|index| self.candidates[order[index][0]].contact.satellite);
            let mut trial = selected.clone();
            trial.retain(|index| Some(self.candidates[*index].contact.satellite) != removed_satellite);
            trial.extend(added.into_iter().flat_map(|index| order[index]));
            // The stable sort merges the two sorted runs in linear time.
            trial.sort();
            let trial_count = count + usize::from(adds) - usize::from(removes);
            let trial_cost = self.compute_cost(&trial, trial_count);
            let cooling = (FINAL_TEMPERATURE / INITIAL_TEMPERATURE).powf(f64::from(step) / f64::from(step_count));
            if trial_cost - cost < -INITIAL_TEMPERATURE * cooling * random.random::<f64>().ln() {
                let border = count.min(trial_count).min(order.len() - 1);
                order.swap(removed.unwrap_or(border), added.unwrap_or(border));
                (selected, count, cost) = (trial, trial_count, trial_cost);
                if cost < best.0 {
                    best = (cost, selected.clone());
                }
            }
        }
        best
    }

    /// Returns the cost, as a share of the air time budget, of taking all `selected` candidates, cut to fit the budget.
    fn compute_cost(&self, selected: &[usize], satellite_count: usize) -> f64 {
        let (limits, budget_s) = (&self.pacing.limits, self.pacing.get_budget_s());
        let (min_contact_s, slew_s, max_gap_s) =
            (limits.get_min_contact_s(), limits.get_slew_s(), limits.get_max_gap_s());
        let iter_usable = || {
            let mut ready_s = 0;
            selected.iter().map(|index| &self.candidates[*index]).filter_map(move |candidate| {
                let start_s = candidate.contact.start_s.max(ready_s);
                (candidate.contact.end_s - start_s >= min_contact_s).then(|| {
                    ready_s = candidate.contact.end_s + slew_s;
                    (start_s, f64::from(candidate.contact.end_s - start_s), candidate.cost_per_s)
                })
            })
        };
        let scale = (budget_s / iter_usable().map(|(_, duration_s, _)| duration_s).sum::<f64>()).min(1.0);
        let mut progress = Progress::default();
        for (start_s, duration_s, cost_per_s) in iter_usable() {
            let margin_s = ((1.0 - scale) * duration_s / 2.0) as i32;
            // Each gap above the limit takes a contact with a satellite that is not selected.
            let extra_count = (start_s - progress.end_s - margin_s) / (max_gap_s + 1);
            progress = self.pacing.add_contact(progress, start_s + margin_s, start_s + duration_s as i32 - margin_s);
            progress.cost += cost_per_s * scale * duration_s + f64::from(extra_count * 2 * min_contact_s);
        }
        self.pacing.compute_total_cost(progress) / budget_s + SATELLITE_COST * satellite_count as f64
    }
}
