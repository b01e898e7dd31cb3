//! The answer to a query: the items of a region, most useful first.
//!
//! The value of a set is the sum, over each kind and cell (a *slot*), of the largest value among the items that cover
//! the slot. That function is submodular, so lazy greedy selection gives the exact greedy order.

mod candidates;

use std::borrow::Borrow;

use rustc_hash::FxHashSet;

pub use self::candidates::Candidates;
use self::candidates::{Candidate, Valued};
use crate::Timestamp;
use crate::fleet::Fleet;
use crate::grid::Region;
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
    /// The index into the `items` of [`rank_items`], or among the calls of [`Candidates::add_item`].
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

/// Ranks those of `items` that cover a cell of `region` by marginal value at `now`. Retracted items are left out.
pub fn rank_items(
    items: &[impl Borrow<Item>],
    region: &Region,
    fleet: &Fleet,
    query: &Query,
    now: Timestamp,
) -> Ranking {
    let mut candidates = Candidates::new(region, fleet, query, now);
    items.iter().for_each(|item| candidates.add_item(item.borrow()));
    rank_candidates(candidates)
}

pub fn rank_candidates(mut candidates: Candidates) -> Ranking {
    let (mut builder, query) = (RankingBuilder::new(candidates.fleet, candidates.query), candidates.query);

    // Plain greedy would list a wide item first even if narrower ones then supersede it in every cell. Such an item
    // competes only when the limits leave no room for all of those.
    candidates.mark_slot_maxima();
    let maxima = candidates.entries.iter().filter(|entry| entry.is_slot_maximum);
    let do_maxima_fit =
        query.is_within_limits(maxima.clone().count(), maxima.map(|entry| u64::from(entry.size_bytes)).sum());
    let is_competitor = |candidate: &Candidate| candidate.is_slot_maximum || !do_maxima_fit;
    if query.selection == Selection::Best {
        candidates.entries.retain(is_competitor);
    }
    // The selection then reads the entries almost sequentially.
    candidates.entries.sort_unstable_by(|left, right| left.with_own_value().cmp(&right.with_own_value()));
    builder.append_greedily(&candidates, is_competitor);

    if query.selection == Selection::All {
        let listed_indexes: FxHashSet<_> = builder.ranking.items.iter().map(|listed| listed.index as u32).collect();
        let listed = candidates.entries.iter().filter(|entry| listed_indexes.contains(&entry.index));
        let mut seen_ids: FxHashSet<_> = listed.map(|entry| entry.id_prefix).collect();
        for candidate in candidates.entries.iter().rev().filter(|candidate| seen_ids.insert(candidate.id_prefix)) {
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

    fn append_greedily(&mut self, candidates: &Candidates, is_competitor: impl Fn(&Candidate) -> bool) {
        let mut slot_values = vec![0.0; candidates.slot_count as usize];
        let competitors = candidates.entries.iter().filter(|entry| is_competitor(entry));
        let mut upper_bounds: PriorityQueue<_> = competitors.map(Candidate::with_own_value).collect();
        while let Some(Valued(_, candidate)) = upper_bounds.pop().filter(|_| !self.is_finished()) {
            let gain = candidates
                .iter_slots(candidate)
                .map(|slot| f64::max(candidate.cell_value - slot_values[slot], 0.0))
                .sum();
            if gain == 0.0 {
                continue;
            }
            let entry = Valued(gain, candidate);
            if upper_bounds.peek().is_some_and(|next| *next > entry) {
                upper_bounds.push(entry);
                continue;
            }
            let new_cell_count = candidates.iter_slots(candidate).filter(|slot| slot_values[*slot] == 0.0).count();
            if self.try_append(candidate, gain, new_cell_count) {
                for slot in candidates.iter_slots(candidate) {
                    slot_values[slot] = candidate.cell_value.max(slot_values[slot]);
                }
            }
        }
    }

    fn is_finished(&self) -> bool {
        self.ranking.is_truncated && self.query.limit == Some(self.ranking.items.len())
    }

    /// Returns false, and marks the ranking as truncated, if `candidate` exceeds the limits.
    fn try_append(&mut self, candidate: &Candidate, value: f64, new_cell_count: usize) -> bool {
        let size_bytes = self.size_bytes + u64::from(candidate.size_bytes);
        if !self.query.is_within_limits(self.ranking.items.len() + 1, size_bytes) {
            self.ranking.is_truncated = true;
            return false;
        }
        self.size_bytes = size_bytes;
        self.ranking.items.push(RankedItem { index: candidate.index as usize, value });
        if let Some(coverage) = self.ranking.coverage.iter_mut().find(|coverage| Some(coverage.kind) == candidate.kind)
        {
            coverage.item_count += 1;
            coverage.covered_cell_count += new_cell_count;
            coverage.newest_at = coverage.newest_at.max(Some(candidate.effective_at));
            coverage.oldest_at = Some(coverage.oldest_at.unwrap_or(Timestamp::MAX).min(candidate.effective_at));
        }
        true
    }
}

#[cfg(test)]
mod tests;
