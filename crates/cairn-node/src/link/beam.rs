//! Holds all wire bytes that a satellite sends to robots to the rate of its beam.
//!
//! It is one token bucket. Handshakes, ACKs and retransmissions take their bytes first, and wait while it is empty. Once per
//! tick, the core's [`BeamDivider`] gives the rest to the links' lanes.
//!
//! A link that has carried its contact's rate may save 2 s of it, and spend that at the rate of the whole carrier. A
//! plan that changes the beam reopens its links.

use std::time::{Duration, Instant};

use cairn_core::beam::{BeamDivider, BeamRequest, compute_ack_interval_ms};

use super::profile::{PACKET_BYTES, UTILIZATION, scale_duration};

pub struct BeamShaper {
    /// Wire bytes per real second.
    rate: f64,
    speed: f64,
    token_bytes: f64,
    updated_at: Instant,
    /// The earliest time of the next division.
    divide_at: Instant,
    divider: BeamDivider,
}

impl BeamShaper {
    pub fn new(rate: f64, speed: f64, now: Instant) -> Self {
        let (rate, divider) = (rate * UTILIZATION, BeamDivider::default());
        Self { rate, speed, token_bytes: PACKET_BYTES, updated_at: now, divide_at: now, divider }
    }

    /// The bucket lets the sender make up for a late timer.
    pub fn add_tokens(&mut self, now: Instant) {
        let bucket_bytes = (self.rate * scale_duration(self.speed, 40, 20).as_secs_f64()).max(2.0 * PACKET_BYTES);
        self.token_bytes = (self.token_bytes + self.rate * (now - self.updated_at).as_secs_f64()).min(bucket_bytes);
        self.updated_at = now;
    }

    /// Returns the wire bytes that may leave now. A packet may start while this is positive.
    pub fn get_token_bytes(&self) -> f64 {
        self.token_bytes
    }

    pub fn record_send(&mut self, wire_bytes: usize) {
        self.token_bytes -= wire_bytes as f64;
    }

    /// Charges a datagram that could not wait, such as a beacon. A stranger can cause those, so their debt is bounded.
    pub fn record_unpaced_send(&mut self, wire_bytes: usize) {
        let min_token_bytes = (-self.rate * scale_duration(self.speed, 100, 20).as_secs_f64()).min(self.token_bytes);
        self.token_bytes = (self.token_bytes - wire_bytes as f64).max(min_token_bytes);
    }

    /// Returns when the bucket will next have tokens.
    pub fn get_refill_time(&self) -> Instant {
        self.updated_at + Duration::from_secs_f64((1.0 - self.token_bytes).max(0.0) / self.rate)
    }

    pub fn get_division_time(&self) -> Instant {
        self.divide_at.max(self.get_refill_time())
    }

    /// See [`BeamDivider::divide_bytes`]. The caller charges the bytes as they leave.
    pub fn divide_bytes(&mut self, now: Instant, requests: &mut [BeamRequest]) {
        // Just below the packet loop's tick, so that each tick has a division.
        self.divide_at = now + scale_duration(self.speed, 8, 2);
        self.divider.divide_bytes(self.token_bytes, requests);
    }

    /// Returns the mean real time between the ACKs of each of `link_count` links.
    pub fn compute_ack_interval(&self, link_count: usize) -> Duration {
        Duration::from_secs_f64(compute_ack_interval_ms(link_count, self.rate / self.speed / 1e3) / 1e3 / self.speed)
    }
}
