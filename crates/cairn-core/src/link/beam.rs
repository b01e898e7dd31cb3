//! Which transfers start on a satellite's beam. [`crate::beam`] has the driver's side.
//!
//! Each link keeps its own queue, offers and grants. The beam merges the heads of those queues. A link sends in the order
//! started, so a unicast starts in short ranges, between which a better payload can pass it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::CHUNK_BYTES;
use cairn_model::transfer::{Deadline, Priority};
use rustc_hash::FxHashMap;

use super::budget::LinkBudget;
use super::connection::Link;
use super::multicast::{
    JointRanking, Receiver, compute_joint_score, estimate_redundancy_factor, is_overrated, select_receivers,
};
use super::queue::DeliveryKey;
use super::table::LinkTable;
use crate::beam::{BeamBacklog, BeamTransfer, LinkBacklog, Turn};
use crate::context::Context;
use crate::driver::Transfer;
use crate::planner::joint::JointReceiver;
use crate::planner::strategy::get_strategy;
use crate::timer::Timer;

/// A range of a unicast takes about this long, and at least a chunk.
const RANGE_MS: f64 = 1000.0;
/// The frame of each range repeats the hashes of all chunks, so this many ranges add 1.6% to a payload.
const MAX_RANGE_COUNT: u32 = 32;
/// The period of joint plans grows with the group, as their cost does. The bounds are those of the batches of a single link.
const JOINT_PLAN_MS_PER_MEMBER: i64 = 250;
const MIN_JOINT_PLAN_PERIOD_MS: i64 = 3000;
const MAX_JOINT_PLAN_PERIOD_MS: i64 = 20_000;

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
    turn_count: u64,
    equal_shares: EqualShares,
    joint_ranking: JointRanking,
    joint_plan_timer: Timer,
    /// The latest [`LinkBacklog::rate`] above zero of each link, which a driver reports only with a backlog.
    link_rates: FxHashMap<NodeId, f64>,
    /// Those of the links that have closed in a pass with multicasts.
    interrupted_budgets: FxHashMap<NodeId, LinkBudget>,
}

/// What becomes of the highest bid.
enum Decision {
    Unicast,
    /// The receivers of a delivery, and the symbols that they are expected to need per source symbol.
    Multicast(DeliveryKey, Vec<Receiver>, f32),
    /// Its priority was too high, and has been corrected.
    Rescored,
    /// The grants of further receivers are on their way.
    Postponed,
}

impl BeamScheduler {
    /// Keeps the budget of the closed `link` until its pass ends, if [`LinkBudget::is_multicast_pass`].
    pub fn save_budget(&mut self, link: &Link, now: Timestamp) {
        self.interrupted_budgets.retain(|_, budget| budget.is_multicast_pass(now));
        if link.budget().is_multicast_pass(now) {
            self.interrupted_budgets.insert(link.peer(), link.budget().clone());
        }
    }

    /// Gives the new `link` the budget of an earlier connection of its pass, so that it does not spend the volume again.
    pub fn restore_budget(&mut self, link: &mut Link, now: Timestamp) {
        if let Some(budget) =
            self.interrupted_budgets.remove(&link.peer()).filter(|budget| budget.is_multicast_pass(now))
        {
            link.scheduler_mut().restore_budget(budget);
        }
    }

    /// See [`crate::Node::poll_beam`]. It drops the transfers for which `is_needed` is false.
    pub fn poll_transfers(
        &mut self,
        context: &Context,
        links: &mut LinkTable,
        backlog: &BeamBacklog,
        is_needed: impl Fn(&Transfer) -> bool,
        transfers: &mut Vec<BeamTransfer>,
    ) -> bool {
        let (now, has_equal_shares) = (context.now, !get_strategy(context.config.policy).ranks_beam());
        let backlog = &BeamBacklog { group: backlog.group.filter(|_| !has_equal_shares), ..*backlog };
        self.link_rates.extend(backlog.links.iter().filter(|link| link.rate > 0.0).map(|link| (link.peer, link.rate)));
        let is_interrupted = |link: &&Link| link.queue().has_rest() && backlog.find_link(link.peer()).is_none();
        for peer in Vec::from_iter(links.iter_role(Role::Robot).filter(is_interrupted).map(Link::peer)) {
            links[peer].scheduler_mut().raise_rest(now);
        }
        if self.joint_ranking.is_empty() {
            // After an idle period, the first payload that several members have granted would otherwise leave by unicast.
            self.rank_new_plans(links, backlog, now);
        }
        let (mut bids, has_grants) = self.collect_bids(links, backlog, now);
        let find_min_priority = |link: &Link| find_blocked_priority(backlog, link, now).filter(|_| !has_equal_shares);
        let mut min_priority = links
            .iter_role(Role::Robot)
            .filter(|link| link.queue().has_unanswered_offer())
            .filter_map(find_min_priority)
            .max();
        let mut started_bytes = 0;
        while let Some(mut bid) =
            bids.pop().filter(|bid| bid.is_first_payload || started_bytes < compute_credit_bytes(backlog, bid.priority))
        {
            let peer = bid.peer.0;
            let must_wait =
                Some(bid.priority) < min_priority || self.joint_ranking.withholds_transfer(peer, bid.priority);
            if must_wait && !bid.is_first_payload {
                continue;
            }
            // The head of the queue may no longer be needed or fit in the pass, or may have left in a multicast.
            let is_current =
                links[peer].scheduler_mut().prune_grants(now, bid.unsent_bytes, &is_needed) == Some(bid.priority);
            match if is_current { self.decide_bid(context, links, backlog, &bid) } else { Decision::Rescored } {
                Decision::Unicast => {
                    let max_bytes = self.compute_range_bytes(backlog, &links[peer], bid.is_first_payload);
                    let started = links[peer].scheduler_mut().start_on_beam(now, bid.unsent_bytes, max_bytes);
                    let Some(transfer) = started else { continue };
                    let size_bytes = transfer.range.len() as u64;
                    started_bytes += size_bytes.min(bid.horizon_bytes);
                    bid.unsent_bytes += size_bytes;
                    if has_equal_shares && !bid.is_first_payload {
                        self.equal_shares.record_transfer(peer, size_bytes);
                    }
                    let priority = (!has_equal_shares).then_some(bid.priority);
                    let turn =
                        if std::mem::take(&mut bid.is_first_payload) { Turn::FIRST } else { self.take_turn(priority) };
                    transfers.push(BeamTransfer { peer, transfer, turn });
                }
                Decision::Multicast(key, receivers, redundancy_factor) => {
                    started_bytes += u64::from(key.get_bytes());
                    let turn = self.take_turn(Some(bid.priority));
                    transfers.extend(receivers.into_iter().filter_map(|receiver @ Receiver { peer, .. }| {
                        let redundancy_factor = redundancy_factor + receiver.compute_missing_share(redundancy_factor);
                        let mut transfer = links[peer].scheduler_mut().start_multicast(now, key, redundancy_factor)?;
                        if transfer.priority != bid.priority {
                            (transfer.priority, transfer.ranked_at) = (bid.priority, now);
                        }
                        Some(BeamTransfer { peer, transfer, turn })
                    }));
                }
                Decision::Rescored => {}
                Decision::Postponed => {
                    min_priority = min_priority.max(links[peer].queue().find_settled_priority(now));
                    continue;
                }
            }
            if bid.unsent_bytes < bid.horizon_bytes {
                let share_bytes = Reverse(self.equal_shares.get_count(peer));
                bids.extend(links[peer].queue().get_sendable_priority(now).map(|priority| Bid {
                    priority,
                    share_bytes,
                    ..bid
                }));
                min_priority = min_priority.max(find_min_priority(&links[peer]));
            }
        }
        // A delivery that rises above its link's grants blocks them until it is offered, which precedes the next poll.
        match backlog.group {
            Some(group) if has_grants => self.joint_ranking.rank_deliveries(links, backlog, group, now),
            _ => self.joint_ranking.clear_audiences(),
        }
        has_grants
    }

    /// Returns the members whose deliveries are due to be planned together. The caller then calls [`Self::rank_new_plans`].
    pub fn poll_joint_plan(
        &mut self,
        links: &LinkTable,
        backlog: &BeamBacklog,
        now: Timestamp,
    ) -> Vec<(NodeId, JointReceiver)> {
        let member_count = backlog.group.map_or(0, |group| group.members.len()) as i64;
        let period_ms =
            (member_count * JOINT_PLAN_MS_PER_MEMBER).clamp(MIN_JOINT_PLAN_PERIOD_MS, MAX_JOINT_PLAN_PERIOD_MS);
        if self.joint_ranking.is_empty() || !self.joint_plan_timer.poll(now, period_ms) {
            return Vec::new();
        }
        self.joint_ranking.list_joint_receivers(links, backlog)
    }

    /// Returns whether `link` will be in the next joint plan, because it is a member and the beam has something to send.
    pub fn plans_jointly(&self, link: &Link) -> bool {
        !self.joint_ranking.is_empty() && link.budget().takes_multicast() && link.scheduler().has_sent_payload()
    }

    /// Gives the deliveries of all members their joint scores at once.
    pub fn rank_new_plans(&mut self, links: &mut LinkTable, backlog: &BeamBacklog, now: Timestamp) {
        if let Some(group) = backlog.group {
            self.joint_ranking.expire_ranking();
            self.joint_ranking.rank_deliveries(links, backlog, group, now);
        }
    }

    /// Returns how much of its next transfer `link` starts. The rest of a first payload competes by its priority.
    fn compute_range_bytes(&self, backlog: &BeamBacklog, link: &Link, is_first_payload: bool) -> u32 {
        if is_first_payload {
            return CHUNK_BYTES;
        }
        let rate = self.link_rates.get(&link.peer()).copied().unwrap_or(link.budget().get_rate()).min(backlog.rate);
        let min_count = link.queue().get_next_size_bytes().unwrap_or(1).div_ceil(MAX_RANGE_COUNT * CHUNK_BYTES).max(1);
        let chunk_count = (rate * RANGE_MS / f64::from(CHUNK_BYTES)).round() as u32;
        chunk_count.max(min_count).saturating_mul(CHUNK_BYTES)
    }

    fn take_turn(&mut self, priority: Option<Priority>) -> Turn {
        self.turn_count += 1;
        Turn::new(priority, self.turn_count)
    }

    /// Returns the bids of the links that can take a transfer, and whether any link has a grant.
    fn collect_bids(&self, links: &mut LinkTable, backlog: &BeamBacklog, now: Timestamp) -> (BinaryHeap<Bid>, bool) {
        let (mut bids, mut drained_peers, mut has_grants) = (Vec::new(), Vec::new(), false);
        for link in links.iter_role(Role::Robot).filter(|link| !link.scheduler().is_idle()) {
            let (peer, is_first_payload) = (link.peer(), !link.scheduler().has_sent_payload());
            let Some(priority) = link.queue().get_sendable_priority(now) else {
                drained_peers.push(peer);
                continue;
            };
            has_grants = true;
            let (unsent_bytes, horizon_bytes) = match backlog.find_link(peer) {
                Some(link) => (link.unsent_bytes, to_horizon_bytes(backlog, link.rate)),
                None => (0, to_horizon_bytes(backlog, link.budget().get_rate())),
            };
            // Higher turns can stall a link's unsent transfers, unless the one that waits behind them lends them its own.
            let lends_turn =
                horizon_bytes > 0 && backlog.find_link(peer).is_some_and(|link| link.turn.yields_to(priority));
            if unsent_bytes < horizon_bytes || lends_turn {
                let (share_bytes, peer) = (Reverse(self.equal_shares.get_count(peer)), Reverse(peer));
                bids.push(Bid { is_first_payload, share_bytes, priority, peer, unsent_bytes, horizon_bytes });
            }
        }
        drained_peers.into_iter().for_each(|peer| links[peer].scheduler_mut().set_idle());
        (bids.into(), has_grants)
    }

    /// A joint score is an upper bound: receivers may since have gone, been served, or not have granted. So it is computed
    /// again from those that would really get the payload, and the bid wins only if that confirms it.
    fn decide_bid(&self, context: &Context, links: &mut LinkTable, backlog: &BeamBacklog, bid: &Bid) -> Decision {
        let (now, is_coded) = (context.now, context.tuning().use_coded_repair);
        let (leader, score) = (bid.peer.0, bid.priority.score);
        let Some(key) = links[leader].queue().get_next_delivery().filter(|_| !bid.is_first_payload) else {
            return Decision::Unicast;
        };
        let mut receivers = self.joint_ranking.list_receivers(links, backlog, leader, key, context);
        let (own_score, joint_score) = (receivers[0].score, compute_joint_score(&receivers));
        if is_overrated(score, joint_score) {
            if links[leader].queue().is_next_fresh(now) && self.joint_ranking.awaits_replies(links, key, now) {
                return Decision::Postponed;
            }
            for receiver in receivers {
                links[receiver.peer].scheduler_mut().set_granted_score(key, joint_score, now);
            }
            return Decision::Rescored;
        }
        if receivers.len() == 1 {
            return Decision::Unicast;
        }
        let has_own_claim = bid.priority.deadline != Deadline::None || !is_overrated(score, own_score);
        let price = self.joint_ranking.price().min(joint_score);
        select_receivers(&mut receivers, has_own_claim.then_some(leader), price, is_coded);
        match receivers[..] {
            [_, _, ..] => {
                let redundancy_factor = estimate_redundancy_factor(&receivers, is_coded);
                Decision::Multicast(key, receivers, redundancy_factor)
            }
            [only] if only.peer == leader => Decision::Unicast,
            _ => {
                links[leader].scheduler_mut().set_granted_score(key, own_score, now);
                Decision::Rescored
            }
        }
    }
}

/// Returns the priority of what `link` would send but for a grant that is not yet overdue. No lower transfer starts meanwhile.
fn find_blocked_priority(backlog: &BeamBacklog, link: &Link, now: Timestamp) -> Option<Priority> {
    let is_busy = |link: &LinkBacklog| link.unsent_bytes >= to_horizon_bytes(backlog, link.rate);
    let is_blocked = !link.queue().can_send(now)
        && !link.queue().is_reply_overdue(now)
        && !backlog.find_link(link.peer()).is_some_and(is_busy);
    is_blocked.then(|| link.queue().find_settled_priority(now))?
}

fn to_horizon_bytes(backlog: &BeamBacklog, rate: f64) -> u64 {
    (rate * backlog.horizon_ms).ceil() as u64
}

/// Returns the bytes by which the started transfers that precede one of `priority` fall short of filling the beam until the
/// horizon. So a long transfer delays no higher one.
fn compute_credit_bytes(backlog: &BeamBacklog, priority: Priority) -> u64 {
    let links = backlog.links.iter().filter(|link| !link.turn.yields_to(priority));
    let link_bytes: u64 = links.map(|link| link.unsent_bytes.min(to_horizon_bytes(backlog, link.rate))).sum();
    let group_bytes =
        backlog.group.filter(|group| !group.turn.yields_to(priority)).map_or(0, |group| group.unsent_bytes);
    to_horizon_bytes(backlog, backlog.rate).saturating_sub(link_bytes + group_bytes)
}
