//! Which transfers start on a satellite's beam. [`crate::beam`] has the driver's side.
//!
//! Each link keeps its own queue, offers and grants. The beam merges the heads of those queues.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::CHUNK_BYTES;
use cairn_model::transfer::Priority;
use rustc_hash::FxHashMap;

use super::table::LinkTable;
use crate::beam::{BeamBacklog, BeamTransfer, Turn};
use crate::context::Context;
use crate::driver::Transfer;
use crate::planner::strategy::get_strategy;

/// A link's claim to start its next transfer. The greatest wins.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Bid {
    is_first_payload: bool,
    /// See [`EqualShares`]. Zero if the beam goes by priority.
    share_bytes: Reverse<u64>,
    priority: Priority,
    peer: Reverse<NodeId>,
    unsent_bytes: u64,
    /// What the link can send within the horizon.
    horizon_bytes: u64,
}

/// Start-time fair queueing, by which the baselines give each link with a backlog the same bytes.
#[derive(Default)]
struct EqualShares {
    /// The count of the link that was served last, before its transfer.
    floor_bytes: u64,
    /// The counts above that.
    counts: FxHashMap<NodeId, u64>,
}

impl EqualShares {
    fn get_count(&self, peer: NodeId) -> u64 {
        self.counts.get(&peer).copied().unwrap_or(self.floor_bytes)
    }

    fn record_transfer(&mut self, peer: NodeId, size_bytes: u64) {
        self.floor_bytes = self.get_count(peer);
        self.counts.insert(peer, self.floor_bytes + size_bytes);
        self.counts.retain(|_, count| *count > self.floor_bytes);
    }
}

#[derive(Default)]
pub struct BeamScheduler {
    last_turn: Turn,
    equal_shares: EqualShares,
}

impl BeamScheduler {
    /// See [`crate::Node::poll_beam`]. It drops the transfers for which `is_needed` is false.
    pub fn poll_transfers(
        &mut self,
        context: &Context,
        links: &mut LinkTable,
        backlog: &BeamBacklog,
        is_needed: impl Fn(&Transfer) -> bool,
        transfers: &mut Vec<BeamTransfer>,
    ) -> bool {
        let now = context.now;
        let to_horizon_bytes = |rate: f64| (rate * backlog.horizon_ms) as u64;
        let busy_bytes: u64 = backlog.links.iter().map(|link| link.unsent_bytes.min(to_horizon_bytes(link.rate))).sum();
        let mut credit_bytes = to_horizon_bytes(backlog.rate).max(1).saturating_sub(busy_bytes);
        let (mut bids, mut drained_peers, mut has_grants) = (Vec::new(), Vec::new(), false);
        for link in links.iter_role(Role::Robot).filter(|link| !link.scheduler().is_idle()) {
            let (peer, is_first_payload) = (link.peer(), !link.scheduler().has_sent_payload());
            if credit_bytes == 0 && !is_first_payload {
                has_grants = true;
                continue;
            }
            let Some(priority) = link.queue().get_sendable_priority(now) else {
                drained_peers.push(peer);
                continue;
            };
            has_grants = true;
            let (unsent_bytes, horizon_bytes) = match backlog.links.binary_search_by_key(&peer, |link| link.peer) {
                Ok(index) => (backlog.links[index].unsent_bytes, to_horizon_bytes(backlog.links[index].rate)),
                Err(_) => (0, to_horizon_bytes(link.budget().get_rate()).max(1)),
            };
            if unsent_bytes < horizon_bytes {
                let (share_bytes, peer) = (Reverse(self.equal_shares.get_count(peer)), Reverse(peer));
                bids.push(Bid { is_first_payload, share_bytes, priority, peer, unsent_bytes, horizon_bytes });
            }
        }
        drained_peers.into_iter().for_each(|peer| links[peer].scheduler_mut().set_idle());

        let has_equal_shares = !get_strategy(context.config.policy).ranks_beam();
        let mut bids = BinaryHeap::from(bids);
        while let Some(mut bid) = bids.pop().filter(|bid| bid.is_first_payload || credit_bytes > 0) {
            let peer = bid.peer.0;
            let scheduler = links[peer].scheduler_mut();
            // The head of the queue may no longer be needed, or fit in the pass.
            if scheduler.prune_grants(now, bid.unsent_bytes, &is_needed) == Some(bid.priority) {
                // The rest of a first payload competes by its priority, so that a long one of little value delays nobody.
                let max_bytes = if bid.is_first_payload { CHUNK_BYTES } else { u32::MAX };
                let Some(transfer) = scheduler.start_on_beam(now, bid.unsent_bytes, max_bytes) else { continue };
                let size_bytes = transfer.range.len() as u64;
                credit_bytes = credit_bytes.saturating_sub(size_bytes.min(bid.horizon_bytes - bid.unsent_bytes));
                bid.unsent_bytes += size_bytes;
                if has_equal_shares && !bid.is_first_payload {
                    self.equal_shares.record_transfer(peer, size_bytes);
                }
                self.last_turn.0 += 1;
                let turn = if std::mem::take(&mut bid.is_first_payload) { Turn::FIRST } else { self.last_turn };
                transfers.push(BeamTransfer { peer, transfer, turn });
            }
            if let Some(priority) = scheduler.queue().get_sendable_priority(now)
                && bid.unsent_bytes < bid.horizon_bytes
            {
                bids.push(Bid { priority, share_bytes: Reverse(self.equal_shares.get_count(peer)), ..bid });
            }
        }
        has_grants
    }
}
