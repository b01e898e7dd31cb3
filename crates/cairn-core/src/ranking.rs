//! The answer to a query: the items of a region, most useful first.
//!
//! The value of a set is the sum, over each kind and cell (a *slot*), of the largest value among the items that cover
//! the slot. That function is submodular, so lazy greedy selection gives the exact greedy order.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::Timestamp;
use crate::fleet::Fleet;
use crate::grid::{Region, TILE_CELL_COUNT};
use crate::item::Item;
use crate::priority_queue::PriorityQueue;
use crate::value::KindId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Selection {
    /// The items that are the most valuable of their kind in at least one cell.
    #[default]
    Best,
    /// Those, followed by the items that add no value.
    All,
}

/// The default lists everything that adds value, without limits.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Query {
    pub kinds: Option<Vec<KindId>>,
    /// The earliest `effective_at` to consider.
    pub since: Option<Timestamp>,
    pub limit: Option<usize>,
    /// Bounds the sum of the listed payload sizes. An item that does not fit is skipped.
    pub max_bytes: Option<u64>,
    pub selection: Selection,
}

impl Query {
    /// Returns whether `item` passes `kinds` and `since`.
    pub fn matches_item(&self, item: &Item) -> bool {
        self.since.is_none_or(|since| item.effective_at >= since) && self.includes_kind(item.kind)
    }

    fn includes_kind(&self, kind: Option<KindId>) -> bool {
        self.kinds.as_ref().is_none_or(|kinds| kind.is_some_and(|kind| kinds.contains(&kind)))
    }

    fn is_within_limits(&self, item_count: usize, size_bytes: u64) -> bool {
        self.limit.is_none_or(|limit| item_count <= limit) && self.max_bytes.is_none_or(|limit| size_bytes <= limit)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RankedItem {
    /// The index into the `items` of [`rank_items`].
    pub index: usize,
    /// What the item adds to those listed before it.
    pub value: f64,
}

/// What the listed items of one kind cover.
#[derive(Clone, Debug, PartialEq)]
pub struct KindCoverage {
    pub kind: KindId,
    pub item_count: usize,
    pub covered_cell_count: usize,
    pub newest_at: Option<Timestamp>,
    pub oldest_at: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Ranking {
    /// By descending `value`, with one entry per id.
    pub items: Vec<RankedItem>,
    /// `limit` or `max_bytes` excluded something.
    pub is_truncated: bool,
    /// One entry per queried kind of the fleet, including those without items.
    pub coverage: Vec<KindCoverage>,
}

struct Candidate<'a> {
    index: usize,
    item: &'a Item,
    cell_value: f64,
    /// Its part of [`Candidates::slots`].
    slot_range: Range<usize>,
}

/// A candidate with a value, by which it is ordered. Ties are decided independently of the input order.
#[derive(Clone, Copy)]
struct Valued<'a>(f64, &'a Candidate<'a>);

impl Ord for Valued<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        // Reading the items misses the cache, so only a tie does.
        let get_tie_key =
            |Self(_, candidate): &Self| (candidate.item.effective_at, candidate.item.id_prefix, candidate.index);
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

/// The items that pass a query's filters, with the slots that they cover numbered densely.
struct Candidates<'a> {
    entries: Vec<Candidate<'a>>,
    slots: Vec<u32>,
    slot_count: usize,
}

impl<'a> Candidates<'a> {
    fn new(items: &[&'a Item], region: &Region, fleet: &Fleet, query: &Query, now: Timestamp) -> Self {
        let mut entries = Vec::with_capacity(items.len());
        let mut slots = Vec::with_capacity(items.iter().map(|item| item.cells.len()).sum());
        let (mut slots_by_tile, mut slot_count) = (FxHashMap::<_, Box<[u32; TILE_CELL_COUNT]>>::default(), 0_u32);
        for (index, item) in items.iter().enumerate() {
            if !query.matches_item(item) || fleet.retractions.contains(item) {
                continue;
            }
            let start = slots.len();
            for cells in item.cells.chunk_by(|left, right| left.split().0 == right.split().0) {
                let Some((tile, mask)) = region.tiles.get_key_value(&cells[0].split().0) else { continue };
                let tile_slots = slots_by_tile.entry((*tile, item.kind)).or_insert_with(|| Box::new([u32::MAX; _]));
                for offset in cells.iter().map(|cell| cell.split().1).filter(|offset| mask.contains(*offset)) {
                    let slot = &mut tile_slots[usize::from(offset)];
                    // A slot that is still `u32::MAX` gets the next number, without a branch.
                    *slot = slot_count.min(*slot);
                    slot_count += u32::from(*slot == slot_count);
                    slots.push(*slot);
                }
            }
            if slots.len() > start {
                // The only observation of a cell adds value however old it is, so decay must not underflow to zero.
                let has_weight = fleet.model.get_kind(item.kind).is_some_and(|kind| kind.weight > 0.0);
                let cell_value =
                    if has_weight { fleet.model.compute_value(item, now).max(f64::MIN_POSITIVE) } else { 0.0 };
                entries.push(Candidate { index, item, cell_value, slot_range: start..slots.len() });
            }
        }
        Self { entries, slots, slot_count: slot_count as usize }
    }

    fn iter_slots(&self, candidate: &Candidate) -> impl Iterator<Item = usize> {
        self.slots[candidate.slot_range.clone()].iter().map(|slot| *slot as usize)
    }

    /// Returns the entries that are the most valuable in at least one slot.
    fn find_slot_maxima(&self) -> Vec<&Candidate<'a>> {
        let get_valued = |index: u32| self.entries.get(index as usize).map(|entry| Valued(entry.cell_value, entry));
        let mut maxima = vec![u32::MAX; self.slot_count];
        for (candidate, index) in self.entries.iter().zip(0..).filter(|(entry, _)| entry.cell_value > 0.0) {
            for slot in self.iter_slots(candidate) {
                if get_valued(index) > get_valued(maxima[slot]) {
                    maxima[slot] = index;
                }
            }
        }
        let mut is_maximum = vec![false; self.entries.len()];
        maxima.into_iter().filter(|index| *index != u32::MAX).for_each(|index| is_maximum[index as usize] = true);
        self.entries.iter().zip(is_maximum).filter_map(|(entry, is_maximum)| is_maximum.then_some(entry)).collect()
    }
}

/// Ranks those of `items` that cover a cell of `region` by marginal value at `now`. Retracted items are left out.
pub fn rank_items(
    items: &[impl Borrow<Item>],
    region: &Region,
    fleet: &Fleet,
    query: &Query,
    now: Timestamp,
) -> Ranking {
    rank_references(&Vec::from_iter(items.iter().map(Borrow::borrow)), region, fleet, query, now)
}

/// Not generic, so that it is compiled in this crate, where the grid's functions can be inlined.
fn rank_references(items: &[&Item], region: &Region, fleet: &Fleet, query: &Query, now: Timestamp) -> Ranking {
    let candidates = Candidates::new(items, region, fleet, query, now);
    let mut builder = RankingBuilder::new(fleet, query);

    // Plain greedy would list a wide item first even if narrower ones then supersede it in every cell. Such an item
    // competes only when the limits leave no room for all of those.
    let mut competitors = candidates.find_slot_maxima();
    let maxima_bytes = competitors.iter().map(|candidate| u64::from(candidate.item.size_bytes)).sum();
    if !query.is_within_limits(competitors.len(), maxima_bytes) {
        competitors = candidates.entries.iter().collect();
    }

    let mut slot_values = vec![0.0; candidates.slot_count];
    let compute_gain = |candidate: &Candidate, slot_values: &[f64]| {
        let gains = candidates.iter_slots(candidate).map(|slot| (candidate.cell_value - slot_values[slot]).max(0.0));
        gains.sum::<f64>()
    };
    let mut upper_bounds: PriorityQueue<_> =
        competitors.into_iter().map(|entry| Valued(compute_gain(entry, &slot_values), entry)).collect();
    while let Some(Valued(_, candidate)) = upper_bounds.pop().filter(|_| !builder.is_finished()) {
        let gain = compute_gain(candidate, &slot_values);
        if gain == 0.0 {
            continue;
        }
        let entry = Valued(gain, candidate);
        if upper_bounds.peek().is_some_and(|next| *next > entry) {
            upper_bounds.push(entry);
            continue;
        }
        let new_cell_count = candidates.iter_slots(candidate).filter(|slot| slot_values[*slot] == 0.0).count();
        if builder.try_append(candidate, gain, new_cell_count) {
            for slot in candidates.iter_slots(candidate) {
                slot_values[slot] = candidate.cell_value.max(slot_values[slot]);
            }
        }
    }

    if query.selection == Selection::All {
        let mut seen_ids: FxHashSet<u64> =
            builder.ranking.items.iter().map(|listed| items[listed.index].id_prefix).collect();
        let mut by_own_value: Vec<_> = candidates
            .entries
            .iter()
            .map(|entry| Valued(entry.cell_value * entry.slot_range.len() as f64, entry))
            .collect();
        by_own_value.sort_unstable();
        let descending = by_own_value.into_iter().rev().map(|Valued(_, candidate)| candidate);
        for candidate in descending.filter(|candidate| seen_ids.insert(candidate.item.id_prefix)) {
            builder.try_append(candidate, 0.0, 0);
        }
    }
    builder.ranking
}

struct RankingBuilder<'a> {
    query: &'a Query,
    ranking: Ranking,
    size_bytes: u64,
}

impl<'a> RankingBuilder<'a> {
    fn new(fleet: &Fleet, query: &'a Query) -> Self {
        let coverage = (0..fleet.model.kinds.len() as u8)
            .map(KindId)
            .filter(|kind| query.includes_kind(Some(*kind)))
            .map(|kind| KindCoverage { kind, item_count: 0, covered_cell_count: 0, newest_at: None, oldest_at: None })
            .collect();
        Self { query, ranking: Ranking { items: Vec::new(), is_truncated: false, coverage }, size_bytes: 0 }
    }

    fn is_finished(&self) -> bool {
        self.ranking.is_truncated && self.query.limit == Some(self.ranking.items.len())
    }

    /// Returns false, and marks the ranking as truncated, if `candidate` exceeds the limits.
    fn try_append(&mut self, candidate: &Candidate, value: f64, new_cell_count: usize) -> bool {
        let item = candidate.item;
        let size_bytes = self.size_bytes + u64::from(item.size_bytes);
        if !self.query.is_within_limits(self.ranking.items.len() + 1, size_bytes) {
            self.ranking.is_truncated = true;
            return false;
        }
        self.size_bytes = size_bytes;
        self.ranking.items.push(RankedItem { index: candidate.index, value });
        if let Some(coverage) = self.ranking.coverage.iter_mut().find(|coverage| Some(coverage.kind) == item.kind) {
            coverage.item_count += 1;
            coverage.covered_cell_count += new_cell_count;
            coverage.newest_at = coverage.newest_at.max(Some(item.effective_at));
            coverage.oldest_at = Some(coverage.oldest_at.unwrap_or(Timestamp::MAX).min(item.effective_at));
        }
        true
    }
}

#[cfg(test)]
mod tests;
