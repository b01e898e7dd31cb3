//! The mapping between real time and scenario time.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use cairn_model::Timestamp;

/// Scenario time as a function of the host's wall clock, which processes and kernel packet timestamps share.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ScenarioClock {
    /// The scenario time at `anchor`.
    pub start_at: Timestamp,
    pub anchor: SystemTime,
    /// Scenario seconds per real second.
    pub speed: f64,
}

impl ScenarioClock {
    /// Returns a clock that reads `start_at` now.
    pub fn start_now(start_at: Timestamp, speed: f64) -> Self {
        Self { start_at, anchor: SystemTime::now(), speed }
    }

    pub fn get_time(&self) -> Timestamp {
        self.to_scenario_time(SystemTime::now())
    }

    pub fn to_scenario_time(self, real_time: SystemTime) -> Timestamp {
        self.start_at.saturating_add((self.get_offset_s(real_time) * self.speed * 1e3).floor() as i64)
    }

    /// Converts real microseconds since the Unix epoch, as in logs, to scenario seconds.
    pub fn to_time_s(self, real_us: i64) -> f64 {
        let time = self.to_scenario_time(UNIX_EPOCH + Duration::from_micros(real_us as u64));
        (time - self.start_at).max(0) as f64 / 1e3
    }

    /// Returns the real time that remains until the clock reads `time`; zero if it has passed.
    pub fn get_duration_until(&self, time: Timestamp) -> Duration {
        Duration::from_secs_f64((self.to_offset_s(time) - self.get_elapsed_s()).max(0.0))
    }

    /// Returns the real seconds from `anchor` until the clock reads `time`.
    pub(super) fn to_offset_s(self, time: Timestamp) -> f64 {
        time.saturating_sub(self.start_at) as f64 / 1e3 / self.speed
    }

    /// Returns the real seconds since `anchor`.
    pub(super) fn get_elapsed_s(&self) -> f64 {
        self.get_offset_s(SystemTime::now())
    }

    /// Returns the real seconds from `anchor` to a kernel packet timestamp.
    pub(super) fn get_arrival_s(&self, timestamp: Duration) -> f64 {
        self.get_offset_s(UNIX_EPOCH + timestamp)
    }

    fn get_offset_s(&self, real_time: SystemTime) -> f64 {
        match real_time.duration_since(self.anchor) {
            Ok(elapsed) => elapsed.as_secs_f64(),
            Err(error) => -error.duration().as_secs_f64(),
        }
    }
}
