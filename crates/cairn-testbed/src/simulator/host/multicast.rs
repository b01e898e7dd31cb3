//! The group lane of a beam: one transmission for several robots, each of which loses its own packets. It charges the sizes of
//! the daemon's `link/multicast/`, except for a receiver's request for a repair, and assumes that a robot has the key at once.
//!
//! A receiver gets the symbols that it lacks over its own connection. With `use_coded_repair`, which the daemon lacks, further symbols
//! of an ideal erasure code first go to the group, while each is expected to help more than one receiver.

use std::ops::Range;

use cairn_core::beam::{
    BeamRequest, GroupBacklog, GroupMember, MIN_SHARE_CHANGE, PROBE_BYTES, RECEPTION_SAMPLE_COUNT, REPAIR_DELAY_MS,
    Turn, compute_probe_rate, count_repair_symbols,
};
use cairn_core::driver::Transfer;
use cairn_core::lanes::LaneBytes;
use cairn_model::fleet::NodeId;
use rand::RngExt;
use rand_distr::Binomial;

use super::Host;
use crate::simulator::connection::Connection;
use crate::simulator::transmitter::{PACKET_BYTES, SentTransfer};

/// A packet less IP and UDP headers (28), the symbol's number (8) and the AEAD tag (16).
const SYMBOL_BYTES: usize = 1448;
/// The source symbols, and then repairs.
const MAX_ROUND_COUNT: u32 = 3;
/// The packet that tells one receiver of a transmission on its own connection.
const NOTICE_BYTES: f64 = 93.0;

struct Receiver<'a> {
    peer: NodeId,
    connection: &'a Connection,
    transfer: Transfer,
    missing_count: u64,
}

struct Transmission<'a> {
    turn: Turn,
    /// Those that lack symbols.
    receivers: Vec<Receiver<'a>>,
    /// Every packet counts for each of these.
    granting_peers: Vec<NodeId>,
    start_s: Option<f64>,
    round_count: u32,
    /// The present round may begin at `ready_s`, and has at `round_start_s`.
    ready_s: f64,
    round_start_s: Option<f64>,
    /// Zero once only unicast repairs remain.
    symbol_count: u64,
    unsent_wire_bytes: f64,
}

#[derive(Default)]
pub struct GroupLane<'a> {
    /// Sorted by peer.
    members: Vec<GroupMember>,
    /// Sorted by turn.
    transmissions: Vec<Transmission<'a>>,
    probe_bytes: f64,
}

/// A robot's measurement of the group's datagrams on one link.
#[derive(Default)]
pub struct ReceptionMeter {
    share: f32,
    sample_count: f32,
    reported_share: f32,
}

impl ReceptionMeter {
    /// Adds one second of the probes of a beam of `bytes_per_s`, which each arrive with `probability`. Returns the share to report, if it has changed.
    pub fn add_sample(&mut self, bytes_per_s: f64, probability: f64, random: &mut impl rand::Rng) -> Option<f32> {
        self.sample_count = (self.sample_count + 1.0).min(RECEPTION_SAMPLE_COUNT);
        let probe_count = compute_probe_rate(bytes_per_s).ceil() as u64;
        let sample = draw_received_count(probe_count, probability, random) as f32 / probe_count as f32;
        self.share += (sample - self.share) / self.sample_count;
        ((self.share - self.reported_share).abs() >= MIN_SHARE_CHANGE).then(|| {
            self.reported_share = self.share;
            self.share
        })
    }

    /// Returns the share to report, if the robot was a member.
    pub fn leave_group(&mut self) -> Option<f32> {
        (std::mem::take(self).reported_share > 0.0).then_some(0.0)
    }
}

fn draw_received_count(sent_count: u64, probability: f64, random: &mut impl rand::Rng) -> u64 {
    random.sample(Binomial::new(sent_count, probability.clamp(0.0, 1.0)).expect("the probability is clamped"))
}

impl<'a> GroupLane<'a> {
    pub fn set_reception_share(&mut self, peer: NodeId, reception_share: f32) {
        self.members.retain(|member| member.peer != peer);
        if reception_share > 0.0 {
            let index = self.members.partition_point(|member| member.peer < peer);
            self.members.insert(index, GroupMember { peer, reception_share });
        }
    }

    fn get_reception_share(&self, peer: NodeId) -> f64 {
        let index = self.members.binary_search_by_key(&peer, |member| member.peer);
        index.map_or(0.0, |index| self.members[index].reception_share.into())
    }

    pub fn add_probes(&mut self, bytes_per_s: f64) {
        self.probe_bytes = compute_probe_rate(bytes_per_s) * PROBE_BYTES;
    }

    pub fn is_empty(&self) -> bool {
        self.transmissions.is_empty() && self.probe_bytes == 0.0
    }

    pub fn to_backlog(&self) -> GroupBacklog<'_> {
        let unsent_bytes = self.transmissions.iter().map(|transmission| transmission.unsent_wire_bytes).sum::<f64>();
        let first = self.transmissions.iter().find(|transmission| transmission.unsent_wire_bytes > 0.0);
        let turn = first.map_or(Turn::FIRST, |transmission| transmission.turn);
        GroupBacklog { members: &self.members, unsent_bytes: unsent_bytes as u64, turn }
    }

    /// Returns what the lane asks of the tick that begins at `now_s`, under the satellite's own `id`.
    pub fn build_request(&self, id: NodeId, now_s: f64) -> BeamRequest {
        let mut ready = self.transmissions.iter().filter(|transmission| transmission.ready_s <= now_s).peekable();
        let turn = ready.peek().map_or(Turn::FIRST, |transmission| transmission.turn);
        let payload = ready.map(|transmission| transmission.unsent_wire_bytes).sum();
        let waiting = LaneBytes { urgent: self.probe_bytes, bulk: 0.0, payload };
        BeamRequest { peer: id, waiting, capacity_bytes: f64::INFINITY, turn, allowed: LaneBytes::default() }
    }
}

impl<'a> Host<'a> {
    /// Queues one transmission of `transfers`, which are all of the same range, and whose reads have succeeded.
    pub(super) fn start_multicast(&mut self, lane: &mut GroupLane<'a>, turn: Turn, transfers: Vec<(NodeId, Transfer)>) {
        let Some((_, first)) = transfers.first() else { return };
        let symbol_count = (self.compute_frame_bytes(&first.item) + first.range.len()).div_ceil(SYMBOL_BYTES) as u64;
        let mut receivers = Vec::new();
        for (peer, transfer) in transfers {
            let Some(link) = self.links.get_mut(&peer) else { continue };
            link.transmitter.add_urgent_bytes(self.now_s, NOTICE_BYTES);
            receivers.push(Receiver {
                peer,
                connection: link.transmitter.connection,
                transfer,
                missing_count: symbol_count,
            });
        }
        let index = lane.transmissions.partition_point(|transmission| transmission.turn < turn);
        lane.transmissions.insert(
            index,
            Transmission {
                turn,
                granting_peers: receivers.iter().map(|receiver| receiver.peer).collect(),
                receivers,
                start_s: None,
                round_count: 0,
                ready_s: self.now_s,
                round_start_s: None,
                symbol_count,
                unsent_wire_bytes: symbol_count as f64 * PACKET_BYTES,
            },
        );
    }

    /// Hands the repairs that remain for single receivers to their links. Returns those peers.
    pub(super) fn start_unicast_repairs(&mut self, lane: &mut GroupLane<'a>) -> Vec<NodeId> {
        let now_s = self.now_s;
        let is_due = |transmission: &mut Transmission| transmission.symbol_count == 0 && transmission.ready_s <= now_s;
        let mut peers = Vec::new();
        for Transmission { turn, receivers, start_s, .. } in lane.transmissions.extract_if(.., is_due) {
            for Receiver { peer, connection, transfer, missing_count } in receivers {
                let Some(link) = self.find_link(connection) else { continue };
                link.transmitter.send_repair(
                    now_s,
                    transfer,
                    turn.to_repair(),
                    start_s,
                    missing_count as usize * SYMBOL_BYTES,
                );
                peers.push(peer);
            }
        }
        peers
    }

    /// Sends the bytes that the beam has `allowed` the lane in `period`.
    pub(super) fn send_to_group(&mut self, lane: &mut GroupLane<'a>, period: Range<f64>, allowed: LaneBytes) {
        lane.probe_bytes -= allowed.urgent;
        let mut transmissions = std::mem::take(&mut lane.transmissions);
        let mut free_bytes = allowed.payload;
        for transmission in transmissions.iter_mut().filter(|transmission| transmission.ready_s <= period.start) {
            if free_bytes <= 0.0 {
                break;
            }
            let wire_bytes = transmission.unsent_wire_bytes.min(free_bytes);
            free_bytes -= wire_bytes;
            transmission.unsent_wire_bytes -= wire_bytes;
            transmission.start_s.get_or_insert(period.start);
            let round_start_s = *transmission.round_start_s.get_or_insert(period.start);
            for peer in &transmission.granting_peers {
                self.links.entry(*peer).and_modify(|link| link.transmitter.count_group_bytes(period.start, wire_bytes));
            }
            if transmission.unsent_wire_bytes < 1.0 {
                self.finish_round(lane, transmission, round_start_s..period.end);
            }
        }
        transmissions.retain(|transmission| !transmission.receivers.is_empty());
        lane.transmissions = transmissions;
    }

    /// Draws what each receiver has heard of the round that was sent in `period`, and prepares the next.
    fn finish_round(&mut self, lane: &GroupLane, transmission: &mut Transmission<'a>, period: Range<f64>) {
        let (start_s, mut max_delay_s) = (transmission.start_s.unwrap_or(period.start), 0.0_f64);
        for mut receiver in std::mem::take(&mut transmission.receivers) {
            let connection = receiver.connection;
            let link = self.find_link(connection).filter(|link| link.transmitter.get_free_volume_bytes() > 0.0);
            let Some(link) = link.filter(|_| period.end <= connection.cut_s) else { continue };
            let probability = link.transmitter.compute_reception_share(period.clone());
            let received_count = draw_received_count(transmission.symbol_count, probability, &mut self.random);
            receiver.missing_count = receiver.missing_count.saturating_sub(received_count);
            if receiver.missing_count > 0 {
                max_delay_s = max_delay_s.max(connection.get_delay_s());
                transmission.receivers.push(receiver);
            } else {
                let (transfer, end_s) = (receiver.transfer, period.end + connection.get_delay_s());
                let sent = SentTransfer { transfer, start_s, end_s, transmission: Some(transmission.turn.number()) };
                self.deliver_transfers(connection, vec![sent]);
            }
        }
        transmission.round_count += 1;
        let needs = transmission
            .receivers
            .iter()
            .map(|receiver| (receiver.missing_count as f64, lane.get_reception_share(receiver.peer)));
        let may_repair = transmission.round_count < MAX_ROUND_COUNT && self.environment.options.tuning.use_coded_repair;
        transmission.symbol_count = if may_repair { count_repair_symbols(needs).round() as u64 } else { 0 };
        transmission.unsent_wire_bytes = transmission.symbol_count as f64 * PACKET_BYTES;
        (transmission.ready_s, transmission.round_start_s) =
            (period.end + 2.0 * max_delay_s + REPAIR_DELAY_MS as f64 / 1e3, None);
    }
}
