//! Holds a connection's wire bytes to the published rate, and backs off when the link is slower than that.
//!
//! The pacer is a token bucket that is charged for every byte that QUIC puts on the wire, ACKs and retransmissions
//! included. See journal/transport.md for the measurements behind the constants.

use std::time::{Duration, Instant};

use quinn::ConnectionStats;

use super::profile::{LinkProfile, PACKET_BYTES};

/// Just below 1, so that the link's queue drains after a burst.
const UTILIZATION: f64 = 0.999;
/// The QUIC short header, the AEAD tag and one STREAM frame header.
const QUIC_OVERHEAD_BYTES: usize = 29;
/// Left free in each burst for an ACK frame, which would otherwise spill into one more packet.
const ACK_RESERVE_BYTES: usize = 24;
const MAX_BURST_PACKET_COUNT: f64 = 60.0;
/// Fewer packets give too noisy a loss ratio.
const MIN_SAMPLE_PACKET_COUNT: u64 = 20;
/// More loss than this counts as congestion even if the round-trip time has not grown.
const MAX_RANDOM_LOSS: f64 = 0.45;
const MIN_RATE_FACTOR: f64 = 1.0 / 256.0;
const RATE_INCREASE: f64 = 1.08;

pub struct Pacer {
    profile: LinkProfile,
    /// This direction's share of a half-duplex link.
    pub air_time_share: f64,
    /// Below 1 while the link is slower than published.
    rate_factor: f64,
    token_bytes: f64,
    /// Written to QUIC and not yet on the wire.
    unsent_bytes: f64,
    updated_at: Instant,
    stats: ConnectionStats,
    sample_started_at: Instant,
    sample_start: quinn::PathStats,
}

impl Pacer {
    pub fn new(profile: LinkProfile, now: Instant, stats: ConnectionStats) -> Self {
        Self {
            profile,
            air_time_share: 0.5,
            rate_factor: 1.0,
            token_bytes: 2.0 * PACKET_BYTES,
            unsent_bytes: 0.0,
            updated_at: now,
            stats,
            sample_started_at: now,
            sample_start: stats.path,
        }
    }

    /// Returns wire bytes per real second.
    pub fn get_rate(&self) -> f64 {
        let share = if self.profile.is_half_duplex { self.air_time_share.clamp(0.02, 0.98) } else { 1.0 };
        self.profile.send_rate * share * self.rate_factor * UTILIZATION
    }

    /// Returns the stream bytes to write at once. They fill a whole number of packets.
    pub fn get_burst_bytes(&self) -> usize {
        let packet_count = self.get_rate() * self.profile.scale_duration(37, 5).as_secs_f64() / PACKET_BYTES;
        let packet_count = packet_count.clamp(1.0, MAX_BURST_PACKET_COUNT) as usize;
        packet_count * (usize::from(self.stats.path.current_mtu) - QUIC_OVERHEAD_BYTES) - ACK_RESERVE_BYTES
    }

    pub fn record_write(&mut self, byte_count: usize) {
        self.unsent_bytes += byte_count as f64;
    }

    /// Accounts for the connection's latest `stats`, and returns the delay after which the next burst is due.
    pub fn compute_delay(&mut self, now: Instant, stats: ConnectionStats) -> Duration {
        let udp_bytes = (stats.udp_tx.bytes - self.stats.udp_tx.bytes) as f64;
        let packet_count = (stats.udp_tx.datagrams - self.stats.udp_tx.datagrams) as f64;
        let rate = self.get_rate();
        self.unsent_bytes = (self.unsent_bytes - udp_bytes).max(0.0);
        self.token_bytes += rate * (now - self.updated_at).as_secs_f64();
        self.token_bytes -= udp_bytes + packet_count * f64::from(self.profile.header_bytes);
        // ACKs for a much faster opposite direction can exceed the rate; a bounded debt still lets control through.
        let max_debt_bytes = self.profile.compute_window_bytes(rate, Duration::ZERO);
        self.token_bytes = self.token_bytes.clamp(-max_debt_bytes, self.get_bucket_bytes());
        (self.updated_at, self.stats) = (now, stats);
        self.adapt_rate(now);
        Duration::from_secs_f64((self.unsent_bytes - self.token_bytes).max(0.0) / self.get_rate())
    }

    /// Returns whether QUIC is not sending what it was given. More data would leave as one flood when it resumes.
    pub fn is_stalled(&self) -> bool {
        self.unsent_bytes > self.get_bucket_bytes() + self.get_burst_bytes() as f64
    }

    /// The bucket lets the sender make up for a late timer.
    fn get_bucket_bytes(&self) -> f64 {
        (self.get_rate() * self.profile.scale_duration(28, 15).as_secs_f64()).clamp(PACKET_BYTES, 1e6)
    }

    /// Loss alone is a property of the radio link. Loss together with a standing queue means that the link is slower
    /// than the rate, which then falls to what was delivered. Otherwise it climbs back to the published rate.
    fn adapt_rate(&mut self, now: Instant) {
        let path = self.stats.path;
        let sent_count = path.sent_packets - self.sample_start.sent_packets;
        let min_duration = self.profile.scale_duration(250, 50).max(2 * path.rtt);
        if sent_count < MIN_SAMPLE_PACKET_COUNT || now - self.sample_started_at < min_duration {
            return;
        }
        let loss = (path.lost_packets - self.sample_start.lost_packets) as f64 / sent_count as f64;
        let has_queue = path.rtt > path.min_rtt + self.profile.scale_duration(75, 25);
        let change = if loss > MAX_RANDOM_LOSS || (has_queue && loss > 0.05) { 1.0 - loss } else { RATE_INCREASE };
        self.rate_factor = (self.rate_factor * change.max(0.5)).clamp(MIN_RATE_FACTOR, 1.0);
        (self.sample_started_at, self.sample_start) = (now, path);
    }
}
