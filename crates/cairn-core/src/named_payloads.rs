//! Sends the payloads that robots' intents name by id: to such a robot, and onto the satellites that will pass it.

use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::Item;
use cairn_model::transfer::TransferClass;
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::driver::Transfer;
use crate::inventory::Inventory;
use crate::link::connection::Link;
use crate::planner::requests::get_named_gain;
use crate::planner::score::to_score;
use crate::timer::Timer;

/// Bounds the work for one link.
const MAX_NAMED_COUNT: u64 = 4096;
/// A station looks this often for named payloads that it has not found in its archive.
const LOAD_PERIOD_MS: i64 = 10_000;

#[derive(Default)]
pub struct NamedPayloads {
    /// By linked peer. No set is empty.
    by_peer: BTreeMap<NodeId, AliasSet>,
    /// On a station, which keeps no other items by alias: those of `by_peer` that it has read from its index.
    loaded: FxHashMap<Alias, Arc<Item>>,
    load_timer: Timer,
}

impl NamedPayloads {
    /// Replaces what `peer` should get.
    pub fn set_named(&mut self, peer: NodeId, aliases: &AliasSet) {
        if aliases.is_empty() {
            self.remove_link(peer);
        } else {
            self.by_peer.insert(peer, aliases.select_first(MAX_NAMED_COUNT));
            self.load_timer = Timer::default();
        }
    }

    pub fn remove_link(&mut self, peer: NodeId) {
        if self.by_peer.remove(&peer).is_some() {
            self.loaded.retain(|alias, _| self.by_peer.values().any(|aliases| aliases.contains(*alias)));
        }
    }

    /// Returns the items that a station must read next, and then pass to [`Self::add_loaded`].
    pub fn poll_load(&mut self, context: &Context) -> Option<AliasSet> {
        if self.by_peer.is_empty() || !self.load_timer.poll(context.now, LOAD_PERIOD_MS) {
            return None;
        }
        let named = self.by_peer.values().flat_map(AliasSet::iter);
        let unloaded: AliasSet = named.filter(|alias| !self.loaded.contains_key(alias)).collect();
        (!unloaded.is_empty()).then_some(unloaded)
    }

    pub fn add_loaded(&mut self, items: &[Arc<Item>]) {
        self.loaded.extend(items.iter().map(|item| (item.alias, item.clone())));
    }

    /// Queues the named payloads that are here and that the peer of `link` lacks, ahead of every other delivery.
    pub fn enqueue_named(&self, context: &Context, inventory: &Inventory, link: &mut Link) {
        let Some(named) = self.by_peer.get(&link.peer()) else { return };
        let lacking = named.difference(&link.peer_state().holdings);
        let find_item =
            |alias| if context.role == Role::Station { self.loaded.get(&alias) } else { inventory.get_item(alias) };
        let items: Vec<_> = lacking.iter().filter_map(find_item).collect();
        if items.is_empty() {
            return;
        }
        let get_score = |item: &Item| to_score(get_named_gain(&context.config), item.size_bytes);
        // A plan may have queued them with their ordinary scores.
        link.queue_mut().remove_unoffered(|transfer| {
            transfer.class >= TransferClass::Delivery
                && lacking.contains(transfer.item.alias)
                && transfer.range == (0..transfer.item.size_bytes)
                && transfer.score < get_score(&transfer.item)
        });
        let queued = link.queue().collect_aliases();
        for item in items.into_iter().filter(|item| !queued.contains(item.alias)) {
            let now = context.now;
            link.enqueue_transfer(Transfer::new(item, TransferClass::Delivery, get_score(item), now, Some(now)));
        }
    }
}
