//! The items that pass a query's filters, with the slots that they cover numbered densely.

use std::cmp::Ordering;
use std::ops::Range;

use rustc_hash::FxHashMap;

use super::Query;
use crate::Timestamp;
use crate::fleet::Fleet;
use crate::grid::{CellMask, Region, TILE_CELL_COUNT, Tile};
use crate::item::Item;
use crate::value::KindId;

/// It copies what the ranking needs of its item, because reading items in rank order would miss the cache.
pub struct Candidate {
    /// As [`super::RankedItem::index`].
    pub index: u32,
    pub id_prefix: u64,
    pub effective_at: Timestamp,
    pub kind: Option<KindId>,
    pub size_bytes: u32,
    pub cell_value: f64,
    /// Set by [`Candidates::mark_slot_maxima`].
    pub is_slot_maximum: bool,
    /// What it adds to the empty set.
    own_value: f64,
    /// Its part of [`Candidates::slots`].
    slot_range: Range<usize>,
}

impl Candidate {
    pub fn with_own_value(&self) -> Valued<'_> {
        Valued(self.own_value, self)
    }
}

/// A candidate with a value, by which it is ordered. Ties are decided independently of the input order.
#[derive(Clone, Copy)]
pub struct Valued<'a>(pub f64, pub &'a Candidate);

impl Ord for Valued<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        let get_tie_key = |Self(_, candidate): &Self| (candidate.effective_at, candidate.id_prefix, candidate.index);
        self.0.total_cmp(&other.0).then_with(|| get_tie_key(self).cmp(&get_tie_key(other)))
    }
}

impl PartialOrd for Valued<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Valued<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Valued<'_> {}

/// The region's cells in one tile, and the slot of each for one kind, or `u32::MAX` until an item covers it.
type TileSlots<'a> = (&'a CellMask, Box<[u32; TILE_CELL_COUNT]>);

/// Takes items one at a time, so that a caller need not keep them.
pub struct Candidates<'a> {
    region: &'a Region,
    pub(super) fleet: &'a Fleet,
    pub(super) query: &'a Query,
    now: Timestamp,
    item_count: u32,
    pub(super) entries: Vec<Candidate>,
    slots: Vec<u32>,
    pub(super) slot_count: u32,
    /// `None` for a tile outside the region.
    slots_by_tile: FxHashMap<(Tile, Option<KindId>), Option<TileSlots<'a>>>,
}

impl<'a> Candidates<'a> {
    pub fn new(region: &'a Region, fleet: &'a Fleet, query: &'a Query, now: Timestamp) -> Self {
        let (entries, slots, slots_by_tile) = Default::default();
        Self { region, fleet, query, now, item_count: 0, entries, slots, slot_count: 0, slots_by_tile }
    }

    /// An item that is filtered, retracted or outside the region only takes an index.
    pub fn add_item(&mut self, item: &Item) {
        let (index, start, model) = (self.item_count, self.slots.len(), &self.fleet.model);
        self.item_count += 1;
        if self.query.matches_item(item) && !self.fleet.retractions.contains(item) {
            self.append_slots(item);
        }
        let slot_range = start..self.slots.len();
        if slot_range.is_empty() {
            return;
        }
        // The only observation of a cell adds value however old it is, so decay must not underflow to zero.
        let has_weight = model.get_kind(item.kind).is_some_and(|kind| kind.weight > 0.0);
        let cell_value = if has_weight { model.compute_value(item, self.now).max(f64::MIN_POSITIVE) } else { 0.0 };
        self.entries.push(Candidate {
            index,
            id_prefix: item.id_prefix,
            effective_at: item.effective_at,
            kind: item.kind,
            size_bytes: item.size_bytes,
            cell_value,
            is_slot_maximum: false,
            // A product could round to less than the sum that the selection computes.
            own_value: slot_range.clone().map(|_| cell_value).sum(),
            slot_range,
        });
    }

    fn append_slots(&mut self, item: &Item) {
        for cells in item.cells.chunk_by(|left, right| left.split().0 == right.split().0) {
            let tile = cells[0].split().0;
            let create_entry = || self.region.tiles.get(&tile).map(|mask| (mask, Box::new([u32::MAX; _])));
            let Some((mask, tile_slots)) = self.slots_by_tile.entry((tile, item.kind)).or_insert_with(create_entry)
            else {
                continue;
            };
            for offset in cells.iter().map(|cell| cell.split().1).filter(|offset| mask.contains(*offset)) {
                let slot = &mut tile_slots[usize::from(offset)];
                // A slot that is still `u32::MAX` gets the next number, without a branch.
                *slot = self.slot_count.min(*slot);
                self.slot_count += u32::from(*slot == self.slot_count);
                self.slots.push(*slot);
            }
        }
    }

    pub(super) fn iter_slots(&self, candidate: &Candidate) -> impl Iterator<Item = usize> {
        self.slots[candidate.slot_range.clone()].iter().map(|slot| *slot as usize)
    }

    /// Marks the entries that are the most valuable in at least one slot.
    pub(super) fn mark_slot_maxima(&mut self) {
        let get_valued = |index: u32| self.entries.get(index as usize).map(|entry| Valued(entry.cell_value, entry));
        let mut maxima = vec![u32::MAX; self.slot_count as usize];
        for (candidate, index) in self.entries.iter().zip(0..).filter(|(entry, _)| entry.cell_value > 0.0) {
            for slot in self.iter_slots(candidate) {
                if get_valued(index) > get_valued(maxima[slot]) {
                    maxima[slot] = index;
                }
            }
        }
        for index in maxima.into_iter().filter(|index| *index != u32::MAX) {
            self.entries[index as usize].is_slot_maximum = true;
        }
    }
}
