//! Which blocks a full table deletes.
//!
//! A robot's other ground gives way before the ground that it is on or enters next. Beyond that, the source that uses
//! most gives way first (invariant I11). A source whose headers of that ground have not fitted counts as other ground, so
//! a robot that puts observations in a loop displaces at most its share of the other robots' headers.
//!
//! The headers of ground that the node no longer asks for go first. A robot's other ground keeps a sixteenth of the
//! table. A robot or satellite declines what it has deleted until it has space again.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::fleet::NodeId;
use cairn_model::grid::Resolution;
use cairn_model::header_block::{BlockKey, HeaderBlock};

use super::index::HeaderIndex;
use super::scope::{ByPriority, Priority, Scope};

/// By source: the latest capture that the table has deleted for lack of space, or will delete next. Requests exclude older blocks.
pub type SourceLimits = BTreeMap<NodeId, ByPriority<Option<Timestamp>>>;

/// What decides the order of a table's deletions.
#[derive(Clone, Copy)]
pub struct EvictionView<'a> {
    pub index: &'a HeaderIndex,
    pub scope: &'a Scope,
    /// Blocks with one of these members go last.
    pub pending: &'a AliasSet,
    pub capacity_bytes: u64,
    pub resolution: Resolution,
}

type Candidate<'a> = (Priority, BlockKey, &'a HeaderBlock);

/// By source, the last one first. The key `None` has the blocks outside the scope.
type Candidates<'a> = BTreeMap<Option<NodeId>, Vec<Candidate<'a>>>;

fn sum_bytes(candidates: &[Candidate]) -> u64 {
    candidates.iter().map(|(_, _, block)| block.get_allocated_bytes()).sum()
}

/// Moves to `victims`, from whichever source has most bytes, the candidates for which `is_eligible` holds. It stops
/// once they take `needed_bytes`, or once only `kept_bytes` of them are left in the scope.
fn take_largest<'a>(
    candidates: &mut Candidates<'a>,
    is_eligible: impl Fn(&Candidate) -> bool,
    needed_bytes: u64,
    kept_bytes: u64,
    victims: &mut Vec<Candidate<'a>>,
) {
    let (mut largest_first, mut left_bytes, mut freed_bytes) = (BinaryHeap::new(), 0, 0);
    for (source, list) in &*candidates {
        let used_bytes = sum_bytes(&list[list.partition_point(|candidate| !is_eligible(candidate))..]);
        largest_first.push((if source.is_some() { used_bytes } else { u64::MAX }, *source));
        left_bytes += used_bytes;
    }
    while freed_bytes < needed_bytes
        && let Some((used_bytes, source)) = largest_first.pop()
        && (source.is_none() || left_bytes - freed_bytes > kept_bytes)
    {
        if let Some(victim) = candidates.get_mut(&source).and_then(|list| list.pop_if(|last| is_eligible(last))) {
            freed_bytes += victim.2.get_allocated_bytes();
            largest_first.push((used_bytes - victim.2.get_allocated_bytes(), source));
            victims.push(victim);
        }
    }
}

impl<'a> EvictionView<'a> {
    fn get_priority(&self, block: &HeaderBlock) -> Priority {
        let priorities = block
            .zone_bits
            .iter()
            .map(|(zone, bits)| self.scope.get_member_priority(block, *zone, *bits, self.resolution));
        priorities.max().unwrap_or(Priority::Unrequested)
    }

    /// Each source loses its blocks of the lowest priority first, and of those the oldest.
    fn list_candidates(&self) -> Candidates<'a> {
        let mut candidates = Candidates::new();
        for (key, block) in self.index.iter_blocks() {
            let priority = self.get_priority(&block.content);
            let source = (priority != Priority::Unrequested).then_some(key.stream.source());
            candidates.entry(source).or_default().push((priority, key, &block.content));
        }
        for list in candidates.values_mut() {
            list.sort_by_cached_key(|(priority, key, block)| {
                Reverse((*priority, self.pending.get_word(key.stream, key.index) != 0, block.latest_at, *key))
            });
        }
        candidates
    }

    /// The next ground of the `overflowing` sources counts as other ground.
    fn list_victims(
        &self,
        mut candidates: Candidates<'a>,
        overflowing: &BTreeSet<NodeId>,
        excess_bytes: u64,
    ) -> Vec<Candidate<'a>> {
        // Other ground keeps this much, and the next ground may exceed the target by as much.
        let margin_bytes = if self.scope.next_ground().is_empty() { 0 } else { self.capacity_bytes / 16 };
        let is_other =
            |(priority, key, _): &Candidate| *priority != Priority::Next || overflowing.contains(&key.stream.source());
        let mut victims = Vec::new();
        take_largest(&mut candidates, is_other, excess_bytes, margin_bytes, &mut victims);
        let needed_bytes = excess_bytes.saturating_sub(sum_bytes(&victims));
        if needed_bytes > margin_bytes {
            take_largest(&mut candidates, |_| true, needed_bytes, 0, &mut victims);
        }
        victims
    }

    /// Returns blocks of about `excess_bytes` in all, and raises `limits` to exclude them.
    pub fn select_victims(&self, excess_bytes: u64, limits: &mut SourceLimits) -> Vec<BlockKey> {
        let (candidates, mut overflowing) = (self.list_candidates(), collect_overflowing(limits));
        let mut victims = self.list_victims(candidates.clone(), &overflowing, excess_bytes);
        let previous_count = overflowing.len();
        let next_victims = victims.iter().filter(|(priority, ..)| *priority == Priority::Next);
        overflowing.extend(next_victims.map(|(_, key, _)| key.stream.source()));
        if overflowing.len() > previous_count {
            // The other sources have given way to headers that do not fit anyway.
            limits.retain(|source, _| overflowing.contains(source));
            victims = self.list_victims(candidates, &overflowing, excess_bytes);
        }
        self.raise_limits(&victims, limits);
        victims.into_iter().map(|(_, key, _)| key).collect()
    }

    fn raise_limits(&self, victims: &[Candidate], limits: &mut SourceLimits) {
        for (priority, key, block) in victims.iter().filter(|(priority, ..)| *priority != Priority::Unrequested) {
            let limit = limits.entry(key.stream.source()).or_default();
            limit.speculative = limit.speculative.max(Some(block.latest_at));
            // A satellite does not know which zones a station sends as history, and would delete them again at once.
            let is_declared = *priority >= Priority::Declared || self.scope.zones().is_none();
            limit.declared = limit.declared.max(is_declared.then_some(block.latest_at));
            limit.next = limit.next.max((*priority == Priority::Next).then_some(block.latest_at));
        }
    }

    /// Lifts the limits for declared zones of each source that would keep such blocks if the table were trimmed under this
    /// scope, which replaces `previous`. Any other source's older headers would be fetched only to be declined again.
    pub fn lift_declared_limits(&self, previous: &Scope, limits: &mut SourceLimits) {
        if limits.values().all(|limit| limit.declared.is_none() && limit.next.is_none()) {
            return;
        }
        let previous = EvictionView { scope: previous, ..*self };
        let mut blocks = self.index.iter_blocks().map(|(_, block)| &block.content);
        let has_demotion = blocks.any(|block| self.get_priority(block) < previous.get_priority(block));
        // A deletion leaves 6/8, so that much lifts no limit unless the change has made some block less needed.
        let kept_bytes = self.capacity_bytes / 8 * if has_demotion { 6 } else { 5 };
        let excess_bytes = self.index.allocated_bytes().saturating_sub(kept_bytes);
        let mut expected = SourceLimits::new();
        self.raise_limits(
            &self.list_victims(self.list_candidates(), &collect_overflowing(limits), excess_bytes),
            &mut expected,
        );
        for (source, limit) in limits {
            let expected = expected.remove(source).unwrap_or_default();
            limit.declared.take_if(|_| expected.declared.is_none());
            limit.next.take_if(|_| expected.next.is_none());
        }
    }
}

fn collect_overflowing(limits: &SourceLimits) -> BTreeSet<NodeId> {
    limits.iter().filter(|(_, limit)| limit.next.is_some()).map(|(source, _)| *source).collect()
}
