//! Holds a connection's wire bytes to a given rate.
//!
//! The pacer is a token bucket that is charged for every byte that QUIC puts on the wire, ACKs and retransmissions
//! included. See journal/transport.md for the measurements behind the constants.

use std::time::{Duration, Instant};

use quinn_proto::ConnectionStats;

use super::profile::{LinkProfile, PACKET_BYTES, TIMER_RESOLUTION, UTILIZATION};

/// The QUIC short header, the AEAD tag and one STREAM frame header.
const QUIC_OVERHEAD_BYTES: usize = 29;
/// Left free in each burst for an ACK frame, which would otherwise spill into one more packet.
const ACK_RESERVE_BYTES: usize = 24;
/// QUIC pads a handshake datagram to 1,200 bytes.
const HANDSHAKE_DATAGRAM_BYTES: f64 = 1228.0;
/// The air time of a burst on a planned link. A tick adds to it, because a crowd makes each system call count.
const BURST_MS: u64 = 37;
const MAX_BURST_PACKET_COUNT: f64 = 60.0;
/// A link on a beam saves up to this much of its contact's rate, and may spend that at the rate of the whole carrier.
const MAX_CREDIT_MS: u64 = 2000;

pub struct Pacer {
    profile: LinkProfile,
    /// Wire bytes per real second.
    rate: f64,
    token_bytes: f64,
    /// By how much the packet loop's tick can delay a burst.
    tick_period: Duration,
    /// A second bucket, for [`LinkProfile::get_max_mean_rate`]. It starts empty, so no pass exceeds its volume.
    credit_bytes: f64,
    /// Written to QUIC and not yet on the wire.
    unsent_bytes: f64,
    written_at: Instant,
    updated_at: Instant,
    stats: ConnectionStats,
}

impl Pacer {
    /// A dialer starts in debt for its last handshake datagrams, which are still on the air. At the full rate, whatever
    /// queues behind them would delay every control message of the pass.
    pub fn new(profile: LinkProfile, is_dialer: bool, now: Instant, stats: ConnectionStats) -> Self {
        let queued_datagram_count = if is_dialer { 1 + u8::from(profile.is_lossy()) } else { 0 };
        Self {
            profile,
            rate: profile.send_rate * UTILIZATION,
            token_bytes: -f64::from(queued_datagram_count) * HANDSHAKE_DATAGRAM_BYTES,
            tick_period: Duration::ZERO,
            credit_bytes: 0.0,
            unsent_bytes: 0.0,
            written_at: now,
            updated_at: now,
            stats,
        }
    }

    /// `link_rate` is the wire bytes per real second that the link may carry.
    pub fn set_link_rate(&mut self, link_rate: f64) {
        self.rate = link_rate * UTILIZATION;
    }

    pub fn set_tick_period(&mut self, period: Duration) {
        self.tick_period = period;
    }

    /// Returns the longest time between the bursts of a planned link that sends several packets in each.
    pub fn get_max_burst_interval(&self) -> Duration {
        self.profile.scale_duration(BURST_MS, 0) + self.tick_period + TIMER_RESOLUTION
    }

    /// Returns the wire bytes per real second that the link can take during the next `period`.
    pub fn get_rate(&self, period: Duration) -> f64 {
        let add_credit = |mean_rate| mean_rate + self.credit_bytes.max(0.0) / period.as_secs_f64();
        self.rate.min(self.profile.get_max_mean_rate().map_or(f64::INFINITY, add_credit))
    }

    /// Returns the stream bytes to write at once. They fill a whole number of packets.
    pub fn get_burst_bytes(&self) -> usize {
        // Congestion control would take the queue behind a long burst for congestion.
        let duration = match self.profile.is_planned {
            true => self.profile.scale_duration(BURST_MS, 5) + self.tick_period,
            false => self.profile.scale_duration(10, 5),
        };
        let packet_count = self.get_rate(duration) * duration.as_secs_f64() / PACKET_BYTES;
        self.count_stream_bytes(packet_count.clamp(1.0, MAX_BURST_PACKET_COUNT) as usize)
    }

    /// Returns the stream bytes of a burst that fills `packet_count` packets.
    pub fn count_stream_bytes(&self, packet_count: usize) -> usize {
        packet_count * self.get_packet_stream_bytes() - ACK_RESERVE_BYTES
    }

    /// Returns the stream bytes of one full packet.
    pub fn get_packet_stream_bytes(&self) -> usize {
        usize::from(self.stats.path.current_mtu) - QUIC_OVERHEAD_BYTES
    }

    pub fn get_unsent_bytes(&self) -> f64 {
        self.unsent_bytes
    }

    pub fn record_write(&mut self, now: Instant, byte_count: usize) {
        self.written_at = now;
        self.unsent_bytes += byte_count as f64;
    }

    /// Accounts for the connection's latest `stats`, and returns the delay after which the next burst is due.
    pub fn compute_delay(&mut self, now: Instant, stats: ConnectionStats) -> Duration {
        let udp_bytes = (stats.udp_tx.bytes - self.stats.udp_tx.bytes) as f64;
        let packet_count = (stats.udp_tx.datagrams - self.stats.udp_tx.datagrams) as f64;
        self.unsent_bytes = (self.unsent_bytes - udp_bytes).max(0.0);
        let wire_bytes = udp_bytes + packet_count * f64::from(self.profile.header_bytes);
        let elapsed_s = (now - self.updated_at).as_secs_f64();
        self.token_bytes += self.rate * elapsed_s - wire_bytes;
        // ACKs for a much faster opposite direction can exceed the rate; a bounded debt still lets control through.
        let max_debt_bytes = self.profile.compute_window_bytes(self.rate, Duration::ZERO);
        self.token_bytes = self.token_bytes.clamp(-max_debt_bytes, self.get_bucket_bytes());
        self.updated_at = now;
        self.stats = stats;
        let mut delay_s = (self.unsent_bytes - self.token_bytes) / self.rate;
        if let Some(mean_rate) = self.profile.get_max_mean_rate().map(|rate| rate * UTILIZATION) {
            let max_credit_bytes = mean_rate * self.profile.scale_duration(MAX_CREDIT_MS, 0).as_secs_f64();
            self.credit_bytes += mean_rate * elapsed_s - wire_bytes;
            self.credit_bytes = self.credit_bytes.clamp(-max_debt_bytes, max_credit_bytes.max(self.get_bucket_bytes()));
            delay_s = delay_s.max((self.unsent_bytes - self.credit_bytes) / mean_rate);
        }
        Duration::from_secs_f64(delay_s.max(0.0))
    }

    /// Returns whether QUIC is not sending what it was given. More data would leave as one flood when it resumes.
    pub fn is_stalled(&self) -> bool {
        self.unsent_bytes > self.get_bucket_bytes() + self.get_burst_bytes() as f64
    }

    /// Returns whether nothing was written for the air time of several bursts. Retransmissions of payload can use up the
    /// rate for long, and control messages must not wait for that.
    pub fn is_control_overdue(&self, now: Instant) -> bool {
        (now - self.written_at).as_secs_f64() * self.rate > 3.0 * self.get_burst_bytes() as f64
    }

    /// The bucket lets the sender make up for a late timer.
    fn get_bucket_bytes(&self) -> f64 {
        (self.rate * (self.profile.scale_duration(28, 15) + self.tick_period / 2).as_secs_f64())
            .clamp(PACKET_BYTES, 1e6)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::profile::BeamSide;
    use crate::link::profile::tests::{CONTACT, build_profile};

    /// Returns the wire bytes of a sender that always has data.
    fn send_bursts(pacer: &mut Pacer, mut now: Instant, mut stats: ConnectionStats, duration_ms: u32) -> f64 {
        for _ in 0..duration_ms {
            now += Duration::from_millis(1);
            if pacer.compute_delay(now, stats).is_zero() {
                let packet_count = pacer.get_burst_bytes().div_ceil(1472) as u64;
                pacer.record_write(now, pacer.get_burst_bytes());
                stats.udp_tx.datagrams += packet_count;
                stats.udp_tx.bytes += packet_count * 1472;
            }
        }
        stats.udp_tx.datagrams as f64 * PACKET_BYTES
    }

    #[test]
    fn wire_bytes_keep_to_the_rate() {
        for link_rate in [25_000.0, 250_000.0] {
            let now = Instant::now();
            let mut stats = ConnectionStats::default();
            stats.path.current_mtu = 1472;
            let mut pacer = Pacer::new(build_profile(CONTACT), true, now, stats);
            pacer.set_link_rate(link_rate);
            let share = send_bursts(&mut pacer, now, stats, 60_000) / 60.0 / link_rate;
            assert!((0.996..1.002).contains(&share), "share {share} at link_rate {link_rate}");
        }
    }

    #[test]
    fn link_on_a_beam_spends_only_the_rate_that_it_has_saved() {
        for (idle_s, expected_bytes) in [(0, 250e3), (1, 500e3), (60, 750e3)] {
            let (mut now, mut stats) = (Instant::now(), ConnectionStats::default());
            stats.path.current_mtu = 1472;
            let mut pacer = Pacer::new(build_profile(CONTACT).with_beam(BeamSide::Own(1e6)), false, now, stats);
            pacer.set_link_rate(1e6);
            now += Duration::from_secs(idle_s);
            let share = send_bursts(&mut pacer, now, stats, 1000) / expected_bytes;
            assert!((0.95..1.05).contains(&share), "share {share} after idle_s {idle_s}");
        }
    }
}
