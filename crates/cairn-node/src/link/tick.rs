//! When the packet loop runs, and how long a link's packets may wait in it.
//!
//! With few connections, every datagram and deadline wakes the loop. With many, a wake-up would cost more than its
//! packet, and each visit finds the connection's state out of the CPU's caches. So the loop then runs once per **tick**,
//! and visits each link about once per burst. journal/packet-loop.md has the gain of each.

use std::time::Duration;

use super::profile::{PACKET_BYTES, TIMER_RESOLUTION};

/// The tick grows by this much node time per connection, so ticks start at 16 of them.
const TICK_PER_CONNECTION: Duration = Duration::from_micros(64);
/// Well within what the pacer's bucket makes up for.
const MAX_TICK: Duration = Duration::from_millis(10);
/// quinn's own pacer releases 2 ms of its window at once, which holds at least this many packets.
const MAX_TICK_PACKET_COUNT: f64 = 24.0;
/// Incoming packets wait for their link's next burst, which is 37 ms after the last.
const MAX_INPUT_DELAY_TICK_COUNT: u32 = 4;
/// Half of what a peer lets pass without an ACK.
const MAX_DELAYED_PACKET_COUNT: f64 = 8.0;
/// The first payload needs several round trips of control messages, so no input waits in this much node time of a link.
const OPENING_PERIOD: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub struct Tick {
    /// Zero if every event wakes the loop.
    pub period: Duration,
    /// What `period` would be if no link were fast.
    crowd_period: Duration,
    speed: f64,
}

impl Tick {
    /// `max_rate` is that of the fastest link, in bytes per real second. `speed` is the clock's.
    pub fn new(connection_count: usize, max_rate: f64, speed: f64) -> Self {
        let crowd_period = (TICK_PER_CONNECTION * connection_count as u32).min(MAX_TICK).div_f64(speed);
        if crowd_period < TIMER_RESOLUTION {
            return Self { period: Duration::ZERO, crowd_period: Duration::ZERO, speed };
        }
        let period = limit_to_air_time(crowd_period, MAX_TICK_PACKET_COUNT, max_rate).max(TIMER_RESOLUTION);
        Self { period, crowd_period, speed }
    }

    /// Returns how long the incoming packets of a link with `rate` and `age` may wait.
    pub fn get_input_delay(&self, rate: f64, age: Duration) -> Duration {
        if self.period.is_zero() || age.mul_f64(self.speed) < OPENING_PERIOD {
            return Duration::ZERO;
        }
        limit_to_air_time(MAX_INPUT_DELAY_TICK_COUNT * self.crowd_period, MAX_DELAYED_PACKET_COUNT, rate)
    }
}

fn limit_to_air_time(duration: Duration, packet_count: f64, rate: f64) -> Duration {
    Duration::from_secs_f64(duration.as_secs_f64().min(packet_count * PACKET_BYTES / rate))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_crowd_of_connections_delays_packets() {
        let age = Duration::from_secs(10);
        for (connection_count, max_rate, speed, expected_ms) in [
            (15, 250e3, 1.0, [0, 0]),
            (180, 250e3, 1.0, [10, 40]),
            (180, 18e6, 1.0, [2, 40]),
            (180, 250e3, 5.0, [2, 8]),
            (180, 250e3, 20.0, [0, 0]),
        ] {
            let tick = Tick::new(connection_count, max_rate, speed);
            let delays = [tick.period, tick.get_input_delay(250e3, age)];
            assert_eq!(delays.map(|delay| (delay.as_secs_f64() * 1e3).round() as u64), expected_ms);
            assert!(tick.get_input_delay(18e6, age) < TIMER_RESOLUTION);
            assert_eq!(tick.get_input_delay(250e3, Duration::from_millis(50)), Duration::ZERO);
        }
    }
}
