//! Lazy greedy selection by expected marginal value per byte. Uploads, staging, delivery and eviction all use it.
//!
//! A [`SelectionBuilder`] compares each receiver's [`TileNeed`]s with the candidates, one tile at a time, and keeps only
//! the cells that some candidate would improve. Memory therefore follows what receivers lack, not what they demand.

use std::ops::Range;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::grid::{CellMask, TILE_CELL_COUNT, Tile};
use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};

use super::greedy::{Choice, GreedyOrder, Slot};
use super::index::{Candidate, TileIndex};
use super::level::LevelScale;
use super::need::TileNeed;
use crate::config::NodeConfig;

const NO_CHOICE: u32 = u32::MAX;

/// One cell of one candidate.
#[derive(Clone, Copy, Default)]
struct CandidateCell {
    /// Among the candidates of the tile.
    candidate_index: u32,
    offset: u16,
    kind: u8,
    level: u8,
}

/// What a receiver holds or will get, beyond the levels in its [`TileNeed`].
pub struct HeldItems<'a> {
    /// Where to find these items; `None` for among the candidates.
    pub index: Option<&'a TileIndex>,
    pub contains: &'a dyn Fn(Alias) -> bool,
}

impl HeldItems<'_> {
    pub const NONE: Self = Self { index: None, contains: &|_| false };
}

pub struct SelectionBuilder<'a> {
    config: &'a NodeConfig,
    index: &'a TileIndex,
    order: GreedyOrder<'a>,
    /// Each with the index of its choice.
    slots: Vec<(u32, Slot)>,
    /// What the carrier holds, if several receivers share one.
    carried: Option<&'a AliasSet>,
    /// The tiles that were flattened for a carrier's earlier receivers: their `cells` and first `choice_indexes`.
    flattened: FxHashMap<Tile, (Range<usize>, usize)>,
    cells: Vec<CandidateCell>,
    choice_indexes: Vec<u32>,
    /// The choices of items that span tiles.
    spanning: FxHashMap<Alias, u32>,
    /// The rest describes the current receiver in the current tile.
    need: TileNeed,
    improving: Vec<CandidateCell>,
    /// By kind and cell: one more than its index in the order's levels. Values of earlier tiles are lower.
    level_numbers: Vec<[u32; TILE_CELL_COUNT]>,
}

impl<'a> SelectionBuilder<'a> {
    /// Starts a selection from `index` for one receiver.
    pub fn for_receiver(config: &'a NodeConfig, now: Timestamp, index: &'a TileIndex, budget_bytes: u64) -> Self {
        let mut builder = Self::new(config, now, index);
        builder.add_receiver(budget_bytes);
        builder
    }

    /// Starts a selection from `index` for the receivers of a carrier, which can take `budget_bytes` beyond `carried`.
    pub fn for_carrier(
        config: &'a NodeConfig,
        now: Timestamp,
        index: &'a TileIndex,
        carried: &'a AliasSet,
        budget_bytes: u64,
    ) -> Self {
        let mut builder = Self::new(config, now, index);
        (builder.carried, builder.order.shared_budget_bytes) = (Some(carried), budget_bytes);
        builder
    }

    fn new(config: &'a NodeConfig, now: Timestamp, index: &'a TileIndex) -> Self {
        let kind_count = config.fleet.model.kinds.len();
        Self {
            config,
            index,
            order: GreedyOrder::new(config, now),
            slots: Vec::new(),
            carried: None,
            flattened: FxHashMap::default(),
            cells: Vec::new(),
            choice_indexes: Vec::new(),
            spanning: FxHashMap::default(),
            need: TileNeed::new(LevelScale::new(&config.fleet, now), kind_count),
            improving: Vec::new(),
            level_numbers: vec![[0; TILE_CELL_COUNT]; kind_count],
        }
    }

    /// Makes the next receiver the current one. Receivers are numbered from zero.
    pub fn add_receiver(&mut self, budget_bytes: u64) {
        self.order.receiver_budgets.push(budget_bytes);
    }

    /// Adds the current receiver's need in `tile`, which `describe_need` fills in. Call it at most once for each pair.
    pub fn add_tile(&mut self, tile: Tile, held: &HeldItems, describe_need: impl FnOnce(&mut TileNeed)) {
        let candidates = self.index.get_candidates(tile);
        if !candidates.is_empty() {
            self.need.clear();
            describe_need(&mut self.need);
            if self.need.has_demand {
                self.compare_candidates(tile, candidates, held);
            }
        }
    }

    fn compare_candidates(&mut self, tile: Tile, candidates: &'a [Candidate], held: &HeldItems) {
        let (cells, first_candidate) = self.flatten_tile(tile, candidates);
        let mut buffer = std::mem::take(&mut self.improving);
        let mut count = 0;
        buffer.resize(buffer.len().max(cells.len()), CandidateCell::default());
        // Whether a cell improves is unpredictable, so this loop, the planner's hottest, does not branch on it.
        for cell in &self.cells[cells] {
            let kind_index = usize::from(cell.kind);
            let offset = usize::from(cell.offset);
            buffer[count] = *cell;
            count +=
                usize::from((cell.level > self.need.levels[kind_index][offset]) & (self.need.weights[offset] > 0.0));
        }
        let improving = &buffer[..count];
        match held.index {
            Some(index) if count > 0 => self.add_held_items(tile, index.get_candidates(tile), held, improving),
            _ => {
                for cells in improving.chunk_by(|left, right| left.candidate_index == right.candidate_index) {
                    let candidate = &candidates[cells[0].candidate_index as usize];
                    self.need.add_held_item(tile, candidate, || (held.contains)(candidate.alias()));
                }
            }
        }
        let first_level = self.order.levels.len() as u32;
        for cell in improving {
            let kind_index = usize::from(cell.kind);
            let offset = usize::from(cell.offset);
            let held_level = self.need.levels[kind_index][offset];
            if cell.level <= held_level {
                continue;
            }
            let level_number = &mut self.level_numbers[kind_index][offset];
            if *level_number <= first_level {
                self.order.levels.push(held_level);
                *level_number = self.order.levels.len() as u32;
            }
            let slot = Slot {
                receiver: self.order.receiver_budgets.len() as u32 - 1,
                level_index: *level_number - 1,
                weight: candidates[cell.candidate_index as usize].priority
                    * self.need.weights[offset]
                    * self.config.fleet.model.kinds[kind_index].weight as f32,
            };
            let candidate_index = cell.candidate_index as usize;
            if self.choice_indexes[first_candidate + candidate_index] == NO_CHOICE {
                self.choice_indexes[first_candidate + candidate_index] =
                    self.add_choice(&candidates[candidate_index], cell.level);
            }
            self.slots.push((self.choice_indexes[first_candidate + candidate_index], slot));
        }
        self.improving = buffer;
    }

    /// Raises the levels of the `improving` cells to those of the held members of `others`. An arrival improves a few cells
    /// of one kind, so most of the tile's other items need no lookup.
    fn add_held_items(&mut self, tile: Tile, others: &[Candidate], held: &HeldItems, improving: &[CandidateCell]) {
        let mut masks: SmallVec<[_; 4]> = smallvec![None::<CellMask>; self.need.levels.len()];
        improving.iter().for_each(|cell| masks[usize::from(cell.kind)].get_or_insert_default().insert(cell.offset));
        for other in others {
            if let Some(mask) = &masks[other.kind_index()]
                && other.get_offsets(tile).iter().any(|offset| mask.contains(*offset))
            {
                self.need.add_held_item(tile, other, || (held.contains)(other.alias()));
            }
        }
    }

    /// Returns the range of `cells` that holds those of `tile`, and where its candidates start in `choice_indexes`.
    fn flatten_tile(&mut self, tile: Tile, candidates: &[Candidate]) -> (Range<usize>, usize) {
        if self.carried.is_none() {
            self.cells.clear();
            self.choice_indexes.clear();
        } else if let Some(flattened) = self.flattened.get(&tile) {
            return flattened.clone();
        }
        let first_cell = self.cells.len();
        let first_candidate = self.choice_indexes.len();
        for (candidate_index, candidate) in (0..).zip(candidates) {
            let kind = candidate.kind_index() as u8;
            let level = self.need.scale.to_level(candidate.kind_index(), candidate.key);
            let to_cell = |&offset| CandidateCell { candidate_index, offset, kind, level };
            self.cells.extend(candidate.get_offsets(tile).iter().map(to_cell));
        }
        self.choice_indexes.resize(first_candidate + candidates.len(), NO_CHOICE);
        let flattened = (first_cell..self.cells.len(), first_candidate);
        if self.carried.is_some() {
            self.flattened.insert(tile, flattened.clone());
        }
        flattened
    }

    /// Returns the index of the choice of `candidate`'s item.
    fn add_choice(&mut self, candidate: &'a Candidate, level: u8) -> u32 {
        let next_index = self.order.choices.len() as u32;
        let index = if candidate.spans_tiles() {
            *self.spanning.entry(candidate.alias()).or_insert(next_index)
        } else {
            next_index
        };
        if index == next_index {
            let is_on_carrier = self.carried.is_some_and(|carried| carried.contains(candidate.alias()));
            self.order.choices.push(Choice {
                candidate,
                alias: candidate.alias(),
                slots: 0..0,
                size_bytes: candidate.size_bytes,
                level,
                is_on_carrier,
            });
        }
        index
    }

    /// Joins builders for one carrier. The receivers of each follow those of the one before.
    pub fn merge(builders: Vec<Self>) -> Option<Self> {
        let first = builders.first()?;
        let mut merged = Self::new(first.config, first.order.now, first.index);
        merged.order.shared_budget_bytes = first.order.shared_budget_bytes;
        merged.slots.reserve(builders.iter().map(|builder| builder.slots.len()).sum());
        let mut indexes = FxHashMap::default();
        indexes.reserve(builders.iter().map(|builder| builder.order.choices.len()).sum());
        for Self { order, slots, .. } in builders {
            let add_choice = |choice: Choice<'a>| {
                *indexes.entry(choice.alias).or_insert_with(|| {
                    merged.order.choices.push(choice);
                    merged.order.choices.len() as u32 - 1
                })
            };
            let merged_indexes: Vec<_> = order.choices.into_iter().map(add_choice).collect();
            let first_receiver = merged.order.receiver_budgets.len() as u32;
            let first_level = merged.order.levels.len() as u32;
            merged.slots.extend(slots.into_iter().map(|(index, slot)| {
                let receiver = first_receiver + slot.receiver;
                let level_index = first_level + slot.level_index;
                (merged_indexes[index as usize], Slot { receiver, level_index, ..slot })
            }));
            merged.order.receiver_budgets.extend(order.receiver_budgets);
            merged.order.levels.extend(order.levels);
        }
        Some(merged)
    }

    pub fn build(self) -> GreedyOrder<'a> {
        self.order.with_slots(&self.slots)
    }
}
