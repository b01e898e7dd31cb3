//! The published contact schedule, and earliest-arrival routing over it.

mod beam;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::Arc;

use rustc_hash::FxHashMap;

pub use self::beam::{Beam, Beams, MAX_BEAM_COUNT, count_peak_contacts};
use crate::Timestamp;
use crate::fleet::{Fleet, NodeId, Role};

/// Assumed for a pair of nodes that the plan never joins.
pub const UNPLANNED_RATE_BPS: u64 = 2_000_000;
/// The interval between a node's beacons to peers that the plan does not announce.
pub const DISCOVERY_INTERVAL_MS: i64 = 4000;
/// A link that opens within this time of a contact of its pair is taken to be that contact.
pub const SCHEDULE_TOLERANCE_MS: i64 = 600_000;

/// Returns how many packets a sender lets its peer receive per QUIC acknowledgement. Both rates have the same unit.
///
/// It is 16, unless acknowledgements would then take over 5% of `return_rate`. At 150 Mbit/s they need 360 kbit/s, which
/// would leave a station's uplink of 250 kbit/s no room for any payload.
pub fn compute_packets_per_ack(send_rate: f64, return_rate: f64) -> u32 {
    const ACK_TO_PACKET_RATIO: f64 = 58.0 / 1500.0;
    const MAX_ACK_SHARE: f64 = 0.05;
    ((send_rate * ACK_TO_PACKET_RATIO / (return_rate * MAX_ACK_SHARE)).ceil() as u32).clamp(16, 1024)
}

/// A published rate below this is taken for a mistake, such as Mbit/s in a column of bit/s, and ignored.
pub const MIN_PLAUSIBLE_RATE_BPS: f64 = 2400.0;
/// No plan can state more. The links' and the planner's arithmetic relies on both.
pub const MAX_RATE_BPS: u64 = 10_u64.pow(15);
pub const MAX_DELAY_S: u64 = 3600;
/// No link opens at a higher loss, so an open one shows that such a published loss is a mistake.
const MAX_PLAUSIBLE_LOSS: f32 = 0.9;
/// A node without a pass for longer than this has reached the end of its plan, whatever contacts follow.
pub const MAX_PLAN_GAP_MS: i64 = 24 * 3_600_000;

/// A link that is open in `[start_at, end_at)`. Rates are wire bits per second, IP and UDP headers included.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Contact {
    pub start_at: Timestamp,
    pub end_at: Timestamp,
    pub node_a: NodeId,
    pub node_b: NodeId,
    pub rate_ab_bps: u64,
    pub rate_ba_bps: u64,
    pub is_half_duplex: bool,
    pub delay_ms: f32,
    pub loss: f32,
}

impl Contact {
    pub fn get_peer(&self, node: NodeId) -> NodeId {
        if node == self.node_a { self.node_b } else { self.node_a }
    }

    /// Returns what to assume of this contact once its link is open. A rate or loss at which nothing could pass, not even
    /// a corrected plan, gives way to that of an unplanned link. `payload_scale` is 1, except on a test cluster.
    pub fn replace_implausible_values(&self, payload_scale: f64) -> Self {
        let [rate_ab_bps, rate_ba_bps] = [self.rate_ab_bps, self.rate_ba_bps].map(|rate_bps| {
            let is_plausible = rate_bps as f64 >= MIN_PLAUSIBLE_RATE_BPS * payload_scale;
            if is_plausible { rate_bps } else { (UNPLANNED_RATE_BPS as f64 * payload_scale) as u64 }
        });
        let loss = if self.loss <= MAX_PLAUSIBLE_LOSS { self.loss } else { 0.0 };
        Self { rate_ab_bps, rate_ba_bps, loss, ..*self }
    }

    pub fn joins_stations(&self, fleet: &Fleet) -> bool {
        [self.node_a, self.node_b].into_iter().all(|node| fleet.get_role(node) == Some(Role::Station))
    }

    /// Returns whether a link of this pair that opens at `now` is taken to be this contact.
    pub fn is_near(&self, now: Timestamp) -> bool {
        self.start_at.saturating_sub(now).max(now.saturating_sub(self.end_at)) <= SCHEDULE_TOLERANCE_MS
    }

    pub fn get_rate_bps(&self, sender: NodeId) -> u64 {
        if sender == self.node_a { self.rate_ab_bps } else { self.rate_ba_bps }
    }
}

/// A schedule, or the slice of one that a node needs: stations use all of it, other nodes their own contacts. Every slice has
/// all the beams.
#[derive(Clone, Debug, Default)]
pub struct ContactPlan {
    contacts: Vec<Contact>,
    /// One more than the highest index in `by_node`.
    node_count: usize,
    /// Per node, by start time: the contact's index, and the latest end among this and the earlier contacts.
    by_node: FxHashMap<NodeId, Vec<(u32, Timestamp)>>,
    beams: Arc<Beams>,
    /// See [`Self::get_beam_robot_count`].
    beam_robot_counts: Arc<BTreeMap<NodeId, u32>>,
}

impl ContactPlan {
    /// Sorts `contacts` by start time, keeping the order of ties.
    pub fn new(mut contacts: Vec<Contact>) -> Self {
        contacts.sort_by_key(|contact| contact.start_at);
        let mut by_node: FxHashMap<_, Vec<(u32, Timestamp)>> = FxHashMap::default();
        for (index, contact) in contacts.iter().enumerate() {
            for node in [contact.node_a, contact.node_b] {
                let entries = by_node.entry(node).or_default();
                let latest_end = entries.last().map_or(contact.end_at, |(_, end)| contact.end_at.max(*end));
                entries.push((index as u32, latest_end));
            }
        }
        let node_count = by_node.keys().max().map_or(0, |node| node.index() + 1);
        Self { contacts, node_count, by_node, ..Self::default() }
    }

    /// Replaces the beams of a whole plan.
    pub fn with_beams(self, beams: Beams) -> Self {
        let count_robots =
            |satellite| count_peak_contacts(self.iter_contacts(satellite, Timestamp::MIN, Timestamp::MAX));
        let counts = beams.keys().map(|satellite| (*satellite, count_robots(*satellite))).collect();
        self.with_counted_beams(beams, counts)
    }

    /// Replaces the beams of a slice. `robot_counts` has the whole plan's [`Self::get_beam_robot_count`] of each.
    pub fn with_counted_beams(self, beams: Beams, robot_counts: BTreeMap<NodeId, u32>) -> Self {
        Self { beams: beams.into(), beam_robot_counts: robot_counts.into(), ..self }
    }

    /// Returns a plan of `contacts` with the beams of this one.
    pub fn replace_contacts(&self, contacts: Vec<Contact>) -> Self {
        Self { beams: self.beams.clone(), beam_robot_counts: self.beam_robot_counts.clone(), ..Self::new(contacts) }
    }

    /// Returns the slice of a robot or a satellite.
    pub fn to_slice(&self, node: NodeId) -> Self {
        self.replace_contacts(self.iter_contacts(node, Timestamp::MIN, Timestamp::MAX).copied().collect())
    }

    pub fn beams(&self) -> &Beams {
        &self.beams
    }

    pub fn get_beam(&self, satellite: NodeId) -> Option<Beam> {
        self.beams.get(&satellite).copied()
    }

    /// Returns a bound on the robots that share the beam of `satellite`: the most contacts that it has at once in the whole
    /// plan, those with stations and satellites included. A robot cannot tell that from its slice. It is 0 without a beam.
    pub fn get_beam_robot_count(&self, satellite: NodeId) -> u32 {
        self.beam_robot_counts.get(&satellite).copied().unwrap_or(0)
    }

    pub fn contacts(&self) -> &[Contact] {
        &self.contacts
    }

    /// Returns the contacts of `node` that end after `from` and start at or before `until`, by start time.
    pub fn iter_contacts(&self, node: NodeId, from: Timestamp, until: Timestamp) -> impl Iterator<Item = &Contact> {
        let entries = self.by_node.get(&node).map_or(&[][..], Vec::as_slice);
        entries[entries.partition_point(|(_, latest_end)| *latest_end <= from)..]
            .iter()
            .map(|(index, _)| &self.contacts[*index as usize])
            .take_while(move |contact| contact.start_at <= until)
            .filter(move |contact| contact.end_at > from)
    }

    /// Returns whether the pair has a contact that is open at `now`.
    pub fn has_contact(&self, node: NodeId, peer: NodeId, now: Timestamp) -> bool {
        self.iter_contacts(node, now, now).any(|contact| contact.get_peer(node) == peer)
    }

    /// Returns the end of the last contact of `node`.
    pub fn get_expiry(&self, node: NodeId) -> Option<Timestamp> {
        Some(self.by_node.get(&node)?.last()?.1)
    }

    /// Returns when the plan runs out for `node`: the end of its last pass before a gap of more than [`MAX_PLAN_GAP_MS`]
    /// that has not ended by `now`. That time is in the past, or `None`, if the node is in such a gap. Links between
    /// stations may last years, so they count only for a station without other contacts.
    pub fn find_coverage_end(&self, fleet: &Fleet, node: NodeId, now: Timestamp) -> Option<Timestamp> {
        let iter_all = || self.iter_contacts(node, Timestamp::MIN, Timestamp::MAX);
        let has_passes = iter_all().any(|contact| !contact.joins_stations(fleet));
        let mut covered_until: Option<Timestamp> = None;
        for pass in iter_all().filter(|contact| !(has_passes && contact.joins_stations(fleet))) {
            if pass.start_at.saturating_sub(covered_until.unwrap_or(now).max(now)) > MAX_PLAN_GAP_MS {
                break;
            }
            covered_until = covered_until.max(Some(pass.end_at));
        }
        covered_until
    }

    /// Returns the contact of the pair that is open at `now`, or else the nearest in time.
    pub fn find_nearest_contact(&self, node: NodeId, peer: NodeId, now: Timestamp) -> Option<&Contact> {
        let find_between = |from, until| {
            self.iter_contacts(node, from, until)
                .filter(|contact| contact.get_peer(node) == peer)
                .min_by_key(|contact| (contact.start_at - now).max(now - contact.end_at))
        };
        find_between(now, now).or_else(|| find_between(Timestamp::MIN, Timestamp::MAX))
    }

    /// Returns, by node index, the earliest time up to `until` at which data can arrive from any of `sources`, each a
    /// node and the time from which it holds the data. Volumes and delays are ignored.
    pub fn compute_earliest_arrivals(
        &self,
        sources: &[(NodeId, Timestamp)],
        until: Timestamp,
    ) -> Vec<Option<Timestamp>> {
        self.compute_arrivals_through(sources, until, |_| true)
    }

    /// As [`Self::compute_earliest_arrivals`], over the contacts for which `is_usable` holds.
    pub fn compute_arrivals_through(
        &self,
        sources: &[(NodeId, Timestamp)],
        until: Timestamp,
        is_usable: impl Fn(&Contact) -> bool,
    ) -> Vec<Option<Timestamp>> {
        let node_count = sources.iter().map(|(node, _)| node.index() + 1).fold(self.node_count, usize::max);
        let mut arrivals = vec![None; node_count];
        let mut queued_times = vec![Timestamp::MAX; node_count];
        let mut frontier: BinaryHeap<_> = sources.iter().map(|(node, time)| Reverse((*time, *node))).collect();
        while let Some(Reverse((time, node))) = frontier.pop() {
            if arrivals[node.index()].is_some() {
                continue;
            }
            arrivals[node.index()] = Some(time);
            for contact in self.iter_contacts(node, time, until) {
                let (peer, arrival) = (contact.get_peer(node), time.max(contact.start_at));
                if arrival < queued_times[peer.index()] && contact.get_rate_bps(node) > 0 && is_usable(contact) {
                    queued_times[peer.index()] = arrival;
                    frontier.push(Reverse((arrival, peer)));
                }
            }
        }
        arrivals
    }
}
