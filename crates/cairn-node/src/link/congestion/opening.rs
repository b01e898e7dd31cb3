//! Bounds the bytes in flight at the start of a link whose handshake took much longer than the plan explains.
//!
//! The rate estimator needs a round of 24 KB to find that a link is slow. Until then the sender would fill the link's queue,
//! and the offer and the reply that precede each direction's first payload would wait behind all of it.

use std::time::{Duration, Instant};

use crate::link::profile::{LinkProfile, PACKET_BYTES};

/// One packet is on the air while the next one waits, unless the handshake was late by this much. A waiting packet would
/// then delay the first payload by seconds.
const SINGLE_PACKET_DELAY_MS: u64 = 3000;
/// A round trip that exceeds the expected one by this much has waited for a slow link.
const QUEUE_DELAY_MS: u64 = 250;
/// The window is lifted after this time, which is longer than promise 4 allows for the first payloads.
const DURATION_MS: u64 = 30_000;

pub struct OpeningWindow {
    window_bytes: f64,
    in_flight_bytes: f64,
    queue_delay: Duration,
    end_at: Instant,
}

impl OpeningWindow {
    /// Returns `None` if `handshake_rtt` agrees with `profile`.
    pub fn new(profile: &LinkProfile, handshake_rtt: Duration, now: Instant) -> Option<Self> {
        let queue_delay = profile.scale_duration(QUEUE_DELAY_MS, 20);
        let delay = handshake_rtt.saturating_sub(profile.estimate_rtt());
        let packet_count = if delay > profile.scale_duration(SINGLE_PACKET_DELAY_MS, 240) { 1.0 } else { 2.0 };
        (delay > queue_delay).then_some(Self {
            window_bytes: packet_count * PACKET_BYTES,
            in_flight_bytes: 0.0,
            queue_delay,
            end_at: now + profile.scale_duration(DURATION_MS, 0),
        })
    }

    /// Returns the bytes that fit after the `unsent_bytes` that QUIC has yet to send, or 0 if that is under half a packet.
    pub fn get_free_bytes(&self, now: Instant, unsent_bytes: f64) -> usize {
        let free_bytes = self.window_bytes - self.in_flight_bytes - unsent_bytes;
        match now < self.end_at {
            true if free_bytes < PACKET_BYTES / 2.0 => 0,
            true => free_bytes as usize,
            false => usize::MAX,
        }
    }

    pub fn record_send(&mut self, bytes: u64) {
        self.in_flight_bytes += bytes as f64;
    }

    pub fn record_loss(&mut self, bytes: u64) {
        self.in_flight_bytes = (self.in_flight_bytes - bytes as f64).max(0.0);
    }

    /// Doubles the window in each round trip without a queue, so that a fast link with an unpublished delay outgrows it.
    /// `min_rtt` is the least of the earlier packets. An `rtt` far below it shows that those had waited.
    pub fn record_acknowledgement(&mut self, bytes: u64, rtt: Duration, min_rtt: Duration) {
        if rtt.abs_diff(min_rtt) <= self.queue_delay {
            self.window_bytes += bytes as f64;
        }
    }

    pub fn set_in_flight_bytes(&mut self, bytes: u64) {
        self.in_flight_bytes = bytes as f64;
    }
}
