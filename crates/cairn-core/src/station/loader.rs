//! A station keeps few items in memory. The loader decides which others to read from the store's index: first those that
//! links wait for, and then, after a start, the planner's candidates. At most one read is in progress.

use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::NodeId;
use cairn_model::item::Item;

use super::relay::planner::Relay;
use crate::context::Context;
use crate::durability::ledger::ReceiptLedger;
use crate::inventory::Inventory;
use crate::link::table::LinkTable;
use crate::planner::flood::FloodOrder;
use crate::planner::level::{LevelScale, compute_key};
use crate::timer::has_elapsed;

const LOAD_ITEM_COUNT: usize = 4096;
/// A link's queue is refilled while it is shorter than this.
const MAX_QUEUED_COUNT: usize = 32_768;
/// Bounds a station's planner index, at about 170 bytes a candidate.
const MAX_CANDIDATE_COUNT: usize = 5_000_000;
/// A smaller index keeps items without value too, because a clock that runs ahead makes all of them seem so.
const MIN_CANDIDATE_COUNT: usize = MAX_CANDIDATE_COUNT / 100;
const TRIM_PERIOD_MS: i64 = 12 * 3_600_000;

pub enum LoadPurpose {
    Link(NodeId),
    Index,
}

/// The payloads to send on one link whose items have not been read.
#[derive(Default)]
struct LinkBacklog {
    unloaded: AliasSet,
    /// The payloads, read or not, that go in the spare class.
    spare: AliasSet,
}

#[derive(Default)]
pub struct Loader {
    pending: Option<LoadPurpose>,
    backlogs: BTreeMap<NodeId, LinkBacklog>,
    /// Held at the start, and not yet in the planner's index.
    unindexed: AliasSet,
    trimmed_at: Option<Timestamp>,
}

impl Loader {
    pub fn new(held: &AliasSet) -> Self {
        Self { unindexed: held.clone(), ..Self::default() }
    }

    pub fn add_required(&mut self, peer: NodeId, aliases: &AliasSet) {
        self.backlogs.entry(peer).or_default().unloaded.insert_all(aliases);
    }

    pub fn add_spare(&mut self, peer: NodeId, aliases: &AliasSet) {
        let backlog = self.backlogs.entry(peer).or_default();
        backlog.unloaded.insert_all(aliases);
        backlog.spare.insert_all(aliases);
    }

    /// Replaces the backlog of the link to `peer`.
    pub fn replace_backlog(&mut self, peer: NodeId, mut required: AliasSet, spare: AliasSet) {
        required.insert_all(&spare);
        self.backlogs.insert(peer, LinkBacklog { unloaded: required, spare });
    }

    pub fn is_spare(&self, peer: NodeId, alias: Alias) -> bool {
        self.backlogs.get(&peer).is_some_and(|backlog| backlog.spare.contains(alias))
    }

    pub fn remove_link(&mut self, peer: NodeId) {
        self.backlogs.remove(&peer);
    }

    /// Starts the next read, if one is needed and none is in progress, and returns its aliases.
    pub fn poll_load(&mut self, links: &LinkTable, ledger: &mut ReceiptLedger, relay: &mut Relay) -> Option<AliasSet> {
        if self.pending.is_some() {
            return None;
        }
        let count_waiting = |peer: &NodeId| links[*peer].queue().count_waiting();
        let backlogs = self
            .backlogs
            .iter_mut()
            .filter(|(peer, backlog)| !backlog.unloaded.is_empty() && count_waiting(peer) < MAX_QUEUED_COUNT);
        if let Some((&peer, backlog)) = backlogs.min_by_key(|(peer, _)| count_waiting(peer)) {
            backlog.unloaded.remove_all(&links[peer].queue().collect_aliases());
            // Most urgent, or else fewest copies, first.
            let required = backlog.unloaded.difference(&backlog.spare);
            let first = relay.select_most_urgent(peer, &required).unwrap_or_else(|| ledger.filter_unsaved(&required));
            let source = [&first, &required, &backlog.unloaded].into_iter().find(|set| !set.is_empty())?;
            let aliases = source.iter().take(LOAD_ITEM_COUNT).collect();
            backlog.unloaded.remove_all(&aliases);
            self.pending = Some(LoadPurpose::Link(peer));
            return Some(aliases);
        }
        let (stream, sequences) = self.unindexed.iter_streams().max_by_key(|(_, sequences)| sequences.len())?;
        let newest = sequences.iter().skip((sequences.len() as usize).saturating_sub(LOAD_ITEM_COUNT));
        let mut aliases = AliasSet::new();
        aliases.insert_stream(stream, newest.collect());
        self.unindexed.remove_all(&aliases);
        self.pending = Some(LoadPurpose::Index);
        Some(aliases)
    }

    /// Ends the read in progress, and returns its purpose.
    pub fn finish_load(&mut self) -> Option<LoadPurpose> {
        self.pending.take()
    }

    /// Indexes a batch of one stream. Streams load newest first, so a batch without value ends its stream.
    pub fn index_items(
        &mut self,
        context: &Context,
        inventory: &mut Inventory,
        flood_order: &mut FloodOrder,
        items: &[Arc<Item>],
    ) {
        let fleet = context.fleet();
        let scale = LevelScale::new(fleet, context.now);
        let is_index_small = inventory.index().count_candidates() < MIN_CANDIDATE_COUNT;
        let may_have_value = |item: &Item| {
            let mut kinds = fleet.model.kinds.iter().enumerate();
            kinds.any(|(kind_index, kind)| {
                scale.to_level(kind_index, compute_key(fleet, kind, 1.0, item.effective_at)) > 1
            })
        };
        let mut has_value = false;
        for item in items {
            if inventory.held().contains(item.alias) && (is_index_small || may_have_value(item)) {
                has_value = true;
                inventory.index_mut().insert(item, fleet);
                flood_order.insert(&context.config, item);
            }
        }
        if inventory.index().count_candidates() >= MAX_CANDIDATE_COUNT {
            self.unindexed = AliasSet::new();
        } else if !has_value && let Some(item) = items.first() {
            self.unindexed.remove_stream(item.alias.stream);
        }
    }

    /// Keeps a station's memory proportional to its recent items.
    pub fn trim_index(&mut self, context: &Context, inventory: &mut Inventory) {
        if self.trimmed_at.take_if(|time| *time > context.now + TRIM_PERIOD_MS).is_some() {
            // The clock was far ahead at the last trim, which therefore dropped items that still have value.
            *inventory.index_mut() = Default::default();
            self.unindexed = inventory.held().clone();
        }
        let is_due = self.trimmed_at.is_none_or(|time| has_elapsed(context.now, time, TRIM_PERIOD_MS));
        let limit = if is_due { MIN_CANDIDATE_COUNT } else { MAX_CANDIDATE_COUNT };
        if inventory.index().count_candidates() > limit {
            self.trimmed_at = Some(context.now);
            inventory
                .index_mut()
                .remove_lowest(&LevelScale::new(context.fleet(), context.now), MAX_CANDIDATE_COUNT * 9 / 10);
        }
    }
}
