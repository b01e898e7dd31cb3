//! One direction of a connection, as a fluid queue: it charges for packets without simulating them one by one.
//!
//! It follows the time by itself, except on a beam, where it sends only in [`Transmitter::send_on_beam`].

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use cairn_core::beam::{self, BeamRequest, Turn};
use cairn_core::driver::Transfer;
use cairn_core::lanes::LaneBytes;
use cairn_model::fleet::NodeId;
use cairn_model::item::CHUNK_BYTES;
use cairn_model::plan::compute_packets_per_ack;
use rand::RngExt;
use smallvec::SmallVec;

use super::connection::{Connection, HANDSHAKE_BYTES, get_idle_timeout_s};

pub const PACKET_BYTES: f64 = 1500.0;
/// IP and UDP headers (28), and the QUIC short header, STREAM frame header and AEAD tag (29).
const PACKET_OVERHEAD_BYTES: f64 = 57.0;
const PACKET_DATA_BYTES: f64 = PACKET_BYTES - PACKET_OVERHEAD_BYTES;
/// A packet that carries only an ACK or a PING.
const ACK_BYTES: f64 = 58.0;
const MAX_ACK_DELAY_S: f64 = 0.025;
/// ACKs for a much faster opposite direction can exceed the rate. Those beyond this backlog are dropped.
const MAX_ACK_BACKLOG_S: f64 = 1.5;
const KEEP_ALIVES_PER_IDLE_TIMEOUT: f64 = 2.5;
/// Absorbs floating-point error, so that a transfer is complete at the time computed for it.
const ROUNDING_S: f64 = 1e-6;
/// A batch's last transfer is delivered with the earlier ones if it takes less than this.
const MAX_BATCH_TAIL_S: f64 = 0.5;
/// Bulk messages that leave within this time of the first are delivered together, which saves events.
const BULK_BATCH_S: f64 = 0.05;

/// Consecutive control messages of one lane. They share packets, and arrive together.
#[derive(Default)]
pub struct MessageBatch {
    pub messages: SmallVec<[Bytes; 2]>,
    /// With each message's length prefix.
    pub stream_bytes: usize,
    /// Whether the sender's node waits for [`cairn_core::driver::Event::HeadersSent`].
    pub has_headers: bool,
}

/// Messages whose last byte left at `sent_s`.
pub struct SentMessages {
    pub batch: MessageBatch,
    pub sent_s: f64,
}

struct QueuedMessages {
    batch: MessageBatch,
    unsent_wire_bytes: f64,
}

/// A transfer, or the prefix of one, that has crossed the link.
#[derive(Debug)]
pub struct SentTransfer {
    pub transfer: Transfer,
    /// When the first byte left.
    pub start_s: f64,
    /// When the last byte arrived.
    pub end_s: f64,
    /// See [`crate::run::Arrival::transmission`].
    pub transmission: Option<u64>,
}

struct QueuedTransfer {
    transfer: Transfer,
    turn: Turn,
    /// Whether the bytes are only the symbols that the peer lacks of a multicast.
    is_repair: bool,
    start_s: Option<f64>,
    unsent_wire_bytes: f64,
}

pub struct Transmitter<'a> {
    pub connection: &'a Connection,
    pub is_on_beam: bool,
    /// Wire bytes per second with all of the air time.
    published_rate: f64,
    /// For the packets of the opposite direction.
    packets_per_ack: f64,
    air_time_share: f64,
    /// The time up to which the fields below are current.
    advanced_s: f64,
    /// Unsent wire bytes. ACKs count as urgent.
    waiting: LaneBytes,
    /// When the latest urgent message has left.
    urgent_sent_s: f64,
    /// When the latest control message arrives. Both lanes of messages share one ordered stream.
    control_arrival_s: f64,
    /// Used only on a beam. The unsent bytes of each include all that precedes it in its lane.
    urgent_queue: VecDeque<QueuedMessages>,
    bulk_queue: VecDeque<QueuedMessages>,
    queue: VecDeque<QueuedTransfer>,
    /// Complete queued messages and transfers, for the owner to take.
    pub sent_messages: Vec<SentMessages>,
    pub sent: Vec<SentTransfer>,
    pub wire_bytes: f64,
    /// See [`Self::limit_volume`].
    max_wire_bytes: f64,
    pub first_payload_s: Option<f64>,
}

impl<'a> Transmitter<'a> {
    pub fn new(connection: &'a Connection, sender: NodeId, is_on_beam: bool) -> Self {
        let contact = &connection.contact;
        let [rate_bps, peer_rate_bps] =
            [sender, contact.get_peer(sender)].map(|node| contact.get_rate_bps(node) as f64);
        // The beam pays for the handshake after the fact.
        let unpaid_bytes = if is_on_beam { HANDSHAKE_BYTES } else { 0.0 };
        Self {
            connection,
            is_on_beam,
            packets_per_ack: compute_packets_per_ack(peer_rate_bps, rate_bps).into(),
            published_rate: rate_bps / 8.0,
            air_time_share: if connection.contact.is_half_duplex { 0.5 } else { 1.0 },
            advanced_s: connection.open_s,
            waiting: LaneBytes { urgent: unpaid_bytes, ..LaneBytes::default() },
            urgent_sent_s: 0.0,
            control_arrival_s: 0.0,
            urgent_queue: VecDeque::new(),
            bulk_queue: VecDeque::new(),
            queue: VecDeque::new(),
            sent_messages: Vec::new(),
            sent: Vec::new(),
            wire_bytes: HANDSHAKE_BYTES - unpaid_bytes,
            max_wire_bytes: f64::INFINITY,
            first_payload_s: None,
        }
    }

    /// Limits a link on a beam to the volume that its contact has left after the `used_bytes` of earlier connections, as the link
    /// emulator does. Their multicasts may have taken all of it.
    pub fn limit_volume(&mut self, used_bytes: u64) {
        let contact = &self.connection.contact;
        if self.is_on_beam && used_bytes > 0 {
            self.max_wire_bytes = self.published_rate * (contact.end_s - contact.start_s) - used_bytes as f64;
        }
    }

    /// Returns what is left of [`Self::limit_volume`].
    pub fn get_free_volume_bytes(&self) -> f64 {
        (self.max_wire_bytes - self.wire_bytes).max(0.0)
    }

    pub fn has_payload(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Returns the wire bytes that the link carries in the `duration_s` after `now_s`.
    pub fn compute_credit_bytes(&self, now_s: f64, duration_s: f64) -> u64 {
        self.compute_capacity_bytes(now_s..now_s + duration_s).max(1.0) as u64
    }

    /// Returns the wire bytes that the link can carry in `period`.
    pub fn compute_capacity_bytes(&self, period: Range<f64>) -> f64 {
        (self.connection.compute_air_time_s(period) * self.get_rate()).min(self.get_free_volume_bytes())
    }

    pub fn get_unsent_payload_bytes(&self) -> u64 {
        (self.waiting.payload * self.get_efficiency()).ceil() as u64
    }

    /// See [`BeamRequest::turn`].
    pub fn get_turn(&self) -> Turn {
        self.queue.iter().map(|queued| queued.turn).min().unwrap_or_default()
    }

    /// Returns what the link to `peer` asks of its beam in `period`, unless it is cut or has nothing to send.
    pub fn build_request(&self, peer: NodeId, period: Range<f64>) -> Option<BeamRequest> {
        (self.waiting.sum_bytes() > 0.0 && period.start < self.connection.cut_s).then(|| BeamRequest {
            peer,
            waiting: self.waiting,
            capacity_bytes: self.compute_capacity_bytes(period),
            turn: self.get_turn(),
            allowed: LaneBytes::default(),
        })
    }

    /// Sends the bytes that the beam has `allowed` in `period`.
    pub fn send_on_beam(&mut self, period: Range<f64>, allowed: LaneBytes) {
        let sent_s = self.connection.compute_finish_s(period.start, allowed.urgent / self.get_rate()).min(period.end);
        self.urgent_queue.iter_mut().for_each(|queued| queued.unsent_wire_bytes -= allowed.urgent);
        let is_drained = allowed.urgent >= self.waiting.urgent;
        while let Some(queued) = self.urgent_queue.pop_front_if(|queued| is_drained || queued.unsent_wire_bytes <= 0.0)
        {
            self.sent_messages.push(SentMessages { batch: queued.batch, sent_s });
        }
        self.send_lanes(period.clone(), allowed, allowed);
        self.wire_bytes += allowed.sum_bytes();
        self.advanced_s = period.end;
    }

    pub fn set_air_time_share(&mut self, now_s: f64, share: f64) {
        self.advance_to(now_s);
        self.air_time_share = share;
    }

    /// Sends what fits until `now_s`, and appends the completed transfers to [`Self::sent`].
    pub fn advance_to(&mut self, now_s: f64) {
        if now_s <= self.advanced_s {
            return;
        }
        let period = std::mem::replace(&mut self.advanced_s, now_s)..now_s;
        let budget_bytes = self.compute_capacity_bytes(period.clone());
        if self.is_on_beam {
            if self.waiting.sum_bytes() == 0.0 {
                self.waiting.urgent = self.compute_keep_alive_bytes(budget_bytes);
            }
            return;
        }
        let allowed = self.waiting.divide_bytes(budget_bytes);
        self.send_lanes(period, allowed, self.waiting);
        let used_bytes = allowed.sum_bytes().min(budget_bytes);
        self.wire_bytes += (used_bytes + self.compute_keep_alive_bytes(budget_bytes - used_bytes)).min(budget_bytes);
    }

    /// Returns what keeps the link open for as long as it would need to send `idle_bytes`.
    fn compute_keep_alive_bytes(&self, idle_bytes: f64) -> f64 {
        let idle_s = idle_bytes / self.get_rate();
        let count = (KEEP_ALIVES_PER_IDLE_TIMEOUT * idle_s / get_idle_timeout_s(&self.connection.contact)) as u32;
        f64::from(count) * ACK_BYTES
    }

    /// Sends `allowed` in `period`. Bytes leave in the order in which the link would send `interleaved`.
    fn send_lanes(&mut self, period: Range<f64>, allowed: LaneBytes, interleaved: LaneBytes) {
        let (connection, rate, waiting) = (self.connection, self.get_rate(), self.waiting);
        let get_time_s = |used_bytes: f64| connection.compute_finish_s(period.start, used_bytes / rate).min(period.end);
        let mut bulk_bytes = 0.0;
        while allowed.bulk > 0.0
            && let Some(head) = self.bulk_queue.pop_front()
        {
            bulk_bytes += head.unsent_wire_bytes;
            if bulk_bytes > allowed.bulk && allowed.bulk < waiting.bulk {
                self.bulk_queue.push_front(QueuedMessages { unsent_wire_bytes: bulk_bytes - allowed.bulk, ..head });
                break;
            }
            let sent_s = get_time_s(interleaved.compute_bytes_until_bulk(bulk_bytes));
            self.sent_messages.push(SentMessages { batch: head.batch, sent_s });
        }
        let mut payload_bytes = 0.0;
        let mut previous_sent_s = None;
        self.sent.reserve(if allowed.payload > 0.0 { self.queue.len() } else { 0 });
        while allowed.payload > 0.0
            && let Some(mut head) = self.queue.pop_front()
        {
            let start_s = head.start_s.or(previous_sent_s).unwrap_or_else(|| get_time_s(interleaved.urgent));
            self.first_payload_s.get_or_insert(start_s);
            payload_bytes += head.unsent_wire_bytes;
            if payload_bytes > allowed.payload && allowed.payload < waiting.payload {
                (head.start_s, head.unsent_wire_bytes) = (Some(start_s), payload_bytes - allowed.payload);
                self.queue.push_front(head);
                break;
            }
            let sent_s = *previous_sent_s.insert(get_time_s(interleaved.compute_bytes_until_payload(payload_bytes)));
            let (end_s, transmission) =
                (sent_s + connection.get_delay_s(), head.is_repair.then_some(head.turn.number()));
            self.sent.push(SentTransfer { transfer: head.transfer, start_s, end_s, transmission });
        }
        // An empty lane is set to zero, so that rounding errors do not accumulate.
        self.waiting = LaneBytes {
            urgent: waiting.urgent - allowed.urgent,
            bulk: if self.bulk_queue.is_empty() { 0.0 } else { waiting.bulk - allowed.bulk },
            payload: if self.queue.is_empty() { 0.0 } else { waiting.payload - allowed.payload },
        };
    }

    /// Queues messages ahead of all others of a link on a beam.
    pub fn queue_urgent(&mut self, now_s: f64, batch: MessageBatch) {
        self.advance_to(now_s);
        self.waiting.urgent += self.compute_message_wire_bytes(batch.stream_bytes);
        self.urgent_queue.push_back(QueuedMessages { batch, unsent_wire_bytes: self.waiting.urgent });
    }

    /// Sends messages ahead of all others. Returns when they have left: never, if the link is cut first.
    pub fn send_urgent(&mut self, now_s: f64, stream_bytes: usize) -> f64 {
        self.advance_to(now_s);
        let wire_bytes = self.compute_message_wire_bytes(stream_bytes);
        self.waiting.urgent += wire_bytes;
        self.urgent_sent_s =
            self.connection.compute_finish_s(self.urgent_sent_s.max(now_s), wire_bytes / self.get_rate());
        self.urgent_sent_s
    }

    /// Returns whether bulk messages of `stream_bytes` would leave so soon that they can be sent as urgent ones, which
    /// need no timer.
    pub fn is_bulk_negligible(&self, now_s: f64, stream_bytes: usize) -> bool {
        let air_time_s = self.compute_message_wire_bytes(stream_bytes) / self.get_rate();
        !self.is_on_beam
            && self.bulk_queue.is_empty()
            && self.sent_messages.is_empty()
            && self.connection.compute_finish_s(self.urgent_sent_s.max(now_s), air_time_s) < now_s + BULK_BATCH_S
    }

    pub fn send_bulk(&mut self, now_s: f64, batch: MessageBatch) {
        self.advance_to(now_s);
        let unsent_wire_bytes = self.compute_message_wire_bytes(batch.stream_bytes);
        self.waiting.bulk += unsent_wire_bytes;
        self.bulk_queue.push_back(QueuedMessages { batch, unsent_wire_bytes });
    }

    fn compute_message_wire_bytes(&self, stream_bytes: usize) -> f64 {
        let packet_count = (stream_bytes as f64 / PACKET_DATA_BYTES).ceil();
        (stream_bytes as f64 + packet_count * PACKET_OVERHEAD_BYTES) / self.get_delivery_probability()
    }

    /// Returns when messages that left at `sent_s` arrive, after the retransmission of their lost packets.
    pub fn draw_arrival_s(&mut self, mut sent_s: f64, stream_bytes: usize, random: &mut impl rand::Rng) -> f64 {
        let delay_s = self.connection.get_delay_s();
        let mut unsent_count = (stream_bytes as f64 / PACKET_DATA_BYTES).ceil() as i32;
        while sent_s <= self.connection.cut_s && !random.random_bool(self.get_delivery_probability().powi(unsent_count))
        {
            sent_s += 3.0 * delay_s + MAX_ACK_DELAY_S;
            unsent_count = (unsent_count as f32 * self.connection.contact.loss).ceil() as i32;
        }
        self.control_arrival_s = self.control_arrival_s.max(self.connection.compute_finish_s(sent_s, 0.0) + delay_s);
        self.control_arrival_s
    }

    /// Queues `transfer`, preceded by a frame of `frame_bytes`.
    pub fn send_transfer(&mut self, now_s: f64, transfer: Transfer, turn: Turn, frame_bytes: usize) {
        self.advance_to(now_s);
        let unsent_wire_bytes = (frame_bytes + transfer.range.len()) as f64 / self.get_efficiency();
        self.waiting.payload += unsent_wire_bytes;
        self.queue.push_back(QueuedTransfer { transfer, turn, is_repair: false, start_s: None, unsent_wire_bytes });
    }

    /// Queues the `stream_bytes` that complete `transfer`, whose multicast began at `start_s`.
    pub fn send_repair(
        &mut self,
        now_s: f64,
        transfer: Transfer,
        turn: Turn,
        start_s: Option<f64>,
        stream_bytes: usize,
    ) {
        self.advance_to(now_s);
        let unsent_wire_bytes = self.compute_message_wire_bytes(stream_bytes);
        self.waiting.payload += unsent_wire_bytes;
        self.queue.push_back(QueuedTransfer { transfer, turn, is_repair: true, start_s, unsent_wire_bytes });
    }

    /// Queues `wire_bytes` that no node reads.
    pub fn add_urgent_bytes(&mut self, now_s: f64, wire_bytes: f64) {
        self.advance_to(now_s);
        self.waiting.urgent += wire_bytes;
    }

    /// Counts the `wire_bytes` that a multicast which the peer has granted sends at `now_s`.
    pub fn count_group_bytes(&mut self, now_s: f64, wire_bytes: f64) {
        self.first_payload_s.get_or_insert(now_s);
        self.wire_bytes += wire_bytes.min(self.get_free_volume_bytes());
    }

    /// Returns the chance that one of the group's packets in `period` reaches the peer.
    pub fn compute_reception_share(&self, period: Range<f64>) -> f64 {
        self.compute_working_share(period) * self.air_time_share
    }

    /// The same for a packet of the peer.
    pub fn compute_peer_reception_share(&self, period: Range<f64>) -> f64 {
        let is_half_duplex = self.connection.contact.is_half_duplex;
        self.compute_working_share(period) * if is_half_duplex { 1.0 - self.air_time_share } else { 1.0 }
    }

    fn compute_working_share(&self, period: Range<f64>) -> f64 {
        self.connection.compute_air_time_s(period.clone()) / (period.end - period.start)
            * self.get_delivery_probability()
    }

    /// Acknowledges `stream_bytes` that the opposite direction delivered over `duration_s`.
    pub fn send_acks(&mut self, now_s: f64, stream_bytes: usize, duration_s: f64) {
        self.advance_to(now_s);
        let packet_count = (stream_bytes as f64 / PACKET_DATA_BYTES).max(1.0);
        // The ACK timer starts with the first packet after the previous ACK. A loss causes an immediate ACK.
        let timer_count = duration_s / (MAX_ACK_DELAY_S + duration_s / packet_count);
        let loss_count = packet_count * f64::from(self.connection.contact.loss);
        let ack_bytes = ((packet_count / self.packets_per_ack).max(timer_count).max(1.0) + loss_count) * ACK_BYTES;
        self.waiting.urgent += ack_bytes.min(MAX_ACK_BACKLOG_S * self.get_rate() - self.waiting.urgent).max(0.0);
    }

    /// The same on a beam, where the satellite holds its ACKs for `interval_s`.
    pub fn send_held_acks(&mut self, now_s: f64, stream_bytes: usize, duration_s: f64, interval_s: f64) {
        // Those ACKs have kept the link open meanwhile.
        self.advance_to(now_s - duration_s);
        self.advanced_s = self.advanced_s.max(now_s);
        // An interval without a packet has no ACK.
        let packet_count = stream_bytes as f64 / PACKET_DATA_BYTES;
        self.waiting.urgent += (duration_s / interval_s).min(packet_count).max(1.0) * beam::ACK_BYTES;
    }

    /// Returns when the queued transfers are complete, leaving out a long last one unless it is the only one.
    pub fn compute_batch_end_s(&self) -> f64 {
        let Some(last) = self.queue.back() else { return f64::INFINITY };
        let has_long_tail = self.queue.len() > 1 && last.unsent_wire_bytes > MAX_BATCH_TAIL_S * self.get_rate();
        let payload_bytes = self.waiting.payload - if has_long_tail { last.unsent_wire_bytes } else { 0.0 };
        self.compute_sent_s(self.waiting.compute_bytes_until_payload(payload_bytes))
    }

    /// Returns when the next bulk messages are complete.
    pub fn compute_bulk_end_s(&self) -> f64 {
        let Some(first) = self.bulk_queue.front() else { return f64::INFINITY };
        let bulk_bytes = first.unsent_wire_bytes.max(self.waiting.bulk.min(BULK_BATCH_S * self.get_rate()));
        self.compute_sent_s(self.waiting.compute_bytes_until_bulk(bulk_bytes))
    }

    fn compute_sent_s(&self, wire_bytes: f64) -> f64 {
        self.connection.compute_finish_s(self.advanced_s, wire_bytes / self.get_rate()) + ROUNDING_S
    }

    /// Advances to the cut, and returns the whole chunks that arrived of the transfer that it interrupted.
    pub fn cut_link(&mut self) -> Option<SentTransfer> {
        self.advance_to(self.connection.cut_s);
        let QueuedTransfer { mut transfer, start_s, unsent_wire_bytes, .. } =
            self.queue.drain(..).next().filter(|queued| !queued.is_repair)?;
        let unsent_bytes = (unsent_wire_bytes * self.get_efficiency()).ceil() as u32;
        transfer.range.end = transfer.range.end.saturating_sub(unsent_bytes) / CHUNK_BYTES * CHUNK_BYTES;
        let end_s = self.connection.cut_s + self.connection.get_delay_s();
        (!transfer.range.is_empty()).then_some(SentTransfer { transfer, start_s: start_s?, end_s, transmission: None })
    }

    /// Returns wire bytes per second of air time.
    fn get_rate(&self) -> f64 {
        self.published_rate * self.air_time_share
    }

    fn get_delivery_probability(&self) -> f64 {
        1.0 - f64::from(self.connection.contact.loss)
    }

    /// Returns delivered stream bytes per wire byte, in full packets.
    fn get_efficiency(&self) -> f64 {
        PACKET_DATA_BYTES / PACKET_BYTES * self.get_delivery_probability()
    }
}
