//! Which blocks a full table deletes. The source that uses most gives way first (invariant I11), so a robot that puts
//! observations in a loop displaces at most its share of the other robots' headers.

use std::collections::{BTreeMap, BinaryHeap};

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::fleet::NodeId;
use cairn_model::header_block::BlockKey;

use super::index::HeaderIndex;
use super::scope::{ByPriority, Priority, Scope};

/// By source: the latest capture that the table has deleted for lack of space, or will delete next. Requests exclude older blocks.
pub type SourceLimits = BTreeMap<NodeId, ByPriority<Option<Timestamp>>>;

/// Returns blocks of at least `excess_bytes` in all, and raises `limits` to exclude them.
///
/// Blocks outside `scope` go first. After those, the source with the most bytes loses its speculative blocks and then
/// its declared ones, oldest first, until another source has more. Its blocks with a member in `pending` go last.
pub fn select_victims(
    index: &HeaderIndex,
    scope: &Scope,
    pending: &AliasSet,
    excess_bytes: u64,
    limits: &mut SourceLimits,
) -> Vec<BlockKey> {
    let mut blocks: Vec<_> =
        index.iter_blocks().map(|(key, block)| (scope.get_block_priority(&block.content), key, block)).collect();
    blocks.sort_by_cached_key(|(priority, key, block)| {
        std::cmp::Reverse((*priority, pending.get_word(key.stream, key.index) != 0, block.retained_from, *key))
    });
    // The key `None` has the blocks outside the scope. The last block of a list goes first.
    let mut lists: BTreeMap<Option<NodeId>, Vec<_>> = BTreeMap::new();
    for (priority, key, block) in blocks {
        let source = (priority != Priority::Unrequested).then_some(key.stream.source());
        lists.entry(source).or_default().push((priority, key, &block.content));
    }
    let mut largest_first: BinaryHeap<(u64, Option<NodeId>)> = BinaryHeap::new();
    for (source, list) in &lists {
        let used_bytes = list.iter().map(|(_, _, block)| block.get_allocated_bytes()).sum();
        largest_first.push((if source.is_some() { used_bytes } else { u64::MAX }, *source));
    }
    let (mut victims, mut freed_bytes) = (Vec::new(), 0);
    while freed_bytes < excess_bytes
        && let Some((used_bytes, source)) = largest_first.pop()
    {
        let Some((priority, key, block)) = lists.get_mut(&source).and_then(Vec::pop) else { continue };
        victims.push(key);
        freed_bytes += block.get_allocated_bytes();
        largest_first.push((used_bytes - block.get_allocated_bytes(), source));
        if let Some(source) = source {
            let limit = limits.entry(source).or_default();
            limit.speculative = limit.speculative.max(Some(block.latest_at));
            // A satellite does not know which zones a station sends as history, and would delete them again at once.
            let is_declared = priority == Priority::Declared || scope.zones().is_none();
            limit.declared = limit.declared.max(is_declared.then_some(block.latest_at));
        }
    }
    victims
}

/// Lifts the limit for declared zones of each source that would keep its declared blocks if the table were trimmed under
/// `scope`, which replaces `previous`. Any other source's older headers would be fetched only to be declined again.
pub fn lift_declared_limits(
    index: &HeaderIndex,
    previous: &Scope,
    scope: &Scope,
    capacity_bytes: u64,
    limits: &mut SourceLimits,
) {
    if limits.values().all(|limit| limit.declared.is_none()) {
        return;
    }
    let has_demotion = index
        .iter_blocks()
        .any(|(_, block)| scope.get_block_priority(&block.content) < previous.get_block_priority(&block.content));
    // A deletion leaves 6/8, so that much lifts no limit unless the change has made some block less needed.
    let kept_bytes = capacity_bytes / 8 * if has_demotion { 6 } else { 5 };
    let mut expected = SourceLimits::new();
    select_victims(index, scope, &AliasSet::new(), index.allocated_bytes().saturating_sub(kept_bytes), &mut expected);
    for (source, limit) in limits {
        limit.declared.take_if(|_| expected.get(source).is_none_or(|expected| expected.declared.is_none()));
    }
}
