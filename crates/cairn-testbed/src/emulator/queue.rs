//! The transmit queue of one channel. Times are real seconds from the clock's anchor.
//!
//! The queue holds the largest of 100 ms at the published rate, 50 real ms and 8 packets. Packets in flight when a
//! contact ends are lost, and nothing tells the sender. A beam has one such queue for all its robots, and also carries
//! the packets that a failed link then drops.

use std::collections::VecDeque;

use super::MTU_BYTES;

/// The queue holds this much scenario time at the published rate. `payload_scale` does not shrink it, because it
/// does not shrink packets.
const QUEUE_S: f64 = 0.1;
/// The floor of the queue in real time: a sender cannot pace more finely than its scheduler allows.
const MIN_QUEUE_REAL_S: f64 = 0.05;
const MIN_QUEUE_BYTES: f64 = 8.0 * MTU_BYTES as f64;

#[derive(Clone, Copy)]
pub(super) struct Rate {
    /// In scenario time, without `payload_scale`.
    pub bytes_per_s: f64,
    /// The product of the clock's speed and `payload_scale`.
    pub real_factor: f64,
}

impl Rate {
    pub fn get_air_time_s(self, wire_bytes: usize) -> f64 {
        wire_bytes as f64 / (self.bytes_per_s * self.real_factor)
    }
}

pub(super) struct Queue {
    /// The time at which each queued packet has left, and its wire bytes.
    packets: VecDeque<(f64, usize)>,
    queued_bytes: usize,
    /// The end of the last queued packet's air time.
    pub busy_until_s: f64,
}

impl Default for Queue {
    fn default() -> Self {
        Self { packets: VecDeque::new(), queued_bytes: 0, busy_until_s: f64::MIN }
    }
}

impl Queue {
    /// Drops what has left by `now_s`, and returns whether a further packet fits.
    pub fn has_room(&mut self, now_s: f64, wire_bytes: usize, rate: Rate) -> bool {
        while let Some((_, sent_bytes)) = self.packets.pop_front_if(|(sent_s, _)| *sent_s <= now_s) {
            self.queued_bytes -= sent_bytes;
        }
        let limit_bytes = rate.bytes_per_s * QUEUE_S.max(rate.real_factor * MIN_QUEUE_REAL_S);
        (self.queued_bytes + wire_bytes) as f64 <= limit_bytes.max(MIN_QUEUE_BYTES)
    }

    /// `sent_s` is the end of the packet's air time.
    pub fn push_packet(&mut self, sent_s: f64, wire_bytes: usize) {
        self.busy_until_s = sent_s;
        self.packets.push_back((sent_s, wire_bytes));
        self.queued_bytes += wire_bytes;
    }
}
