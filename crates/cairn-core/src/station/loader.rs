//! A station keeps few items in memory. The loader decides which others to read from the store's index: first those that
//! links wait for, and then, after a start, the planner's candidates. At most one read is in progress.

use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::NodeId;
use cairn_model::item::Item;
use cairn_model::transfer::TransferClass;

use super::candidates::CandidateLoader;
use super::relay::planner::Relay;
use crate::durability::ledger::ReceiptLedger;
use crate::link::table::LinkTable;
use crate::timer::Timer;

const LOAD_ITEM_COUNT: usize = 4096;
/// A link's queue is refilled while it is shorter than this.
const MAX_QUEUED_COUNT: usize = 32_768;
const RETRY_PERIOD_MS: i64 = 5000;

#[derive(Clone, Copy)]
pub enum LoadPurpose {
    Link(NodeId),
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

    /// Starts a read of the aliases that `poll_aliases` returns, unless another is in progress.
    pub fn start_named_load(&mut self, poll_aliases: impl FnOnce() -> Option<AliasSet>) -> Option<AliasSet> {
        let aliases = self.pending.is_none().then(poll_aliases)??;
        self.pending = Some((LoadPurpose::Named, aliases.clone()));
        Some(aliases)
    }

    /// Starts the next read, if one is needed and none is in progress, and returns its aliases.
    pub fn poll_load(
        &mut self,
        links: &LinkTable,
        ledger: &mut ReceiptLedger,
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
            .filter(|(peer, backlog)| !backlog.unloaded.is_empty() && count_waiting(peer) < MAX_QUEUED_COUNT);
        if let Some((&peer, backlog)) = backlogs.min_by_key(|(peer, _)| count_waiting(peer)) {
            // A payload that is queued only as a delivery still needs the higher class.
            backlog.unloaded.remove_all(&links[peer].queue().collect_aliases_except(Some(TransferClass::Delivery)));
            // Most urgent, or else fewest copies, first.
            let required = backlog.unloaded.difference(&backlog.spare);
            let first = relay.select_most_urgent(peer, &required).unwrap_or_else(|| ledger.filter_unsaved(&required));
            let source = [&first, &required, &backlog.unloaded].into_iter().find(|set| !set.is_empty())?;
            let aliases: AliasSet = source.iter().take(LOAD_ITEM_COUNT).collect();
            backlog.unloaded.remove_all(&aliases);
            self.pending = Some((LoadPurpose::Link(peer), aliases.clone()));
            return Some(aliases);
        }
        let aliases = candidates.start_batch()?;
        self.pending = Some((LoadPurpose::Index, aliases.clone()));
        Some(aliases)
    }

    /// Ends the read in progress, which has returned `items`, and returns its purpose.
    pub fn finish_load(&mut self, items: &[Arc<Item>], held: &AliasSet) -> Option<LoadPurpose> {
        let (purpose, aliases) = self.pending.take()?;
        if (items.len() as u64) < aliases.len() {
            let unread = aliases.difference(&items.iter().map(|item| item.alias).collect());
            self.failed.push((purpose, unread.intersection(held)));
        }
        Some(purpose)
    }

    /// Schedules the failed reads again, at most once per [`RETRY_PERIOD_MS`].
    pub fn retry_failed(&mut self, candidates: &mut CandidateLoader, now: Timestamp) {
        if self.failed.is_empty() || !self.retry_timer.poll(now, RETRY_PERIOD_MS) {
            return;
        }
        for (purpose, aliases) in std::mem::take(&mut self.failed) {
            match purpose {
                LoadPurpose::Link(peer) => {
                    self.backlogs.entry(peer).and_modify(|backlog| backlog.unloaded.insert_all(&aliases));
                }
                LoadPurpose::Index => candidates.add_unread(&aliases),
                // They are requested again while they are missing.
                LoadPurpose::Named => {}
            }
        }
    }
}
