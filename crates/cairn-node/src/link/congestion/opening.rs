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
    /// The window is closed until this time.
    resume_at: Instant,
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
            resume_at: now,
            end_at: now + profile.scale_duration(DURATION_MS, 0),
        })
    }

    /// Returns the bytes that fit after the `unsent_bytes` that QUIC has yet to send, or 0 if that is under half a packet.
    pub fn get_free_bytes(&self, now: Instant, unsent_bytes: f64) -> usize {
        let free_bytes = self.window_bytes - self.in_flight_bytes - unsent_bytes;
        match now < self.end_at {
            true if free_bytes < PACKET_BYTES / 2.0 || now < self.resume_at => 0,
            true => free_bytes as usize,
            false => usize::MAX,
        }
    }

    pub fn pause_until(&mut self, resume_at: Instant) {
        self.resume_at = self.resume_at.max(resume_at);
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

    /// The ACK that frees a window of one packet often comes with the reply to an offer. So the window stays closed until the
    /// granted payload has been read, which would otherwise wait for seconds behind a packet of bulk messages.
    pub fn set_in_flight_bytes(&mut self, bytes: u64, now: Instant) {
        if self.window_bytes < 1.5 * PACKET_BYTES && self.in_flight_bytes - bytes as f64 >= PACKET_BYTES / 2.0 {
            self.pause_until(now + self.queue_delay);
        }
        self.in_flight_bytes = bytes as f64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::profile::tests::{CONTACT, build_profile};

    #[test]
    fn only_a_window_of_one_packet_pauses_after_an_acknowledgement() {
        let now = Instant::now();
        for (handshake_s, expected) in [(4, [0, 1500]), (1, [3000, 3000])] {
            let mut window =
                OpeningWindow::new(&build_profile(CONTACT), Duration::from_secs(handshake_s), now).unwrap();
            window.record_send(1252);
            window.set_in_flight_bytes(0, now);
            assert_eq!(
                [100, 250].map(|time_ms| window.get_free_bytes(now + Duration::from_millis(time_ms), 0.0)),
                expected
            );
        }
    }
}
