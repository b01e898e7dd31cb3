//! A station keeps few items in memory. This reads others from the index: for links, and for the planner after a start.

use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::Item;
use cairn_model::transfer::TransferClass;

use super::Node;
use crate::driver::Action;
use crate::planner::level::{LevelScale, compute_key};
use crate::planner::score::compute_archive_score;
use crate::timer::has_elapsed;

const LOAD_ITEM_COUNT: usize = 4096;
/// A link's queue is refilled while it is shorter than this.
const MAX_QUEUED_COUNT: usize = 32_768;
/// Bounds a station's planner index, at about 170 bytes a candidate.
const MAX_CANDIDATE_COUNT: usize = 5_000_000;
/// A smaller index keeps items without value too, because a clock that runs ahead makes all of them seem so.
const MIN_CANDIDATE_COUNT: usize = MAX_CANDIDATE_COUNT / 100;
const TRIM_PERIOD_MS: i64 = 12 * 3_600_000;

#[derive(Default)]
pub struct Loader {
    pending: Option<LoadPurpose>,
    /// Held at the start, and not yet in the planner's index.
    pub unindexed: AliasSet,
    trimmed_at: Option<Timestamp>,
}

enum LoadPurpose {
    Link(NodeId),
    Index,
}

impl Node {
    pub(super) fn start_load(&mut self) {
        if self.role != Role::Station || self.loader.pending.is_some() {
            return;
        }
        let links = self.sessions.values_mut().filter(|session| !session.unloaded.is_empty());
        let link = links
            .filter(|session| session.queue.count_waiting() < MAX_QUEUED_COUNT)
            .min_by_key(|session| session.queue.count_waiting());
        let (purpose, aliases) = if let Some(session) = link {
            session.unloaded.remove_all(&session.queue.collect_aliases());
            // Most urgent, or else fewest copies, first.
            let required = session.unloaded.difference(&session.unloaded_spare);
            let urgent = session.relay.select_most_urgent(&required);
            let first = urgent.unwrap_or_else(|| self.records.filter_unsaved(&required, &self.config.fleet));
            let Some(source) = [&first, &required, &session.unloaded].into_iter().find(|set| !set.is_empty()) else {
                return;
            };
            let aliases = source.iter().take(LOAD_ITEM_COUNT).collect();
            session.unloaded.remove_all(&aliases);
            (LoadPurpose::Link(session.peer), aliases)
        } else if let Some((stream, sequences)) =
            self.loader.unindexed.iter_streams().max_by_key(|(_, sequences)| sequences.len())
        {
            let mut aliases = AliasSet::new();
            aliases.insert_stream(
                stream,
                sequences.iter().skip((sequences.len() as usize).saturating_sub(LOAD_ITEM_COUNT)).collect(),
            );
            self.loader.unindexed.remove_all(&aliases);
            (LoadPurpose::Index, aliases)
        } else {
            return;
        };
        self.loader.pending = Some(purpose);
        self.actions.push(Action::Load { aliases });
    }

    pub(super) fn finish_load(&mut self, items: &[Arc<Item>]) {
        match self.loader.pending.take() {
            Some(LoadPurpose::Link(peer)) => self.enqueue_loaded(peer, items),
            Some(LoadPurpose::Index) => self.index_loaded(items),
            None => {}
        }
    }

    fn enqueue_loaded(&mut self, peer: NodeId, items: &[Arc<Item>]) {
        self.with_session(peer, |node, session| {
            for item in items {
                let is_saved = node
                    .records
                    .get_evidence(item.alias.stream, &node.config.fleet)
                    .saved
                    .contains(item.alias.sequence);
                let class = match session.peer_role {
                    Role::Station if !is_saved => TransferClass::Archive,
                    _ if session.unloaded_spare.contains(item.alias) => TransferClass::Spare,
                    _ => TransferClass::Replication,
                };
                let score = compute_archive_score(&node.config, item, None, node.now);
                let score = session.relay.compute_score(item, peer).unwrap_or(score);
                session.queue.push(node.create_transfer(item, class, score, Some(node.now)));
            }
        });
    }

    /// Indexes a batch of one stream. Streams load newest first, so a batch without value ends its stream.
    fn index_loaded(&mut self, items: &[Arc<Item>]) {
        let (fleet, mut has_value) = (&self.config.fleet, false);
        let scale = LevelScale::new(fleet, self.now);
        let is_index_small = self.index.count_candidates() < MIN_CANDIDATE_COUNT;
        for item in items.iter().filter(|item| self.holdings.held.contains(item.alias)) {
            let mut kinds = fleet.model.kinds.iter().enumerate();
            if is_index_small
                || kinds.any(|(kind_index, kind)| {
                    scale.to_level(kind_index, compute_key(fleet, kind, 1.0, item.effective_at)) > 1
                })
            {
                has_value = true;
                self.index.insert(item, fleet);
                self.flood_order.insert(&self.config, item);
            }
        }
        if self.index.count_candidates() >= MAX_CANDIDATE_COUNT {
            self.loader.unindexed = AliasSet::new();
        } else if let (Some(item), false) = (items.first(), has_value) {
            self.loader.unindexed.remove_stream(item.alias.stream);
        }
        self.sessions.values_mut().for_each(|session| session.invalidate_plan(self.now));
    }

    /// Keeps a station's memory proportional to its recent items.
    pub(super) fn trim_index(&mut self) {
        if self.loader.trimmed_at.take_if(|time| *time > self.now + TRIM_PERIOD_MS).is_some() {
            // The clock was far ahead at the last trim, which therefore dropped items that still have value.
            (self.index, self.loader.unindexed) = (Default::default(), self.holdings.held.clone());
        }
        let is_due = self.loader.trimmed_at.is_none_or(|time| has_elapsed(self.now, time, TRIM_PERIOD_MS));
        let limit = if is_due { MIN_CANDIDATE_COUNT } else { MAX_CANDIDATE_COUNT };
        if self.role == Role::Station && self.index.count_candidates() > limit {
            self.loader.trimmed_at = Some(self.now);
            self.index.remove_lowest(&LevelScale::new(&self.config.fleet, self.now), MAX_CANDIDATE_COUNT * 9 / 10);
        }
    }
}
