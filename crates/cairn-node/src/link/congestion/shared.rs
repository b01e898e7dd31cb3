//! Congestion control for a link without a published rate, whose channel other nodes may share. It does no I/O.
//!
//! As in TCP, a window grows with each acknowledgement and shrinks on congestion. There are two differences:
//!
//! - The window only sets the pacer's rate, so it can be a fraction of a packet. Thirty robots on 2 Mbit/s have about a
//!   third of a packet per link and round trip.
//! - A radio loses packets at any rate, so a loss counts as congestion only if the round trip shows a queue, or if
//!   losses exceed [`MAX_RANDOM_LOSS`].
//!
//! journal/shared-radio.md has the measurements.

use std::time::{Duration, Instant};

use crate::link::profile::PACKET_BYTES;

const INITIAL_WINDOW_PACKETS: f64 = 4.0;
const MIN_WINDOW_PACKETS: f64 = 0.1;
/// One congestion event leaves at least this share of the window.
const MIN_DECREASE_FACTOR: f64 = 0.7;
/// A sender that joins a full channel never sees it without a queue, and has only the losses to go by.
const MAX_RANDOM_LOSS: f64 = 0.25;
/// The loss ratio is a moving average over about this many packets.
const LOSS_AVERAGE_PACKET_COUNT: f64 = 40.0;

pub struct SharedChannelWindow {
    window_packets: f64,
    rtt: Duration,
    min_rtt: Duration,
    /// Smaller delays come from timers and the scheduling of threads.
    delay_resolution: Duration,
    loss_ratio: f64,
    /// The packets acknowledged since the last call of [`Self::finish_acknowledgements`].
    acknowledged_packets: f64,
    /// About the packets acknowledged in the [`Self::get_rtt`] before `acknowledged_at`.
    recent_packets: f64,
    acknowledged_at: Option<Instant>,
    /// `None` until the first congestion. Until then the window doubles in each round trip without a queue.
    decreased_at: Option<Instant>,
}

impl SharedChannelWindow {
    pub fn new(initial_rtt: Duration, delay_resolution: Duration) -> Self {
        Self {
            window_packets: INITIAL_WINDOW_PACKETS,
            rtt: initial_rtt,
            min_rtt: initial_rtt,
            delay_resolution,
            loss_ratio: 0.0,
            acknowledged_packets: 0.0,
            recent_packets: 0.0,
            acknowledged_at: None,
            decreased_at: None,
        }
    }

    /// Returns the wire bytes per second at which to send.
    pub fn get_rate(&self) -> f64 {
        self.window_packets * PACKET_BYTES / self.get_rtt().as_secs_f64()
    }

    pub fn get_rtt(&self) -> Duration {
        self.rtt.max(self.delay_resolution)
    }

    fn has_queue(&self) -> bool {
        self.rtt > self.min_rtt + 3 * self.delay_resolution
    }

    fn update_loss_ratio(&mut self, byte_count: u64, sample: f64) {
        let weight = 1.0 - (-(byte_count as f64) / PACKET_BYTES / LOSS_AVERAGE_PACKET_COUNT).exp();
        self.loss_ratio += weight * (sample - self.loss_ratio);
    }

    /// `rtt` and `min_rtt` are the connection's smoothed and lowest round-trip times.
    pub fn record_acknowledgement(&mut self, byte_count: u64, rtt: Duration, min_rtt: Duration) {
        (self.rtt, self.min_rtt) = (rtt, min_rtt);
        self.acknowledged_packets += byte_count as f64 / PACKET_BYTES;
        self.update_loss_ratio(byte_count, 0.0);
    }

    /// Grows the window for the packets just acknowledged, unless the sender used under half of it.
    pub fn finish_acknowledgements(&mut self, now: Instant, in_flight_bytes: u64) {
        let packet_count = std::mem::take(&mut self.acknowledged_packets);
        let elapsed =
            self.acknowledged_at.replace(now).map_or(Duration::ZERO, |time| now.saturating_duration_since(time));
        self.recent_packets = self.recent_packets * (-elapsed.div_duration_f64(self.get_rtt())).exp() + packet_count;
        // The window is spread over the resolution, so on a cable only a small part of it is ever in flight.
        let paced_packets = if self.rtt < self.delay_resolution { self.recent_packets } else { 0.0 };
        if paced_packets.max(packet_count + in_flight_bytes as f64 / PACKET_BYTES) < self.window_packets / 2.0 {
            return;
        }
        let increase_per_packet = if self.decreased_at.is_none() && !self.has_queue() {
            1.0
        } else {
            // Per round trip: 1% of a large window, one packet for a medium one, and 5% of a small one. A fraction of a
            // packet grows more slowly still.
            self.window_packets.recip().clamp(0.01, 0.05).min(0.08 * self.window_packets.sqrt())
        };
        self.window_packets += increase_per_packet * packet_count.min(self.window_packets.max(1.0));
    }

    /// Records the loss of `byte_count` bytes, the last of which left at `sent_at`.
    pub fn record_loss(&mut self, now: Instant, sent_at: Instant, byte_count: u64) {
        self.update_loss_ratio(byte_count, 1.0);
        let factor = if self.loss_ratio > MAX_RANDOM_LOSS {
            MIN_DECREASE_FACTOR
        } else if self.has_queue() {
            // This much empties the queue.
            self.min_rtt.div_duration_f64(self.rtt).max(MIN_DECREASE_FACTOR)
        } else {
            return;
        };
        if self.decreased_at < Some(sent_at) {
            self.window_packets = (self.window_packets * factor).max(MIN_WINDOW_PACKETS);
            self.decreased_at = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Runs backlogged senders for 120 s through one queue of 100 ms. Returns the load offered in the second minute, and
    /// the load carried for each sender, as shares of the channel.
    fn share_channel(sender_count: usize, rate_bps: f64, rtt_ms: u64, loss: f64) -> (f64, Vec<f64>) {
        let (origin, mut random) = (Instant::now(), StdRng::seed_from_u64(1));
        let to_instant = |time_ms| origin + Duration::from_millis(time_ms);
        let min_rtt = Duration::from_millis(rtt_ms);
        let create_sender = |_| (SharedChannelWindow::new(min_rtt, Duration::from_millis(10)), random.random::<f64>());
        let mut senders: Vec<_> = (0..sender_count).map(create_sender).collect();
        let air_time_ms = 8000.0 * PACKET_BYTES / rate_bps;
        let (mut offered, mut carried, mut busy_until_ms) = (0.0, vec![0.0; sender_count], 0.0_f64);
        let mut reports = BTreeMap::<u64, Vec<(usize, u64, bool)>>::new();
        for now_ms in 0..120_000 {
            for (index, sent_ms, is_lost) in reports.remove(&now_ms).unwrap_or_default() {
                let window = &mut senders[index].0;
                if is_lost {
                    window.record_loss(to_instant(now_ms), to_instant(sent_ms), 1500);
                } else {
                    window.record_acknowledgement(1500, Duration::from_millis(now_ms - sent_ms), min_rtt);
                    window.finish_acknowledgements(to_instant(now_ms), u64::MAX);
                }
            }
            let share = if now_ms < 60_000 { 0.0 } else { air_time_ms / 60_000.0 };
            for (index, (window, tokens)) in senders.iter_mut().enumerate() {
                *tokens += window.get_rate() / PACKET_BYTES / 1000.0;
                while *tokens >= 1.0 {
                    *tokens -= random.random_range(0.8..1.2);
                    offered += share;
                    let is_dropped = busy_until_ms > now_ms as f64 + 100.0;
                    if !is_dropped {
                        busy_until_ms = busy_until_ms.max(now_ms as f64) + air_time_ms;
                        carried[index] += share;
                    }
                    let report = (index, now_ms, is_dropped || random.random_bool(loss));
                    reports.entry(busy_until_ms as u64 + rtt_ms).or_default().push(report);
                }
            }
        }
        (offered, carried)
    }

    #[test]
    fn one_sender_fills_a_lossy_link() {
        for (rate_bps, rtt_ms, loss) in [(2e5, 5, 0.1), (2e6, 30, 0.15), (2e6, 600, 0.1), (1e8, 2, 0.01)] {
            let (offered, carried) = share_channel(1, rate_bps, rtt_ms, loss);
            assert!(carried[0] > 0.9 && offered < 1.1, "{offered} {carried:?} at {rate_bps} {rtt_ms} {loss}");
        }
    }

    /// Bursts of 60 packets are acknowledged at once, and the sender has at most `max_rate`.
    #[test]
    fn window_on_a_cable_grows_as_far_as_the_sender_uses_it() {
        for max_rate in [1e6, 500e6] {
            let (rtt, mut now) = (Duration::from_micros(200), Instant::now());
            let mut window = SharedChannelWindow::new(rtt, Duration::from_millis(10));
            for _ in 0..2000 {
                let packet_count = window.window_packets.min(60.0).min(max_rate * 0.01 / PACKET_BYTES);
                now += Duration::from_secs_f64(packet_count * PACKET_BYTES / window.get_rate().min(max_rate));
                window.record_acknowledgement((packet_count * PACKET_BYTES) as u64, rtt, rtt);
                window.finish_acknowledgements(now, 0);
            }
            assert!((max_rate..5.0 * max_rate).contains(&window.get_rate()), "rate {}", window.get_rate());
        }
    }

    #[test]
    fn many_senders_share_a_channel_without_overloading_it() {
        for sender_count in [2, 20, 120] {
            let (offered, carried) = share_channel(sender_count, 2e6, 5, 0.01);
            let total: f64 = carried.iter().sum();
            let lowest = carried.iter().copied().fold(1.0, f64::min) * sender_count as f64;
            assert!(total > 0.95 && offered < 1.5 && lowest > 0.4, "{sender_count}: {offered} {total} {lowest}");
        }
    }
}
