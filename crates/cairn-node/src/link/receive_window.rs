//! Sizes a connection's receive window from the rate that arrives. It does no I/O.
//!
//! An overloaded node finds all its windows full, so in a crowd each slow link is limited to a share of one budget.
//! journal/saturated-satellite.md has the measurements.

use std::time::{Duration, Instant};

use super::profile::LinkProfile;
use super::store_queue::MAX_BATCHED_RATE;

const MIN_MEASUREMENT_PERIOD: Duration = Duration::from_millis(100);
/// A reader that was late can find this many windows waiting: one in QUIC, and one that has waited for a gap.
const MAX_BACKLOG_WINDOW_COUNT: f64 = 2.0;

#[derive(Clone, Copy, Default)]
pub struct RoundTrips {
    pub smoothed: Duration,
    /// No queue inflates it.
    pub min: Duration,
}

impl RoundTrips {
    pub fn from_connection(quic: &quinn_proto::Connection) -> Self {
        Self { smoothed: quic.rtt(), min: quic.min_rtt() }
    }
}

pub struct ReceiveWindow {
    profile: LinkProfile,
    measured_since: Instant,
    period: Duration,
    byte_count: usize,
    /// Bytes per real second: the published rate, or the highest that the peer has sustained.
    peak_rate: f64,
    /// The bytes that were read beyond `peak_rate`.
    excess_bytes: f64,
    /// The widest window that the link's rate and round trip have called for.
    target_bytes: f64,
    /// What carries `peak_rate` while the node keeps up with its links. A share never narrows the window below it.
    required_bytes: f64,
    /// This connection's share of the node's budget, in a crowd.
    pub share_bytes: Option<f64>,
    /// The last result of [`Self::poll_change`].
    window_bytes: u32,
    /// Whether the reader of payloads has waited for the peer in this period. Otherwise a wider window would only hold a
    /// longer backlog, and an overloaded node measures long round trips.
    has_reader_waited: bool,
    is_reader_waiting: bool,
}

impl ReceiveWindow {
    pub fn new(profile: LinkProfile, round_trips: RoundTrips, now: Instant) -> Self {
        let mut window = Self {
            profile,
            measured_since: now,
            period: MIN_MEASUREMENT_PERIOD,
            byte_count: 0,
            peak_rate: profile.receive_rate,
            excess_bytes: 0.0,
            target_bytes: 0.0,
            required_bytes: 0.0,
            share_bytes: None,
            window_bytes: 0,
            has_reader_waited: true,
            is_reader_waiting: true,
        };
        window.widen_window(0.0, round_trips);
        window
    }

    pub fn get_peak_rate(&self) -> f64 {
        self.peak_rate
    }

    pub fn get_window_bytes(&self) -> usize {
        self.window_bytes as usize
    }

    pub fn set_reader_waiting(&mut self, is_waiting: bool) {
        self.is_reader_waiting = is_waiting;
        self.has_reader_waited |= is_waiting;
    }

    /// Records that a reader has taken `byte_count` bytes from QUIC.
    pub fn record_bytes(&mut self, byte_count: usize, round_trips: RoundTrips, now: Instant) {
        self.byte_count += byte_count;
        let elapsed = now.saturating_duration_since(self.measured_since);
        if elapsed >= self.period {
            let rate = std::mem::take(&mut self.byte_count) as f64 / elapsed.as_secs_f64();
            self.measured_since = now;
            self.update_peak_rate(rate, elapsed);
            if std::mem::replace(&mut self.has_reader_waited, self.is_reader_waiting) {
                self.widen_window(rate, round_trips);
            }
        }
    }

    /// A backlog is read faster than it has arrived. Taken for the link's rate, that would shorten the tick and end the
    /// batching of writes, and so add to the overload that caused it.
    fn update_peak_rate(&mut self, rate: f64, elapsed: Duration) {
        self.excess_bytes = (self.excess_bytes + (rate - self.peak_rate) * elapsed.as_secs_f64()).max(0.0);
        if self.excess_bytes > MAX_BACKLOG_WINDOW_COUNT * self.target_bytes {
            (self.peak_rate, self.excess_bytes) = (self.peak_rate.max(rate), 0.0);
        }
    }

    /// A receiver that is slower than its link keeps the whole window in memory. So the published rate counts only with the
    /// least round trip.
    fn widen_window(&mut self, rate: f64, RoundTrips { smoothed, min }: RoundTrips) {
        self.period = smoothed.max(MIN_MEASUREMENT_PERIOD);
        let published_bytes = self.profile.compute_receive_window_bytes(self.profile.receive_rate, min);
        let measured_bytes = self.profile.compute_receive_window_bytes(rate, smoothed);
        self.target_bytes = self.target_bytes.max(published_bytes).max(measured_bytes);
        self.required_bytes = self.profile.compute_required_receive_window_bytes(self.peak_rate, min);
    }

    /// Returns the window, if that has changed.
    pub fn poll_change(&mut self) -> Option<u32> {
        let share_bytes = self.share_bytes.filter(|_| self.peak_rate <= MAX_BATCHED_RATE).unwrap_or(f64::INFINITY);
        let window_bytes = self.target_bytes.min(share_bytes.max(self.required_bytes)) as u32;
        (std::mem::replace(&mut self.window_bytes, window_bytes) != window_bytes).then_some(window_bytes)
    }
}

#[cfg(test)]
mod tests {
    use cairn_model::plan::Contact;

    use super::*;
    use crate::link::profile::tests::{CONTACT, build_profile};
    use crate::link::tick::Load;

    const RATE: f64 = 250e3;

    fn build_round_trips(smoothed_ms: u64, min_ms: u64) -> RoundTrips {
        RoundTrips { smoothed: Duration::from_millis(smoothed_ms), min: Duration::from_millis(min_ms) }
    }

    /// Returns the window of one of `link_count` links whose reader takes each of `byte_counts` in 100 ms, 100 times over.
    fn read_periods(link_count: u32, round_trips: RoundTrips, byte_counts: &[usize]) -> ReceiveWindow {
        let (mut now, mut load) = (Instant::now(), Load::default());
        let contact = Contact { delay_ms: round_trips.min.as_secs_f32() * 500.0, ..CONTACT };
        let mut window = ReceiveWindow::new(build_profile(contact), round_trips, now);
        (0..link_count).for_each(|_| load.add_connection(RATE, RATE));
        window.share_bytes = load.compute_window_share_bytes();
        for byte_count in byte_counts.repeat(100) {
            now += Duration::from_millis(100);
            window.record_bytes(byte_count, round_trips, now);
        }
        window.poll_change();
        window
    }

    #[test]
    fn peak_rate_follows_a_faster_peer_but_not_a_backlog() {
        let backlog = [0, 0, 0, 0, 0, 0, 0, 0, 0, 250_000];
        for (byte_counts, expected_rate) in [(&backlog[..], RATE), (&[25_000], RATE), (&[250_000], 10.0 * RATE)] {
            let window = read_periods(1, build_round_trips(20, 20), byte_counts);
            assert_eq!(window.get_peak_rate().round(), expected_rate, "byte_counts {byte_counts:?}");
        }
    }

    #[test]
    fn queues_of_an_overloaded_crowd_do_not_widen_the_windows_of_its_slow_links() {
        for (link_count, round_trips, byte_count, expected_kilobytes) in [
            (1, build_round_trips(400, 20), 25_000, 727),
            (180, build_round_trips(400, 20), 25_000, 177),
            (400, build_round_trips(400, 20), 25_000, 105),
            (400, build_round_trips(600, 600), 25_000, 685),
            (400, build_round_trips(400, 20), 250_000, 7275),
        ] {
            let window = read_periods(link_count, round_trips, &[byte_count]);
            assert_eq!((window.get_window_bytes() + 1) / 1000, expected_kilobytes, "link_count {link_count}");
        }
    }
}
