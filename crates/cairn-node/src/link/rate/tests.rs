//! A backlogged sender in virtual time, on a link with a queue of 100 ms.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const PUBLISHED_RATE: f64 = 250_000.0;
const PACKET_BYTES: f64 = 1500.0;

#[derive(Clone, Copy)]
struct Conditions {
    /// Over [`PUBLISHED_RATE`].
    capacity_factor: f64,
    loss: f64,
    rtt_ms: u64,
    jitter_ms: u64,
}

const CLEAN: Conditions = Conditions { capacity_factor: 1.0, loss: 0.0, rtt_ms: 30, jitter_ms: 0 };

struct Model {
    estimator: RateEstimator,
    random: StdRng,
    origin: Instant,
    elapsed_ms: u64,
    token_bytes: f64,
    busy_until_ms: f64,
    /// The send times of the packets whose acknowledgements arrive at each millisecond.
    acknowledgements: BTreeMap<u64, Vec<Instant>>,
}

/// Both are shares of the link's capacity.
#[derive(Debug)]
struct Load {
    offered: f64,
    carried: f64,
}

impl Model {
    fn new(max_rate: f64, seed: u64) -> Self {
        let limits = RateLimits {
            initial_rate: PUBLISHED_RATE,
            min_rate: 125.0,
            max_rate,
            max_peak_rate: max_rate,
            random_loss: 0.0,
            min_round_duration: Duration::from_millis(250),
        };
        Self {
            estimator: RateEstimator::new(limits),
            random: StdRng::seed_from_u64(seed),
            origin: Instant::now(),
            elapsed_ms: 0,
            token_bytes: 0.0,
            busy_until_ms: 0.0,
            acknowledgements: BTreeMap::new(),
        }
    }

    fn measure_load(&mut self, conditions: Conditions, duration_s: u64) -> Load {
        let air_time_ms = 1000.0 * PACKET_BYTES / (PUBLISHED_RATE * conditions.capacity_factor);
        let packet_share = air_time_ms / (1000 * duration_s) as f64;
        let mut load = Load { offered: 0.0, carried: 0.0 };
        for _ in 0..1000 * duration_s {
            self.elapsed_ms += 1;
            let now = self.origin + Duration::from_millis(self.elapsed_ms);
            for sent_at in self.acknowledgements.remove(&self.elapsed_ms).unwrap_or_default() {
                self.estimator.record_acknowledgement(now, sent_at, 1472);
            }
            self.token_bytes += self.estimator.get_rate() / 1000.0;
            while self.token_bytes >= PACKET_BYTES {
                self.token_bytes -= PACKET_BYTES;
                self.estimator.record_send(now, 1472, PACKET_BYTES);
                load.offered += packet_share;
                if self.transmit_packet(now, conditions, air_time_ms) {
                    load.carried += packet_share;
                }
            }
        }
        load
    }

    /// Returns whether the packet took air time. The receiver acknowledges every 25 ms.
    fn transmit_packet(&mut self, now: Instant, conditions: Conditions, air_time_ms: f64) -> bool {
        let queue_ms = (self.busy_until_ms - self.elapsed_ms as f64).max(0.0);
        if queue_ms > (8.0 * air_time_ms).max(100.0) {
            return false;
        }
        self.busy_until_ms = self.elapsed_ms as f64 + queue_ms + air_time_ms;
        if !self.random.random_bool(conditions.loss) {
            let delay_ms = conditions.rtt_ms + self.random.random_range(0..=conditions.jitter_ms);
            let arrival_ms = (self.busy_until_ms as u64 + delay_ms).next_multiple_of(25);
            self.acknowledgements.entry(arrival_ms).or_default().push(now);
        }
        true
    }
}

#[track_caller]
fn check_load(load: &Load, min_carried: f64, expected_offered: Range<f64>) {
    assert!(load.carried >= min_carried && expected_offered.contains(&load.offered), "{load:?}");
}

#[test]
fn clean_link_runs_at_exactly_its_published_rate() {
    for loss in [0.0, 0.01] {
        check_load(&Model::new(PUBLISHED_RATE, 1).measure_load(Conditions { loss, ..CLEAN }, 60), 0.999, 0.999..1.001);
    }
}

#[test]
fn unpublished_loss_delay_and_jitter_do_not_lower_the_rate() {
    for seed in 0..10 {
        let mut model = Model::new(PUBLISHED_RATE, seed);
        for (loss, rtt_ms, jitter_ms) in [(0.2, 30, 0), (0.1, 600, 0), (0.1, 30, 200), (0.2, 2000, 0), (0.0, 30, 0)] {
            let load = model.measure_load(Conditions { loss, rtt_ms, jitter_ms, ..CLEAN }, 60);
            check_load(&load, 0.985, 0.985..1.001);
        }
        check_load(&model.measure_load(Conditions { loss: 0.35, rtt_ms: 2000, ..CLEAN }, 60), 0.85, 0.85..1.001);
    }
}

#[test]
fn rate_follows_a_slow_link_and_recovers_with_it() {
    for (seed, loss) in (0..10).zip([0.0, 0.1].repeat(5)) {
        let mut model = Model::new(PUBLISHED_RATE, seed);
        let slow = Conditions { capacity_factor: 0.1, loss, ..CLEAN };
        model.measure_load(slow, 10);
        check_load(&model.measure_load(slow, 60), 0.95, 0.95..1.2);
        model.measure_load(Conditions { loss, ..CLEAN }, 30);
        check_load(&model.measure_load(Conditions { loss, ..CLEAN }, 20), 0.996, 0.996..1.002);
    }
}

#[test]
fn round_with_little_to_send_does_not_delay_the_back_off() {
    let (mut model, slow) = (Model::new(PUBLISHED_RATE, 1), Conditions { capacity_factor: 0.1, ..CLEAN });
    for _ in 0..7 {
        model.estimator.record_send(model.origin, 1472, PACKET_BYTES);
        assert!(model.transmit_packet(model.origin, slow, 60.0));
    }
    for (arrival_ms, sent_times) in std::mem::take(&mut model.acknowledgements) {
        let now = model.origin + Duration::from_millis(arrival_ms);
        sent_times.into_iter().for_each(|sent_at| model.estimator.record_acknowledgement(now, sent_at, 1472));
    }
    model.elapsed_ms = 1000;
    model.measure_load(slow, 2);
    assert!(model.estimator.get_rate() < 0.2 * PUBLISHED_RATE, "rate {}", model.estimator.get_rate());
}

#[test]
fn link_without_a_published_rate_is_filled_within_seconds() {
    for capacity_factor in [0.1, 1.0, 50.0] {
        for (loss, rtt_ms) in [(0.0, 2), (0.1, 100)] {
            let mut model = Model::new(f64::INFINITY, 1);
            let conditions = Conditions { capacity_factor, loss, rtt_ms, ..CLEAN };
            model.measure_load(conditions, 6);
            check_load(&model.measure_load(conditions, 40), 0.95, 0.95..1.2);
        }
    }
}

#[test]
fn round_of_which_only_small_packets_arrive_leaves_the_rate() {
    let Model { mut estimator, origin, .. } = Model::new(PUBLISHED_RATE, 0);
    estimator.record_send(origin, 9000, 9200.0);
    for sent_at in [100, 600].map(|time_ms| origin + Duration::from_millis(time_ms)) {
        estimator.record_send(sent_at, 118, 146.0);
        estimator.record_acknowledgement(sent_at + Duration::from_millis(30), sent_at, 118);
    }
    assert_eq!(estimator.estimate, PUBLISHED_RATE);
}

/// The peer cannot decrypt, and never acknowledges, the packets that overtake the last flight of the handshake.
#[test]
fn packets_that_overtake_the_handshake_do_not_lower_the_rate() {
    for dropped_count in 0..7 {
        let mut model = Model::new(PUBLISHED_RATE, 1);
        model.estimator.defer_measurement();
        (0..7).for_each(|_| model.estimator.record_send(model.origin, 1472, PACKET_BYTES));
        let acknowledged_at = model.origin + Duration::from_millis(200);
        (dropped_count..7).for_each(|_| model.estimator.record_acknowledgement(acknowledged_at, model.origin, 1472));
        model.elapsed_ms = 400;
        check_load(&model.measure_load(Conditions { jitter_ms: 200, ..CLEAN }, 20), 0.99, 0.99..1.001);
    }
}

#[test]
fn deferred_measurement_still_finds_a_slow_link() {
    let mut model = Model::new(PUBLISHED_RATE, 1);
    model.estimator.defer_measurement();
    model.measure_load(Conditions { capacity_factor: 0.1, ..CLEAN }, 2);
    assert!(model.estimator.get_rate() < 0.2 * PUBLISHED_RATE, "rate {}", model.estimator.get_rate());
}

#[test]
fn only_a_link_that_has_carried_its_published_rate_tries_the_peak_rate() {
    for (capacity_factor, expected_factors) in [(0.1, 0.05..0.2), (4.0, 3.9..4.1)] {
        let mut model = Model::new(PUBLISHED_RATE, 1);
        model.estimator.limits.max_peak_rate = 4.0 * PUBLISHED_RATE;
        assert_eq!(model.estimator.get_rate(), PUBLISHED_RATE);
        model.measure_load(Conditions { capacity_factor, ..CLEAN }, 10);
        let factor = model.estimator.get_rate() / PUBLISHED_RATE;
        assert!(expected_factors.contains(&factor), "factor {factor} at capacity_factor {capacity_factor}");
    }
}
