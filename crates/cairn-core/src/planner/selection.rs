//! Lazy greedy selection by expected marginal value per byte. Uploads, staging, delivery and eviction all use it.
//!
//! Each receiver has a weight per cell (the chance that this copy is what puts the cell on board before an entry), a
//! level per cell and kind (what it holds or will get), and a byte budget. Gains only shrink as levels rise, so only
//! the top of the heap is ever evaluated again.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::Arc;

use smallvec::SmallVec;

use super::index::{Candidate, TileIndex};
use super::level::{LevelScale, get_level_values};
use super::score::{compute_baseline_score, to_score};
use crate::Timestamp;
use crate::alias::Alias;
use crate::config::{NodeConfig, Policy};
use crate::grid::{CellMask, TILE_CELL_COUNT, Tile};
use crate::item::Item;
use crate::send_queue::get_link_bytes;

/// One receiver's interest in one tile.
#[derive(Clone, Copy)]
struct View {
    receiver: u32,
    /// The index of the view's first cell in `weights`. Its first level is at this times the kind count.
    base: u32,
}

/// A cell of one receiver that an item could improve.
#[derive(Clone, Copy)]
struct Slot {
    receiver: u32,
    level_index: u32,
    weight: f32,
}

struct Choice<'a> {
    candidate: &'a Candidate,
    slots: std::ops::Range<u32>,
    size_bytes: u32,
    level: u8,
    is_on_carrier: bool,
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

pub struct Selection<'a> {
    config: &'a NodeConfig,
    now: Timestamp,
    scale: LevelScale,
    views: BTreeMap<Tile, SmallVec<[View; 2]>>,
    weights: Vec<f32>,
    levels: Vec<u8>,
    receiver_budgets: Vec<u64>,
    /// What the link to the carrier, which all receivers share, can still take.
    pub shared_budget_bytes: u64,
    /// The cost of a byte that the carrier already holds, relative to one that must cross the shared link.
    pub carried_cost: f32,
    choices: Vec<Choice<'a>>,
    slots: Vec<Slot>,
    /// The bits of an upper bound of the score, and an index into `choices`.
    heap: BinaryHeap<(u32, Reverse<u32>)>,
}

impl<'a> Selection<'a> {
    pub fn new(config: &'a NodeConfig, now: Timestamp) -> Self {
        Self {
            config,
            now,
            scale: LevelScale::new(&config.fleet, now),
            views: BTreeMap::new(),
            weights: Vec::new(),
            levels: Vec::new(),
            receiver_budgets: Vec::new(),
            shared_budget_bytes: u64::MAX,
            carried_cost: 1.0,
            choices: Vec::new(),
            slots: Vec::new(),
            heap: BinaryHeap::new(),
        }
    }

    pub fn config(&self) -> &'a NodeConfig {
        self.config
    }

    pub fn add_receiver(&mut self, budget_bytes: u64) -> u32 {
        self.receiver_budgets.push(budget_bytes);
        self.receiver_budgets.len() as u32 - 1
    }

    fn find_view(&self, receiver: u32, tile: Tile) -> Option<View> {
        self.views.get(&tile)?.iter().rfind(|view| view.receiver == receiver).copied()
    }

    fn get_level_base(&self, view: View, kind_index: usize) -> usize {
        view.base as usize * self.config.fleet.model.kinds.len() + kind_index * TILE_CELL_COUNT
    }

    pub fn add_demand(&mut self, receiver: u32, tile: Tile, mask: &CellMask, weight: f32) {
        let view = self.find_view(receiver, tile).unwrap_or_else(|| {
            let view = View { receiver, base: self.weights.len() as u32 };
            self.weights.resize(self.weights.len() + TILE_CELL_COUNT, 0.0);
            self.levels.resize(self.weights.len() * self.config.fleet.model.kinds.len(), 0);
            self.views.entry(tile).or_default().push(view);
            view
        });
        mask.iter().for_each(|offset| self.weights[view.base as usize + usize::from(offset)] += weight);
    }

    /// Notes that `receiver` holds observations with these keys at these offsets. Call it after `add_demand`.
    pub fn add_held_keys(
        &mut self,
        receiver: u32,
        tile: Tile,
        kind_index: usize,
        keys: impl Iterator<Item = (u16, i32)>,
    ) {
        let Some(view) = self.find_view(receiver, tile) else { return };
        let base = self.get_level_base(view, kind_index);
        keys.for_each(|(offset, key)| {
            let level = &mut self.levels[base + usize::from(offset)];
            *level = self.scale.to_level(kind_index, key).max(*level);
        });
    }

    /// Notes which of the indexed items in the demanded tiles each receiver holds or will get.
    pub fn add_held_items(&mut self, index: &TileIndex, is_held: impl Fn(u32, Alias) -> bool) {
        for (tile, views) in &self.views {
            for candidate in index.get_candidates(*tile) {
                for view in views.iter().filter(|view| is_held(view.receiver, candidate.alias())) {
                    let base = self.get_level_base(*view, candidate.kind_index());
                    for &offset in candidate.get_offsets(*tile).iter() {
                        let level = &mut self.levels[base + usize::from(offset)];
                        *level = self.scale.to_level(candidate.kind_index(), candidate.key).max(*level);
                    }
                }
            }
        }
    }

    /// Makes every indexed item in the demanded tiles selectable. Call it after all demand and holdings are added.
    pub fn add_indexed_candidates(&mut self, index: &'a TileIndex, is_on_carrier: impl Fn(Alias) -> bool) {
        let mut spanning = Vec::new();
        let all_views = std::mem::take(&mut self.views);
        for (tile, views) in &all_views {
            for candidate in index.get_candidates(*tile) {
                let (first_slot, offsets) = (self.slots.len(), candidate.get_offsets(*tile));
                views.iter().for_each(|view| self.push_slots(candidate, *view, &offsets));
                if candidate.spans_tiles() {
                    spanning.extend(self.slots.drain(first_slot..).map(|slot| (candidate.alias(), candidate, slot)));
                }
                self.push_choice(candidate, first_slot, &is_on_carrier);
            }
        }
        self.views = all_views;
        spanning.sort_by_key(|(alias, _, slot)| (*alias, slot.receiver));
        for parts in spanning.chunk_by(|left, right| left.0 == right.0) {
            let first_slot = self.slots.len();
            self.slots.extend(parts.iter().map(|(_, _, slot)| slot));
            self.push_choice(parts[0].1, first_slot, &is_on_carrier);
        }
    }

    fn push_slots(&mut self, candidate: &Candidate, view: View, offsets: &[u16]) {
        let kind_index = candidate.kind_index();
        let (level, level_base) =
            (self.scale.to_level(kind_index, candidate.key), self.get_level_base(view, kind_index));
        let kind_weight = self.config.fleet.model.kinds[kind_index].weight as f32;
        for offset in offsets.iter().map(|offset| usize::from(*offset)) {
            let weight = self.weights[view.base as usize + offset] * kind_weight;
            if weight > 0.0 && level > self.levels[level_base + offset] {
                self.slots.push(Slot { receiver: view.receiver, level_index: (level_base + offset) as u32, weight });
            }
        }
    }

    fn push_choice(&mut self, candidate: &'a Candidate, first_slot: usize, is_on_carrier: impl Fn(Alias) -> bool) {
        if self.slots.len() == first_slot {
            return;
        }
        let choice = Choice {
            candidate,
            slots: first_slot as u32..self.slots.len() as u32,
            size_bytes: candidate.size_bytes,
            level: self.scale.to_level(candidate.kind_index(), candidate.key),
            is_on_carrier: is_on_carrier(candidate.alias()),
        };
        let score = self.compute_score(&choice, self.iter_gains(&choice).map(|(_, gain)| gain).sum());
        self.heap.push((score.to_bits(), Reverse(self.choices.len() as u32)));
        self.choices.push(choice);
    }

    /// Returns the positive gain of each receiver that has the budget for `choice`.
    fn iter_gains(&self, choice: &Choice<'a>) -> impl Iterator<Item = (u32, f32)> {
        let values = get_level_values();
        let (value, link_bytes) = (values[usize::from(choice.level)], get_link_bytes(choice.size_bytes));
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
        if self.config.policy != Policy::Utility {
            return compute_baseline_score(self.config, &choice.candidate.item, self.now);
        }
        to_score(gain, choice.size_bytes) / if choice.is_on_carrier { self.carried_cost } else { 1.0 }
    }

    fn assign_choice(&mut self, index: usize, receivers: &[u32]) {
        let choice = &self.choices[index];
        for receiver in receivers {
            self.receiver_budgets[*receiver as usize] -= get_link_bytes(choice.size_bytes);
        }
        // The baselines rank each item by itself, so one item never makes another redundant.
        if self.config.policy == Policy::Utility {
            let slots = &self.slots[choice.slots.start as usize..choice.slots.end as usize];
            for slot in slots.iter().filter(|slot| receivers.contains(&slot.receiver)) {
                let level = &mut self.levels[slot.level_index as usize];
                *level = choice.level.max(*level);
            }
        }
    }
}

impl<'a> Iterator for Selection<'a> {
    type Item = Selected<'a>;

    fn next(&mut self) -> Option<Selected<'a>> {
        loop {
            let (_, Reverse(index)) = self.heap.pop()?;
            let choice = &self.choices[index as usize];
            let alias = choice.candidate.alias();
            let (size_bytes, needs_transfer, item) = (choice.size_bytes, !choice.is_on_carrier, &choice.candidate.item);
            if needs_transfer && get_link_bytes(size_bytes) > self.shared_budget_bytes {
                continue;
            }
            let gains: SmallVec<[(u32, f32); 8]> = self.iter_gains(choice).collect();
            let Some(best_gain) = gains.iter().map(|(_, gain)| *gain).reduce(f32::max) else { continue };
            let gain = gains.iter().map(|(_, gain)| gain).sum();
            let score = self.compute_score(choice, gain);
            if self.heap.peek().is_some_and(|(next_bound, _)| score.to_bits() < *next_bound) {
                self.heap.push((score.to_bits(), Reverse(index)));
                continue;
            }
            // A receiver with a small share of the gain may have better uses for its budget, so for that receiver the
            // item competes again, now as one that the carrier holds.
            let receivers: SmallVec<_> =
                gains.iter().filter(|(_, gain)| *gain >= best_gain * 0.5).map(|(receiver, _)| *receiver).collect();
            self.assign_choice(index as usize, &receivers);
            if needs_transfer {
                self.shared_budget_bytes -= get_link_bytes(size_bytes);
                self.choices[index as usize].is_on_carrier = true;
            }
            if receivers.len() < gains.len() {
                self.heap.push((score.to_bits(), Reverse(index)));
            }
            return Some(Selected { item, alias, gain, score, needs_transfer, receivers });
        }
    }
}
