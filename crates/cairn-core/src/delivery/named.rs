//! The payloads that demands name by alias, until each is queued: to the robot, or onto a satellite that will pass it.

use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::fleet::NodeId;
use cairn_model::item::Item;

use super::ranking::create_named_candidate;
use crate::context::Context;
use crate::link::table::LinkTable;
use crate::timer::Timer;

/// Bounds the work for one link to one read of a station's index.
const MAX_NAMED_COUNT: u64 = 4096;
/// A station looks this often for named payloads that it has not found, because a read may have failed.
const LOAD_PERIOD_MS: i64 = 10_000;

#[derive(Default)]
pub struct NamedPayloads {
    /// By linked peer.
    unqueued: BTreeMap<NodeId, AliasSet>,
    load_timer: Timer,
}

impl NamedPayloads {
    /// Replaces what `peer` should get.
    pub fn set_named(&mut self, peer: NodeId, aliases: &AliasSet) {
        if aliases.is_empty() {
            self.remove_link(peer);
        } else {
            self.unqueued.insert(peer, aliases.select_first(MAX_NAMED_COUNT));
            self.load_timer = Timer::default();
        }
    }

    pub fn remove_link(&mut self, peer: NodeId) {
        self.unqueued.remove(&peer);
    }

    /// Returns the items that a station must read from its index next, and then pass to [`Self::submit_item`].
    pub fn poll_load(&mut self, now: Timestamp) -> Option<AliasSet> {
        let is_due =
            self.unqueued.values().any(|aliases| !aliases.is_empty()) && self.load_timer.poll(now, LOAD_PERIOD_MS);
        is_due.then(|| self.unqueued.values().flat_map(AliasSet::iter).collect())
    }

    /// Submits `item`, which this node holds, to each link that waits for it.
    pub fn submit_item(&mut self, context: &Context, links: &mut LinkTable, item: &Arc<Item>) {
        for (peer, aliases) in &mut self.unqueued {
            if aliases.remove(item.alias) {
                let candidate = create_named_candidate(context, item);
                links[*peer].scheduler_mut().submit([candidate], context.now, Some(context.now));
            }
        }
    }
}
