//! Finds the rate that one direction of a link carries, from the packets that are sent and acknowledged. It does no I/O.
//!
//! Time is divided into **rounds**, each sent at one rate. A link that is slower than that rate either delivers a smaller
//! share of the round than random loss explains, or spreads the round over a longer time. Neither test uses the level of
//! the round-trip time, so a change of route, or jitter, is not mistaken for a queue.
//!
//! The estimate is the highest rate that the last [`HISTORY_ROUND_COUNT`] rounds support. At `max_rate` the sender stays
//! there. Below it, the rate follows a cycle: a probe round above the estimate, a drain round below it, which also
//! measures the random loss, and then rounds at the estimate. journal/rate-estimation.md has the measurements.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

const HISTORY_ROUND_COUNT: usize = 8;
/// Each round's rate over the estimate. The drain round removes the queue that the probe round built.
const CYCLE_GAINS: [f64; HISTORY_ROUND_COUNT] = [DRAIN_GAIN, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0, PROBE_GAIN];
const DRAIN_GAIN: f64 = 0.75;
const PROBE_GAIN: f64 = 1.25;
/// The gain of every round from a successful probe until a failed one.
const GROWTH_GAIN: f64 = 2.5;
/// An estimate of at least this share of `max_rate` counts as `max_rate`, so that noise costs no air time.
const MIN_FULL_RATE_SHARE: f64 = 0.9;
/// A round that carries this share of `max_rate` shows that the link is not far slower than published.
const MIN_PROVEN_SHARE: f64 = 0.8;
/// More loss than this is never taken for random loss.
const MAX_RANDOM_LOSS: f64 = 0.45;
/// Fewer packets give too noisy a loss ratio.
const ROUND_BYTES: f64 = 24_000.0;
/// A smaller datagram is probably only an ACK, which the peer does not acknowledge.
pub const MIN_DATA_DATAGRAM_BYTES: u64 = 400;
/// Bounds the memory of a link on which nothing is acknowledged.
const MAX_OPEN_ROUND_COUNT: usize = 256;

/// Rates are wire bytes per second.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RateLimits {
    pub initial_rate: f64,
    pub min_rate: f64,
    /// Infinite on a link without a published rate.
    pub max_rate: f64,
    /// Replaces `max_rate` once the link has carried that. It is higher only on a beam.
    pub max_peak_rate: f64,
    /// The expected probability that a packet is lost at any rate.
    pub random_loss: f64,
    pub min_round_duration: Duration,
}

/// A least-squares line through points `(x, y)`.
#[derive(Default)]
struct LineFit {
    count: f64,
    sum_x: f64,
    sum_y: f64,
    sum_xx: f64,
    sum_xy: f64,
}

impl LineFit {
    fn add_point(&mut self, x: f64, y: f64) {
        self.count += 1.0;
        self.sum_x += x;
        self.sum_y += y;
        self.sum_xx += x * x;
        self.sum_xy += x * y;
    }

    /// Returns 0 if the standard deviation of `x` is at most `min_deviation`.
    fn compute_slope(&self, min_deviation: f64) -> f64 {
        let variance = self.sum_xx / self.count - (self.sum_x / self.count).powi(2);
        let covariance = self.sum_xy / self.count - self.sum_x * self.sum_y / self.count.powi(2);
        if variance > min_deviation.powi(2) { covariance / variance } else { 0.0 }
    }
}

struct Round {
    started_at: Instant,
    duration: Duration,
    /// From its end until the next round. Packets leave in bursts, and the last one's air time reaches into this.
    gap: Duration,
    /// The estimate when the round started, and the rate that the sender was allowed.
    estimate: f64,
    rate: f64,
    wire_bytes: f64,
    /// The UDP payload bytes that the peer would acknowledge, and those that it did.
    data_bytes: u64,
    acknowledged_bytes: u64,
    /// Whether one of those packets had at least [`MIN_DATA_DATAGRAM_BYTES`].
    has_acknowledged_data: bool,
    /// Each acknowledged packet's round-trip time against its send time, in seconds.
    delays: LineFit,
}

/// What a finished round showed.
struct Sample {
    estimate: f64,
    allowed_rate: f64,
    sent_rate: f64,
    delivered_share: f64,
    /// How much longer the round took to arrive than to send. At least 1.
    stretch: f64,
}

impl Sample {
    /// Returns the share of the offered rate that the link carried. `expected_share` is what random loss leaves.
    fn compute_carried_share(&self, expected_share: f64) -> f64 {
        (self.delivered_share / expected_share).min(1.0) / self.stretch
    }

    /// A sender that had little to send proves no more than it sent. It also disproves nothing, so the rest of its
    /// estimate stands, unless the link `is_overloaded`.
    fn compute_supported_rate(&self, expected_share: f64, is_overloaded: bool) -> f64 {
        let carried_share = self.compute_carried_share(expected_share);
        let assumed_rate = if is_overloaded { 0.0 } else { (self.allowed_rate * carried_share).min(self.estimate) };
        assumed_rate.max(self.sent_rate * carried_share)
    }
}

pub struct RateEstimator {
    limits: RateLimits,
    estimate: f64,
    /// The share of the packets that arrives when the link is not overloaded.
    expected_share: f64,
    /// Rounds whose acknowledgements may still arrive, oldest first.
    open_rounds: VecDeque<Round>,
    samples: VecDeque<Sample>,
    rtt: Option<Duration>,
    cycle_index: usize,
    /// Whether the link has carried everything that was tried above the estimate.
    is_growing: bool,
    /// See [`Self::defer_measurement`]. Packets that left before `measured_since` do not count.
    is_deferred: bool,
    measured_since: Option<Instant>,
}

impl RateEstimator {
    pub fn new(limits: RateLimits) -> Self {
        Self {
            limits,
            estimate: limits.initial_rate,
            expected_share: 1.0 - limits.random_loss.min(MAX_RANDOM_LOSS),
            open_rounds: VecDeque::new(),
            samples: VecDeque::new(),
            rtt: None,
            cycle_index: 0,
            is_growing: limits.initial_rate < limits.max_rate,
            is_deferred: false,
            measured_since: None,
        }
    }

    /// Ignores the packets that leave before the next acknowledgement. A dialer's peer drops those that arrive before the
    /// last flight of the handshake, whatever the rate.
    pub fn defer_measurement(&mut self) {
        self.is_deferred = true;
    }

    /// Returns the rate at which to send now.
    pub fn get_rate(&self) -> f64 {
        self.open_rounds.back().map_or_else(|| self.compute_next_rate(), |round| round.rate)
    }

    /// Returns the mean time until a packet of the last measured round was acknowledged.
    pub fn get_rtt(&self) -> Option<Duration> {
        self.rtt
    }

    fn is_at_max_rate(&self) -> bool {
        self.estimate >= MIN_FULL_RATE_SHARE * self.limits.max_rate
    }

    fn compute_next_rate(&self) -> f64 {
        if self.is_at_max_rate() {
            return self.limits.max_rate;
        }
        let gain = if self.is_growing { GROWTH_GAIN } else { CYCLE_GAINS[self.cycle_index] };
        (gain * self.estimate).min(self.limits.max_rate)
    }

    /// Records datagrams with `udp_bytes` of UDP payload. `wire_bytes` is what they count against the rate.
    pub fn record_send(&mut self, now: Instant, udp_bytes: u64, wire_bytes: f64) {
        if self.open_rounds.back().is_none_or(|round| now >= round.started_at + round.duration) {
            self.start_round(now);
        }
        let round = self.open_rounds.back_mut().expect("a round was started");
        round.wire_bytes += wire_bytes;
        if udp_bytes >= MIN_DATA_DATAGRAM_BYTES && !self.is_deferred {
            round.data_bytes += udp_bytes;
        }
    }

    fn start_round(&mut self, now: Instant) {
        if self.open_rounds.len() == MAX_OPEN_ROUND_COUNT {
            self.open_rounds.pop_front();
        }
        if let Some(round) = self.open_rounds.back_mut() {
            round.gap = now.saturating_duration_since(round.started_at + round.duration).min(round.duration);
        }
        let rate = self.compute_next_rate();
        let is_cycling = !self.is_at_max_rate() && !self.is_growing;
        self.cycle_index = if is_cycling { (self.cycle_index + 1) % CYCLE_GAINS.len() } else { 0 };
        self.open_rounds.push_back(Round {
            started_at: now,
            duration: Duration::from_secs_f64(ROUND_BYTES / self.estimate).max(self.limits.min_round_duration),
            gap: Duration::ZERO,
            estimate: self.estimate,
            rate,
            wire_bytes: 0.0,
            data_bytes: 0,
            acknowledged_bytes: 0,
            has_acknowledged_data: false,
            delays: LineFit::default(),
        });
    }

    /// Records the acknowledgement of a packet with `udp_bytes` that left at `sent_at`.
    pub fn record_acknowledgement(&mut self, now: Instant, sent_at: Instant, udp_bytes: u64) {
        if std::mem::take(&mut self.is_deferred) {
            self.measured_since = Some(now);
        }
        if self.measured_since.is_some_and(|since| sent_at < since) {
            return;
        }
        if let Some(round) = self.open_rounds.iter_mut().rfind(|round| round.started_at <= sent_at) {
            round.acknowledged_bytes += udp_bytes;
            round.has_acknowledged_data |= udp_bytes >= MIN_DATA_DATAGRAM_BYTES;
            round.delays.add_point((sent_at - round.started_at).as_secs_f64(), (now - sent_at).as_secs_f64());
        }
        // The margin leaves time for a round's reordered packets.
        let margin = self.limits.min_round_duration;
        while let Some(round) =
            self.open_rounds.pop_front_if(|round| round.started_at + round.duration + margin <= sent_at)
        {
            self.finish_round(&round);
        }
        if let Some(round) = self.open_rounds.back_mut().filter(|round| self.estimate < round.estimate / 2.0) {
            round.duration = round.duration.min(now.saturating_duration_since(round.started_at));
            self.start_round(now);
        }
    }

    fn finish_round(&mut self, round: &Round) {
        // A round that has delivered no data was an outage, which says nothing about the rate.
        if !round.has_acknowledged_data {
            return;
        }
        if (round.data_bytes as f64) < ROUND_BYTES / 3.0 || round.duration < self.limits.min_round_duration {
            return;
        }
        self.rtt = Some(Duration::from_secs_f64(round.delays.sum_y / round.delays.count));
        let duration_s = round.duration.as_secs_f64();
        let sample = Sample {
            estimate: round.estimate,
            allowed_rate: round.rate,
            sent_rate: round.wire_bytes / (round.duration + round.gap).as_secs_f64(),
            delivered_share: (round.acknowledged_bytes as f64 / round.data_bytes as f64).min(1.0),
            stretch: 1.0 + round.delays.compute_slope(duration_s / 10.0).max(0.0),
        };
        if sample.allowed_rate > sample.estimate {
            self.record_probe(&sample);
        } else if self.is_below_capacity(&sample) {
            self.expected_share += 0.75 * (sample.delivered_share - self.expected_share);
        }
        if self.samples.len() == HISTORY_ROUND_COUNT {
            self.samples.pop_front();
        }
        let carried_rate = sample.sent_rate * sample.compute_carried_share(self.expected_share);
        self.samples.push_back(sample);
        self.update_estimate();
        if self.limits.max_peak_rate > self.limits.max_rate && carried_rate >= MIN_PROVEN_SHARE * self.limits.max_rate {
            (self.limits.max_rate, self.is_growing) = (self.limits.max_peak_rate, true);
        }
    }

    /// Returns whether `sample` is a drain round whose losses can only be random. After a worse overload than a probe, the
    /// queue may still have been full.
    fn is_below_capacity(&self, sample: &Sample) -> bool {
        let is_drain = sample.allowed_rate < sample.estimate && sample.sent_rate < 0.85 * self.estimate;
        is_drain && self.samples.back().is_some_and(|previous| previous.sent_rate < 1.6 * self.estimate)
    }

    fn record_probe(&mut self, sample: &Sample) {
        let offered_gain = sample.allowed_rate / sample.estimate;
        let carried_share = sample.compute_carried_share(self.expected_share);
        // A link that is full at the estimate carries `1 / offered_gain`.
        if carried_share < 0.6 + 0.4 / offered_gain {
            self.is_growing = false;
        } else if sample.sent_rate > 1.1 * sample.estimate {
            self.is_growing = true;
        }
    }

    fn update_estimate(&mut self) {
        // Overload only adds loss, so the random loss is at most the mean loss.
        let mean_share =
            self.samples.iter().map(|sample| sample.delivered_share).sum::<f64>() / self.samples.len() as f64;
        self.expected_share = self.expected_share.max(mean_share).max(1.0 - MAX_RANDOM_LOSS);
        let is_overloaded = self.samples.iter().any(|sample| sample.delivered_share < 1.0 - MAX_RANDOM_LOSS);
        let rates = self.samples.iter().map(|sample| sample.compute_supported_rate(self.expected_share, is_overloaded));
        let supported_rate = rates.fold(self.limits.min_rate, f64::max).min(self.limits.max_rate);
        let may_be_noise = self.samples.len() < 3 && (0.5..1.0).contains(&(supported_rate / self.estimate));
        if !may_be_noise {
            self.estimate = supported_rate;
        }
        // A later fall of the estimate must start with a drain round.
        self.is_growing &= !self.is_at_max_rate();
    }
}

#[cfg(test)]
mod tests;
