//! The answer to a query: the items of a region, most useful first.
//!
//! A *slot* is one kind in one cell. An item's value is the sum, over its slots, of what it adds to the most valuable
//! item listed before it there, by its [`crate::value::GainRule`]. That sum never grows as more is listed, so
//! lazy greedy selection gives the exact greedy order.
//!
//! Value decides the order. It decides membership only for kinds that are not distinct: without limits, every item of a
//! distinct kind is listed, unless a listed item supersedes it. An item of another kind is left out only if more valuable
//! ones cover all its slots, and also all of the queried ground that its footprint covers.
//!
//! A revoked robot's [unconfirmed](crate::fleet::Retractions::is_unconfirmed) items follow the others, without value, and
//! change neither their membership nor their order.

mod candidates;
mod corrections;
mod pending;
mod quotas;
mod repeats;
mod slots;
mod steps;

use std::borrow::Borrow;
use std::cmp::Reverse;

use rustc_hash::FxHashSet;

pub(crate) use self::candidates::prevent_underflow;
use self::candidates::{Candidate, Valued};
pub use self::candidates::{Candidates, Maxima, Membership, Repeats};
use self::corrections::Replacements;
pub use self::corrections::{Correction, CorrectionGraph, CorrectionStatus};
use self::pending::rank_pending;
use self::quotas::SourceQuotas;
use self::slots::SlotValues;
pub use self::steps::{Contender, Steps};
use crate::Timestamp;
use crate::executor::SerialExecutor;
use crate::fleet::Fleet;
use crate::footprint::Footprint;
use crate::grid::Region;
use crate::item::Item;
use crate::priority_queue::PriorityQueue;
use crate::value::KindId;

/// The selection reads candidates in an order that is unrelated to their addresses, so it loads this many together.
const PREFETCHED_COUNT: usize = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Selection {
    /// The items of distinct kinds, and the others that are the most valuable of their kind in a cell or on some ground.
    #[default]
    Best,
    /// Those, followed by the redundant and the superseded items.
    All,
}

/// The default lists everything of [`Selection::Best`], without limits.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Query {
    pub kinds: Option<Vec<KindId>>,
    /// The earliest `captured_at` to consider.
    pub since: Option<Timestamp>,
    /// Bounds [`Ranking::items`] and, separately, [`Ranking::pending`].
    pub limit: Option<usize>,
    /// Bounds the sum of the listed payload sizes. An item that does not fit is skipped.
    pub max_bytes: Option<u64>,
    pub selection: Selection,
}

impl Query {
    /// Returns whether `item` passes `kinds` and `since`.
    pub fn matches_item(&self, item: &Item) -> bool {
        self.since.is_none_or(|since| item.captured_at >= since) && self.includes_kind(item.kind)
    }

    pub fn includes_kind(&self, kind: Option<KindId>) -> bool {
        self.kinds.as_ref().is_none_or(|kinds| kind.is_some_and(|kind| kinds.contains(&kind)))
    }

    fn is_within_limits(&self, item_count: usize, size_bytes: u64) -> bool {
        self.limit.is_none_or(|limit| item_count <= limit) && self.max_bytes.is_none_or(|limit| size_bytes <= limit)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RankedItem {
    /// The index into the `items` of [`rank_items`], or among the additions to [`Candidates`].
    pub index: usize,
    /// What the item adds to those listed before it. For a pending item, what it would add to an empty answer.
    pub value: f64,
    /// See [`crate::fleet::Retractions::is_unconfirmed`].
    pub is_unconfirmed: bool,
}

/// What the same query without `limit` and `max_bytes` would list of one kind.
#[derive(Clone, Debug, PartialEq)]
pub struct KindCoverage {
    pub kind: KindId,
    pub item_count: usize,
    pub pending_count: usize,
    /// Of the region's cells. Like the times, it ignores pending items.
    pub covered_cell_count: usize,
    /// The share of the queried ground that lies in their footprints.
    pub covered_share: f64,
    pub newest_at: Option<Timestamp>,
    pub oldest_at: Option<Timestamp>,
}

/// The totals of some matching payloads of one kind.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct OmittedAmount {
    pub item_count: usize,
    pub size_bytes: u64,
    /// The same two for those that are [`Membership::Required`].
    pub required_count: usize,
    pub required_bytes: u64,
    /// For a distinct kind, the summed value per cell of the confirmed items that cover no cell of the region.
    pub uncovering_value: f64,
}

/// The matching payloads that a [`crate::item_run::Pruner`] has not selected.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Omissions {
    /// By [`KindId`], or empty.
    pub by_kind: Vec<OmittedAmount>,
    pub unknown_kind_count: usize,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Ranking {
    /// The items whose payloads are held, by descending `value`.
    pub items: Vec<RankedItem>,
    /// The items of which only the header is held, by descending `value`.
    pub pending: Vec<RankedItem>,
    /// `limit` or `max_bytes` excluded something.
    pub is_truncated: bool,
    /// One entry per queried kind of the fleet, including those without items.
    pub coverage: Vec<KindCoverage>,
}

/// Ranks those of `items` that cover a cell of `region`, one per id. Retracted items are left out.
///
/// An [`Item`] has no footprint, so this omits the scans that add only part of a cell, which have no value.
pub fn rank_items(
    items: &[impl Borrow<Item>],
    region: &Region,
    fleet: &Fleet,
    query: &Query,
    now: Timestamp,
) -> Ranking {
    let mut candidates = Candidates::for_region(region, fleet, query, now);
    let mut id_prefixes = FxHashSet::default();
    for item in items.iter().map(Borrow::borrow) {
        if item.cells.overlaps(region) && id_prefixes.insert(item.id_prefix) {
            candidates.add_item(item, Footprint { position: item.position, radius_m: 0.0, outline: None });
        } else {
            candidates.skip_index();
        }
    }
    rank_candidates(candidates, &[])
}

/// `corrections` are those in force that name one of the candidates.
pub fn rank_candidates(candidates: Candidates, corrections: &[Correction]) -> Ranking {
    let members = Members::new(candidates, corrections);
    Ranking { coverage: members.compute_coverage(), ..members.rank_items() }
}

/// The candidates, once it is decided which of them belong in the answer.
pub struct Members<'a> {
    candidates: Candidates<'a>,
    /// The limits exclude no required candidate.
    do_required_fit: bool,
}

impl<'a> Members<'a> {
    /// The arguments are those of [`rank_candidates`].
    pub fn new(candidates: Candidates<'a>, corrections: &[Correction]) -> Self {
        let executor = &SerialExecutor::UNDIVIDED;
        let (maxima, repeats) = (candidates.find_maxima(executor), candidates.find_repeats(executor));
        Self::from_findings(candidates, corrections, maxima, repeats)
    }

    /// For a caller that finds `maxima` and `repeats` while it still reads the headers and the corrections.
    /// `corrections` is empty after [`Candidates::with_corrections`].
    pub fn from_findings(
        mut candidates: Candidates<'a>,
        corrections: &[Correction],
        maxima: Maxima,
        repeats: Repeats,
    ) -> Self {
        candidates.assign_memberships(corrections, maxima, repeats);
        let (required_count, required_bytes) = candidates.sum_required();
        let do_required_fit = candidates.query.is_within_limits(required_count, required_bytes);
        Self { candidates, do_required_fit }
    }

    /// Returns the indexes of the required candidates if the limits exclude none of them, without ranking them.
    pub fn list_certain_indexes(&self) -> Vec<usize> {
        let Candidates { entries, pending, query, .. } = &self.candidates;
        let is_listed = |entry: &&Candidate| self.do_required_fit && entry.membership == Membership::Required;
        let pending = pending.iter().filter(|_| query.is_within_limits(pending.len(), 0));
        let mut indexes = Vec::with_capacity(entries.len());
        indexes.extend(entries.iter().chain(pending).filter(is_listed).map(|entry| entry.index as usize));
        indexes
    }

    /// Returns the large allocations, so that the caller can free them on another thread.
    pub fn into_buffers(self) -> impl Send + 'static {
        self.candidates.into_buffers()
    }

    /// Returns [`Ranking::coverage`].
    pub fn compute_coverage(&self) -> Vec<KindCoverage> {
        self.candidates.compute_coverage()
    }

    fn build_quotas(&self) -> Option<SourceQuotas> {
        let confirmed = self.candidates.iter_required().filter(|entry| !entry.is_unconfirmed);
        (!self.do_required_fit).then(|| SourceQuotas::new(self.candidates.query, confirmed))
    }

    /// Returns the ranking without its `coverage`.
    pub fn rank_items(&self) -> Ranking {
        let Self { candidates, do_required_fit } = self;
        let limit = candidates.query.limit.unwrap_or(usize::MAX);
        let items = Vec::with_capacity(candidates.entries.len().min(limit));
        let mut builder = RankingBuilder {
            candidates,
            ranking: Ranking { items, is_truncated: candidates.omits_listable_items(), ..Ranking::default() },
            quotas: self.build_quotas(),
            size_bytes: 0,
            is_listed: vec![false; candidates.count_indexes()],
            replacements: Replacements::default(),
            unfollowed_successors: Vec::new(),
        };
        // Plain greedy would list a wide item first even if narrower ones then outdo it in every cell. Such a redundant
        // item competes only when the limits leave no room for all of those.
        builder.append_greedily(|membership| match membership {
            Membership::Required => true,
            Membership::Redundant => !do_required_fit,
            Membership::Superseded => false,
        });
        builder.append_without_value();
        builder.append_pending();
        builder.ranking
    }
}

/// Sorts by descending value, with the unconfirmed candidates last.
fn sort_by_rank(candidates: &mut [Valued]) {
    candidates.sort_unstable_by_key(|valued| (valued.1.is_unconfirmed, Reverse(*valued)));
}

struct RankingBuilder<'a> {
    candidates: &'a Candidates<'a>,
    ranking: Ranking,
    /// Present if the limits exclude a required candidate.
    quotas: Option<SourceQuotas>,
    size_bytes: u64,
    /// By [`Candidate::index`].
    is_listed: Vec<bool>,
    replacements: Replacements,
    /// The listed ids that `replacements` lacks, with their positions. Most limited answers never need their chains.
    unfollowed_successors: Vec<(u64, usize)>,
}

impl RankingBuilder<'_> {
    fn append_greedily(&mut self, is_competitor: impl Fn(Membership) -> bool) {
        let candidates = self.candidates;
        let competitors = candidates
            .entries
            .iter()
            .filter(|entry| is_competitor(entry.membership) && entry.cell_value > 0.0 && !entry.is_unconfirmed);
        let mut slot_values =
            SlotValues::new(candidates.count_words(), competitors.clone().map(|entry| candidates.get_words(entry)));
        let mut own_values = Vec::with_capacity(candidates.entries.len());
        own_values.extend(competitors.map(Candidate::with_own_value));
        let mut upper_bounds = PriorityQueue::from_iter(own_values);
        for step in 0_usize.. {
            if self.is_finished() {
                break;
            }
            if step.is_multiple_of(PREFETCHED_COUNT) {
                candidates
                    .prefetch_candidates(upper_bounds.iter_sorted().take(2 * PREFETCHED_COUNT).map(|valued| valued.1));
            }
            let evaluate = |Valued(upper_bound, candidate)| {
                if self.quotas.as_ref().is_some_and(|quotas| !quotas.has_room(candidate)) {
                    return None;
                }
                let words = candidates.get_words(candidate);
                // Rounding can make the sum exceed its bound, which would break the descending order.
                let gain = slot_values.compute_gain(words, candidate.cell_value, candidate.gain_rule).min(upper_bound);
                (gain != 0.0).then_some((Valued(gain, candidate), words))
            };
            let Some((Valued(gain, candidate), words)) = upper_bounds.pop_evaluated(evaluate, Valued::lt) else {
                break;
            };
            if self.try_append(candidate, gain) && !candidate.is_in_future {
                slot_values.raise_values(words, candidate.cell_value);
            }
        }
    }

    /// Appends what belongs in the answer although it adds no value.
    fn append_without_value(&mut self) {
        let candidates = self.candidates;
        let lists_all = candidates.query.selection == Selection::All;
        let list_unlisted = |membership, is_listed: &[bool]| {
            let is_selected = |entry: &&Candidate| entry.membership == membership && !is_listed[entry.index as usize];
            let mut unlisted: Vec<_> =
                candidates.entries.iter().filter(is_selected).map(Candidate::with_own_value).collect();
            sort_by_rank(&mut unlisted);
            unlisted.into_iter().map(|Valued(_, candidate)| candidate)
        };
        for membership in [Membership::Required].into_iter().chain(lists_all.then_some(Membership::Redundant)) {
            if !self.is_finished() {
                list_unlisted(membership, &self.is_listed).for_each(|candidate| _ = self.try_append(candidate, 0.0));
            }
        }
        if self.is_finished() {
            return;
        }
        // One whose successors the limits excluded stays. The newest goes first, because it may replace older ones.
        let mut superseded: Vec<_> = list_unlisted(Membership::Superseded, &self.is_listed).collect();
        superseded.sort_by_key(|candidate| Reverse(candidate.captured_at));
        for candidate in superseded {
            if lists_all || !self.is_replaced(candidate.id_prefix) {
                self.try_append(candidate, 0.0);
            }
        }
    }

    fn is_replaced(&mut self, id_prefix: u64) -> bool {
        for (successor, position) in self.unfollowed_successors.drain(..) {
            self.replacements.add_successor(&self.candidates.corrections, successor, position);
        }
        self.replacements.find_position(id_prefix).is_some()
    }

    fn append_pending(&mut self) {
        let (candidates, query) = (self.candidates, self.candidates.query);
        let is_listable = |index: &usize| {
            let entry = &candidates.pending[*index];
            query.selection == Selection::All || !self.is_replaced(entry.id_prefix)
        };
        let listable = Vec::from_iter((0..candidates.pending.len()).filter(is_listable));
        self.ranking.is_truncated |= query.limit.is_some_and(|limit| listable.len() > limit);
        self.ranking.pending = rank_pending(candidates, &listable);
    }

    fn is_finished(&self) -> bool {
        self.ranking.is_truncated && self.candidates.query.limit == Some(self.ranking.items.len())
    }

    /// Returns false, and marks the ranking as truncated, if `candidate` exceeds the limits.
    fn try_append(&mut self, candidate: &Candidate, value: f64) -> bool {
        let size_bytes = self.size_bytes + u64::from(candidate.size_bytes);
        if !self.candidates.query.is_within_limits(self.ranking.items.len() + 1, size_bytes)
            || self.quotas.as_mut().is_some_and(|quotas| !quotas.try_take(candidate))
        {
            self.ranking.is_truncated = true;
            return false;
        }
        self.size_bytes = size_bytes;
        let Candidate { index, is_unconfirmed, .. } = *candidate;
        self.ranking.items.push(RankedItem { index: index as usize, value, is_unconfirmed });
        self.is_listed[candidate.index as usize] = true;
        if !candidate.is_in_future && !self.candidates.corrections.is_empty() {
            self.unfollowed_successors.push((candidate.id_prefix, self.ranking.items.len() - 1));
        }
        true
    }
}

#[cfg(test)]
pub(crate) mod tests;
