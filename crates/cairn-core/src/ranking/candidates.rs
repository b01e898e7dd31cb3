//! The items that pass a query's filters, with the slots that they cover numbered densely.

use std::cmp::Ordering;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Query;
use crate::Timestamp;
use crate::fleet::Fleet;
use crate::grid::{Region, TILE_CELL_COUNT};
use crate::item::Item;
use crate::value::KindId;

/// It copies what the ranking needs of its item, because reading items in rank order would miss the cache.
pub struct Candidate {
    /// Into the ranked items.
    pub index: u32,
    pub id_prefix: u64,
    pub effective_at: Timestamp,
    pub kind: Option<KindId>,
    pub size_bytes: u32,
    pub cell_value: f64,
    /// Set by [`mark_slot_maxima`].
    pub is_slot_maximum: bool,
    /// What it adds to the empty set.
    own_value: f64,
    slots: SmallVec<[u32; 6]>,
}

impl Candidate {
    pub fn iter_slots(&self) -> impl Iterator<Item = usize> {
        self.slots.iter().map(|slot| *slot as usize)
    }

    pub fn compute_gain(&self, get_slot_value: impl Fn(usize) -> f64) -> f64 {
        self.iter_slots().map(|slot| (self.cell_value - get_slot_value(slot)).max(0.0)).sum()
    }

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

/// Returns the candidates, and the number of slots that they cover.
pub fn collect_candidates(
    items: &[&Item],
    region: &Region,
    fleet: &Fleet,
    query: &Query,
    now: Timestamp,
) -> (Vec<Candidate>, usize) {
    let (mut candidates, mut slot_count) = (Vec::with_capacity(items.len()), 0_u32);
    let mut masks_and_slots = FxHashMap::default();
    for (item, index) in items.iter().zip(0..) {
        if !query.matches_item(item) || fleet.retractions.contains(item) {
            continue;
        }
        let mut slots = SmallVec::with_capacity(item.cells.len());
        for cells in item.cells.chunk_by(|left, right| left.split().0 == right.split().0) {
            let tile = cells[0].split().0;
            let create_entry = || region.tiles.get(&tile).map(|mask| (mask, Box::new([u32::MAX; TILE_CELL_COUNT])));
            let Some((mask, tile_slots)) = masks_and_slots.entry((tile, item.kind)).or_insert_with(create_entry) else {
                continue;
            };
            slots.extend(cells.iter().map(|cell| cell.split().1).filter(|offset| mask.contains(*offset)).map(
                |offset| {
                    let slot = &mut tile_slots[usize::from(offset)];
                    // A slot that is still `u32::MAX` gets the next number, without a branch.
                    *slot = slot_count.min(*slot);
                    slot_count += u32::from(*slot == slot_count);
                    *slot
                },
            ));
        }
        if slots.is_empty() {
            continue;
        }
        // The only observation of a cell adds value however old it is, so decay must not underflow to zero.
        let has_weight = fleet.model.get_kind(item.kind).is_some_and(|kind| kind.weight > 0.0);
        let cell_value = if has_weight { fleet.model.compute_value(item, now).max(f64::MIN_POSITIVE) } else { 0.0 };
        let Item { id_prefix, effective_at, kind, size_bytes, .. } = **item;
        let (is_slot_maximum, own_value) = (false, 0.0);
        let candidate = Candidate {
            index,
            id_prefix,
            effective_at,
            kind,
            size_bytes,
            cell_value,
            is_slot_maximum,
            own_value,
            slots,
        };
        candidates.push(Candidate { own_value: candidate.compute_gain(|_| 0.0), ..candidate });
    }
    (candidates, slot_count as usize)
}

/// Marks the candidates that are the most valuable in at least one slot.
pub fn mark_slot_maxima(candidates: &mut [Candidate], slot_count: usize) {
    let get_valued = |index: u32| candidates.get(index as usize).map(|entry| Valued(entry.cell_value, entry));
    let mut maxima = vec![u32::MAX; slot_count];
    for (candidate, index) in candidates.iter().zip(0..).filter(|(entry, _)| entry.cell_value > 0.0) {
        for slot in candidate.iter_slots() {
            if get_valued(index) > get_valued(maxima[slot]) {
                maxima[slot] = index;
            }
        }
    }
    for index in maxima.into_iter().filter(|index| *index != u32::MAX) {
        candidates[index as usize].is_slot_maximum = true;
    }
}
