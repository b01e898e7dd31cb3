//! Prompt receipts for a satellite that is short of space.
//!
//! Signing and announcing a receipt usually takes minutes, in which a group of robots can upload several gigabytes. A
//! satellite that cannot hold so much refuses them, although a station already has most of its custody. So whenever it
//! has delivered a large share of its free space, the station signs those streams at once, and announces the receipts.

use std::collections::{BTreeMap, BTreeSet};

use cairn_model::alias::StreamId;
use cairn_model::fleet::NodeId;
use cairn_model::item::Item;

use crate::link::connection::Link;
use crate::link::table::LinkTable;

/// Receipts are expedited after this fraction of the satellite's free space, and no more often than after these bytes.
const FREE_SPACE_DIVISOR: u64 = 2;
const MIN_DELIVERED_BYTES: u64 = 128_000_000;

/// What a satellite has delivered since its last expedited receipts.
#[derive(Default)]
struct Delivered {
    size_bytes: u64,
    streams: BTreeSet<StreamId>,
}

#[derive(Default)]
pub struct ExpeditedReceipts {
    /// By satellite, for each open link.
    delivered: BTreeMap<NodeId, Delivered>,
    /// The satellites whose receipts are being signed.
    waiting: BTreeSet<NodeId>,
}

impl ExpeditedReceipts {
    /// Counts `item`, which the satellite of `link` has delivered. Returns the streams to sign at once.
    pub fn add_delivery(&mut self, link: &mut Link, item: &Item) -> BTreeSet<StreamId> {
        let delivered = self.delivered.entry(link.peer()).or_default();
        delivered.size_bytes += u64::from(item.size_bytes);
        delivered.streams.insert(item.alias.stream);
        if delivered.size_bytes < MIN_DELIVERED_BYTES.max(link.scheduler().free_bytes() / FREE_SPACE_DIVISOR) {
            return BTreeSet::new();
        }
        self.waiting.insert(link.peer());
        // The satellite's inventory does not list the robots that have linked since.
        link.peer_state_mut().custody_streams.extend(&delivered.streams);
        std::mem::take(delivered).streams
    }

    /// Called when this station publishes receipts.
    pub fn announce_receipts(&mut self, links: &mut LinkTable) {
        for satellite in std::mem::take(&mut self.waiting) {
            links[satellite].exchange_mut().skip_announcement_delay();
        }
    }

    pub fn remove_link(&mut self, peer: NodeId) {
        self.delivered.remove(&peer);
        self.waiting.remove(&peer);
    }
}
