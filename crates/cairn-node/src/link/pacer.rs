//! Holds a connection's wire bytes to the published rate, and backs off when the link is slower than that.
//!
//! The pacer is a token bucket that is charged for every byte that QUIC puts on the wire, ACKs and retransmissions
//! included. See journal/transport.md for the measurements behind the constants.

use std::time::{Duration, Instant};

use quinn::{ConnectionStats, PathStats};

use super::profile::{LinkProfile, PACKET_BYTES};

/// Just below 1, so that the link's queue drains after a burst.
const UTILIZATION: f64 = 0.999;
/// The QUIC short header, the AEAD tag and one STREAM frame header.
const QUIC_OVERHEAD_BYTES: usize = 29;
/// Left free in each burst for an ACK frame, which would otherwise spill into one more packet.
const ACK_RESERVE_BYTES: usize = 24;
/// QUIC pads a handshake datagram to 1,200 bytes.
const HANDSHAKE_DATAGRAM_BYTES: f64 = 1228.0;
const MAX_BURST_PACKET_COUNT: f64 = 60.0;
/// Fewer packets give too noisy a loss ratio.
const MIN_SAMPLE_BYTES: f64 = 16.0 * PACKET_BYTES;
/// With a standing queue, more loss than this, or a smaller share of the sent bytes delivered, counts as congestion.
const MIN_CONGESTION_LOSS: f64 = 0.08;
const MIN_DELIVERED_SHARE: f64 = 0.6;
/// More loss than this counts as congestion even if the round-trip time has not grown.
const MAX_RANDOM_LOSS: f64 = 0.45;
const MIN_RATE_FACTOR: f64 = 1.0 / 256.0;
const RATE_INCREASE: f64 = 1.5;
const RATE_INCREASE_WITH_QUEUE: f64 = 1.04;

/// The connection's totals at the start of the period over which loss is measured.
struct Sample {
    started_at: Instant,
    acknowledged_bytes: u64,
    lost_bytes: u64,
    /// Since the start.
    written_bytes: usize,
}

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
    sample: Sample,
}

impl Pacer {
    /// A dialer starts in debt for its last handshake datagrams, which are still on the air. At the full rate, whatever
    /// queues behind them would delay every control message of the pass.
    pub fn new(profile: LinkProfile, is_dialer: bool, now: Instant, stats: ConnectionStats) -> Self {
        let queued_datagram_count = if is_dialer { 1 + u8::from(profile.is_lossy) } else { 0 };
        Self {
            profile,
            air_time_share: 0.5,
            rate_factor: 1.0,
            token_bytes: -f64::from(queued_datagram_count) * HANDSHAKE_DATAGRAM_BYTES,
            unsent_bytes: 0.0,
            updated_at: now,
            stats,
            sample: Sample {
                started_at: now,
                acknowledged_bytes: 0,
                lost_bytes: stats.path.lost_bytes,
                written_bytes: 0,
            },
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
        self.sample.written_bytes += byte_count;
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
        Duration::from_secs_f64((self.unsent_bytes - self.token_bytes).max(0.0) / rate)
    }

    /// Returns whether QUIC is not sending what it was given. More data would leave as one flood when it resumes.
    pub fn is_stalled(&self) -> bool {
        self.unsent_bytes > self.get_bucket_bytes() + self.get_burst_bytes() as f64
    }

    /// The bucket lets the sender make up for a late timer.
    fn get_bucket_bytes(&self) -> f64 {
        (self.get_rate() * self.profile.scale_duration(28, 15).as_secs_f64()).clamp(PACKET_BYTES, 1e6)
    }

    /// Loss alone is a property of the radio link. Falling behind with a standing queue means that the link is slower
    /// than the rate, which then falls to the rate of delivery. Without a queue it climbs back to the published rate.
    pub fn adapt_rate(&mut self, now: Instant, path: &PathStats, acknowledged_bytes: u64) {
        let duration = now - self.sample.started_at;
        let delivered_bytes = (acknowledged_bytes - self.sample.acknowledged_bytes) as f64;
        let lost_bytes = (path.lost_bytes - self.sample.lost_bytes) as f64;
        if delivered_bytes + lost_bytes < MIN_SAMPLE_BYTES
            || duration < self.profile.scale_duration(250, 50).max(path.rtt)
        {
            return;
        }
        let loss = lost_bytes / (delivered_bytes + lost_bytes);
        let serialization = Duration::from_secs_f64(2.0 * PACKET_BYTES / self.get_rate());
        let has_queue = path.rtt > path.min_rtt + self.profile.scale_duration(75, 25).max(serialization);
        let delivered_share = delivered_bytes / (self.sample.written_bytes as f64 + lost_bytes);
        let is_falling_behind = loss > MIN_CONGESTION_LOSS || delivered_share < MIN_DELIVERED_SHARE;
        let change = if loss > MAX_RANDOM_LOSS || (has_queue && is_falling_behind) {
            // The first ratio is too low after idle time, and the second while losses at an earlier rate are reported.
            (delivered_bytes / duration.as_secs_f64() / self.get_rate()).max(delivered_share).clamp(0.1, 1.0)
        } else if has_queue {
            RATE_INCREASE_WITH_QUEUE
        } else {
            RATE_INCREASE
        };
        self.rate_factor = (self.rate_factor * change).clamp(MIN_RATE_FACTOR, 1.0);
        self.sample = Sample { started_at: now, acknowledged_bytes, lost_bytes: path.lost_bytes, written_bytes: 0 };
    }
}

#[cfg(test)]
mod tests {
    use cairn_model::fleet::NodeId;

    use super::*;

    const PUBLISHED_RATE: f64 = 250_000.0;

    /// A backlogged sender in virtual time, on a fluid link with a 100 ms queue.
    struct Model {
        pacer: Pacer,
        now: Instant,
        stats: ConnectionStats,
        queued_bytes: f64,
        acknowledged_bytes: f64,
    }

    impl Model {
        fn new() -> Self {
            let (now, mut stats) = (Instant::now(), ConnectionStats::default());
            (stats.path.current_mtu, stats.path.min_rtt) = (1472, Duration::from_millis(30));
            let pacer = Pacer::new(LinkProfile::new(None, NodeId(0), 1.0, true), true, now, stats);
            Self { pacer, now, stats, queued_bytes: 0.0, acknowledged_bytes: 0.0 }
        }

        /// Runs for 30 s, and returns the send rate of the last 20 s over the published rate.
        fn measure_rate(&mut self, capacity_factor: f64, random_loss: f64) -> f64 {
            let (capacity, mut measured_bytes) = (PUBLISHED_RATE * capacity_factor, 0.0);
            for elapsed_ms in 0..30_000 {
                self.now += Duration::from_millis(1);
                self.pacer.adapt_rate(self.now, &self.stats.path, self.acknowledged_bytes as u64);
                if self.pacer.compute_delay(self.now, self.stats).is_zero() {
                    let packet_count = self.pacer.get_burst_bytes().div_ceil(1472) as u64;
                    self.pacer.record_write(self.pacer.get_burst_bytes());
                    self.stats.udp_tx.datagrams += packet_count;
                    self.stats.udp_tx.bytes += packet_count * 1472;
                    self.queued_bytes += packet_count as f64 * PACKET_BYTES;
                    measured_bytes += if elapsed_ms >= 10_000 { packet_count as f64 * PACKET_BYTES } else { 0.0 };
                }
                let overflow_bytes = (self.queued_bytes - PUBLISHED_RATE / 10.0).max(0.0);
                let carried_bytes = self.queued_bytes.min(capacity / 1000.0);
                self.queued_bytes -= overflow_bytes + carried_bytes;
                self.acknowledged_bytes += carried_bytes * (1.0 - random_loss);
                self.stats.path.lost_bytes += (overflow_bytes + carried_bytes * random_loss) as u64;
                self.stats.path.rtt = self.stats.path.min_rtt + Duration::from_secs_f64(self.queued_bytes / capacity);
            }
            measured_bytes / 20.0 / PUBLISHED_RATE
        }
    }

    #[track_caller]
    fn check_rate(actual: f64, expected: std::ops::Range<f64>) {
        assert!(expected.contains(&actual), "rate {actual} is outside {expected:?}");
    }

    #[test]
    fn random_loss_does_not_lower_the_published_rate() {
        for random_loss in [0.0, 0.01, 0.2] {
            check_rate(Model::new().measure_rate(1.0, random_loss), 0.996..1.002);
        }
    }

    #[test]
    fn rate_follows_a_slow_link_and_recovers_with_it() {
        let mut model = Model::new();
        check_rate(model.measure_rate(0.1, 0.0), 0.09..0.12);
        check_rate(model.measure_rate(1.0, 0.0), 0.996..1.002);
    }

    #[test]
    fn half_duplex_direction_keeps_to_its_share() {
        let mut model = Model::new();
        (model.pacer.profile.is_half_duplex, model.pacer.air_time_share) = (true, 0.3);
        check_rate(model.measure_rate(1.0, 0.0), 0.298..0.302);
    }
}
