//! What waits to be sent on one link. The driver and the payload reader fill it, and the paced writer drains it.
//!
//! Urgent and bulk messages share the control stream. Each frame there starts with four bytes, big-endian: its length, and
//! one of two flags if it is a fragment. Bulk messages leave in fragments, so that an urgent one never waits for the end
//! of a long record.
//!
//! The bulk message that follows an opening demand is the whole demand, on which the peer's first payload may depend. Until it
//! has left, the payload lane gets only what starts the link's first transfer.
//!
//! Urgent and bulk messages share one stream of frames. A frame starts with four bytes, big-endian: its length, with
//! bit 31 set for a fragment of a bulk message, or bit 30 for the last fragment. An urgent message can thus interrupt a
//! long record.

use std::collections::VecDeque;

use bytes::Bytes;
use cairn_core::beam::Turn;
use cairn_core::driver::Transfer;
use cairn_core::lanes::LaneBytes;
use cairn_model::message::{Message, ProtocolError};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

use super::buffer_pool::{BUFFER_BYTES, BUFFER_POOL};
use super::connection::ConnectionWaker;
use super::multicast::Repair;

/// The frame is a part of a bulk message, of which more follow.
pub const FRAGMENT_FLAG: u32 = 1 << 31;
/// The frame is the last part of a bulk message.
pub const LAST_FRAGMENT_FLAG: u32 = 1 << 30;
const FRAME_PREFIX_BYTES: usize = 4;
/// A peer that reads no control messages loses its link rather than this node its memory. One request for records can
/// cause 256 of 1 MiB each.
const MAX_QUEUED_CONTROL_BYTES: usize = 257 << 20;

/// A link with fewer bytes per real second has far less than a chunk in flight, so it queues its chunks in small buffers.
const MAX_PIECEWISE_RATE: f64 = 1.25e6;

/// What a link on a beam sends on its payload stream.
pub enum BeamJob {
    Transfer(Transfer),
    Repair(Repair),
}

/// A queue of stream bytes.
#[derive(Default)]
struct ByteQueue {
    chunks: VecDeque<Bytes>,
    byte_count: usize,
}

impl ByteQueue {
    fn push(&mut self, chunk: Bytes) {
        self.byte_count += chunk.len();
        self.chunks.push_back(chunk);
    }

    fn push_frame(&mut self, content: Bytes, flag: u32) {
        self.push(Bytes::copy_from_slice(&(content.len() as u32 | flag).to_be_bytes()));
        self.push(content);
    }

    /// Moves up to `max_bytes` from the front to `popped`, and returns their number.
    fn pop(&mut self, max_bytes: usize, popped: &mut Vec<Bytes>) -> usize {
        let mut popped_bytes = 0;
        while popped_bytes < max_bytes
            && let Some(front) = self.chunks.front_mut()
        {
            let chunk = front.split_to(front.len().min(max_bytes - popped_bytes));
            if front.is_empty() {
                self.chunks.pop_front();
            }
            popped_bytes += chunk.len();
            popped.push(chunk);
        }
        self.byte_count -= popped_bytes;
        popped_bytes
    }
}

/// The stream bytes of one paced write.
#[derive(Default)]
pub struct Burst {
    pub control: Vec<Bytes>,
    pub payload: Vec<Bytes>,
    pub byte_count: usize,
    /// Whether it has the end of a message of [`Outbox::push_headers`].
    pub completes_headers: bool,
    /// Whether it ends the first demand beside an upload that has started. The peer may then make its first offer.
    pub precedes_first_offer: bool,
}

struct BulkMessage {
    unsent: Bytes,
    has_headers: bool,
    is_first_demand: bool,
}

#[derive(Default)]
struct State {
    control: ByteQueue,
    payload: ByteQueue,
    bulk_messages: VecDeque<BulkMessage>,
    /// With one frame prefix for each message.
    bulk_bytes: usize,
    /// From an opening demand until the next bulk message of [`Outbox::push_message`].
    awaits_first_demand: bool,
    /// Whether one of `bulk_messages` has `is_first_demand`.
    has_first_demand: bool,
    /// The unsent bytes of the first transfer, up to its first payload byte. `None` until it is queued.
    first_transfer_bytes: Option<usize>,
    air_time_share: Option<f64>,
    /// The number of payload bytes that the reader keeps queued.
    read_ahead_bytes: usize,
    /// The share of `read_ahead_bytes` for which the reader waits.
    awaited_share: f64,
    /// The wire bytes per real second at which the link sends.
    link_rate: f64,
    /// What the beam's scheduler has started, and the reader has not taken.
    beam_jobs: Vec<BeamJob>,
    /// The payload bytes of the beam's transfers that are not in `payload` yet.
    unread_bytes: usize,
    /// Oldest first: the turn of each of the beam's transfers that has unsent bytes, and the payload stream's offset at
    /// its end, once it has been read.
    turns: VecDeque<(Turn, Option<u64>)>,
    /// The payload stream's offset at the front of `payload`.
    sent_offset: u64,
    /// See [`cairn_core::beam::LinkBacklog::rate`]. It is per real second here.
    available_rate: f64,
}

impl State {
    fn is_empty(&self) -> bool {
        self.control.byte_count + self.payload.byte_count == 0 && self.bulk_messages.is_empty()
    }

    fn has_space(&self) -> bool {
        self.payload.byte_count as f64 <= self.awaited_share * self.read_ahead_bytes as f64
    }

    /// Returns the stream bytes that may leave now.
    fn count_waiting_bytes(&self) -> LaneBytes {
        let payload_bytes =
            if self.has_first_demand { self.first_transfer_bytes.unwrap_or(0) } else { self.payload.byte_count };
        let [urgent, bulk, payload] = [self.control.byte_count, self.bulk_bytes, payload_bytes].map(|it| it as f64);
        LaneBytes { urgent, bulk, payload }
    }

    fn push_bulk(&mut self, message: BulkMessage) {
        self.bulk_bytes += FRAME_PREFIX_BYTES + message.unsent.len();
        self.has_first_demand |= message.is_first_demand;
        self.bulk_messages.push_back(message);
    }

    /// Moves `max_bytes` of bulk messages to the control stream.
    fn frame_bulk(&mut self, mut max_bytes: usize, burst: &mut Burst) {
        while max_bytes > FRAME_PREFIX_BYTES
            && let Some(mut message) = self.bulk_messages.pop_front()
        {
            let content = message.unsent.split_to((max_bytes - FRAME_PREFIX_BYTES).min(message.unsent.len()));
            max_bytes -= FRAME_PREFIX_BYTES + content.len();
            self.bulk_bytes -= content.len();
            if message.unsent.is_empty() {
                self.bulk_bytes -= FRAME_PREFIX_BYTES;
                self.control.push_frame(content, LAST_FRAGMENT_FLAG);
                burst.completes_headers |= message.has_headers;
                if message.is_first_demand {
                    self.has_first_demand = false;
                    burst.precedes_first_offer = self.first_transfer_bytes == Some(0);
                    return;
                }
            } else {
                self.control.push_frame(content, FRAGMENT_FLAG);
                self.bulk_messages.push_front(message);
            }
        }
    }
}

pub struct Outbox {
    state: Mutex<State>,
    writer: ConnectionWaker,
    drained: Notify,
    beam_transfers_started: Notify,
}

impl Outbox {
    /// `writer` is woken when bytes enter an empty outbox.
    pub fn new(read_ahead_bytes: usize, writer: ConnectionWaker) -> Self {
        let state = Mutex::new(State { read_ahead_bytes, ..State::default() });
        Self { state, writer, drained: Notify::new(), beam_transfers_started: Notify::new() }
    }

    /// Returns the state, for a change that adds bytes.
    fn lock_for_push(&self) -> MutexGuard<'_, State> {
        let state = self.state.lock();
        if state.is_empty() {
            self.writer.wake();
        }
        state
    }

    pub fn get_read_ahead_bytes(&self) -> usize {
        self.state.lock().read_ahead_bytes
    }

    pub fn get_link_rate(&self) -> f64 {
        self.state.lock().link_rate
    }

    /// A larger `read_ahead_bytes` wakes the reader at the next [`Self::pop_burst`].
    pub fn set_link_rate(&self, link_rate: f64, read_ahead_bytes: usize) {
        let state = &mut *self.state.lock();
        (state.link_rate, state.read_ahead_bytes) = (link_rate, read_ahead_bytes);
    }

    /// Fails if the control bytes that now wait exceed their limit.
    pub fn push_message(&self, message: Bytes, is_bulk: bool) -> Result<(), ProtocolError> {
        let mut state = self.lock_for_push();
        if is_bulk {
            let is_first_demand = std::mem::take(&mut state.awaits_first_demand);
            state.push_bulk(BulkMessage { unsent: message, has_headers: false, is_first_demand });
        } else {
            state.awaits_first_demand |= Message::is_opening_demand(&message);
            state.control.push_frame(message, 0);
        }
        let queued_bytes = state.control.byte_count + state.bulk_bytes;
        ProtocolError::check_limit("unsent_control_bytes", queued_bytes, MAX_QUEUED_CONTROL_BYTES)
    }

    /// Queues a bulk message whose end sets [`Burst::completes_headers`].
    pub fn push_headers(&self, message: Bytes) {
        self.lock_for_push().push_bulk(BulkMessage { unsent: message, has_headers: true, is_first_demand: false });
    }

    /// Queues a `chunk` of a transfer behind its `prefix`, which is the transfer's frame or a marker.
    pub fn push_payload(&self, prefix: Bytes, chunk: Bytes) {
        let (chunk_bytes, is_slow) = (chunk.len(), self.get_link_rate() < MAX_PIECEWISE_RATE);
        let pieces = if is_slow {
            chunk.chunks(BUFFER_BYTES).map(|piece| BUFFER_POOL.copy_bytes(piece)).collect()
        } else {
            vec![chunk]
        };
        let mut state = self.lock_for_push();
        state.first_transfer_bytes.get_or_insert(prefix.len() + 1);
        state.unread_bytes = state.unread_bytes.saturating_sub(chunk_bytes);
        state.payload.push(prefix);
        pieces.into_iter().for_each(|piece| state.payload.push(piece));
    }

    /// Gives up the `unread_bytes` of a transfer. `marker` tells the peer, if the frame has been queued.
    pub fn abort_transfer(&self, unread_bytes: usize, marker: Option<Bytes>) {
        let mut state = self.lock_for_push();
        state.unread_bytes = state.unread_bytes.saturating_sub(unread_bytes);
        marker.into_iter().for_each(|marker| state.payload.push(marker));
    }

    /// Notes that the reader has queued the end of a transfer.
    pub fn finish_transfer(&self) {
        let state = &mut *self.state.lock();
        if let Some((_, end_offset)) = state.turns.iter_mut().find(|(_, end_offset)| end_offset.is_none()) {
            *end_offset = Some(state.sent_offset + state.payload.byte_count as u64);
        }
    }

    pub fn push_beam_job(&self, job: BeamJob, turn: Turn) {
        let mut state = self.state.lock();
        state.unread_bytes += match &job {
            BeamJob::Transfer(transfer) => transfer.range.len(),
            BeamJob::Repair(repair) => repair.count_bytes(),
        };
        state.turns.push_back((turn, None));
        state.beam_jobs.push(job);
        self.beam_transfers_started.notify_one();
    }

    pub async fn take_beam_jobs(&self) -> Vec<BeamJob> {
        self.beam_transfers_started.notified().await;
        std::mem::take(&mut self.state.lock().beam_jobs)
    }

    pub fn set_available_rate(&self, rate: f64) {
        self.state.lock().available_rate = rate;
    }

    /// Returns the unsent bytes of the beam's transfers, and the last value of [`Self::set_available_rate`].
    pub fn get_backlog(&self) -> (usize, f64) {
        let state = self.state.lock();
        (state.unread_bytes + state.payload.byte_count, state.available_rate)
    }

    /// Returns the stream bytes that may leave now, and the lowest turn of the unsent transfers.
    pub fn get_waiting_bytes(&self) -> (LaneBytes, Turn) {
        let state = &mut *self.state.lock();
        let sent_offset = state.sent_offset;
        while state.turns.pop_front_if(|(_, end_offset)| end_offset.is_some_and(|it| it <= sent_offset)).is_some() {}
        (state.count_waiting_bytes(), state.turns.iter().map(|(turn, _)| *turn).min().unwrap_or(Turn::FIRST))
    }

    pub fn has_payload(&self) -> bool {
        self.state.lock().payload.byte_count > 0
    }

    pub fn set_air_time_share(&self, share: f64) {
        self.state.lock().air_time_share = Some(share);
    }

    pub fn get_air_time_share(&self) -> f64 {
        self.state.lock().air_time_share.unwrap_or(0.5)
    }

    /// Waits until the queued payload bytes are within `share` of the read-ahead, and returns their number.
    pub async fn wait_for_space(&self, share: f64) -> usize {
        loop {
            {
                let mut state = self.state.lock();
                state.awaited_share = share;
                if state.has_space() {
                    return state.payload.byte_count;
                }
            }
            self.drained.notified().await;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.state.lock().is_empty()
    }

    /// Removes up to `max_bytes` of the messages that payload may not overtake.
    pub fn pop_urgent_burst(&self, max_bytes: usize) -> Burst {
        let mut burst = Burst::default();
        burst.byte_count = self.state.lock().control.pop(max_bytes, &mut burst.control);
        burst
    }

    /// Removes up to `max_bytes`, divided between the lanes by [`LaneBytes::divide_bytes`].
    pub fn pop_burst(&self, max_bytes: usize) -> Burst {
        let (state, mut burst) = (&mut *self.state.lock(), Burst::default());
        let waiting = state.count_waiting_bytes();
        let (allowed, payload_bytes) = (waiting.divide_bytes(max_bytes as f64), waiting.payload as usize);
        state.frame_bulk(allowed.bulk as usize, &mut burst);
        burst.byte_count = state.control.pop(max_bytes, &mut burst.control);
        let popped_bytes = state.payload.pop(payload_bytes.min(max_bytes - burst.byte_count), &mut burst.payload);
        burst.byte_count += popped_bytes;
        state.sent_offset += popped_bytes as u64;
        state.first_transfer_bytes = state.first_transfer_bytes.map(|bytes| bytes.saturating_sub(popped_bytes));
        if state.has_space() {
            self.drained.notify_one();
        }
        burst
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the control bytes, the payload bytes and `completes_headers` of a burst of 16 bytes.
    fn pop_streams(outbox: &Outbox) -> (Vec<u8>, String, bool) {
        let burst = outbox.pop_burst(16);
        (burst.control.concat(), String::from_utf8(burst.payload.concat()).unwrap(), burst.completes_headers)
    }

    #[test]
    fn urgent_message_interrupts_a_bulk_one_which_shares_each_burst_with_payload() {
        let outbox = Outbox::new(0, ConnectionWaker::default());
        outbox.push_headers("ABCDEFGH".into());
        outbox.push_payload("0".into(), "123456789abcdefgh".into());
        assert_eq!(pop_streams(&outbox), (b"\x80\0\0\x04ABCD".into(), "01234567".into(), false));
        outbox.push_message("UU".into(), false).unwrap();
        assert_eq!(pop_streams(&outbox), (b"\0\0\0\x02UU\x80\0\0\x01E".into(), "89abc".into(), false));
        assert_eq!(pop_streams(&outbox), (b"\x40\0\0\x03FGH".into(), "defgh".into(), true));
        assert!(outbox.is_empty());
    }

    #[test]
    fn first_demand_precedes_all_payload_bytes_but_the_first() {
        let outbox = Outbox::new(0, ConnectionWaker::default());
        outbox.push_message(Message::OpeningDemand(Default::default()).into_bytes(), false).unwrap();
        outbox.pop_urgent_burst(usize::MAX);
        outbox.push_message(vec![0; 25].into(), true).unwrap();
        outbox.push_message(vec![0; 40].into(), true).unwrap();
        outbox.push_payload("FF".into(), "0123456789abcdefgh".into());
        for (expected, precedes_first_offer) in [("FF0", false), ("", false), ("", true), ("12345678", false)] {
            let burst = outbox.pop_burst(16);
            assert_eq!((burst.payload.concat(), burst.precedes_first_offer), (expected.into(), precedes_first_offer));
        }
    }

    #[test]
    fn unread_control_messages_are_bounded() {
        let (outbox, record) = (Outbox::new(0, ConnectionWaker::default()), Bytes::from(vec![0; 1 << 20]));
        assert_eq!((0..300).position(|_| outbox.push_message(record.clone(), true).is_err()), Some(256));
    }
}
