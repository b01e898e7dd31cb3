//! The puts and offers that wait for an eviction to become durable.

use std::collections::{BTreeSet, VecDeque};

use cairn_model::fleet::{NodeId, Role};

use crate::driver::RequestId;
use crate::link::table::LinkTable;

#[derive(Clone, Copy)]
pub struct PendingPut {
    pub request: RequestId,
    pub size_bytes: u32,
}

#[derive(Default)]
pub struct AdmissionQueue {
    puts: VecDeque<PendingPut>,
    /// The peers whose links may have unanswered offers.
    peers: BTreeSet<NodeId>,
    is_full: bool,
}

impl AdmissionQueue {
    pub fn push_put(&mut self, put: PendingPut) {
        self.puts.push_back(put);
    }

    pub fn peek_put(&self) -> Option<PendingPut> {
        self.puts.front().copied()
    }

    pub fn pop_put(&mut self) {
        self.puts.pop_front();
    }

    pub fn insert_peer(&mut self, peer: NodeId) {
        self.peers.insert(peer);
    }

    pub fn remove_peer(&mut self, peer: NodeId) {
        self.peers.remove(&peer);
    }

    /// Returns the waiting peers, first those that offer custody to a node of `role`.
    pub fn list_peers(&self, links: &LinkTable, role: Role) -> Vec<NodeId> {
        let mut peers: Vec<_> = self.peers.iter().copied().filter(|peer| links.get(*peer).is_some()).collect();
        peers.sort_by_cached_key(|peer| !links[*peer].receiver().has_custody_offer(role));
        peers
    }

    /// Returns whether a put or an offer of custody waits. Cache must not take the space that is being freed for it.
    pub fn is_custody_waiting(&self, links: &LinkTable, role: Role) -> bool {
        let mut waiting_links = self.peers.iter().filter_map(|peer| links.get(*peer));
        !self.puts.is_empty() || waiting_links.any(|link| link.receiver().has_custody_offer(role))
    }

    /// Returns whether the latest put or offer of custody was refused for lack of space.
    pub fn is_full(&self) -> bool {
        self.is_full
    }

    pub fn set_full(&mut self, is_full: bool) {
        self.is_full = is_full;
    }
}
