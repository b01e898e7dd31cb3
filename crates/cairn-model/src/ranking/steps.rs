//! A finished ranking as a test of the items that it has not seen: could adding one of them change it?
//!
//! Such an item is not dated in the future, and is no maximum among the scans. It changes the ranking only
//! if it would be listed at some step, takes part in a listed item's repeats, or claims part of a source's quota.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::candidates::{Candidate, Candidates, Membership};
use super::corrections::Replacements;
use super::quotas::{ByteClaim, SourceQuotas};
use super::repeats::{Extent, RepeatBounds};
use super::{Members, RankedItem, Ranking, Selection};
use crate::Timestamp;
use crate::fleet::NodeId;
use crate::footprint::Footprint;
use crate::grid::{Cell, Tile, iter_bits};
use crate::value::{GainRule, KindId, MAX_KIND_COUNT};

/// Gains that are summed in another order differ by less than this share.
const ROUNDING_SHARE: f64 = 1e-12;

/// One item, or the bounds of several of one kind: their largest values and time, and their smallest size.
#[derive(Clone, Copy)]
pub struct Contender {
    pub kind: Option<KindId>,
    /// The bounds of items that differ in these two have [`Membership::Required`] and [`GainRule::DISTINCT`].
    pub membership: Membership,
    pub gain_rule: GainRule,
    pub cell_value: f64,
    pub slot_count: u32,
    pub captured_at: Timestamp,
    pub size_bytes: u32,
    /// `None` if it may be any.
    pub source: Option<NodeId>,
    /// False if it may be confirmed.
    pub is_unconfirmed: bool,
}

impl Contender {
    pub fn get_own_value(&self) -> f64 {
        f64::from(self.slot_count) * self.cell_value
    }

    fn can_repeat(&self) -> bool {
        self.gain_rule == GainRule::DISTINCT && self.membership != Membership::Superseded && !self.is_unconfirmed
    }
}

/// The parts of a ranking, from its last.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Stage {
    End,
    Superseded,
    Redundant { is_confirmed: bool },
    Required { is_confirmed: bool },
    Greedy,
}

/// A position in the ranking at which another item could be listed.
#[derive(PartialEq)]
struct Step {
    /// These three are of the item that is listed there. `value` is its gain in [`Stage::Greedy`], and else its own value.
    stage: Stage,
    value: f64,
    captured_at: Timestamp,
    /// What `max_bytes` leaves at this position.
    remaining_bytes: u64,
}

impl Step {
    fn get_min_gain(&self) -> f64 {
        if self.stage == Stage::Greedy { self.value * (1.0 - ROUNDING_SHARE) } else { 0.0 }
    }
}

/// What the value of a contender decides without its slots.
enum Outlook<'a> {
    Unlisted,
    Listable,
    /// It is listed if its gain suffices at one of these steps.
    Competing(&'a [Step]),
}

pub struct Steps {
    steps: Vec<Step>,
    listed_indexes: Vec<usize>,
    /// Empty unless a superseded item could be listed.
    replacements: Replacements,
    do_redundant_compete: bool,
    lists_all: bool,
    max_bytes: u64,
    /// By slot: each step that has raised its value, with the new value.
    raises: FxHashMap<u32, SmallVec<[(u32, f64); 2]>>,
    /// The slot of the first cell of each tile.
    first_slots: FxHashMap<(Tile, Option<KindId>), u32>,
    /// The sources that have used up their share of `limit`, each with the number of steps at which it had room.
    exhausted_sources: FxHashMap<NodeId, usize>,
    /// The sources that have over half of a limit, because the others seemed not to need it.
    large_sources: Vec<NodeId>,
    /// Those that may have excluded an item of another source. An unseen item can lower one, by displacing a larger item.
    byte_claims: FxHashMap<NodeId, Vec<ByteClaim>>,
    /// By the key of a bucket of repeats.
    repeat_bounds: FxHashMap<u64, RepeatBounds>,
    /// The same over all buckets, by [`KindId`].
    kind_bounds: [RepeatBounds; MAX_KIND_COUNT],
}

impl Steps {
    /// `members` was made from a clone of `candidates`, which had [their corrections](Candidates::with_corrections), and
    /// `ranking` from `members`.
    pub fn new(candidates: &Candidates, members: &Members, ranking: &Ranking) -> Self {
        let query = candidates.query;
        let mut steps = Self {
            steps: Vec::with_capacity(ranking.items.len() + 1),
            listed_indexes: ranking.items.iter().map(|ranked| ranked.index).collect(),
            replacements: Replacements::default(),
            do_redundant_compete: !members.do_required_fit,
            lists_all: query.selection == Selection::All,
            max_bytes: query.max_bytes.unwrap_or(u64::MAX),
            raises: FxHashMap::default(),
            first_slots: candidates.iter_first_words().map(|(key, word_index)| (key, 64 * word_index)).collect(),
            exhausted_sources: FxHashMap::default(),
            large_sources: Vec::new(),
            byte_claims: FxHashMap::default(),
            repeat_bounds: FxHashMap::default(),
            kind_bounds: [RepeatBounds::NONE; MAX_KIND_COUNT],
        };
        steps.replay_ranking(members, ranking);
        for entry in candidates.entries.iter().filter(|entry| !entry.is_in_future) {
            let contender = entry.to_contender();
            if let Some(kind) = entry.kind.filter(|_| contender.can_repeat())
                && steps.may_be_listed(&contender, iter_slots(candidates, entry).map(Some))
            {
                let key = candidates.get_repeat_bucket(entry);
                steps.repeat_bounds.entry(key).or_insert(RepeatBounds::NONE).add_candidate(entry);
                steps.kind_bounds[usize::from(kind.0)].add_candidate(entry);
            }
        }
        steps
    }

    fn replay_ranking(&mut self, members: &Members, ranking: &Ranking) {
        let (candidates, mut quotas, mut remaining_bytes) =
            (&members.candidates, members.build_quotas(), self.max_bytes);
        let find_entry = |ranked: &RankedItem| {
            &candidates.entries[candidates.entries.partition_point(|entry| (entry.index as usize) < ranked.index)]
        };
        for (ranked, step_index) in ranking.items.iter().zip(0..) {
            let (entry, is_confirmed) = (find_entry(ranked), !ranked.is_unconfirmed);
            let (stage, value) = match entry.membership {
                _ if ranked.value > 0.0 => (Stage::Greedy, ranked.value),
                Membership::Required => (Stage::Required { is_confirmed }, entry.with_own_value().0),
                Membership::Redundant => (Stage::Redundant { is_confirmed }, entry.with_own_value().0),
                Membership::Superseded => (Stage::Superseded, 0.0),
            };
            self.steps.push(Step { stage, value, captured_at: entry.captured_at, remaining_bytes });
            remaining_bytes -= u64::from(entry.size_bytes);
            for slot in iter_slots(candidates, entry).filter(|_| stage == Stage::Greedy && !entry.is_in_future) {
                let raises = self.raises.entry(slot).or_default();
                if raises.last().is_none_or(|(_, value)| entry.cell_value > *value) {
                    raises.push((step_index, entry.cell_value));
                }
            }
            if let Some(quotas) = &mut quotas
                && quotas.try_take(entry)
                && quotas.is_count_exhausted(entry.source)
            {
                self.exhausted_sources.insert(entry.source, self.steps.len());
            }
        }
        if candidates.query.limit.is_none_or(|limit| ranking.items.len() < limit) {
            self.steps.push(Step { stage: Stage::End, value: 0.0, captured_at: 0, remaining_bytes });
        }
        self.large_sources = quotas.iter().flat_map(SourceQuotas::iter_large_sources).collect();
        let has_several_sources = candidates.entries.windows(2).any(|pair| pair[0].source != pair[1].source);
        if let Some(quotas) = quotas.filter(|_| has_several_sources) {
            let sizes = candidates.entries.iter().map(|entry| entry.size_bytes);
            let max_size_bytes = sizes.filter(|size| u64::from(*size) <= self.max_bytes).max().unwrap_or(0);
            self.byte_claims = quotas.into_binding_claims(max_size_bytes);
        }
        if !self.lists_all && self.steps.last().is_some_and(|step| step.stage <= Stage::Superseded) {
            let entries = ranking.items.iter().map(find_entry).enumerate();
            for (position, entry) in entries.filter(|(_, entry)| !entry.is_in_future) {
                self.replacements.add_successor(&candidates.corrections, entry.id_prefix, position);
            }
        }
    }

    /// Returns true only if each item of a kind without new candidates has the same results in both.
    pub fn has_same_thresholds(&self, other: &Self) -> bool {
        (&self.listed_indexes, &self.steps, self.do_redundant_compete)
            == (&other.listed_indexes, &other.steps, other.do_redundant_compete)
            && (&self.exhausted_sources, &self.large_sources) == (&other.exhausted_sources, &other.large_sources)
            && self.byte_claims == other.byte_claims
    }

    /// Returns whether the item could enter its source's claim of bytes ahead of an item that is in it.
    fn may_displace_claim(&self, contender: &Contender) -> bool {
        let max_value = contender.get_own_value() * (1.0 + ROUNDING_SHARE);
        let has_room = |claims: &Vec<ByteClaim>| {
            let next = claims.get(claims.partition_point(|claim| claim.own_value > max_value));
            next.is_some_and(|claim| u64::from(contender.size_bytes) <= claim.remaining_bytes)
        };
        contender.membership == Membership::Required
            && !contender.is_unconfirmed
            && match contender.source {
                Some(source) => self.byte_claims.get(&source).is_some_and(has_room),
                None => self.byte_claims.values().any(has_room),
            }
    }

    /// Returns true only if a superseded item is left out, because an item that is listed before its turn replaces it.
    pub fn is_replaced(&self, id_prefix: u64, captured_at: Timestamp) -> bool {
        let step = self.replacements.find_position(id_prefix).map(|position| &self.steps[position]);
        step.is_some_and(|step| step.stage > Stage::Superseded || step.captured_at > captured_at)
    }

    /// Returns false only if the item is not listed and changes no quota. `cells` include those of its slots.
    pub fn may_change_ranking(&self, contender: &Contender, cells: impl Iterator<Item = Cell>) -> bool {
        let is_required = contender.membership == Membership::Required && !contender.is_unconfirmed;
        let claims_quota = is_required
            && u64::from(contender.size_bytes) <= self.max_bytes
            && self.large_sources.iter().any(|source| Some(*source) != contender.source);
        let find_slot = |cell: Cell| {
            let (tile, offset) = cell.split();
            self.first_slots.get(&(tile, contender.kind)).map(|first| first + u32::from(offset))
        };
        claims_quota || self.may_displace_claim(contender) || self.may_be_listed(contender, cells.map(find_slot))
    }

    /// As [`Self::may_change_ranking`], for an item in any cells.
    pub fn may_change_ranking_anywhere(&self, contender: &Contender) -> bool {
        let may_claim_quota = contender.membership == Membership::Required && !self.large_sources.is_empty();
        may_claim_quota
            || self.may_displace_claim(contender)
            || !matches!(self.test_own_value(contender), Outlook::Unlisted)
    }

    /// Returns false only if the item is not among the repeats that decide the value of a candidate which could be listed.
    /// Without its `footprint`, it may lie anywhere.
    pub fn may_change_repeats(&self, contender: &Contender, footprint: Option<Footprint>) -> bool {
        let is_in_bounds = |bounds: &RepeatBounds| bounds.contains(contender.cell_value, contender.captured_at);
        let is_in_bucket_bounds = |footprint| {
            let bounds = self.repeat_bounds.get(&Extent::new(footprint).get_bucket_key(contender.kind, false));
            bounds.is_some_and(is_in_bounds)
        };
        contender.can_repeat()
            && contender.kind.is_some_and(|kind| is_in_bounds(&self.kind_bounds[usize::from(kind.0)]))
            && footprint.is_none_or(is_in_bucket_bounds)
    }

    fn test_own_value(&self, contender: &Contender) -> Outlook<'_> {
        let fitting_count = self.steps.partition_point(|step| step.remaining_bytes >= u64::from(contender.size_bytes));
        let allowed_count = contender.source.and_then(|source| self.exhausted_sources.get(&source).copied());
        let steps = &self.steps[..fitting_count.min(allowed_count.unwrap_or(usize::MAX))];
        let Some(last) = steps.last() else { return Outlook::Unlisted };
        let (is_confirmed, own_value) = (!contender.is_unconfirmed, contender.get_own_value());
        let (stage, value, is_appended, competes) = match contender.membership {
            Membership::Required => (Stage::Required { is_confirmed }, own_value, true, true),
            Membership::Redundant => {
                (Stage::Redundant { is_confirmed }, own_value, self.lists_all, self.do_redundant_compete)
            }
            Membership::Superseded => (Stage::Superseded, 0.0, true, false),
        };
        if is_appended && (stage, value, contender.captured_at) >= (last.stage, last.value, last.captured_at) {
            Outlook::Listable
        } else if competes && is_confirmed && own_value > 0.0 && own_value >= last.get_min_gain() {
            Outlook::Competing(steps)
        } else {
            Outlook::Unlisted
        }
    }

    /// `slots` has `None` for a slot that no candidate covers.
    fn may_be_listed(&self, contender: &Contender, slots: impl Iterator<Item = Option<u32>>) -> bool {
        let steps = match self.test_own_value(contender) {
            Outlook::Competing(steps) => steps,
            outlook => return matches!(outlook, Outlook::Listable),
        };
        // Its gain falls only after a raise, and the gain that it needs falls at every step.
        let (rule, own_value) = (contender.gain_rule, contender.get_own_value());
        let find_raises = |slot: Option<u32>| slot.and_then(|slot| self.raises.get(&slot)).map_or(&[][..], |it| it);
        let raises: SmallVec<[&[(u32, f64)]; 32]> = slots.map(find_raises).collect();
        let raising_steps = raises.iter().flat_map(|raises| raises.iter().map(|(step_index, _)| *step_index as usize));
        let mut step_indexes: SmallVec<[usize; 32]> =
            raising_steps.filter(|index| *index < steps.len()).chain([steps.len() - 1]).collect();
        step_indexes.sort_unstable();
        step_indexes.dedup();
        step_indexes.into_iter().any(|step_index| {
            let compute_gain = |raises: &&[(u32, f64)]| {
                let earlier = raises.iter().take_while(|(index, _)| (*index as usize) < step_index);
                rule.compute_gain(contender.cell_value, earlier.last().map_or(0.0, |(_, value)| *value))
            };
            let gain = raises.iter().map(compute_gain).sum::<f64>().min(own_value);
            gain > 0.0 && gain >= steps[step_index].get_min_gain()
        })
    }
}

fn iter_slots(candidates: &Candidates, entry: &Candidate) -> impl Iterator<Item = u32> {
    let words = candidates.get_words(entry).iter().map(|word| (word.index, word.bits));
    words.flat_map(|(index, bits)| iter_bits(bits).map(move |bit| 64 * index + bit as u32))
}
