//! A station keeps few items in memory. The loader decides which others to read from the store's index: first those that
//! links wait for, and then, after a start, the planner's candidates. At most one read is in progress.

use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::NodeId;
use cairn_model::item::Item;
use cairn_model::transfer::TransferClass;

use super::backbone::MAX_BACKLOG_CYCLES;
use super::backlog::{GroupKey, ReplicationBacklog};
use super::candidates::{CandidateLoader, READ_RETRY_MS};
use super::relay::planner::Relay;
use crate::context::Context;
use crate::inventory::Inventory;
use crate::link::connection::Link;
use crate::link::table::LinkTable;
use crate::timer::Timer;

const LOAD_ITEM_COUNT: usize = 4096;
/// A link's queue is refilled while it is shorter than this.
const MAX_QUEUED_COUNT: usize = 32_768;
/// The same for a terrestrial link, in cycles of sending: enough to show that it is slow. Other routes deliver most of
/// what would wait longer.
const MAX_QUEUED_CYCLES: f64 = 1.25 * MAX_BACKLOG_CYCLES;

#[derive(Clone, Copy)]
pub enum LoadPurpose {
    /// With the group of the items in the replication backlog, if the peer is a station and they have a deadline.
    Link(NodeId, Option<GroupKey>),
    Index,
    /// The payloads that robots have named.
    Named,
}

/// The payloads to send on one link whose items have not been read.
#[derive(Default)]
struct LinkBacklog {
    unloaded: AliasSet,
    /// The payloads, read or not, that go in the spare class.
    spare: AliasSet,
    /// The part of `unloaded` that the other stations have lost, and that goes first (invariant I7).
    last_copies: AliasSet,
    /// No earlier group of the replication backlog has a member of `unloaded`.
    first_key: Option<GroupKey>,
    /// Whether `unloaded` may have payloads that are in the queue of a terrestrial link. Finding them reads the whole queue.
    may_be_queued: bool,
}

impl LinkBacklog {
    /// Returns the payloads that a station is sent next, with the group that gives their deadline.
    fn select_for_station(&mut self, groups: &ReplicationBacklog) -> (Option<GroupKey>, AliasSet) {
        self.last_copies = self.last_copies.intersection(&self.unloaded);
        if !self.last_copies.is_empty() {
            return (Some(groups.get_current_key()), self.last_copies.clone());
        }
        let group = self.first_key.and_then(|key| groups.find_first_group(key, &self.unloaded));
        self.first_key = group.as_ref().map(|(key, _)| *key);
        (self.first_key, group.map_or_else(|| self.unloaded.clone(), |(_, members)| members))
    }

    /// Returns the payloads that a satellite or robot is sent next.
    fn select_for_carrier(&self, relay: &mut Relay, peer: NodeId) -> AliasSet {
        let required = self.unloaded.difference(&self.spare);
        match relay.select_most_urgent(peer, &required) {
            Some(urgent) => urgent,
            None if required.is_empty() => self.unloaded.clone(),
            None => required,
        }
    }
}

fn needs_refill(context: &Context, link: &Link) -> bool {
    let max_bytes = link.budget().get_rate() * MAX_QUEUED_CYCLES * context.cycle_ms() as f64;
    let is_full = link.is_backbone() && link.queue().get_waiting_bytes() as f64 > max_bytes;
    !is_full && link.queue().count_waiting() < MAX_QUEUED_COUNT
}

#[derive(Default)]
pub struct Loader {
    pending: Option<(LoadPurpose, AliasSet)>,
    /// The held payloads that a read did not return.
    failed: Vec<(LoadPurpose, AliasSet)>,
    retry_timer: Timer,
    backlogs: BTreeMap<NodeId, LinkBacklog>,
}

impl Loader {
    /// Applies a comparison with the station `peer`, which holds `listed` and lacks `missing`, including `last_copies`.
    pub fn update_missing(&mut self, peer: NodeId, listed: &AliasSet, missing: &AliasSet, last_copies: &AliasSet) {
        let backlog = self.backlogs.entry(peer).or_default();
        backlog.unloaded.remove_all(listed);
        backlog.unloaded.insert_all(missing);
        backlog.last_copies.insert_all(last_copies);
        backlog.first_key = Some(GroupKey::OLDEST);
        backlog.may_be_queued = true;
    }

    /// Adds a new payload, which is in the group of `key`, for the station `peer`.
    pub fn add_missing(&mut self, peer: NodeId, alias: Alias, key: GroupKey) {
        let backlog = self.backlogs.entry(peer).or_default();
        backlog.unloaded.insert(alias);
        backlog.first_key = Some(backlog.first_key.map_or(key, |first_key| first_key.min(key)));
    }

    /// Notes that the station `peer` has stored `aliases`.
    pub fn remove_missing(&mut self, peer: NodeId, aliases: &AliasSet) {
        self.backlogs.entry(peer).and_modify(|backlog| backlog.unloaded.remove_all(aliases));
    }

    /// Returns whether payloads for `peer` are still to be read, or being read.
    pub fn has_unloaded(&self, peer: NodeId) -> bool {
        self.backlogs.get(&peer).is_some_and(|backlog| !backlog.unloaded.is_empty())
            || matches!(self.pending, Some((LoadPurpose::Link(reader, _), _)) if reader == peer)
    }

    /// Returns whether the items of some payloads for `peer` could not be read, and await their retry.
    pub fn has_failed_read(&self, peer: NodeId) -> bool {
        self.failed.iter().any(|(purpose, aliases)| {
            matches!(purpose, LoadPurpose::Link(reader, _) if *reader == peer) && !aliases.is_empty()
        })
    }

    pub fn add_spare(&mut self, peer: NodeId, aliases: &AliasSet) {
        let backlog = self.backlogs.entry(peer).or_default();
        backlog.unloaded.insert_all(aliases);
        backlog.spare.insert_all(aliases);
    }

    /// Replaces the backlog of the link to `peer`.
    pub fn replace_backlog(&mut self, peer: NodeId, mut required: AliasSet, spare: AliasSet) {
        required.insert_all(&spare);
        self.backlogs.insert(peer, LinkBacklog { unloaded: required, spare, ..LinkBacklog::default() });
    }

    pub fn remove_link(&mut self, peer: NodeId) {
        self.backlogs.remove(&peer);
    }

    /// Starts a read of the aliases that `poll_aliases` returns, unless another is in progress.
    pub fn start_named_load(&mut self, poll_aliases: impl FnOnce() -> Option<AliasSet>) -> Option<AliasSet> {
        let aliases = self.pending.is_none().then(poll_aliases)??;
        self.pending = Some((LoadPurpose::Named, aliases.clone()));
        Some(aliases)
    }

    /// Starts the next read, if one is needed and none is in progress, and returns its aliases.
    pub fn poll_load(
        &mut self,
        context: &Context,
        links: &LinkTable,
        groups: &ReplicationBacklog,
        relay: &mut Relay,
        candidates: &mut CandidateLoader,
    ) -> Option<AliasSet> {
        if self.pending.is_some() {
            return None;
        }
        let count_waiting = |peer: &NodeId| links[*peer].queue().count_waiting();
        let backlogs = self
            .backlogs
            .iter_mut()
            .filter(|(peer, backlog)| !backlog.unloaded.is_empty() && needs_refill(context, &links[**peer]));
        if let Some((&peer, backlog)) = backlogs.min_by_key(|(peer, _)| count_waiting(peer)) {
            if std::mem::take(&mut backlog.may_be_queued) || !links[peer].is_backbone() {
                // A payload that is queued only as a delivery still needs the higher class.
                backlog.unloaded.remove_all(&links[peer].queue().collect_aliases_except(Some(TransferClass::Delivery)));
                if links[peer].is_backbone()
                    && links[peer].budget().drained_at() > context.now
                    && let Some(alias) = links[peer].queue().last_started()
                {
                    // Its last range may be in flight, and the peer would grant that to the same sender again.
                    backlog.unloaded.remove(alias);
                }
            }
            let (key, source) = if links[peer].is_backbone() {
                backlog.select_for_station(groups)
            } else {
                (None, backlog.select_for_carrier(relay, peer))
            };
            if source.is_empty() {
                return None;
            }
            let aliases: AliasSet = source.iter().take(LOAD_ITEM_COUNT).collect();
            backlog.unloaded.remove_all(&aliases);
            self.pending = Some((LoadPurpose::Link(peer, key), aliases.clone()));
            return Some(aliases);
        }
        let aliases = candidates.start_batch()?;
        self.pending = Some((LoadPurpose::Index, aliases.clone()));
        Some(aliases)
    }

    /// Ends the read in progress, which has returned `items`, and returns its purpose.
    pub fn finish_load(&mut self, items: &[Arc<Item>], inventory: &Inventory) -> Option<LoadPurpose> {
        let (purpose, aliases) = self.pending.take()?;
        if (items.len() as u64) < aliases.len() {
            let unread = aliases.difference(&items.iter().map(|item| item.alias).collect());
            // Their stream may be retired.
            self.failed.push((purpose, unread.iter().filter(|alias| inventory.may_contain(*alias)).collect()));
        }
        Some(purpose)
    }

    /// Schedules the failed reads again, at most once per [`READ_RETRY_MS`].
    pub fn retry_failed(&mut self, candidates: &mut CandidateLoader, now: Timestamp) {
        if self.failed.is_empty() || !self.retry_timer.poll(now, READ_RETRY_MS) {
            return;
        }
        for (purpose, aliases) in std::mem::take(&mut self.failed) {
            match purpose {
                LoadPurpose::Link(peer, _) => {
                    if let Some(backlog) = self.backlogs.get_mut(&peer) {
                        backlog.unloaded.insert_all(&aliases);
                        backlog.first_key = Some(GroupKey::OLDEST);
                    }
                }
                LoadPurpose::Index => candidates.add_unread(&aliases),
                // They are requested again while they are missing.
                LoadPurpose::Named => {}
            }
        }
    }
}
