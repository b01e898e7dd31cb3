//! Decides when to draw an acknowledgement from the peer, ahead of quinn's own probe.
//!
//! quinn takes an ACK that follows a lost one for a long round trip, and doubles its timeout after each lost probe. At a high
//! loss it so comes to wait for seconds, although the path answers in milliseconds. Each answered probe reveals the lost packets,
//! and corrects the round trip.

use std::time::{Duration, Instant};

use crate::link::profile::LinkProfile;

/// A round trip carries at least one small packet each way, so probes take at most an eighth of any link.
const INTERVAL_RTT_COUNT: u32 = 4;
/// Twice the longest that a peer delays an ACK on a fast link.
const MIN_INTERVAL_MS: u64 = 150;

#[derive(Default)]
pub struct TailProbe {
    /// While data is unacknowledged: the latest ACK or probe, or else the first write.
    waiting_since: Option<Instant>,
    min_rtt: Duration,
    /// The first call of [`Self::poll_probe`].
    origin: Option<Instant>,
}

impl TailProbe {
    pub fn record_write(&mut self, now: Instant) {
        self.waiting_since.get_or_insert(now);
    }

    pub fn set_min_rtt(&mut self, min_rtt: Duration) {
        self.min_rtt = min_rtt;
    }

    pub fn record_acknowledgements(&mut self, now: Instant, in_flight_bytes: u64) {
        self.waiting_since = (in_flight_bytes > 0).then_some(now);
    }

    /// Returns whether a probe is due, and the time of the next one unless an ACK precedes it.
    ///
    /// Probes leave only at multiples of the least interval, so the first waits half of one longer on average. On a full
    /// shared channel, most ACKs take about that interval.
    pub fn poll_probe(&mut self, profile: &LinkProfile, now: Instant) -> (bool, Option<Instant>) {
        let origin = *self.origin.get_or_insert(now);
        let Some(waiting_since) = &mut self.waiting_since else { return (false, None) };
        let period = (INTERVAL_RTT_COUNT * profile.estimate_rtt()).max(profile.scale_duration(MIN_INTERVAL_MS, 50));
        let interval = period.max(INTERVAL_RTT_COUNT * self.min_rtt);
        let round_down =
            |time: Instant| time - Duration::from_nanos_u128((time - origin).as_nanos() % period.as_nanos());
        let is_due = round_down(now) >= *waiting_since + interval;
        if is_due {
            *waiting_since = round_down(now);
        }
        (is_due, Some(round_down(*waiting_since + interval + period - Duration::from_nanos(1))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::profile::tests::{CONTACT, build_profile};

    #[test]
    fn probes_repeat_without_back_off_while_data_is_unacknowledged() {
        let (profile, start) = (build_profile(CONTACT), Instant::now());
        let to_instant = |time_ms| start + Duration::from_millis(time_ms);
        let mut probe = TailProbe::default();
        assert!(!probe.poll_probe(&profile, to_instant(1000)).0);
        probe.record_write(to_instant(1000));
        let are_due = [1100, 1150, 1250, 1300].map(|time_ms| probe.poll_probe(&profile, to_instant(time_ms)).0);
        assert_eq!(are_due, [false, true, false, true]);
        probe.set_min_rtt(Duration::from_millis(200));
        probe.record_acknowledgements(to_instant(1400), 1);
        assert_eq!([2100, 2200].map(|time_ms| probe.poll_probe(&profile, to_instant(time_ms)).0), [false, true]);
        probe.record_acknowledgements(to_instant(2300), 0);
        assert!(!probe.poll_probe(&profile, to_instant(9000)).0);
    }
}
