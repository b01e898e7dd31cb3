//! When the packet loop runs, and how long a link's packets may wait in it.
//!
//! With few connections, every datagram and deadline wakes the loop. With many, a wake-up would cost more than its
//! packet, and each visit finds the connection's state out of the CPU's caches. So the loop then runs once per **tick**,
//! and handles several packets in each visit. journal/packet-loop.md has the measurements.

use std::time::Duration;

use super::profile::{PACKET_BYTES, TIMER_RESOLUTION};

/// The tick grows by this much node time per connection, so ticks start at 8 of them.
const TICK_PER_CONNECTION: Duration = Duration::from_micros(140);
/// A late burst is larger by this much air time, which a link's queue must hold.
const MAX_TICK: Duration = Duration::from_millis(25);
/// quinn's own pacer releases 2 ms of its window at once, which holds at least this many packets.
const MAX_TICK_PACKET_COUNT: f64 = 24.0;
/// Half of what a peer lets pass without an ACK.
const MAX_DELAYED_PACKET_COUNT: f64 = 8.0;
/// With the tick in which they arrive, these cover the time between two bursts.
const HELD_TICK_COUNT: u32 = 2;
/// What one tick's datagrams may take of the socket's buffer. The kernel counts each at about twice its size.
const MAX_BUFFER_SHARE: f64 = 0.2;
const MIN_CROWD_CONNECTION_COUNT: u32 = 24;
const MAX_CROWD_RATE: f64 = 40e6;
/// The budget for the receive windows of a crowd. A fast link, or one with a long round trip, exceeds its share.
const CROWD_WINDOW_BYTES: f64 = 32e6;

/// The open connections. Rates are in bytes per real second.
#[derive(Default)]
pub struct Load {
    connection_count: u32,
    max_rate: f64,
    total_receive_rate: f64,
}

impl Load {
    /// `rate` is that of the faster direction.
    pub fn add_connection(&mut self, rate: f64, receive_rate: f64) {
        self.connection_count += 1;
        self.max_rate = self.max_rate.max(rate);
        self.total_receive_rate += receive_rate;
    }

    /// Returns whether there are many connections, and none is much faster than a feeder link.
    pub fn is_slow_crowd(&self) -> bool {
        self.connection_count >= MIN_CROWD_CONNECTION_COUNT && self.max_rate <= MAX_CROWD_RATE
    }

    /// Returns each connection's share of the memory for receive windows, if they are a crowd.
    pub fn compute_window_share_bytes(&self) -> Option<f64> {
        let is_crowd = self.connection_count >= MIN_CROWD_CONNECTION_COUNT;
        is_crowd.then(|| CROWD_WINDOW_BYTES / f64::from(self.connection_count))
    }
}

#[derive(Clone, Copy, Default)]
pub struct Tick {
    /// Zero if every event wakes the loop.
    pub period: Duration,
    /// What a fast link or a small buffer has taken from `period`.
    shortening: Duration,
}

impl Tick {
    /// `buffer_bytes` is the size of the socket's receive buffer, and `speed` that of the clock.
    pub fn new(load: &Load, buffer_bytes: usize, speed: f64) -> Self {
        let crowd_period = (TICK_PER_CONNECTION * load.connection_count).min(MAX_TICK).div_f64(speed);
        if crowd_period < TIMER_RESOLUTION {
            return Self::default();
        }
        let period = limit_duration(crowd_period, MAX_TICK_PACKET_COUNT * PACKET_BYTES, load.max_rate);
        let period = limit_duration(period, MAX_BUFFER_SHARE * buffer_bytes as f64, load.total_receive_rate);
        let period = period.max(TIMER_RESOLUTION);
        Self { period, shortening: crowd_period.saturating_sub(period) }
    }

    /// Returns how long the incoming packets of a link with `rate` may wait for further ones, so that a short tick does
    /// not multiply the visits to slow links. A link that `is_holding` could not answer them yet, so they wait longer.
    pub fn get_input_delay(&self, rate: f64, is_holding: bool) -> Duration {
        let delay = match is_holding {
            true => HELD_TICK_COUNT * (self.period + self.shortening) + self.shortening - self.period / 2,
            false if self.shortening < self.period => return Duration::ZERO,
            false => self.shortening,
        };
        limit_duration(delay, MAX_DELAYED_PACKET_COUNT * PACKET_BYTES, rate)
    }
}

/// Returns `duration`, or the time of `max_bytes` at `rate` if that is less.
fn limit_duration(duration: Duration, max_bytes: f64, rate: f64) -> Duration {
    Duration::try_from_secs_f64(max_bytes / rate).map_or(duration, |limit| limit.min(duration))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_crowd_delays_packets_and_never_those_of_a_fast_link() {
        for (robot_count, feeder_rate, buffer_bytes, speed, expected_ms) in [
            (6, 0.0, 8 << 20, 1.0, [0, 0, 0]),
            (180, 0.0, 8 << 20, 1.0, [25, 0, 38]),
            (180, 18e6, 8 << 20, 1.0, [2, 23, 48]),
            (180, 0.0, 425_984, 1.0, [2, 23, 48]),
            (180, 0.0, 8 << 20, 5.0, [5, 0, 8]),
            (180, 0.0, 8 << 20, 30.0, [0, 0, 0]),
        ] {
            let mut load = Load::default();
            load.add_connection(feeder_rate, 0.0);
            (0..robot_count).for_each(|_| load.add_connection(250e3, 250e3));
            let tick = Tick::new(&load, buffer_bytes, speed);
            let delays = [tick.period, tick.get_input_delay(250e3, false), tick.get_input_delay(250e3, true)];
            assert_eq!(delays.map(|delay| (delay.as_secs_f64() * 1e3).round() as u64), expected_ms);
            assert!(tick.get_input_delay(18e6, true) < TIMER_RESOLUTION);
        }
    }
}
