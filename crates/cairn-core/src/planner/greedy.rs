//! The lazy greedy order of a selection's choices.
//!
//! Each receiver has a level per cell and kind, and a byte budget. Gains only shrink as levels rise, so only the top of
//! the heap is ever evaluated again.

use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::Alias;
use cairn_model::item::Item;
use cairn_model::priority_queue::PriorityQueue;
use smallvec::SmallVec;

use super::index::Candidate;
use super::level::get_level_values;
use super::score::to_score;
use super::strategy::get_strategy;
use crate::config::NodeConfig;
use crate::contacts::get_link_bytes;

/// The cost of a byte that a carrier already holds, relative to one that must be sent to it.
const CARRIED_COST: f32 = 0.3;

/// A cell of one receiver that an item could improve.
#[derive(Clone, Copy, Default)]
pub(super) struct Slot {
    pub receiver: u32,
    pub level_index: u32,
    pub weight: f32,
}

pub(super) struct Choice<'a> {
    pub candidate: &'a Candidate,
    /// Copied, like `size_bytes`, to save a cache miss.
    pub alias: Alias,
    pub slots: std::ops::Range<u32>,
    pub size_bytes: u32,
    pub level: u8,
    pub is_on_carrier: bool,
}

/// One step of the greedy order.
pub struct Selected<'a> {
    pub item: &'a Arc<Item>,
    pub alias: Alias,
    pub gain: f32,
    pub score: f32,
    /// Whether the item uses the shared link, not being on the carrier yet.
    pub needs_transfer: bool,
    pub receivers: SmallVec<[u32; 4]>,
}

/// A choice that has left the heap.
pub(super) struct Step {
    pub index: usize,
    pub score: f32,
    /// The positive gain of each receiver that has the budget for it.
    pub gains: SmallVec<[(u32, f32); 8]>,
}

pub struct GreedyOrder<'a> {
    config: &'a NodeConfig,
    ranks_by_marginal_gain: bool,
    pub(super) now: Timestamp,
    pub(super) levels: Vec<u8>,
    pub(super) receiver_budgets: Vec<u64>,
    /// What the link to the carrier, which all receivers share, can still take.
    pub(super) shared_budget_bytes: u64,
    pub(super) choices: Vec<Choice<'a>>,
    slots: Vec<Slot>,
    /// The bits of an upper bound of the score, then the complement of an index into `choices`.
    heap: PriorityQueue<u64>,
}

fn to_heap_entry(score: f32, index: u32) -> u64 {
    u64::from(score.to_bits()) << 32 | u64::from(!index)
}

impl<'a> GreedyOrder<'a> {
    pub(super) fn new(config: &'a NodeConfig, now: Timestamp) -> Self {
        let (levels, receiver_budgets, choices, slots, heap) = Default::default();
        Self {
            config,
            ranks_by_marginal_gain: get_strategy(config.policy).ranks_by_marginal_gain(),
            now,
            levels,
            receiver_budgets,
            shared_budget_bytes: u64::MAX,
            choices,
            slots,
            heap,
        }
    }

    /// Groups `slots`, which are in order of receiver, by the index of their choice, and scores each choice.
    pub(super) fn with_slots(mut self, slots: &[(u32, Slot)]) -> Self {
        let mut ends = vec![0; self.choices.len()];
        slots.iter().for_each(|(index, _)| ends[*index as usize] += 1);
        let mut start = 0;
        for (choice, end) in self.choices.iter_mut().zip(&mut ends) {
            choice.slots = start..start + *end;
            (*end, start) = (start, choice.slots.end);
        }
        self.slots = vec![Slot::default(); slots.len()];
        for (index, slot) in slots {
            self.slots[ends[*index as usize] as usize] = *slot;
            ends[*index as usize] += 1;
        }
        let compute_bound = |choice| self.compute_score(choice, self.iter_gains(choice).map(|(_, gain)| gain).sum());
        self.heap =
            (0..).zip(&self.choices).map(|(index, choice)| to_heap_entry(compute_bound(choice), index)).collect();
        self
    }

    /// Returns the positive gain of each receiver that has the budget for `choice`.
    fn iter_gains(&self, choice: &Choice<'a>) -> impl Iterator<Item = (u32, f32)> {
        let values = get_level_values();
        let value = values[usize::from(choice.level)];
        let link_bytes = get_link_bytes(choice.size_bytes);
        let compute_gain = move |slot: &Slot| {
            slot.weight * (value - values[usize::from(self.levels[slot.level_index as usize])]).max(0.0)
        };
        self.slots[choice.slots.start as usize..choice.slots.end as usize]
            .chunk_by(|left, right| left.receiver == right.receiver)
            .filter(move |slots| self.receiver_budgets[slots[0].receiver as usize] >= link_bytes)
            .map(move |slots| (slots[0].receiver, slots.iter().map(compute_gain).sum()))
            .filter(|(_, gain)| *gain > 0.0)
    }

    fn compute_score(&self, choice: &Choice<'a>, gain: f32) -> f32 {
        if !self.ranks_by_marginal_gain {
            return get_strategy(self.config.policy).compute_standalone_score(
                self.config,
                &choice.candidate.item,
                self.now,
            );
        }
        to_score(gain, choice.size_bytes) / if choice.is_on_carrier { CARRIED_COST } else { 1.0 }
    }

    /// Removes the choice for which `compute_score(self, choice, gains)` is highest. That may not exceed the score of the gains' sum.
    pub(super) fn pop_choice(
        &mut self,
        compute_score: impl Fn(&Self, &Choice<'a>, &[(u32, f32)]) -> f32,
    ) -> Option<Step> {
        let mut heap = std::mem::take(&mut self.heap);
        let evaluate = |entry: u64| {
            let index = !entry as u32;
            let choice = &self.choices[index as usize];
            if !choice.is_on_carrier && get_link_bytes(choice.size_bytes) > self.shared_budget_bytes {
                return None;
            }
            let gains: SmallVec<_> = self.iter_gains(choice).collect();
            (!gains.is_empty()).then(|| (to_heap_entry(compute_score(self, choice, &gains), index), gains))
        };
        let (entry, gains) = heap.pop_evaluated(evaluate, |entry, next| entry >> 32 < next >> 32)?;
        self.heap = heap;
        Some(Step { index: !(entry as u32) as usize, score: f32::from_bits((entry >> 32) as u32), gains })
    }

    /// Gives the choice of `step` to `receivers`. For its other receivers, it competes again.
    pub(super) fn assign_choice(&mut self, step: &Step, receivers: &[u32]) {
        let choice = &self.choices[step.index];
        for receiver in receivers {
            self.receiver_budgets[*receiver as usize] -= get_link_bytes(choice.size_bytes);
        }
        // The baselines rank each item by itself, so one item never makes another redundant.
        if self.ranks_by_marginal_gain {
            let slots = &self.slots[choice.slots.start as usize..choice.slots.end as usize];
            for slot in slots.iter().filter(|slot| receivers.contains(&slot.receiver)) {
                let level = &mut self.levels[slot.level_index as usize];
                *level = choice.level.max(*level);
            }
        }
        if receivers.len() < step.gains.len() {
            self.heap.push(to_heap_entry(step.score, step.index as u32));
        }
    }
}

impl<'a> Iterator for GreedyOrder<'a> {
    type Item = Selected<'a>;

    fn next(&mut self) -> Option<Selected<'a>> {
        let sum_gains = |gains: &[(u32, f32)]| gains.iter().map(|(_, gain)| gain).sum();
        let step = self.pop_choice(|order, choice, gains| order.compute_score(choice, sum_gains(gains)))?;
        let Choice { size_bytes, candidate, alias, is_on_carrier, .. } = self.choices[step.index];
        let needs_transfer = !is_on_carrier;
        // A receiver with a small share of the gain may have better uses for its budget, so for that receiver the
        // item competes again, now as one that the carrier holds.
        let best_gain = step.gains.iter().map(|(_, gain)| *gain).fold(0.0, f32::max);
        let receivers: SmallVec<_> =
            step.gains.iter().filter(|(_, gain)| *gain >= best_gain * 0.5).map(|(receiver, _)| *receiver).collect();
        self.assign_choice(&step, &receivers);
        if needs_transfer {
            self.shared_budget_bytes -= get_link_bytes(size_bytes);
            self.choices[step.index].is_on_carrier = true;
        }
        let (gain, score) = (sum_gains(&step.gains), step.score);
        Some(Selected { item: &candidate.item, alias, gain, score, needs_transfer, receivers })
    }
}
