//! How a satellite shares one carrier, its *beam*, between the links to all robots below it. The daemon and the simulator
//! both drive it in two steps:
//!
//! 1. [`crate::Node::poll_beam`] decides which transfers start, in place of `poll_transfers`. It starts the first payload
//!    of each link at once, and of the others only as many as keep the beam busy, highest priority first.
//! 2. At each tick, [`BeamDivider`] divides the beam's bytes between the links' lanes. It needs no [`crate::Node`].
//!
//! A driver that can multicast names the robots that hear it in a [`GroupBacklog`]. The node then starts a delivery once for
//! all of them that have granted it. No control message differs, and repairing each receiver's losses is the driver's job.

use std::cmp::Reverse;

use cairn_model::fleet::NodeId;
use cairn_model::transfer::Priority;

use crate::driver::Transfer;
use crate::lanes::LaneBytes;

#[cfg(test)]
mod tests;

/// A lane's share of one round, in wire bytes: one full packet.
const QUANTUM_BYTES: f64 = 1500.0;
/// What bulk messages get of the bytes that urgent ones leave, while payloads wait too.
const BULK_SHARE: f64 = 0.5;
/// Once urgent messages have filled the beam for this many bytes, first payloads get one byte for every
/// [`URGENT_BYTES_PER_FIRST_BYTE`] of theirs (promise 4). The offers of hundreds of links can fill it for minutes.
const MAX_URGENT_RUN_BYTES: f64 = 16.0 * QUANTUM_BYTES;
const URGENT_BYTES_PER_FIRST_BYTE: f64 = 3.0;

/// The wire bytes of one acknowledgement of the transport, which on a beam covers many packets and so some gaps.
pub const ACK_BYTES: f64 = 72.0;
pub const MIN_ACK_INTERVAL_MS: f64 = 30.0;
pub const MAX_ACK_INTERVAL_MS: f64 = 750.0;
/// What the acknowledgements of all uploads may take of a beam.
const ACK_SHARE: f64 = 0.04;

/// Returns how long a satellite holds the acknowledgements on each of the `link_count` links of a beam of `rate` wire bytes
/// per millisecond.
pub fn compute_ack_interval_ms(link_count: usize, rate: f64) -> f64 {
    (link_count as f64 * ACK_BYTES / (ACK_SHARE * rate)).clamp(MIN_ACK_INTERVAL_MS, MAX_ACK_INTERVAL_MS)
}

/// The wire bytes of an empty datagram to a group, by which robots measure their reception while no multicast is sent.
pub const PROBE_BYTES: f64 = 60.0;
const MAX_PROBES_PER_S: f64 = 30.0;
const MAX_PROBE_SHARE: f64 = 0.02;
/// A robot averages its reception over about this many seconds, and reports a change of [`MIN_SHARE_CHANGE`].
pub const RECEPTION_SAMPLE_COUNT: f32 = 16.0;
pub const MIN_SHARE_CHANGE: f32 = 0.02;
/// How long a receiver of a multicast waits for reordered symbols, before it requests those that it lacks.
pub const REPAIR_DELAY_MS: u64 = 50;

/// Returns the probes per second of the group of a beam of `bytes_per_s`.
pub fn compute_probe_rate(bytes_per_s: f64) -> f64 {
    (MAX_PROBE_SHARE * bytes_per_s / PROBE_BYTES).min(MAX_PROBES_PER_S)
}

/// The order in which started transfers get the beam's bytes, lowest first: by priority, and then in the order polled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Turn {
    /// `None` if the links get equal shares.
    priority: Option<Reverse<Priority>>,
    number: u64,
}

impl Turn {
    /// That of each link's first payload. These share the beam equally, so that all of them begin soon (promise 4).
    pub const FIRST: Self = Self { priority: None, number: 0 };

    pub(crate) fn new(priority: Option<Priority>, number: u64) -> Self {
        Self { priority: priority.map(Reverse), number }
    }

    /// Returns whether a transfer of `priority` that starts now gets the beam's bytes ahead of this one.
    pub(crate) fn yields_to(self, priority: Priority) -> bool {
        self.priority.is_some_and(|Reverse(own)| own < priority)
    }

    /// Returns the turn of this multicast's repairs. They precede all transfers that start later, which would starve a slow link.
    pub fn to_repair(self) -> Self {
        Self { priority: None, ..self }
    }

    /// Identifies a transmission other than a first payload, until the node restarts.
    pub fn number(self) -> u64 {
        self.number
    }
}

/// The payload bytes that the driver has polled for one link, and not yet put on the wire.
#[derive(Clone, Copy, Debug)]
pub struct LinkBacklog {
    pub peer: NodeId,
    pub unsent_bytes: u64,
    /// The wire bytes per node millisecond that the link can take, whatever the beam allows. Zero while it is stalled.
    pub rate: f64,
    /// See [`BeamRequest::turn`].
    pub turn: Turn,
}

/// A linked robot that has the group's key and no download budget.
#[derive(Clone, Copy, Debug)]
pub struct GroupMember {
    pub peer: NodeId,
    /// The share of the group's recent datagrams that it has received: above 0, and at most 1.
    pub reception_share: f32,
}

/// The state of a beam's multicast group. Its bytes take part in [`BeamDivider`] as one more request.
#[derive(Clone, Copy, Debug)]
pub struct GroupBacklog<'a> {
    /// Sorted by peer.
    pub members: &'a [GroupMember],
    /// The bytes of multicasts that are polled and not yet on the wire, with their known repairs.
    pub unsent_bytes: u64,
    /// The lowest among those multicasts.
    pub turn: Turn,
}

/// Returns how many further symbols of an erasure code a multicast should send to its group: each is expected to help more
/// than one receiver. The rest goes by unicast. `needs` has the symbols that each receiver lacks, and its reception share.
pub fn count_repair_symbols(needs: impl Iterator<Item = (f64, f64)>) -> f64 {
    let heard = needs.filter(|(_, share)| *share > 0.0);
    let mut counts = Vec::from_iter(heard.map(|(missing_count, share)| (missing_count / share, share)));
    counts.sort_by(|left, right| right.0.total_cmp(&left.0));
    let mut total_share = 0.0;
    let last_helped = counts.into_iter().find(|(_, share)| {
        total_share += share;
        total_share > 1.0
    });
    last_helped.map_or(0.0, |(count, _)| count)
}

/// The argument of [`crate::Node::poll_beam`].
#[derive(Clone, Copy, Debug)]
pub struct BeamBacklog<'a> {
    /// The beam's wire bytes per node millisecond.
    pub rate: f64,
    /// How long the started transfers must keep the beam busy: at least two periods of polling and a read from disk.
    pub horizon_ms: f64,
    /// The links that have unsent payload bytes or are stalled, sorted by peer.
    pub links: &'a [LinkBacklog],
    /// `None` unless the beam and the driver can multicast.
    pub group: Option<GroupBacklog<'a>>,
}

impl BeamBacklog<'_> {
    pub(crate) fn find_link(&self, peer: NodeId) -> Option<&LinkBacklog> {
        Some(&self.links[self.links.binary_search_by_key(&peer, |link| link.peer).ok()?])
    }
}

/// A transfer that [`crate::Node::poll_beam`] has started. Each link sends its transfers in the order polled.
///
/// Consecutive ones with the same turn, other than [`Turn::FIRST`], are one multicast: the same range of one payload, for
/// members of the group. It waits for no link's earlier transfers.
#[derive(Clone, Debug)]
pub struct BeamTransfer {
    pub peer: NodeId,
    pub transfer: Transfer,
    pub turn: Turn,
}

/// What one link asks of a tick. All sizes are wire bytes.
#[derive(Clone, Copy, Debug)]
pub struct BeamRequest {
    pub peer: NodeId,
    pub waiting: LaneBytes,
    /// What the link's own rate and congestion window allow in this tick.
    pub capacity_bytes: f64,
    /// The lowest among the link's unsent transfers: one that waits behind another lends it its turn.
    pub turn: Turn,
    /// The result of [`BeamDivider::divide_bytes`].
    pub allowed: LaneBytes,
}

/// The bytes that are served in rounds, one packet per link.
#[derive(Clone, Copy)]
enum Tier {
    Urgent,
    Bulk,
    FirstPayload,
}

impl BeamRequest {
    fn get_free_bytes(&self) -> f64 {
        self.capacity_bytes - self.allowed.sum_bytes()
    }

    /// Allows one more packet of `tier`, or the rest of it. Returns its size, which is zero if the link can send none.
    fn allow_packet(&mut self, tier: Tier, leaves_payload_share: bool) -> f64 {
        let max_bytes = self.get_free_bytes().min(QUANTUM_BYTES);
        let (waiting_bytes, allowed_bytes) = match tier {
            Tier::Urgent => (self.waiting.urgent, &mut self.allowed.urgent),
            Tier::Bulk if leaves_payload_share => {
                (self.waiting.divide_bytes(self.capacity_bytes).bulk, &mut self.allowed.bulk)
            }
            Tier::Bulk => (self.waiting.bulk, &mut self.allowed.bulk),
            Tier::FirstPayload if self.turn == Turn::FIRST => (self.waiting.payload, &mut self.allowed.payload),
            Tier::FirstPayload => return 0.0,
        };
        let previous_bytes = *allowed_bytes;
        // The last packet of a lane makes `allowed` exactly equal to `waiting`.
        *allowed_bytes = waiting_bytes.min(previous_bytes + max_bytes).max(previous_bytes);
        *allowed_bytes - previous_bytes
    }
}

/// Applies the rule of [`crate::lanes`] to a whole beam: urgent messages first, then half each for bulk messages and
/// payloads. [`MAX_URGENT_RUN_BYTES`] is the exception. A tick carries few packets, so the rounds continue from one tick to
/// the next.
#[derive(Default)]
pub struct BeamDivider {
    /// By [`Tier`]: the link that was served last.
    last_peers: [Option<NodeId>; 3],
    /// What bulk messages have taken beyond their share, because lanes end a tick on a whole packet.
    bulk_lead_bytes: f64,
    /// What urgent messages have taken of consecutive ticks that they filled, and first payloads have not yet matched.
    urgent_run_bytes: f64,
    /// The indexes of the requests with payloads. Kept to avoid an allocation per tick.
    payload_order: Vec<usize>,
}

impl BeamDivider {
    /// Sets `allowed` in each of `requests`, which are sorted by peer, and returns what is left of `beam_bytes`. The
    /// result is negative if the last packet has exceeded them, and the driver subtracts that from the next tick.
    pub fn divide_bytes(&mut self, beam_bytes: f64, requests: &mut [BeamRequest]) -> f64 {
        requests.iter_mut().for_each(|request| request.allowed = LaneBytes::default());
        let mut free_bytes = beam_bytes - self.serve_urgent(beam_bytes, requests);
        let bulk_share_bytes = (BULK_SHARE * free_bytes - self.bulk_lead_bytes).min(free_bytes);
        let bulk_bytes = self.serve_rounds(Tier::Bulk, bulk_share_bytes, requests, true);
        free_bytes -= bulk_bytes;
        let first_bytes = self.serve_rounds(Tier::FirstPayload, free_bytes, requests, false);
        let payload_bytes = first_bytes + self.serve_turns(free_bytes - first_bytes, requests);
        free_bytes -= payload_bytes;
        let lead_bytes = self.bulk_lead_bytes + bulk_bytes - BULK_SHARE * (bulk_bytes + payload_bytes);
        self.bulk_lead_bytes = lead_bytes.clamp(-QUANTUM_BYTES, QUANTUM_BYTES);
        free_bytes - self.serve_rounds(Tier::Bulk, free_bytes, requests, false)
    }

    /// Serves urgent messages, after the first payloads that they have delayed. Returns the bytes that it has allowed.
    fn serve_urgent(&mut self, beam_bytes: f64, requests: &mut [BeamRequest]) -> f64 {
        let owed_bytes = (self.urgent_run_bytes - MAX_URGENT_RUN_BYTES) / URGENT_BYTES_PER_FIRST_BYTE;
        let first_budget_bytes = owed_bytes.min(beam_bytes);
        let first_bytes = self.serve_rounds(Tier::FirstPayload, first_budget_bytes, requests, false);
        let urgent_bytes = self.serve_rounds(Tier::Urgent, beam_bytes - first_bytes, requests, false);
        let is_delaying = first_bytes + urgent_bytes >= beam_bytes && first_bytes >= first_budget_bytes;
        let run_bytes = self.urgent_run_bytes + urgent_bytes - URGENT_BYTES_PER_FIRST_BYTE * first_bytes;
        self.urgent_run_bytes = if is_delaying { run_bytes } else { 0.0 };
        first_bytes + urgent_bytes
    }

    /// Returns the bytes that it has allowed.
    fn serve_rounds(
        &mut self,
        tier: Tier,
        budget_bytes: f64,
        requests: &mut [BeamRequest],
        leaves_payload_share: bool,
    ) -> f64 {
        let last_peer = &mut self.last_peers[tier as usize];
        let mut index = requests.partition_point(|request| Some(request.peer) <= *last_peer);
        let (mut used_bytes, mut unserved_count) = (0.0, 0);
        while used_bytes < budget_bytes && unserved_count < requests.len() {
            if index == requests.len() {
                index = 0;
            }
            let packet_bytes = requests[index].allow_packet(tier, leaves_payload_share);
            unserved_count += 1;
            if packet_bytes > 0.0 {
                (*last_peer, unserved_count) = (Some(requests[index].peer), 0);
                used_bytes += packet_bytes;
            }
            index += 1;
        }
        used_bytes
    }

    /// Gives each transfer all that its link can take, in the order of their turns. Returns the bytes that it has allowed.
    fn serve_turns(&mut self, budget_bytes: f64, requests: &mut [BeamRequest]) -> f64 {
        let has_payload =
            |index: &usize| requests[*index].waiting.payload > 0.0 && requests[*index].turn != Turn::FIRST;
        self.payload_order.clear();
        self.payload_order.extend((0..requests.len()).filter(has_payload));
        self.payload_order.sort_unstable_by_key(|index| (requests[*index].turn, *index));
        let mut used_bytes = 0.0;
        for &index in &self.payload_order {
            let request = &mut requests[index];
            let packet_bytes = ((budget_bytes - used_bytes) / QUANTUM_BYTES).ceil() * QUANTUM_BYTES;
            request.allowed.payload = request.waiting.payload.min(request.get_free_bytes()).min(packet_bytes).max(0.0);
            used_bytes += request.allowed.payload;
        }
        used_bytes
    }
}
