//! The planner's candidates, by tile.

use std::collections::BTreeSet;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::level::{LevelScale, compute_key};
use crate::alias::{Alias, AliasSet, StreamId};
use crate::fleet::Fleet;
use crate::grid::{TILE_CELL_COUNT, Tile};
use crate::item::Item;

const INLINE_CELL_COUNT: usize = 9;
const MIN_PRUNED_LENGTH: usize = 128;

/// An item with what scoring needs inline, so that a scan of a tile reads contiguous memory.
#[derive(Clone)]
pub struct Candidate {
    pub item: Arc<Item>,
    stream: StreamId,
    sequence: u32,
    pub key: i32,
    pub size_bytes: u32,
    kind: u8,
    /// Zero if the item spans tiles or has more than [`INLINE_CELL_COUNT`] cells.
    offset_count: u8,
    offsets: [u16; INLINE_CELL_COUNT],
}

impl Candidate {
    /// Returns `None` for an item without value: retracted, or of an unknown kind.
    pub fn new(item: &Arc<Item>, fleet: &Fleet) -> Option<Self> {
        let kind = fleet.model.get_kind(item.kind).filter(|_| !fleet.retractions.contains(item))?;
        let is_inline = item.cells.len() <= INLINE_CELL_COUNT && iter_tiles(item).count() == 1;
        let mut offsets = [0; INLINE_CELL_COUNT];
        offsets.iter_mut().zip(&item.cells).for_each(|(offset, cell)| *offset = cell.split().1);
        Some(Self {
            item: item.clone(),
            stream: item.alias.stream,
            sequence: item.alias.sequence,
            key: compute_key(fleet, kind, item.importance, item.effective_at),
            size_bytes: item.size_bytes,
            kind: item.kind?.0,
            offset_count: if is_inline { item.cells.len() as u8 } else { 0 },
            offsets,
        })
    }

    pub fn alias(&self) -> Alias {
        Alias { stream: self.stream, sequence: self.sequence }
    }

    pub fn kind_index(&self) -> usize {
        usize::from(self.kind)
    }

    /// Returns the offsets of all the item's cells, if they are few and lie in one tile.
    pub fn get_inline_offsets(&self) -> Option<&[u16]> {
        (self.offset_count > 0).then(|| &self.offsets[..usize::from(self.offset_count)])
    }

    /// Returns the offsets of the item's cells in `tile`, which is one of its tiles.
    pub fn list_offsets(&self, tile: Tile) -> SmallVec<[u16; 16]> {
        match self.get_inline_offsets() {
            Some(offsets) => SmallVec::from_slice(offsets),
            None => self
                .item
                .cells
                .iter()
                .map(|cell| cell.split())
                .filter(|cell| cell.0 == tile)
                .map(|cell| cell.1)
                .collect(),
        }
    }
}

/// Returns the distinct tiles that `item` covers.
pub fn iter_tiles(item: &Item) -> impl Iterator<Item = Tile> {
    item.cells.chunk_by(|left, right| left.split().0 == right.split().0).map(|cells| cells[0].split().0)
}

#[derive(Default)]
struct TileCandidates {
    candidates: Vec<Candidate>,
    pruned_length: usize,
}

#[derive(Default)]
pub struct TileIndex {
    tiles: FxHashMap<Tile, TileCandidates>,
    candidate_count: usize,
}

impl TileIndex {
    pub fn get_candidates(&self, tile: Tile) -> &[Candidate] {
        self.tiles.get(&tile).map_or(&[], |entry| &entry.candidates)
    }

    pub fn list_tiles(&self) -> BTreeSet<Tile> {
        self.tiles.keys().copied().collect()
    }

    pub fn count_candidates(&self) -> usize {
        self.candidate_count
    }

    pub fn insert(&mut self, item: &Arc<Item>, fleet: &Fleet) {
        for tile in iter_tiles(item) {
            let Some(candidate) = Candidate::new(item, fleet) else { return };
            let entry = self.tiles.entry(tile).or_default();
            let length = entry.candidates.len();
            if length == entry.candidates.capacity() {
                entry.candidates.reserve_exact(4 + length / 2);
            }
            entry.candidates.push(candidate);
            self.candidate_count += 1;
            if length >= MIN_PRUNED_LENGTH.max(entry.pruned_length * 5 / 4) {
                remove_dominated(tile, &mut entry.candidates);
                entry.pruned_length = entry.candidates.len();
                self.candidate_count -= length + 1 - entry.pruned_length;
            }
        }
    }

    pub fn remove(&mut self, items: &[Arc<Item>]) {
        let aliases: AliasSet = items.iter().map(|item| item.alias).collect();
        for tile in items.iter().flat_map(|item| iter_tiles(item)).collect::<BTreeSet<_>>() {
            let Some(entry) = self.tiles.get_mut(&tile) else { continue };
            self.candidate_count -=
                entry.candidates.extract_if(.., |candidate| aliases.contains(candidate.alias())).count();
            if entry.candidates.is_empty() {
                self.tiles.remove(&tile);
            }
        }
    }

    pub fn retain(&mut self, mut is_retained: impl FnMut(&mut Candidate) -> bool) {
        self.tiles.retain(|_, entry| {
            self.candidate_count -= entry.candidates.extract_if(.., |candidate| !is_retained(candidate)).count();
            entry.candidates.shrink_to(entry.candidates.len() * 3 / 2);
            !entry.candidates.is_empty()
        });
    }

    /// Drops the candidates of the lowest level, and of further levels until at most `max_count` remain.
    pub fn remove_lowest(&mut self, scale: &LevelScale, max_count: usize) {
        let get_level = |candidate: &Candidate| usize::from(scale.to_level(candidate.kind_index(), candidate.key));
        let mut counts = [0; 256];
        self.tiles.values().flat_map(|entry| &entry.candidates).for_each(|candidate| counts[get_level(candidate)] += 1);
        let min_level = (2..255).find(|level| counts[*level..].iter().sum::<usize>() <= max_count).unwrap_or(255);
        if counts[..min_level].iter().any(|count| *count > 0) {
            self.retain(|candidate| get_level(candidate) >= min_level);
        }
    }
}

/// Keeps the candidates that, in some cell, no other beats in both value and bytes per cell.
fn remove_dominated(tile: Tile, candidates: &mut Vec<Candidate>) {
    candidates.sort_by_key(|candidate| (candidate.kind, std::cmp::Reverse(candidate.key), candidate.size_bytes));
    let (mut kind, mut lowest_costs) = (0, [u32::MAX; TILE_CELL_COUNT]);
    candidates.retain(|candidate| {
        if candidate.kind != kind {
            (kind, lowest_costs) = (candidate.kind, [u32::MAX; TILE_CELL_COUNT]);
        }
        let cell_count = candidate.get_inline_offsets().map_or_else(|| candidate.item.cells.len(), <[u16]>::len);
        let (cost, mut is_retained) = (candidate.size_bytes / cell_count as u32, false);
        for offset in candidate.list_offsets(tile) {
            let lowest_cost = &mut lowest_costs[usize::from(offset)];
            is_retained |= cost < *lowest_cost;
            *lowest_cost = cost.min(*lowest_cost);
        }
        is_retained
    });
}
