//! Sending a delivery once for all linked robots that need it.
//!
//! Each robot's link keeps its own offers and grants, and its part of a [joint plan](crate::delivery). The queues of the group's members are ordered by *joint*
//! scores, to which every member that has a payload queued adds its own. So the best payload of the beam is near the head of
//! each of those queues, and has been granted by all of them when its turn comes. journal/multicast.md has the measurements.
//!
//! Under a wide beam, a robot's contact can take less than the beam sends of its plan. It then takes part only in the payloads
//! with the highest scores of its own, or popular ones would use up its volume.

use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::transfer::{Deadline, Priority, TransferClass};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::connection::Link;
use super::queue::DeliveryKey;
use super::table::LinkTable;
use crate::beam::{BeamBacklog, GroupBacklog, GroupMember, count_repair_symbols};
use crate::context::Context;
use crate::planner::joint::{JointReceiver, JointScore};
use crate::timer::Timer;

/// Receivers also come and go without a new plan.
const RANKING_PERIOD_MS: i64 = 2000;
/// New plans are ranked together this often, so that few of their payloads leave before their audience is known.
const MIN_RANKING_PERIOD_MS: i64 = 250;
/// A queued score stays while it is within this factor of the joint one, which saves most of the sorting.
const SCORE_TOLERANCE: f32 = 1.1;
/// The numbers of symbols per source symbol among which the receivers of a multicast are chosen.
const REDUNDANCY_FACTORS: [f32; 8] = [1.0, 1.12, 1.25, 1.4, 1.65, 2.0, 2.5, 3.3];
/// Coded repairs for other receivers seldom make a multicast longer than this many times its size.
const MAX_REDUNDANCY_FACTOR: f32 = 3.0;
/// The remaining time of a link without a planned end, and the most that counts of any other.
const MAX_REMAINING_MS: i64 = 300_000;
/// The score of a delivery for which its robot's contact has no volume at present. It does not leave.
const WITHHELD_SCORE: f32 = 0.0;

/// A robot that has granted a delivery.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Receiver {
    pub peer: NodeId,
    /// The score in its own plan.
    pub score: f32,
    /// See [`crate::beam::GroupMember::reception_share`].
    pub reception_share: f32,
}

impl Receiver {
    /// Returns the share of a payload that it lacks after the group has got `redundancy_factor` symbols per source symbol.
    pub fn compute_missing_share(&self, redundancy_factor: f32) -> f32 {
        (1.0 - redundancy_factor * self.reception_share).max(0.0)
    }
}

pub fn compute_joint_score(receivers: &[Receiver]) -> f32 {
    let mut joint = JointScore::default();
    receivers.iter().for_each(|receiver| joint.add_receiver(receiver.score, receiver.reception_share));
    joint.to_score()
}

/// Returns whether `score` is too far above `joint_score` to stand for it.
pub fn is_overrated(score: f32, joint_score: f32) -> bool {
    score > SCORE_TOLERANCE * joint_score
}

/// Keeps the `required` one of `receivers`, and those whose gain exceeds the `price` of the bytes that repair their losses.
pub fn select_receivers(receivers: &mut Vec<Receiver>, required: Option<NodeId>, price: f32, is_coded: bool) {
    let compute_net_gain =
        |receiver: &Receiver, factor| receiver.score - price * receiver.compute_missing_share(factor);
    let is_kept =
        |receiver: &Receiver, factor| Some(receiver.peer) == required || compute_net_gain(receiver, factor) >= 0.0;
    let sum_net_gains = |factor: f32| {
        let kept = receivers.iter().filter(|receiver| is_kept(receiver, factor));
        kept.map(|receiver| compute_net_gain(receiver, factor)).sum::<f32>() - price * factor
    };
    let factors = REDUNDANCY_FACTORS.into_iter().take(if is_coded { usize::MAX } else { 1 });
    let best = factors.map(|factor| (sum_net_gains(factor), factor)).max_by(|left, right| left.0.total_cmp(&right.0));
    receivers.retain(|receiver| is_kept(receiver, best.map_or(1.0, |(_, factor)| factor)));
}

/// Returns the symbols that the driver is expected to send to the group of `receivers`, per source symbol.
pub fn estimate_redundancy_factor(receivers: &[Receiver], is_coded: bool) -> f32 {
    let needs =
        receivers.iter().map(|receiver| (receiver.compute_missing_share(1.0).into(), receiver.reception_share.into()));
    if is_coded { 1.0 + count_repair_symbols(needs) as f32 } else { 1.0 }
}

/// The members that have one delivery queued.
#[derive(Default)]
struct Audience {
    joint: JointScore,
    peers: SmallVec<[NodeId; 8]>,
}

/// A member that can take multicasts at present.
struct Member<'a> {
    link: &'a Link,
    reception_share: f32,
    /// Its deliveries of a lower own score are withheld.
    min_score: f32,
}

fn is_withheld(own: Priority, min_score: f32) -> bool {
    own.score < min_score && own.deadline == Deadline::None
}

/// Returns the score at which the best of `entries`, each a score and a size, exceed `volume_bytes`, or zero if all of them fit.
fn find_marginal_score(mut entries: Vec<(f32, u32)>, volume_bytes: u64) -> f32 {
    if entries.iter().map(|(_, size_bytes)| u64::from(*size_bytes)).sum::<u64>() <= volume_bytes {
        return 0.0;
    }
    entries.sort_unstable_by(|left, right| right.0.total_cmp(&left.0));
    let mut total_bytes = 0;
    let exceeding = entries.into_iter().find(|(_, size_bytes)| {
        total_bytes += u64::from(*size_bytes);
        total_bytes > volume_bytes
    });
    exceeding.map_or(0.0, |(score, _)| score)
}

#[derive(Default)]
pub struct JointRanking {
    /// See [`Member::min_score`]. It has the links whose deliveries have joint scores.
    min_scores: FxHashMap<NodeId, f32>,
    audiences: FxHashMap<DeliveryKey, Audience>,
    /// The score of the last byte that the beam is expected to send to the present members.
    price: f32,
    timer: Timer,
}

/// Returns the reception share of the robot of `link`, if it can take a multicast now.
pub fn find_reception_share(backlog: &BeamBacklog, link: &Link) -> Option<f32> {
    let members = backlog.group?.members;
    let member = members[members.binary_search_by_key(&link.peer(), |member| member.peer).ok()?];
    let is_stalled = backlog.find_link(link.peer()).is_some_and(|link| link.rate == 0.0);
    (!is_stalled && link.budget().can_exceed_rate()).then_some(member.reception_share)
}

impl JointRanking {
    pub fn price(&self) -> f32 {
        self.price
    }

    /// Returns the members that the last ranking has covered, and that have had their first payload.
    pub fn list_joint_receivers(&self, links: &LinkTable, backlog: &BeamBacklog) -> Vec<(NodeId, JointReceiver)> {
        let to_receiver = |member: &GroupMember| {
            let link = links.get(member.peer).filter(|link| link.scheduler().has_sent_payload())?;
            let reception_share = find_reception_share(backlog, link)?;
            let min_score = self.min_scores.get(&member.peer)?.max(self.price * (1.0 - reception_share));
            Some((member.peer, JointReceiver { reception_share, min_score }))
        };
        backlog.group.iter().flat_map(|group| group.members).filter_map(to_receiver).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.min_scores.is_empty()
    }

    /// Makes the next call of [`Self::rank_deliveries`] rank them.
    pub fn expire_ranking(&mut self) {
        self.timer = Timer::default();
    }

    pub fn clear_audiences(&mut self) {
        (self.audiences, self.min_scores) = Default::default();
    }

    /// Returns whether a transfer of `priority` to `peer` must wait for a later ranking.
    pub fn withholds_transfer(&self, peer: NodeId, priority: Priority) -> bool {
        priority == Priority::new(TransferClass::Delivery, WITHHELD_SCORE)
            && self.min_scores.get(&peer).is_some_and(|min_score| *min_score > 0.0)
    }

    /// Gives the deliveries of all members their joint scores, if that is due.
    pub fn rank_deliveries(
        &mut self,
        links: &mut LinkTable,
        backlog: &BeamBacklog,
        group: GroupBacklog,
        now: Timestamp,
    ) {
        let has_new_plan =
            |member: &GroupMember| links.get(member.peer).is_some_and(|link| link.scheduler().has_unranked());
        if !self
            .timer
            .poll(now, if group.members.iter().any(has_new_plan) { MIN_RANKING_PERIOD_MS } else { RANKING_PERIOD_MS })
        {
            return;
        }
        let to_member = |member: &GroupMember| {
            let link = links.get(member.peer)?;
            Some(Member { link, reception_share: find_reception_share(backlog, link)?, min_score: 0.0 })
        };
        let mut members = Vec::from_iter(group.members.iter().filter_map(to_member));
        self.collect_audiences(&members);
        let get_remaining_ms =
            |member: &Member| member.link.budget().end_at().map_or(MAX_REMAINING_MS, |end_at| end_at - now);
        let remaining_ms: i64 = members.iter().map(|member| get_remaining_ms(member).clamp(0, MAX_REMAINING_MS)).sum();
        let joint_scores = self.audiences.iter().map(|(key, audience)| (audience.joint.to_score(), key.get_bytes()));
        let volume_bytes = backlog.rate * remaining_ms as f64 / members.len().max(1) as f64;
        self.price = find_marginal_score(joint_scores.collect(), volume_bytes as u64);
        members.iter_mut().for_each(|member| member.min_score = self.compute_min_score(member, backlog, now));
        if members.iter().any(|member| member.min_score > 0.0) {
            self.collect_audiences(&members);
        }
        self.min_scores = members.iter().map(|member| (member.link.peer(), member.min_score)).collect();

        for link in links.select_mut(|_, role| role == Role::Robot) {
            let min_score = self.min_scores.get(&link.peer()).copied();
            if min_score.is_none() && !link.budget().takes_multicast() && !link.scheduler().has_unranked() {
                continue;
            }
            link.scheduler_mut().set_joint_scores(now, min_score.map_or(0.0, |_| backlog.rate), |key, own, score| {
                let new_score = match min_score {
                    Some(min_score) if is_withheld(own, min_score) => WITHHELD_SCORE,
                    Some(_) => self.audiences.get(&key).map_or(own.score, |audience| audience.joint.to_score()),
                    None => own.score,
                };
                (is_overrated(score, new_score) || is_overrated(new_score, score)).then_some(new_score)
            });
        }
    }

    fn collect_audiences(&mut self, members: &[Member]) {
        self.audiences = FxHashMap::with_capacity_and_hasher(self.audiences.len(), Default::default());
        for &Member { link, reception_share, min_score } in members {
            for (key, own) in link.queue().iter_deliveries().filter(|(_, own)| !is_withheld(*own, min_score)) {
                let audience = self.audiences.entry(key).or_default();
                // A link can have a range twice, if a new plan has split its payload again.
                if audience.peers.last() != Some(&link.peer()) {
                    audience.joint.add_receiver(own.score, reception_share);
                    audience.peers.push(link.peer());
                }
            }
        }
    }

    /// Returns the lowest own score for which the contact of `member` has volume and its link has time, among what the beam is
    /// expected to send. A slow link runs out of time first: its repairs would keep its best payloads waiting.
    fn compute_min_score(&self, member: &Member, backlog: &BeamBacklog, now: Timestamp) -> f32 {
        let Member { link, reception_share, .. } = *member;
        let spendable_bytes = link.budget().compute_spendable_bytes(now).unwrap_or(u64::MAX);
        if spendable_bytes == 0 {
            return f32::INFINITY;
        }
        let (mut wire_costs, mut link_costs) = (Vec::new(), Vec::new());
        for (key, own) in link.queue().iter_deliveries() {
            let audience = &self.audiences[&key];
            if audience.joint.to_score() >= self.price {
                let size_bytes = key.get_bytes();
                let repair_bytes = ((1.0 - reception_share) * size_bytes as f32) as u32;
                let is_shared = audience.peers.len() > 1;
                wire_costs.push((own.score, if is_shared { size_bytes + repair_bytes } else { size_bytes }));
                link_costs.push((own.score, if is_shared { repair_bytes } else { size_bytes }));
            }
        }
        let unsent_bytes = backlog.find_link(link.peer()).map_or(0, |link| link.unsent_bytes);
        let link_bytes = link.budget().compute_unicast_bytes(now, reception_share).saturating_sub(unsent_bytes);
        find_marginal_score(wire_costs, spendable_bytes).max(find_marginal_score(link_costs, link_bytes))
    }

    /// Returns whether a member is about to answer its offer of `key`.
    pub fn awaits_replies(&self, links: &LinkTable, key: DeliveryKey, now: Timestamp) -> bool {
        let peers = self.audiences.get(&key).into_iter().flat_map(|audience| &audience.peers);
        peers.filter_map(|peer| links.get(*peer)).any(|link| link.queue().awaits_reply(key, now))
    }

    /// Returns the robots that can take one multicast of `key` now, if `leader` is among them, and else only `leader`.
    pub fn list_receivers(
        &self,
        links: &LinkTable,
        backlog: &BeamBacklog,
        leader: NodeId,
        key: DeliveryKey,
        context: &Context,
    ) -> Vec<Receiver> {
        let to_receiver = |peer: NodeId| {
            let link = links.get(peer).filter(|link| link.scheduler().has_sent_payload())?;
            let reception_share = find_reception_share(backlog, link)?;
            let score = link.queue().find_granted_score(key)?;
            let redundancy_factor =
                if context.tuning().use_coded_repair { MAX_REDUNDANCY_FACTOR } else { 2.0 - reception_share };
            let fits = link.budget().fits_multicast(context.now, key.get_bytes(), redundancy_factor);
            fits.then_some(Receiver { peer, score, reception_share })
        };
        let Some(first) = to_receiver(leader) else {
            let score = links[leader].queue().find_granted_score(key).unwrap_or_default();
            return vec![Receiver { peer: leader, score, reception_share: 1.0 }];
        };
        let others = self.audiences.get(&key).into_iter().flat_map(|audience| &audience.peers);
        [first]
            .into_iter()
            .chain(others.filter(|peer| **peer != leader).filter_map(|peer| to_receiver(*peer)))
            .collect()
    }
}
