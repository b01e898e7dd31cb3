//! Keeps the ACKs of a link on a beam from taking much of it.
//!
//! quinn never asks a peer to delay an ACK for longer than a round trip, and a robot of an earlier release asks for one per
//! 16 packets. So the satellite decides alone: what QUIC would send by itself waits for the link's next burst, or for
//! [`cairn_core::beam::compute_ack_interval_ms`]. A sender that has paused may be waiting for the ACK, so a pause ends the
//! hold. journal/beam-acknowledgements.md has the measurements.

use std::time::{Duration, Instant};

use cairn_core::beam::ACK_BYTES;

use super::profile::LinkProfile;
use super::rate::MIN_DATA_DATAGRAM_BYTES;

/// Longer than the time between two bursts, and shorter than the sender's probe timeout.
const MIN_PAUSE_MS: u64 = 50;
/// On a slow link, a pause is this many times the last gap between packets.
const PAUSE_GAP_COUNT: u32 = 3;

pub struct AckHold {
    opened_at: Instant,
    min_pause: Duration,
    arrived_at: Instant,
    /// From the arrival before the last to the last.
    arrival_gap: Duration,
    due_at: Instant,
    max_interval: Duration,
    /// The wire bytes of the last ACK that left without data, over [`ACK_BYTES`]. Each lost packet adds a range to it.
    size_ratio: f64,
}

impl AckHold {
    pub fn new(profile: &LinkProfile, now: Instant) -> Self {
        Self {
            opened_at: now,
            min_pause: profile.scale_duration(MIN_PAUSE_MS, 10),
            arrived_at: now,
            arrival_gap: Duration::ZERO,
            due_at: now,
            max_interval: profile.get_max_ack_hold(),
            size_ratio: 1.0,
        }
    }

    pub fn record_arrival(&mut self, now: Instant) {
        self.arrival_gap = now.saturating_duration_since(self.arrived_at);
        self.arrived_at = now;
    }

    /// Starts a hold after `wire_bytes` have left. It lasts about `mean_interval`, or longer if the ACKs are large.
    ///
    /// Its length is random: with a fixed one, the sawtooth of the sender's round trips could look like a growing queue in
    /// many successive rounds of its [`super::rate::RateEstimator`]. It is short on a new link, whose sender has yet to
    /// size its window by those round trips.
    pub fn record_transmit(&mut self, now: Instant, wire_bytes: usize, mean_interval: Duration) {
        if wire_bytes < MIN_DATA_DATAGRAM_BYTES as usize {
            self.size_ratio = (wire_bytes as f64 / ACK_BYTES).max(1.0);
        }
        let interval = mean_interval.mul_f64(self.size_ratio).min(self.max_interval).min((now - self.opened_at) / 2);
        self.due_at = now + interval.mul_f64(rand::random_range(0.6..1.4));
    }

    /// Returns when the hold ends, unless another packet arrives.
    pub fn get_end(&self) -> Instant {
        self.due_at.min(self.arrived_at + self.min_pause.max(PAUSE_GAP_COUNT * self.arrival_gap))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::profile::tests::{CONTACT, build_profile};

    /// Returns the ACKs of 100 s, each of `ack_bytes`, in which a packet arrives in each millisecond that `has_arrival`.
    fn count_acks(ack_bytes: usize, has_arrival: impl Fn(u64) -> bool) -> usize {
        let start = Instant::now();
        let (mut hold, mut is_ack_pending, mut ack_count) = (AckHold::new(&build_profile(CONTACT), start), false, 0);
        for time_ms in 0..100_000 {
            let now = start + Duration::from_millis(time_ms);
            if has_arrival(time_ms) {
                hold.record_arrival(now);
                is_ack_pending = true;
            }
            if is_ack_pending && now >= hold.get_end() {
                hold.record_transmit(now, ack_bytes, Duration::from_millis(500));
                (is_ack_pending, ack_count) = (false, ack_count + 1);
            }
        }
        ack_count
    }

    #[test]
    fn steady_sender_gets_one_ack_per_interval_whatever_its_rate() {
        for gap_ms in [1, 6, 40, 100] {
            let ack_count = count_acks(72, |time_ms| time_ms % gap_ms == 0);
            assert!((180..240).contains(&ack_count), "ack_count {ack_count} at gap_ms {gap_ms}");
        }
    }

    #[test]
    fn larger_acks_take_no_more_of_the_beam() {
        let wire_bytes =
            [72, 100].map(|ack_bytes| (ack_bytes * count_acks(ack_bytes, |time_ms| time_ms % 6 == 0)) as f64);
        assert!(wire_bytes[1] < 1.15 * wire_bytes[0], "wire_bytes {wire_bytes:?}");
    }

    #[test]
    fn sender_that_pauses_after_two_packets_gets_an_ack_in_each_pause() {
        assert!(count_acks(72, |time_ms| [0, 6].contains(&(time_ms % 100))) >= 1000);
    }
}
